package io.cinnabar.cli.inventory;

import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create a booking. */
public abstract class SaleCommand extends InventoryCommand.Write {
    @Parameters(
            index = "0..*",
            arity = "1",
            paramLabel = Converters.DEPARTURE_LABEL,
            converter = Converters.ToDeparture.class,
            description = LineOptions.DEPARTURES_DESCRIPTION)
    List<DepartureId> departures;

    @Mixin
    LineOptions lineOptions;

    @Option(
            names = "--id",
            paramLabel = "UUID",
            converter = Converters.ToBookingId.class,
            description = "The booking's id. Default: the request id.")
    @Nullable
    BookingId bookingId;

    abstract CompletableFuture<NamedResult<NamedReceipt>> sell(
            NamedInventory inventory, BookingId id, List<NamedLineRequest> lines) throws IOException;

    @Override
    final int run(NamedInventory inventory) throws IOException {
        // A repeat must have the same booking id, and so needs no second flag.
        BookingId id =
                bookingId != null ? bookingId : BookingId.parse(getRequestId().toString());
        return printResult(
                sell(inventory, id, lineOptions.createLines(departures)).join(), TextFormat::printReceipt);
    }

    /** {@code cinnabar hold}. */
    @Command(name = "hold", description = "Holds seats on one or more trains, all or none.")
    public static final class Hold extends SaleCommand {
        @Mixin
        HoldOptions holdOptions;

        @Override
        CompletableFuture<NamedResult<NamedReceipt>> sell(
                NamedInventory inventory, BookingId id, List<NamedLineRequest> lines) {
            return inventory.hold(id, lines, holdOptions.getHoldMillis(), getRequestId());
        }
    }

    /** {@code cinnabar buy}. */
    @Command(name = "buy", description = "Sells seats on one or more trains in one step, all or none.")
    public static final class Buy extends SaleCommand {
        @Mixin
        DetailsOptions detailsOptions;

        @Override
        CompletableFuture<NamedResult<NamedReceipt>> sell(
                NamedInventory inventory, BookingId id, List<NamedLineRequest> lines) throws IOException {
            return inventory.buy(id, lines, detailsOptions.readDetails(), getRequestId());
        }
    }
}
