package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.named.Disruptions;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.load.ImportedFlags;
import io.cinnabar.timetable.rollingstock.RollingStock;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give passengers other seats. They need the admin role, and are safe to repeat. */
public abstract class ReaccommodateCommand extends InventoryCommand {
    @Parameters(
            index = "0",
            paramLabel = Converters.DEPARTURE_LABEL,
            converter = Converters.ToDeparture.class,
            description = "The departure.")
    DepartureId departure;

    @Option(names = "--dry-run", description = "Shows what would happen, and changes nothing.")
    boolean isDryRun;

    abstract CompletableFuture<NamedResult<ReaccommodationReport>> submit(Disruptions disruptions) throws IOException;

    @Override
    protected @Nullable String getRetryFlags() {
        return isDryRun ? null : "the same arguments";
    }

    @Override
    final int run(NamedInventory inventory) throws IOException {
        NamedResult<ReaccommodationReport> result =
                submit(inventory.getDisruptions()).join();
        int exitCode = printResult(result, ReaccommodateCommand::printReport);
        return result.value() != null && !result.value().unplaced().isEmpty() ? ExitCodes.REJECTED : exitCode;
    }

    private static void printReport(ReaccommodationReport report, PrintWriter out) {
        Table moved = new Table("BOOKING", "FROM", "TO", "OLD SEATS", "NEW DEPARTURE", "NEW SEATS", "OTHER TRAINS");
        for (ReaccommodationReport.Moved booking : report.moved()) {
            NamedLine first = booking.linesAfter().getFirst();
            moved.addRow(
                    booking.id(),
                    first.from().code(),
                    first.to().code(),
                    formatSeats(booking.linesBefore()),
                    first.train() + "@" + first.date(),
                    formatSeats(booking.linesAfter()),
                    booking.hasOtherDepartures() ? "yes" : null);
        }
        Table unplaced = new Table("UNPLACED BOOKING", "FROM", "TO", "SEATS", "CAUSES");
        for (ReaccommodationReport.Unplaced booking : report.unplaced()) {
            NamedLine first = booking.lines().isEmpty() ? null : booking.lines().getFirst();
            unplaced.addRow(
                    booking.id(),
                    first == null ? null : first.from().code(),
                    first == null ? null : first.to().code(),
                    formatSeats(booking.lines()),
                    booking.causes().stream().map(Enum::name).collect(Collectors.joining(",")));
        }
        if (!report.moved().isEmpty()) {
            moved.print(out);
            out.println();
        }
        if (!report.unplaced().isEmpty()) {
            unplaced.print(out);
            out.println();
        }
        out.printf(
                report.applied()
                        ? "Bookings moved: %d. Unplaced: %d.%n"
                        : "Nothing has changed. Bookings that would move: %d. Unplaced: %d.%n",
                report.moved().size(),
                report.unplaced().size());
    }

    private static String formatSeats(List<NamedLine> lines) {
        return lines.stream().map(TextFormat::formatSeats).collect(Collectors.joining(";"));
    }

    /** {@code cinnabar swap-coaches}. */
    @Command(
            name = "swap-coaches",
            description = "Replaces the coaches of a departure, and reseats the bookings that lose a seat.")
    public static final class SwapCoaches extends ReaccommodateCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "COACH=LAYOUT",
                description = "Every coach that the train will have, in order.")
        List<String> coaches;

        @Option(
                names = "--layouts",
                paramLabel = "FILE",
                description =
                        "A UTF-8 CSV file of layouts, as for `cinnabar import`. Required if the import of the departure had one.")
        @Nullable
        Path layoutsFile;

        @Override
        CompletableFuture<NamedResult<ReaccommodationReport>> submit(Disruptions disruptions) throws IOException {
            if (layoutsFile == null
                    && ImportedFlags.hasLayoutsFlag(
                            OperationSubmitter.forClient(getClient(), Duration.ZERO), departure)) {
                throw createUsageError(
                        "departure=%s belongs to a feed that was imported with --layouts, which may replace the built-in layouts; pass --layouts"
                                .formatted(departure));
            }
            RollingStock stock = RollingStock.load(layoutsFile, null, StandardCharsets.UTF_8);
            return disruptions.swapCoaches(
                    departure,
                    coaches.stream().map(text -> parseCoach(text, stock)).toList(),
                    isDryRun);
        }

        private Coach parseCoach(String text, RollingStock stock) {
            int separatorIndex = text.indexOf('=');
            if (separatorIndex <= 0) {
                throw createUsageError("'%s' is not of the form COACH=LAYOUT, such as 2=standard".formatted(text));
            }
            return stock.createCoach(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
        }
    }

    /** {@code cinnabar move-passengers}. */
    @Command(
            name = "move-passengers",
            description = "Moves the bookings that a cancellation affects to other departures.")
    public static final class MovePassengers extends ReaccommodateCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "TARGET",
                converter = Converters.ToDeparture.class,
                description = "Up to 16 departures, in order of preference.")
        List<DepartureId> targets;

        @Option(
                names = "--booking",
                paramLabel = "ID",
                split = ",",
                converter = Converters.ToBookingId.class,
                description = "Moves these bookings instead, whether or not anything is cancelled.")
        @Nullable
        Set<BookingId> bookingIds;

        @Override
        CompletableFuture<NamedResult<ReaccommodationReport>> submit(Disruptions disruptions) {
            return disruptions.movePassengers(departure, targets, bookingIds, isDryRun);
        }
    }
}
