package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.Table;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** The commands that change a departure. They need the admin role. */
public abstract class OperateCommand extends InventoryCommand.Write {
    @Parameters(
            index = "0",
            paramLabel = Converters.DEPARTURE_LABEL,
            converter = Converters.ToDeparture.class,
            description = "The departure.")
    DepartureId departure;

    @CommandLine.Option(
            names = "--if-match",
            paramLabel = "ETAG",
            converter = ToPrecondition.class,
            description =
                    "Rejects the command unless the departure still has the tag that `cinnabar departure` showed.")
    Precondition precondition = Precondition.NONE;

    static final class ToPrecondition implements CommandLine.ITypeConverter<Precondition> {
        @Override
        public Precondition convert(String etag) {
            if (Precondition.Tags.parse(List.of(etag)).values().isEmpty()) {
                throw new CommandLine.TypeConversionException(
                        "expected 16 lower-case hexadecimal digits, without quotes");
            }
            return Precondition.requireTag(etag);
        }
    }

    final CompletableFuture<NamedResult<Change>> submitCommand(
            NamedInventory inventory, Command.DepartureCommand command) {
        return inventory.operate(precondition.applyTo(command), getRequestId());
    }

    abstract CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory);

    @Override
    final int run(NamedInventory inventory) {
        NamedResult<Change> result = submit(inventory).join();
        if (result.rejection() != null) {
            int exitCode = reportRejection(result.rejection());
            Integer bookingCount = result.rejection().bookingCount();
            if (bookingCount != null && !isJson) {
                getErr().printf(
                                "Save them with `cinnabar manifest %s --csv --details`. To delete them, add --delete-bookings %d.%n",
                                departure, bookingCount);
            }
            return exitCode;
        }
        Change change = result.requireValue();
        printValue(Map.of("change", change), (_, out) -> out.println(departure + ": " + Table.formatConstant(change)));
        return CommandLine.ExitCode.OK;
    }

    /** {@code cinnabar open-sales}. */
    @CommandLine.Command(name = "open-sales", description = "Opens the sales of a departure again.")
    public static final class OpenSales extends OperateCommand {
        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(inventory, new Command.SetSalesOpen(departure, true));
        }
    }

    /** {@code cinnabar close-sales}. */
    @CommandLine.Command(name = "close-sales", description = "Closes the sales of a departure. Its bookings stay.")
    public static final class CloseSales extends OperateCommand {
        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(inventory, new Command.SetSalesOpen(departure, false));
        }
    }

    /** {@code cinnabar delay}. */
    @CommandLine.Command(name = "delay", description = "Keeps each stop of a late train on sale for longer.")
    public static final class Delay extends OperateCommand {
        @Parameters(
                index = "1",
                paramLabel = "MINUTES",
                description = "The whole delay, which replaces an earlier one.")
        int delayMinutes;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(inventory, new Command.SetDelay(departure, delayMinutes));
        }
    }

    /** {@code cinnabar retire}. */
    @CommandLine.Command(
            name = "retire",
            description = "Removes a departure whose sales are closed, with its bookings.")
    public static final class Retire extends OperateCommand {
        @CommandLine.Option(
                names = "--delete-bookings",
                paramLabel = "COUNT",
                description =
                        "Confirms that exactly this many purchased bookings are deleted. Required if the train has not arrived.")
        int confirmedBookingCount;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(inventory, new Command.RetireDeparture(departure, confirmedBookingCount));
        }
    }

    /** {@code cinnabar block}. */
    @CommandLine.Command(name = "block", description = "Blocks seats from future sales. Their bookings stay.")
    public static class Block extends OperateCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                split = ",",
                paramLabel = "COACH/SEAT",
                converter = Converters.ToSeat.class,
                description = "The seats.")
        List<NamedSeat> seats;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return inventory.setSeatsBlocked(departure, seats, true, precondition, getRequestId());
        }
    }

    /** {@code cinnabar unblock}. */
    @CommandLine.Command(name = "unblock", description = "Returns blocked seats to sale.")
    public static final class Unblock extends Block {
        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return inventory.setSeatsBlocked(departure, seats, false, precondition, getRequestId());
        }
    }

    /** {@code cinnabar cancel-departure}. */
    @CommandLine.Command(
            name = "cancel-departure",
            description = "Cancels a departure, or some of its stops. Its bookings stay.")
    public static class CancelDeparture extends OperateCommand {
        @CommandLine.Option(
                names = "--stop",
                paramLabel = "STOP",
                description = "Only this stop, by code or name. Repeatable.")
        @Nullable
        List<String> stops;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return inventory.getDisruptions().setCancelled(departure, stops, true, precondition, getRequestId());
        }
    }

    /** {@code cinnabar reinstate}. */
    @CommandLine.Command(name = "reinstate", description = "Undoes a cancel-departure with the same arguments.")
    public static final class Reinstate extends CancelDeparture {
        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return inventory.getDisruptions().setCancelled(departure, stops, false, precondition, getRequestId());
        }
    }

    /** {@code cinnabar set-quota}. */
    @CommandLine.Command(name = "set-quota", description = "Creates or replaces a fare quota of a departure.")
    public static final class SetQuota extends OperateCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The quota.")
        String name;

        @Parameters(index = "2", paramLabel = "LIMIT", description = "The most tickets on each leg.")
        int limit;

        @CommandLine.Option(
                names = "--class",
                paramLabel = "CLASS",
                description = "The only class that it covers. Default: any.")
        @Nullable
        String travelClass;

        @CommandLine.Option(names = "--without-seat", description = "Its tickets have no seat.")
        boolean isWithoutSeat;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(
                    inventory,
                    new Command.SetQuotas(
                            departure,
                            new QuotaChange(List.of(new Quota(name, limit, travelClass, isWithoutSeat)), List.of())));
        }
    }

    /** {@code cinnabar remove-quota}. */
    @CommandLine.Command(name = "remove-quota", description = "Removes quotas that have no sold or held ticket.")
    public static final class RemoveQuota extends OperateCommand {
        @Parameters(index = "1..*", arity = "1..*", paramLabel = "NAME", description = "The quotas.")
        List<String> names;

        @Override
        CompletableFuture<NamedResult<Change>> submit(NamedInventory inventory) {
            return submitCommand(inventory, new Command.SetQuotas(departure, new QuotaChange(List.of(), names)));
        }
    }
}
