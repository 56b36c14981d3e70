package io.cinnabar.cli.timetable;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.DurationConverter;
import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.cli.support.Json;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.load.Difference;
import io.cinnabar.timetable.load.TimetableLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar import}. */
@Command(
        name = "import",
        description = "Loads the departures of a GTFS feed. Validates everything first, and is safe to repeat.")
public final class ImportCommand extends ClientCommand {
    private static final int MAX_PRINTED_CHANGED_DEPARTURES = 20;
    private static final int MAX_PRINTED_CHANGES = 4;

    @Parameters(paramLabel = "FEED", description = "A GTFS directory or zip.")
    Path feedPath;

    @Mixin
    FeedOptions feedOptions;

    @Option(
            names = "--close-before",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Close sales this long before a train leaves its last stop with pickup. Default: never.")
    @Nullable
    Duration closeBefore;

    @Option(
            names = "--retire-after",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Remove a departure and its bookings this long after it arrives. Default: never.")
    @Nullable
    Duration retireAfter;

    @Option(names = "--dry-run", description = "Only validate the files; needs no cluster.")
    boolean isDryRun;

    @Option(names = "--diff", description = "Show all differences from the cluster, and change nothing.")
    boolean isDiff;

    @Option(
            names = "--skip-conflicts",
            description = "Load the other departures even if some would lose a booked seat or stop.")
    boolean skipsConflicts;

    @Option(
            names = "--previous",
            paramLabel = "FEED",
            description = "The feed imported before, to find trains whose number is no longer in FEED.")
    @Nullable
    Path previousFeedPath;

    @Option(names = "--close-withdrawn", description = "Close the sales of loaded departures that FEED no longer has.")
    boolean closesWithdrawn;

    @Option(names = "--keep-withdrawn", description = "Leave them on sale instead.")
    boolean keepsWithdrawn;

    @Option(
            names = "--reset-omitted",
            description =
                    "Give loaded departures the defaults of --compositions, --close-before and --retire-after if these are omitted.")
    boolean resetsOmitted;

    private boolean isLoadStarted;

    private record Outcome(boolean loaded, @JsonUnwrapped TimetableLoader.Report report) {}

    @Override
    protected int run() throws IOException {
        if (isDryRun && isDiff) {
            throw createUsageError("--dry-run and --diff exclude each other");
        }
        if (closesWithdrawn && keepsWithdrawn) {
            throw createUsageError("--close-withdrawn and --keep-withdrawn exclude each other");
        }
        Timetable timetable = feedOptions.readTimetable(feedPath, closeBefore, retireAfter);
        timetable.summary().warnings().forEach(this::printWarning);
        if (isDryRun) {
            printValue(timetable.summary(), ImportCommand::printSummary);
            return ExitCode.OK;
        }
        Set<String> formerTrains =
                previousFeedPath == null ? Set.of() : feedOptions.readTrains(previousFeedPath, timetable.dates());
        TimetableLoader loader = new TimetableLoader(getClient(), timetable);
        loader.compare(formerTrains);
        if (!isDiff && !resetsOmitted) {
            requireEarlierFlags(loader.getChangedSettings());
        }
        boolean needsWithdrawalChoice = loader.getWithdrawnOnSaleCount() > 0 && !closesWithdrawn && !keepsWithdrawn;
        isLoadStarted = !isDiff
                && !needsWithdrawalChoice
                && (skipsConflicts || loader.getReport().conflictCount() == 0);
        if (isLoadStarted) {
            loader.load();
            if (closesWithdrawn) {
                loader.closeWithdrawnDepartures();
            }
        }
        TimetableLoader.Report report = loader.getReport();
        report.loadWarnings().forEach(this::printWarning);
        if (isJson) {
            getOut().println(Json.formatMerged(timetable.summary(), new Outcome(isLoadStarted, report)));
        } else {
            printSummary(timetable.summary(), getOut());
            printReport(report, getOut());
        }
        if (needsWithdrawalChoice) {
            getErr().printf(
                            "%d withdrawn departures are on sale. Import with --close-withdrawn, or with --keep-withdrawn if the feed is incomplete.%n",
                            loader.getWithdrawnOnSaleCount());
        }
        return report.conflictCount() == 0 && !needsWithdrawalChoice ? ExitCode.OK : ExitCodes.REJECTED;
    }

    @Override
    protected int reportFailure(CinnabarException failure) {
        // Other departures may have been loaded, whatever became of the request that failed.
        return super.reportFailure(
                isLoadStarted && failure.getReason() != CinnabarException.Reason.FORBIDDEN
                        ? new CinnabarException(
                                failure.getReason(),
                                true,
                                null,
                                "the load was interrupted; repeat the import to finish it")
                        : failure);
    }

    /** A forgotten flag would sell seats that the train lacks, or reopen the sales of a train that has left. */
    private void requireEarlierFlags(Set<TimetableLoader.Setting> changedSettings) {
        List<String> omittedFlags = changedSettings.stream()
                .map(setting -> switch (setting) {
                    case COACHES -> feedOptions.compositionsFile == null ? "--compositions" : "";
                    case SALES_CLOSE_TIME -> closeBefore == null ? "--close-before" : "";
                    case RETIRE_TIME -> retireAfter == null ? "--retire-after" : "";
                })
                .filter(flag -> !flag.isEmpty())
                .toList();
        if (!omittedFlags.isEmpty()) {
            throw new IllegalArgumentException(
                    "nothing was loaded, because omitting %s would change loaded departures; pass the earlier values, or --reset-omitted"
                            .formatted(String.join(", ", omittedFlags)));
        }
    }

    private void printWarning(String warning) {
        getErr().println("warning: " + warning);
    }

    private static void printSummary(Timetable.Summary summary, PrintWriter out) {
        out.printf(
                Locale.ROOT,
                "%,d departures of %,d trips from %s to %s: %,d stops (%d to %d each), %,d seats%n",
                summary.departureCount(),
                summary.tripCount(),
                summary.from(),
                summary.to(),
                summary.stopCount(),
                summary.minStopCount(),
                summary.maxStopCount(),
                summary.seatCount());
    }

    private void printReport(TimetableLoader.Report report, PrintWriter out) {
        int unbookedCount = 0;
        for (Difference difference : report.differences()) {
            boolean needsAttention = difference.kind() == Difference.Kind.CONFLICT || difference.bookingCount() > 0;
            if (isDiff || needsAttention || ++unbookedCount <= MAX_PRINTED_CHANGED_DEPARTURES) {
                printDifference(difference, out);
            }
        }
        if (unbookedCount > MAX_PRINTED_CHANGED_DEPARTURES) {
            out.printf(
                    "... and %d more departures without bookings; --diff and --json list all%n",
                    unbookedCount - MAX_PRINTED_CHANGED_DEPARTURES);
        }
        out.printf(
                Locale.ROOT,
                "%s: %,d new, %,d changed, %,d unchanged, %,d in conflict, %,d withdrawn%s%n",
                isLoadStarted ? "Loaded" : "Nothing was loaded",
                report.createdCount(),
                report.changedCount(),
                report.unchangedCount(),
                report.conflictCount(),
                report.withdrawnCount(),
                report.expiredCount() == 0
                        ? ""
                        : String.format(Locale.ROOT, ", %,d past their retire time", report.expiredCount()));
        if (report.conflictCount() > 0) {
            out.println(
                    "A departure in conflict is left as it was. Exchange or cancel the listed bookings and import again"
                            + (skipsConflicts || isLoadStarted ? "." : ", or load the others with --skip-conflicts."));
        }
        if (report.withdrawnCount() > 0 && isLoadStarted && closesWithdrawn) {
            out.println("The sales of the withdrawn departures are closed. Their bookings stay.");
        }
    }

    private void printDifference(Difference difference, PrintWriter out) {
        List<String> changes = difference.changes();
        int printedCount = isDiff ? changes.size() : Math.min(changes.size(), MAX_PRINTED_CHANGES);
        out.println(Table.removeControlCharacters("%-9s %s@%s (%d bookings): %s%s"
                .formatted(
                        Table.formatConstant(difference.kind()),
                        difference.train(),
                        difference.date(),
                        difference.bookingCount(),
                        String.join("; ", changes.subList(0, printedCount)),
                        printedCount < changes.size() ? "; %d more".formatted(changes.size() - printedCount) : "")));
        difference
                .conflicts()
                .forEach(conflict -> out.printf(
                        "  booking %s: %s%n", conflict.reference(), Table.removeControlCharacters(conflict.reason())));
        difference.retimedBookings().forEach(reference -> out.printf("  booking %s: its times change%n", reference));
    }
}
