package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.ImportPlan.Load;
import io.cinnabar.timetable.match.FeedScope;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching.Match;
import io.cinnabar.timetable.match.SuspensionMarker;
import io.cinnabar.timetable.match.TrainHashes;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a plan so that no train gains a section before the departure that had it has lost it, wherever the import is
 * interrupted, and whatever an operator does meanwhile. Each step awaits its results, and a rejection defers the gains that may depend on it.
 */
final class PlanExecutor {
    /** A train within this time of an unresolved departure, on its stops, is not loaded. */
    static final long DEFERRAL_WINDOW_SECONDS = 3 * 3600;

    /** Three quarters of the client's default limit. */
    private static final int MAX_IN_FLIGHT_BYTES = 48 << 20;

    int createdCount;
    int expiredCount;

    private final FencedSubmitter submitter;
    private final DepartureReader reader;
    private final FeedScope scope;
    private final ImportPlan plan;
    private final Set<Load> pendingLoads;

    /** The departures whose sales this import has closed until it replaces them, with their states. */
    private final Map<LoadedDeparture, DepartureState> suspendedStates = new LinkedHashMap<>();

    /** The loads whose departures have their new definition, but are not yet back on sale. */
    private final Set<Load> stagedLoads = new HashSet<>();

    private int checkedUnresolvedCount;

    PlanExecutor(FencedSubmitter submitter, DepartureReader reader, FeedScope scope, ImportPlan plan) {
        this.submitter = submitter;
        this.reader = reader;
        this.scope = scope;
        this.plan = plan;
        pendingLoads = new LinkedHashSet<>(plan.loads);
    }

    void executePlan(boolean closesWithdrawn) {
        if (closesWithdrawn) {
            withdrawDepartures();
        }
        sendLoads(load -> !load.gainsSection());
        deferDependentLoads();
        suspendDepartures();
        deferDependentLoads();
        resumeDeferredDepartures();
        stageLoads();
        deferDependentLoads();
        reopenStagedDepartures();
        sendLoads(load -> !load.isCreation());
        sendLoads(Load::isCreation);
    }

    private void withdrawDepartures() {
        Pipeline.run(
                plan.withdrawals.stream()
                        .filter(departure -> !departure.getState().removedFromTimetable()
                                || departure.isReopened()
                                || SuspensionMarker.find(departure.getState()) != null),
                Pipeline.WINDOW,
                departure -> submitter.submitCommand(createSuspension(departure, departure.getSource())),
                (departure, result) -> {
                    if (!result.isAccepted() && result.getRejection().cause() != Rejection.Cause.DEPARTURE_NOT_FOUND) {
                        recordRejection(departure.getId(), result.getRejection());
                        plan.unresolved.add(departure);
                    }
                });
    }

    /** Two departures may exchange sections, so no order of their replacements is safe while they are on sale. */
    private void suspendDepartures() {
        List<Load> loads = pendingLoads.stream()
                .filter(load -> load.mayLoseSection() && load.getLoaded().canGainBookings())
                .toList();
        if (loads.isEmpty()) {
            return;
        }
        NeighborHashes hashes = new NeighborHashes(
                reader.listWithNeighbors(scope.timetable().comparedDates()), submitter.getImportId());
        Function<Load, DepartureState> createSuspendedState = load -> load.getLoaded()
                .createSuspendedState(new SuspensionMarker(
                        submitter.getImportId(),
                        hashes.computeHash(load.getLoaded().getSummary())));
        List<Load> bookedLoads = new ArrayList<>();
        Pipeline.run(
                loads.stream(),
                Pipeline.WINDOW,
                load -> submitter.submitCommand(createSuspension(
                        load.getLoaded(), createSuspendedState.apply(load).importSource())),
                (load, result) -> {
                    if (!result.isAccepted()) {
                        recordRejection(load.match().id(), result.getRejection());
                        dropLoad(load);
                        return;
                    }
                    suspendedStates.put(load.getLoaded(), createSuspendedState.apply(load));
                    if (load.getLoaded().isProtected()) {
                        bookedLoads.add(load);
                    }
                });
        // Their bookings are final now, and may include one on a section that another train is about to gain.
        Pipeline.run(
                bookedLoads.stream(),
                Pipeline.MANIFEST_WINDOW,
                load -> reader.readCurrentContents(load.getLoaded()),
                (load, contents) -> {
                    Difference difference = new DefinitionComparison(
                                    contents.definition(), plan.createDefinition(load), load.newStopIndexes())
                            .describe(contents.readBookings(), contents.blockedSeats());
                    if (difference.kind() == Kind.CONFLICT) {
                        plan.differences.put(load.match().id(), difference);
                        dropLoad(load);
                    }
                });
    }

    /** Reopens the suspended departures that are not replaced after all. No train has gained a section yet. */
    private void resumeDeferredDepartures() {
        Set<LoadedDeparture> deferred = new LinkedHashSet<>(suspendedStates.keySet());
        pendingLoads.forEach(load -> deferred.remove(load.match().loaded()));
        Pipeline.run(
                // An import would erase the origin of an operator's departure.
                deferred.stream().filter(departure -> !departure.isCreatedByOperator()),
                Pipeline.MANIFEST_WINDOW,
                departure -> reader.readCurrentDefinition(departure.getSummary())
                        .thenCompose(definition -> submitter.submitCommand(new Command.ImportDeparture(
                                definition, departure.getSource(), suspendedStates.get(departure)))),
                (departure, result) -> {
                    if (!result.isAccepted()) {
                        recordRejection(departure.getId(), result.getRejection());
                    }
                });
    }

    private static Command.SuspendDeparture createSuspension(LoadedDeparture departure, String source) {
        return new Command.SuspendDeparture(departure.getId(), source, departure.getState(), !departure.isProtected());
    }

    private void sendLoads(Predicate<Load> isSelected) {
        List<Load> loads = pendingLoads.stream().filter(isSelected).toList();
        loads.forEach(pendingLoads::remove);
        runLoads(loads, load -> submitLoad(load, false), this::recordResult);
    }

    /** Replaces the departures that both gain and may lose a section, and leaves them off sale until every loss is confirmed. */
    private void stageLoads() {
        runLoads(
                pendingLoads.stream().filter(Load::mayLoseSection).toList(),
                load -> submitLoad(load, true),
                (load, result) -> {
                    if (result.isAccepted()) {
                        stagedLoads.add(load);
                    } else {
                        pendingLoads.remove(load);
                        recordResult(load, result);
                    }
                });
    }

    private void reopenStagedDepartures() {
        List<Load> loads = pendingLoads.stream().filter(stagedLoads::contains).toList();
        loads.forEach(pendingLoads::remove);
        runLoads(loads, this::submitReopening, (load, result) -> {
            if (!result.isAccepted()) {
                recordRejection(load.match().id(), result.getRejection());
            }
        });
    }

    /** The replacement has renumbered the cancelled stops, so the expected state is read again. */
    private CompletableFuture<Result<Change>> submitReopening(Load load) {
        DepartureDefinition definition = plan.createDefinition(load);
        String source = plan.mergeFields(load.match()).record().formatSource();
        return reader.readSummary(load.match().id()).thenCompose(summary -> {
            if (summary.state().definitionHash() != definition.computeHash()
                    || summary.state().status() == DepartureState.Status.RETIRED) {
                throw new ConcurrentChangeException(summary.id());
            }
            return submitter.submitCommand(new Command.ImportDeparture(definition, source, summary.state()));
        });
    }

    private void runLoads(
            List<Load> loads,
            Function<Load, CompletableFuture<Result<Change>>> request,
            BiConsumer<Load, Result<Change>> consumer) {
        int maxDefinitionBytes = loads.stream()
                .mapToInt(load -> Limits.MAX_DEPARTURE_RECORD_BYTES + estimateMaxBytes(plan.createDefinition(load)))
                .max()
                .orElse(1);
        Pipeline.run(
                loads.stream(), Math.min(Pipeline.WINDOW, MAX_IN_FLIGHT_BYTES / maxDefinitionBytes), request, consumer);
    }

    private CompletableFuture<Result<Change>> submitLoad(Load load, boolean keepsStatus) {
        LoadedDeparture loaded = load.match().loaded();
        FieldMerge merge = plan.mergeFields(load.match());
        DepartureDefinition definition = requireNonNullElse(load.mergedDefinition(), merge.target());
        String source = merge.record().formatSource();
        Command.DepartureCommand command = loaded == null || loaded.isRetired()
                ? new Command.ImportDeparture(definition, source, loaded == null ? null : loaded.getState())
                : new Command.ReplaceDeparture(
                        definition,
                        source,
                        suspendedStates.getOrDefault(loaded, loaded.getState()),
                        load.mayLoseSection() && !loaded.isProtected(),
                        load.newStopIndexes());
        return submitter.submitCommand(command, merge.record().encode(), keepsStatus);
    }

    /** Removes the pending gains on the dates around each unresolved departure. Their departures keep their sections. */
    private void deferDependentLoads() {
        List<LoadedDeparture> blockers =
                List.copyOf(plan.unresolved.subList(checkedUnresolvedCount, plan.unresolved.size()));
        checkedUnresolvedCount = plan.unresolved.size();
        Map<LocalDate, LoadedDeparture> blockersByDate = new HashMap<>();
        blockers.forEach(
                blocker -> blocker.listAdjacentDates().forEach(date -> blockersByDate.putIfAbsent(date, blocker)));
        // Beyond those dates only trains on a blocker's sections wait, or one decision would defer every date in turn.
        while (!blockers.isEmpty()) {
            ItineraryIndex<LoadedDeparture> index = new ItineraryIndex<>(
                    blockers, departure -> departure.getItinerary().withTimeBounds());
            Set<LocalDate> adjacentDates = blockers.stream()
                    .flatMap(blocker -> blocker.listAdjacentDates().stream())
                    .collect(Collectors.toSet());
            Set<Long> tripHashes = blockers.stream()
                    .map(blocker -> blocker.getRecord().tripHash())
                    .collect(Collectors.toSet());
            blockers = new ArrayList<>();
            for (Load load : List.copyOf(pendingLoads)) {
                LoadedDeparture blocker = findBlocker(load.match(), blockersByDate, index);
                if (blocker == null
                        && !Collections.disjoint(adjacentDates, load.match().listDates())) {
                    blocker = findAdjacentBlocker(load.match(), index, tripHashes);
                }
                if (blocker != null) {
                    pendingLoads.remove(load);
                    recordConflict(
                            load.match().id(),
                            List.of("%s, because it may take over a section of %s"
                                    .formatted(
                                            stagedLoads.contains(load) ? "off sale" : "not loaded", blocker.getId())),
                            List.of());
                    if (load.mayLoseSection()
                            && !stagedLoads.contains(load)
                            && (load.getLoaded().canGainBookings()
                                    || load.getLoaded().isProtected())) {
                        blockers.add(load.getLoaded());
                    }
                }
            }
        }
    }

    private static @Nullable LoadedDeparture findBlocker(
            Match match, Map<LocalDate, LoadedDeparture> blockersByDate, ItineraryIndex<LoadedDeparture> index) {
        return Stream.concat(
                        match.listDates().stream().map(blockersByDate::get).filter(Objects::nonNull),
                        index
                                .findAlong(match.train().getItinerary().withTimeBounds(), DEFERRAL_WINDOW_SECONDS)
                                .stream())
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns a departure on the adjacent dates whose section the match may take over, whatever their times.
     *
     * @param tripHashes those of the departures in {@code index}
     */
    private static @Nullable LoadedDeparture findAdjacentBlocker(
            Match match, ItineraryIndex<LoadedDeparture> index, Set<Long> tripHashes) {
        Itinerary itinerary = match.train().getItinerary();
        LoadedDeparture own = findIdentifiedDeparture(match, tripHashes);
        Predicate<LoadedDeparture> mayTakeSection;
        if (own == null) {
            mayTakeSection = blocker -> new Alignment(itinerary, blocker.getItinerary()).hasCommonSection();
        } else {
            Alignment ownAlignment = new Alignment(itinerary, own.getItinerary());
            // A closer blocker would be within the window of findBlocker at two calls.
            if (ownAlignment.countCommonCalls() == itinerary.calls().size()
                    && 2 * ownAlignment.getShiftSeconds() <= DEFERRAL_WINDOW_SECONDS) {
                return null;
            }
            mayTakeSection = blocker -> {
                Alignment alignment = new Alignment(itinerary, blocker.getItinerary());
                return alignment.hasCommonSection()
                        && (ownAlignment.getShiftSeconds() >= alignment.getShiftSeconds()
                                || new Alignment(own.getItinerary(), blocker.getItinerary()).countCommonCalls()
                                        < alignment.countCommonCalls());
            };
        }
        List<LocalDate> dates = match.listDates();
        return index
                .findAlong(
                        itinerary.withTimeBounds(),
                        Duration.ofDays(NeighborHashes.MARGIN_DAY_COUNT).toSeconds())
                .stream()
                .filter(blocker ->
                        !Collections.disjoint(dates, blocker.listAdjacentDates()) && mayTakeSection.test(blocker))
                .findFirst()
                .orElse(null);
    }

    /** Returns the match's departure, or null if its train may be new, or has the trip id of a blocker instead. */
    private static @Nullable LoadedDeparture findIdentifiedDeparture(Match match, Set<Long> blockerTripHashes) {
        LoadedDeparture own = match.loaded();
        if (own == null || own.isWithdrawn() || own.isRetired() || match.reusesName()) {
            return null;
        }
        long tripHash = TrainHashes.hashTripId(match.train().getTripId());
        return own.getRecord().tripHash() != tripHash && blockerTripHashes.contains(tripHash) ? null : own;
    }

    private void recordResult(Load load, Result<Change> result) {
        if (result.isAccepted()) {
            createdCount += load.isCreation() ? 1 : 0;
        } else if (result.getRejection().cause() == Rejection.Cause.RETIRE_TIME_PASSED
                && (load.isCreation() || !keepsSellableSection(load))) {
            plan.differences.remove(load.match().id());
            expiredCount++;
        } else {
            recordRejection(load.match().id(), result.getRejection());
            dropLoad(load);
        }
    }

    /** Returns whether the departure of a rejected load is on sale, or can be booked on a section that it was to lose. */
    private boolean keepsSellableSection(Load load) {
        LoadedDeparture loaded = load.getLoaded();
        return loaded.isOnSale()
                || (load.mayLoseSection() && loaded.canGainBookings() && !suspendedStates.containsKey(loaded));
    }

    private void dropLoad(Load load) {
        pendingLoads.remove(load);
        if (load.mayLoseSection()) {
            plan.unresolved.add(requireNonNull(load.match().loaded()));
        }
    }

    private void recordRejection(DepartureId id, Rejection rejection) {
        String description = rejection.cause().getDescription();
        if (rejection.currentReference() != null) {
            recordConflict(
                    id,
                    List.of(),
                    List.of(new Difference.Conflict(rejection.currentReference().toString(), description)));
        } else if (rejection.cause() == Rejection.Cause.DEPARTURE_CHANGED) {
            recordConflict(
                    id, List.of("changed during the import, by a sale or an operator; repeat the import"), List.of());
        } else {
            recordConflict(id, List.of(description), List.of());
        }
    }

    private void recordConflict(DepartureId id, List<String> reasons, List<Difference.Conflict> conflicts) {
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
    }

    /** Returns the encoded size if every text had its maximum length. */
    private static int estimateMaxBytes(DepartureDefinition definition) {
        int labelCount = definition.coaches().stream()
                .mapToInt(coach -> coach.seatLabels().size() + 2)
                .sum();
        return (labelCount + 2 * definition.stops().size()) * Limits.MAX_LABEL_BYTES
                + definition.stops().size() * Limits.MAX_NAME_BYTES;
    }
}
