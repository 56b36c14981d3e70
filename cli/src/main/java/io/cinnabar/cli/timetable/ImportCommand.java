package io.cinnabar.cli.timetable;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.DurationConverter;
import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.cli.support.Json;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.load.ConcurrentChangeException;
import io.cinnabar.timetable.load.Difference;
import io.cinnabar.timetable.load.LoadOptions;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.load.TimeZoneLoader;
import io.cinnabar.timetable.load.TimetableLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
            description = "Load the other departures even if some are in conflict, ambiguous or changed manually.")
    boolean skipsConflicts;

    /** Has no effect: the cluster lists its departures. */
    @Option(names = "--previous", hidden = true)
    @Nullable
    Path previousFeedPath;

    @Option(
            names = "--feed-name",
            paramLabel = "NAME",
            description = "With several feeds in one cluster: withdraw only departures that were imported under NAME.")
    String feedName = "";

    @Option(names = "--close-withdrawn", description = "Close the sales of loaded departures that FEED no longer has.")
    boolean closesWithdrawn;

    @Option(names = "--keep-withdrawn", description = "Leave them on sale, because FEED is partial.")
    boolean keepsWithdrawn;

    @Option(names = "--keep-manual", description = "Keep an operator's change even where the feed has changed too.")
    boolean keepsManual;

    @Option(
            names = "--overwrite-manual",
            description = "Replace operators' changes with the feed, and load retired departures again.")
    boolean overwritesManual;

    @Option(
            names = "--reset-omitted",
            description =
                    "Accept the omission of a flag, or of rows of --train-names that merged trips, with which the departures were loaded.")
    boolean resetsOmitted;

    @Option(
            names = "--plan",
            paramLabel = "CSV",
            description =
                    "Write the rows of --train-names to this file, and each open question with its proposed answer.")
    @Nullable
    Path planFile;

    @Option(
            names = "--accept-plan",
            paramLabel = "HASH",
            description = "Give each question of the printed plan with this hash its proposed answer.")
    Set<String> acceptedPlans = new HashSet<>();

    private boolean isLoadStarted;

    private record ConcurrentChange(Rejection.Cause reason, boolean outcomeUnknown, String message) {}

    private record Outcome(boolean loaded, @JsonUnwrapped TimetableLoader.Report report) {}

    @Override
    protected int run() throws IOException {
        try {
            return importFeed();
        } catch (ConcurrentChangeException e) {
            if (isJson) {
                getOut().println(Json.format(Map.of(
                        "failure",
                        new ConcurrentChange(
                                Rejection.Cause.DEPARTURE_CHANGED, isLoadStarted, String.valueOf(e.getMessage())))));
            }
            getErr().println("error: " + e.getMessage());
            return isLoadStarted ? ExitCodes.OUTCOME_UNKNOWN : ExitCodes.NOT_APPLIED;
        }
    }

    private int importFeed() throws IOException {
        if (isDryRun && isDiff) {
            throw createUsageError("--dry-run and --diff exclude each other");
        }
        LoadOptions options = new LoadOptions(
                feedName,
                choosePolicy(keepsWithdrawn, closesWithdrawn, "--close-withdrawn and --keep-withdrawn"),
                choosePolicy(keepsManual, overwritesManual, "--overwrite-manual and --keep-manual"),
                skipsConflicts,
                acceptedPlans);
        if (planFile != null
                && feedOptions.trainNamesFile != null
                && Files.exists(planFile)
                && Files.isSameFile(planFile, feedOptions.trainNamesFile)) {
            throw createUsageError("--plan=%s would overwrite the file of --train-names".formatted(planFile));
        }
        Timetable timetable = feedOptions.readTimetable(feedPath, closeBefore, retireAfter);
        timetable.summary().warnings().forEach(this::printWarning);
        if (isDryRun) {
            timetable.requireDepartures();
            timetable.requireKnownCompositions(Set.of());
            timetable.listOverlaps().stream()
                    .map(pair -> pair.stream().map(Train::getBaseName).sorted().collect(Collectors.joining(" and ")))
                    .distinct()
                    .forEach(names ->
                            printWarning("trains %s run together, so an import asks once whether they are coupled"
                                    .formatted(names)));
            printValue(timetable.summary(), ImportCommand::printSummary);
            return ExitCode.OK;
        }
        OperationSubmitter submitter = OperationSubmitter.forClient(getClient(), Duration.ZERO);
        int reopenedCount = isDiff
                ? 0
                : TimetableLoader.reopenSuspendedDepartures(submitter, timetable)
                        .size();
        if (reopenedCount > 0) {
            printWarning("reopened %d departures whose sales an unfinished import had closed".formatted(reopenedCount));
        }
        TimetableLoader loader = TimetableLoader.compare(
                submitter, timetable, options, () -> feedOptions.listCalendarOverlaps(feedPath, timetable.settings()));
        if (!isDiff && !resetsOmitted) {
            requireEarlierFlags(loader);
        }
        isLoadStarted = !isDiff && loader.canLoad();
        if (isLoadStarted) {
            loader.load();
            if (!TimeZoneLoader.storeTimeZones(submitter, timetable)) {
                printWarning("the cluster has no room for the time zones of all stations");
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
        if (planFile != null) {
            Map<String, String> notesByRow = new LinkedHashMap<>();
            report.questions()
                    .forEach(question -> notesByRow.put(
                            question.answers().getFirst(),
                            "declares that %s; %s"
                                    .formatted(question.proposal(), String.join("; ", question.listMessages()))));
            timetable.settings().assignedNames().writeFile(planFile, notesByRow);
        }
        long undecidedCount = loader.countUndecidedWithdrawals();
        printAdvice(report, undecidedCount);
        return report.countUnresolved() == 0 && undecidedCount == 0 ? ExitCode.OK : ExitCodes.REJECTED;
    }

    private Policy choosePolicy(boolean keepsCluster, boolean appliesFeed, String flags) {
        if (keepsCluster && appliesFeed) {
            throw createUsageError(flags + " exclude each other");
        }
        if (keepsCluster) {
            return Policy.KEEP_CLUSTER;
        }
        return appliesFeed ? Policy.APPLY_FEED : Policy.STOP;
    }

    private void printAdvice(TimetableLoader.Report report, long undecidedCount) {
        PrintWriter err = getErr();
        if (report.conflictCount() > 0) {
            err.println(
                    "A departure in conflict is left as it was. Exchange or cancel the listed bookings, and unblock the listed seats.");
        }
        if (report.planHash() != null) {
            err.printf(
                    "Open questions: %d. Their first answers declare that:%n",
                    report.questions().size());
            report.questions()
                    .forEach(question -> err.println("  " + Table.removeControlCharacters(question.proposal())));
            err.printf(
                    "The import cannot verify these. Only if each is true, run:%n  %s --accept-plan %s%n",
                    formatCommandLine(), report.planHash());
            err.println(
                    "Otherwise write the answers to a file with --plan FILE, correct them, and pass that file as --train-names.");
        }
        if (report.manualCount() > 0) {
            err.println("To decide about the manual changes, import with --keep-manual or --overwrite-manual.");
        }
        if (report.countUnresolved() > 0 && !skipsConflicts && !isLoadStarted) {
            err.println("--skip-conflicts loads the other departures.");
        }
        if (undecidedCount > 0) {
            err.printf(
                    "%d withdrawn departures are on sale. Import with --close-withdrawn, or with --keep-withdrawn if the feed is incomplete.%n",
                    undecidedCount);
        }
    }

    private String formatCommandLine() {
        return spec.root().commandLine().getParseResult().originalArgs().stream()
                .map(argument ->
                        argument.matches("[\\w@%+=:,./-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" ", "cinnabar ", ""));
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
    private static void requireEarlierFlags(TimetableLoader loader) {
        List<String> omittedInputs = loader.findOmittedInputs();
        if (!omittedInputs.isEmpty()) {
            throw new IllegalArgumentException(
                    "nothing was loaded, because earlier imports had %s; pass each again, or --reset-omitted"
                            .formatted(Table.removeControlCharacters(String.join(", ", omittedInputs))));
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
        report.acceptedProposals()
                .forEach(proposal -> out.println("accepted  " + Table.removeControlCharacters(proposal)));
        int unbookedCount = 0;
        for (Difference difference : report.differences()) {
            boolean needsAttention = switch (difference.kind()) {
                case CONFLICT, AMBIGUOUS, MANUAL -> true;
                case CHANGED, WITHDRAWN -> difference.bookingCount() > 0;
                case KEPT -> false;
            };
            if (isDiff || needsAttention || ++unbookedCount <= MAX_PRINTED_CHANGED_DEPARTURES) {
                printDifference(difference, out);
            }
        }
        if (unbookedCount > MAX_PRINTED_CHANGED_DEPARTURES) {
            out.printf(
                    "... and %d more departures that are kept or have no bookings; --diff and --json list all%n",
                    unbookedCount - MAX_PRINTED_CHANGED_DEPARTURES);
        }
        out.printf(
                Locale.ROOT,
                "%s: %,d new, %,d changed, %,d unchanged, %,d in conflict, %,d withdrawn%s%s%s%s%n",
                isLoadStarted ? "Loaded" : "Nothing was loaded",
                report.createdCount(),
                report.changedCount(),
                report.unchangedCount(),
                report.conflictCount(),
                report.withdrawnCount(),
                formatOptionalCount(report.ambiguousCount(), "ambiguous"),
                formatOptionalCount(report.manualCount(), "changed manually"),
                formatOptionalCount(report.keptCount(), "kept"),
                formatOptionalCount(report.expiredCount(), "past their retire time"));
        if (report.withdrawnCount() > 0 && isLoadStarted && closesWithdrawn) {
            out.println("The sales of the withdrawn departures are closed. Their bookings stay.");
        }
    }

    private static String formatOptionalCount(int count, String label) {
        return count == 0 ? "" : String.format(Locale.ROOT, ", %,d %s", count, label);
    }

    private void printDifference(Difference difference, PrintWriter out) {
        List<String> changes = difference.changes();
        // The first changes of an unresolved departure are its reasons and the rows that decide it.
        int maxCount = difference.kind() == Difference.Kind.CHANGED ? MAX_PRINTED_CHANGES : 2 * MAX_PRINTED_CHANGES;
        int printedCount = isDiff ? changes.size() : Math.min(changes.size(), maxCount);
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
