package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.ImportPlan.Load;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.FeedScope;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Question;
import io.cinnabar.timetable.match.Resolution;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One import into a cluster: {@link #compare} only reads, and {@link #load} then sends what differs. A new import
 * finishes an interrupted one. Confined to one thread, which it blocks.
 */
public final class TimetableLoader {
    private final FencedSubmitter submitter;
    private final DepartureReader reader;
    private final Timetable timetable;
    private final LoadOptions options;
    private final List<LoadedDeparture> departures;
    private final FeedScope scope;
    private final FeedInputs inputs;
    private final Matching matching;
    private final ImportPlan plan;
    private int createdCount;
    private int expiredCount;

    /**
     * What an import did, or before {@link #load} what it would do.
     *
     * @param expiredCount departures that are not loaded because their retire time has passed
     * @param planHash accepts the proposed answers of {@code questions}; null if there are none
     * @param acceptedProposals what {@code --accept-plan} has declared
     * @param loadWarnings about the import as a whole
     */
    public record Report(
            int createdCount,
            int changedCount,
            int unchangedCount,
            int conflictCount,
            int withdrawnCount,
            int expiredCount,
            int ambiguousCount,
            int manualCount,
            int keptCount,
            List<Difference> differences,
            List<Question> questions,
            @Nullable String planHash,
            List<String> acceptedProposals,
            List<String> loadWarnings) {
        /** Returns the number of departures that need the operator's action. */
        public int countUnresolved() {
            return conflictCount + ambiguousCount + manualCount;
        }
    }

    private TimetableLoader(
            OperationSubmitter submitter,
            Timetable timetable,
            LoadOptions options,
            Supplier<List<List<Train>>> listCalendarOverlaps) {
        this.submitter = new FencedSubmitter(submitter);
        this.timetable = timetable;
        this.options = options;
        reader = new DepartureReader(submitter);
        departures = reader.readDepartures(timetable);
        timetable.requireKnownCompositions(departures.stream()
                .map(departure -> departure.getId().getTrain())
                .collect(Collectors.toSet()));
        scope = new FeedScope(
                timetable,
                options.feedName(),
                options.withdrawals() == Policy.KEEP_CLUSTER,
                options.manualChanges() == Policy.APPLY_FEED);
        if (departures.stream().noneMatch(scope::isInScope)) {
            timetable.requireDepartures();
        }
        inputs = new FeedInputs(reader, timetable, options.feedName());
        Resolution resolution =
                new Resolution(scope, departures, inputs.getRecord(), options.acceptedPlans(), listCalendarOverlaps);
        matching = resolution.getMatching();
        timetable.requireDistinctNames(
                matching.listNewTrains(timetable.settings().dates()));
        plan = new ImportPlan(reader, timetable, options, resolution);
        createdCount = (int) plan.loads.stream().filter(Load::isCreation).count();
    }

    /**
     * Reopens the departures that an interrupted import has closed in order to move them, as far as that is safe. Call it
     * before {@link #compare}, so that they are on sale even if this import then loads nothing.
     *
     * @return the reopened departures
     */
    public static List<DepartureId> reopenSuspendedDepartures(OperationSubmitter submitter, Timetable timetable) {
        return SuspensionRollback.reopenDepartures(submitter, timetable.comparedDates());
    }

    public static TimetableLoader compare(
            OperationSubmitter submitter,
            Timetable timetable,
            LoadOptions options,
            Supplier<List<List<Train>>> listCalendarOverlaps) {
        return new TimetableLoader(submitter, timetable, options, listCalendarOverlaps);
    }

    /** Returns whether the options decide every difference. */
    public boolean canLoad() {
        return countUndecidedWithdrawals() == 0
                && (options.skipsConflicts() || getReport().countUnresolved() == 0);
    }

    /** Returns the number of departures that are on sale and not in the feed, unless the options say what to do. */
    public long countUndecidedWithdrawals() {
        return options.withdrawals() != Policy.STOP
                ? 0
                : plan.withdrawals.stream().filter(LoadedDeparture::isOnSale).count();
    }

    /** Returns the flags and merging rows that the cluster has stored for the feed, but that this import lacks. */
    public List<String> findOmittedInputs() {
        return inputs.listOmittedInputs(matching);
    }

    /** A sale or an operator's change since {@link #compare} can still cause a conflict. */
    public void load() {
        if (!plan.loads.isEmpty()) {
            requireNoOtherImport();
        }
        inputs.storeRecord(submitter, plan.resolution);
        PlanExecutor executor = new PlanExecutor(submitter, reader, scope, plan);
        try {
            // Without a flag, no absent departure is on sale. They are withdrawn too, or a delay could reopen them.
            executor.executePlan(options.withdrawals() != Policy.KEEP_CLUSTER);
        } finally {
            createdCount = executor.createdCount;
            expiredCount = executor.expiredCount;
        }
        RetireTimeUpdater.updateRetireTimes(submitter, reader, timetable, plan, departures);
        if (createdCount > 0) {
            requireNoOtherCreation();
        }
    }

    public Report getReport() {
        long otherFeedCount = matching.unmatched().stream()
                .filter(departure -> departure.belongsToOtherFeed(options.feedName()) && departure.isOnSale())
                .count();
        List<Question> questions = plan.resolution.listQuestions();
        List<Difference> overlaps = plan.resolution.listOverlapQuestions().stream()
                .map(question -> new Difference(
                        question.train(),
                        question.date(),
                        Kind.AMBIGUOUS,
                        question.listMessages(),
                        0,
                        List.of(),
                        List.of()))
                .toList();
        return new Report(
                createdCount,
                countDifferences(Kind.CHANGED),
                plan.unchangedCount,
                countDifferences(Kind.CONFLICT),
                countDifferences(Kind.WITHDRAWN),
                expiredCount,
                countDifferences(Kind.AMBIGUOUS) + overlaps.size(),
                countDifferences(Kind.MANUAL),
                countDifferences(Kind.KEPT),
                Stream.concat(overlaps.stream(), plan.differences.values().stream())
                        .toList(),
                questions,
                questions.isEmpty() ? null : Question.computePlanHash(questions),
                plan.resolution.listAcceptedProposals(),
                otherFeedCount == 0 || !options.feedName().isEmpty()
                        ? List.of()
                        : List.of(
                                "%d departures that were imported with a --feed-name are not in the feed, and stay on sale"
                                        .formatted(otherFeedCount)));
    }

    /** The fence covers neither a creation by an operator nor the importer of an earlier release. */
    private void requireNoOtherImport() {
        Map<DepartureId, String> sources = departures.stream()
                .collect(Collectors.toMap(
                        LoadedDeparture::getId,
                        departure -> departure.getState().importSource()));
        for (DepartureSummary summary : reader.listDepartures(timetable.comparedDates())) {
            if (!summary.state().importSource().equals(sources.get(summary.id()))) {
                throw new ConcurrentChangeException(summary.id());
            }
        }
    }

    /** An operator or an importer without a fence may have created a departure for one of the new trains meanwhile. */
    private void requireNoOtherCreation() {
        Set<DepartureId> knownIds = Stream.concat(
                        departures.stream().map(LoadedDeparture::getId),
                        plan.loads.stream().map(load -> load.match().id()))
                .collect(Collectors.toSet());
        for (DepartureSummary summary : reader.listDepartures(timetable.comparedDates())) {
            if (!knownIds.contains(summary.id())) {
                throw new ConcurrentChangeException(summary.id());
            }
        }
    }

    private int countDifferences(Kind kind) {
        return (int) plan.differences.values().stream()
                .filter(difference -> difference.kind() == kind)
                .count();
    }
}
