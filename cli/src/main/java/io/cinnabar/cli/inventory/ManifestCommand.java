package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.Table;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedManifestPage;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.timetable.csv.ManifestCsv;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar manifest}. */
@Command(name = "manifest", description = "Lists the bookings of a departure. With --json, prints one line for each.")
public final class ManifestCommand extends InventoryCommand {
    @Parameters(
            paramLabel = Converters.DEPARTURE_LABEL,
            converter = Converters.ToDeparture.class,
            description = "The departure.")
    DepartureId departure;

    @Option(names = "--csv", description = "Print CSV with one row for each seat.")
    boolean isCsv;

    @Option(names = "--details", description = "Include the bookings' details, which are personal data.")
    boolean includesDetails;

    @Override
    int run(NamedInventory inventory) throws IOException {
        if (isCsv && isJson) {
            throw createUsageError("--csv and --json exclude each other");
        }
        ManifestCsv csv = null;
        Table table = new Table("REFERENCE", "STATUS", "FROM", "TO", "SEATS", "DETAILS");
        CompletableFuture<NamedResult<NamedManifestPage>> nextPage = readPage(inventory, null);
        while (nextPage != null) {
            NamedResult<NamedManifestPage> result = nextPage.join();
            if (result.rejection() != null) {
                return reportRejection(result.rejection());
            }
            NamedManifestPage page = result.requireValue();
            nextPage = page.nextCursor() == null ? null : readPage(inventory, BookingId.parse(page.nextCursor()));
            if (isCsv && csv == null) {
                csv = new ManifestCsv(getOut());
            }
            for (NamedBooking booking : page.bookings()) {
                if (csv != null) {
                    csv.writeBooking(booking);
                } else {
                    printValue(booking, (_, _) -> addRows(table, booking));
                }
            }
        }
        if (!isCsv && !isJson) {
            table.print(getOut());
        }
        return ExitCode.OK;
    }

    private CompletableFuture<NamedResult<NamedManifestPage>> readPage(
            NamedInventory inventory, @Nullable BookingId cursor) {
        return inventory.getManifest(
                new Query.GetManifest(departure, cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, includesDetails));
    }

    private static void addRows(Table table, NamedBooking booking) {
        List<Integer> disrupted = booking.disruptedLineNumbers();
        for (NamedLine line : booking.lines()) {
            table.addRow(
                    booking.reference(),
                    Table.formatConstant(booking.status())
                            + (disrupted != null && disrupted.contains(line.lineNumber()) ? ", disrupted" : ""),
                    line.from().code(),
                    line.to().code(),
                    TextFormat.formatSeats(line),
                    line == booking.lines().getFirst() ? TextFormat.formatDetails(booking) : null);
        }
    }
}
