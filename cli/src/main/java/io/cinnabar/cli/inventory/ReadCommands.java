package io.cinnabar.cli.inventory;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.client.named.NamedAvailability;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read the inventory, except the manifest. */
public final class ReadCommands {
    private ReadCommands() {}

    /** {@code cinnabar booking}. */
    @Command(name = "booking", description = "Shows a booking with its details.")
    public static final class ShowBooking extends InventoryCommand {
        @Parameters(
                paramLabel = "BOOKING",
                converter = Converters.ToReference.class,
                description = Converters.BOOKING_DESCRIPTION)
        BookingReference reference;

        @Override
        int run(NamedInventory inventory) {
            return printResult(inventory.getBooking(reference).join(), TextFormat::printBooking);
        }
    }

    /** {@code cinnabar availability}. */
    @Command(name = "availability", description = "Counts the free seats of one or more departures, by class.")
    public static final class ShowAvailability extends InventoryCommand {
        @Parameters(
                arity = "1..*",
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = "Up to 64 departures.")
        List<DepartureId> departures;

        @Mixin
        RangeOptions rangeOptions;

        @Override
        int run(NamedInventory inventory) {
            NamedResult<List<NamedResult<NamedAvailability>>> result = inventory
                    .getAvailability(
                            departures.stream().map(rangeOptions::createRange).toList())
                    .join();
            int exitCode = printResult(result, TextFormat::printAvailability);
            for (NamedResult<NamedAvailability> range :
                    requireNonNullElse(result.value(), List.<NamedResult<NamedAvailability>>of())) {
                if (range.rejection() != null) {
                    exitCode = isJson ? ExitCodes.REJECTED : reportRejection(range.rejection());
                }
            }
            return exitCode;
        }
    }

    /** {@code cinnabar seats}. */
    @Command(name = "seats", description = "Shows the state of every seat of a departure.")
    public static final class ShowSeats extends InventoryCommand {
        @Parameters(
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = "The departure.")
        DepartureId departure;

        @Mixin
        RangeOptions rangeOptions;

        @Override
        int run(NamedInventory inventory) {
            return printResult(
                    inventory.getSeatMap(rangeOptions.createRange(departure)).join(), TextFormat::printSeatMap);
        }
    }

    /** {@code cinnabar departure}. */
    @Command(name = "departure", description = "Shows the stops and coaches of a departure.")
    public static final class ShowDeparture extends InventoryCommand {
        @Parameters(
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = "The departure.")
        DepartureId departure;

        @Override
        int run(NamedInventory inventory) {
            return printResult(inventory.getDeparture(departure).join(), TextFormat::printDeparture);
        }
    }

    /** {@code cinnabar quotas}. */
    @Command(name = "quotas", description = "Shows the quotas of a departure, with their use on each leg.")
    public static final class ShowQuotas extends InventoryCommand {
        @Parameters(
                paramLabel = Converters.DEPARTURE_LABEL,
                converter = Converters.ToDeparture.class,
                description = "The departure.")
        DepartureId departure;

        @Override
        int run(NamedInventory inventory) {
            return printResult(inventory.getQuotas(departure).join(), TextFormat::printQuotas);
        }
    }

    static final class RangeOptions {
        @Option(names = "--from", paramLabel = "STOP", description = "A stop's code or name. Default: the first stop.")
        @Nullable
        String from;

        @Option(names = "--to", paramLabel = "STOP", description = "A stop's code or name. Default: the last stop.")
        @Nullable
        String to;

        NamedRange createRange(DepartureId departure) {
            return new NamedRange(departure.getTrain(), departure.getServiceDate(), from, to);
        }
    }
}
