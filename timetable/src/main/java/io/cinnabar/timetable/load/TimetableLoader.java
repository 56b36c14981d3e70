package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.ImportPlan.Load;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Matching.Match;
import io.cinnabar.timetable.match.TrainMatcher;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One import into a cluster: {@link #compare} only reads, and {@link #load} then sends what differs. A new import
 * finishes an interrupted one. Confined to one thread, which it blocks.
 */
public final class TimetableLoader {
    /** Three quarters of the client's default limit. */
    private static final int MAX_IN_FLIGHT_BYTES = 48 << 20;

    private final OperationSubmitter submitter;
    private final DepartureReader reader;
    private final Timetable timetable;
    private final LoadOptions options;
    private final List<LoadedDeparture> departures;
    private final Matching matching;
    private final ImportPlan plan;
    private int createdCount;
    private int expiredCount;

    /**
     * What an import did, or before {@link #load} what it would do.
     *
     * @param expiredCount departures that are not loaded because their retire time has passed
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
            List<String> loadWarnings) {
        /** Returns the number of departures that need the operator's action. */
        public int countUnresolved() {
            return conflictCount + ambiguousCount + manualCount;
        }
    }

    private TimetableLoader(OperationSubmitter submitter, Timetable timetable, LoadOptions options) {
        this.submitter = submitter;
        this.timetable = timetable;
        this.options = options;
        reader = new DepartureReader(submitter);
        departures = reader.readDepartures(timetable);
        timetable.requireKnownCompositions(departures.stream()
                .map(departure -> departure.getId().getTrain())
                .collect(Collectors.toSet()));
        matching = TrainMatcher.match(
                timetable, departures, options.feedName(), options.withdrawals() == Policy.KEEP_CLUSTER);
        plan = new ImportPlan(reader, timetable, options, matching);
        createdCount =
                (int) plan.loads.stream().filter(TimetableLoader::isCreation).count();
    }

    public static TimetableLoader compare(OperationSubmitter submitter, Timetable timetable, LoadOptions options) {
        return new TimetableLoader(submitter, timetable, options);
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

    /** Returns the inputs that this import lacks, but that loaded its departures, or else those of the adjacent dates. */
    public Set<ImportRecord.Input> findOmittedInputs() {
        List<Match> loadedMatches = matching.matches().stream()
                .filter(match -> match.loaded() != null
                        && !match.loaded().isRetired()
                        && !match.loaded().belongsToOtherFeed(options.feedName()))
                .toList();
        boolean hasImportedMatch = loadedMatches.stream().anyMatch(plan::isImported);
        Set<ImportRecord.Input> inputs = EnumSet.noneOf(ImportRecord.Input.class);
        loadedMatches.stream()
                .filter(match -> !hasImportedMatch || plan.isImported(match))
                .forEach(match ->
                        inputs.addAll(Objects.requireNonNull(match.loaded()).getInputs()));
        inputs.removeAll(ImportRecord.listInputs(timetable.settings()));
        inputs.remove(ImportRecord.Input.ASSIGNED_NAME);
        return inputs;
    }

    /**
     * Withdraws, then replaces, then creates, so that no seat is on sale twice at any point at which the load may be
     * interrupted. A sale since {@link #compare} can still cause a conflict.
     */
    public void load() {
        createdCount = 0;
        if (options.withdrawals() == Policy.APPLY_FEED) {
            withdrawDepartures();
        }
        if (!plan.loads.isEmpty()) {
            requireUnchangedDepartures();
        }
        sendLoads(plan.loads.stream().filter(load -> !isCreation(load)).toList());
        sendLoads(plan.loads.stream().filter(TimetableLoader::isCreation).toList());
    }

    public Report getReport() {
        long otherFeedCount = matching.unmatched().stream()
                .filter(departure -> departure.belongsToOtherFeed(options.feedName()) && departure.isOnSale())
                .count();
        return new Report(
                createdCount,
                countDifferences(Kind.CHANGED),
                plan.unchangedCount,
                countDifferences(Kind.CONFLICT),
                countDifferences(Kind.WITHDRAWN),
                expiredCount,
                countDifferences(Kind.AMBIGUOUS),
                countDifferences(Kind.MANUAL),
                countDifferences(Kind.KEPT),
                List.copyOf(plan.differences.values()),
                otherFeedCount == 0 || !options.feedName().isEmpty()
                        ? List.of()
                        : List.of(
                                "%d departures that were imported with a --feed-name are not in the feed, and stay on sale"
                                        .formatted(otherFeedCount)));
    }

    private void withdrawDepartures() {
        Pipeline.run(
                plan.withdrawals.stream()
                        .filter(departure -> !departure.getState().removedFromTimetable() || departure.isReopened()),
                Pipeline.WINDOW,
                departure ->
                        submitter.submit(new Command.WithdrawDeparture(departure.getId(), departure.getState()), null),
                (departure, result) -> {
                    if (!result.isAccepted() && result.getRejection().cause() != Rejection.Cause.DEPARTURE_NOT_FOUND) {
                        throw DepartureReader.createConcurrentChangeError(departure.getId());
                    }
                });
    }

    /** The matching knows only the listed departures, and relies on a withdrawn one having no first booking or block since. */
    private void requireUnchangedDepartures() {
        Set<DepartureId> knownIds =
                departures.stream().map(LoadedDeparture::getId).collect(Collectors.toSet());
        Set<DepartureId> emptyIds = plan.withdrawals.stream()
                .filter(departure -> options.withdrawals() == Policy.APPLY_FEED
                        && !departure.hasBookings()
                        && !departure.hasBlockedSeats())
                .map(LoadedDeparture::getId)
                .collect(Collectors.toSet());
        for (DepartureSummary summary :
                reader.listDepartures(timetable.settings().dates())) {
            if (!knownIds.contains(summary.id())
                    || ((summary.hasBookings() || summary.hasBlockedSeats()) && emptyIds.contains(summary.id()))) {
                throw DepartureReader.createConcurrentChangeError(summary.id());
            }
        }
    }

    private void sendLoads(List<Load> loads) {
        List<Load> safeLoads = removeDependentLoads(loads);
        int maxDefinitionBytes = safeLoads.stream()
                .mapToInt(load -> estimateMaxBytes(plan.createDefinition(load.match())))
                .max()
                .orElse(1);
        Pipeline.run(
                safeLoads.stream(),
                Math.min(Pipeline.WINDOW, MAX_IN_FLIGHT_BYTES / maxDefinitionBytes),
                load -> submitter.submit(plan.createCommand(load), null),
                this::recordLoad);
    }

    /** An unresolved departure keeps all its stops, so no other may start to sell a section that the feed moved. */
    private List<Load> removeDependentLoads(List<Load> loads) {
        List<Load> safeLoads = new ArrayList<>(loads);
        for (int checkedCount = 0; checkedCount < plan.unresolved.size(); ) {
            ItineraryIndex<LoadedDeparture> index = new ItineraryIndex<>(
                    List.copyOf(plan.unresolved.subList(checkedCount, plan.unresolved.size())),
                    departure -> departure.getItinerary().withTimeBounds());
            checkedCount = plan.unresolved.size();
            Set<Load> dependentLoads = new HashSet<>();
            for (Load load : safeLoads) {
                Match match = load.match();
                Optional<LoadedDeparture> blocker =
                        index
                                .findNear(match.train().getItinerary().withTimeBounds(), Matching.MAX_SHIFT_SECONDS)
                                .stream()
                                .filter(match::takesOverSection)
                                .findFirst();
                if (blocker.isPresent()) {
                    dependentLoads.add(load);
                    recordConflict(
                            match,
                            List.of("not loaded, because it may take over a section of "
                                    + blocker.get().getId()),
                            List.of());
                }
            }
            safeLoads.removeIf(dependentLoads::contains);
        }
        return safeLoads;
    }

    private void recordLoad(Load load, Result<Change> result) {
        if (result.isAccepted()) {
            createdCount += isCreation(load) ? 1 : 0;
            return;
        }
        Rejection rejection = result.getRejection();
        if (rejection.cause() == Rejection.Cause.RETIRE_TIME_PASSED) {
            plan.differences.remove(load.match().id());
            expiredCount++;
        } else if (rejection.currentReference() == null) {
            recordConflict(load.match(), List.of(rejection.cause().getDescription()), List.of());
        } else {
            recordConflict(
                    load.match(),
                    List.of(),
                    List.of(new Difference.Conflict(
                            rejection.currentReference().toString(),
                            rejection.cause().getDescription())));
        }
    }

    private void recordConflict(Match match, List<String> reasons, List<Difference.Conflict> conflicts) {
        DepartureId id = match.id();
        Difference predicted = plan.differences.get(id);
        List<String> changes = new ArrayList<>(reasons);
        changes.addAll(predicted == null ? List.of() : predicted.changes());
        int bookingCount = predicted == null ? 0 : predicted.bookingCount();
        plan.differences.put(
                id,
                new Difference(
                        id.getTrain(),
                        id.getServiceDate(),
                        Kind.CONFLICT,
                        changes,
                        bookingCount,
                        List.of(),
                        conflicts));
        if (match.loaded() != null) {
            plan.unresolved.add(match.loaded());
        }
    }

    private static boolean isCreation(Load load) {
        return load.match().loaded() == null || load.match().loaded().isRetired();
    }

    /** Returns the encoded size if every text had its maximum length. */
    private static int estimateMaxBytes(DepartureDefinition definition) {
        int labelCount = definition.coaches().stream()
                .mapToInt(coach -> coach.seatLabels().size() + 2)
                .sum();
        return (labelCount + 2 * definition.stops().size()) * Limits.MAX_LABEL_BYTES
                + definition.stops().size() * Limits.MAX_NAME_BYTES;
    }

    private int countDifferences(Kind kind) {
        return (int) plan.differences.values().stream()
                .filter(difference -> difference.kind() == kind)
                .count();
    }
}
