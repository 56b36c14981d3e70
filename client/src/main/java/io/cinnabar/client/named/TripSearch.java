package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.TripState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;

/**
 * Finds direct trains and lists stations. Thread-safe and asynchronous, with the failures of {@link NamedInventory}.
 *
 * <p>Keep one instance: its first call reads the whole timetable into an index, and each later one only checks that it is
 * current. A result has every change that was acknowledged before the call.
 */
public final class TripSearch {
    private final OperationSubmitter submitter;
    private final SharedTripIndex sharedIndex;
    private final Executor executor;

    /** The index may take a quarter of the heap. Beyond that, calls fail with {@link RejectedExecutionException}. */
    public TripSearch(OperationSubmitter submitter) {
        this(submitter, Runtime.getRuntime().maxMemory() / 4);
    }

    public TripSearch(OperationSubmitter submitter, long maxIndexBytes) {
        this(submitter, new TripIndexUpdate.Scope(Long.MIN_VALUE, Long.MAX_VALUE, maxIndexBytes));
    }

    private TripSearch(OperationSubmitter submitter, TripIndexUpdate.Scope scope) {
        this(submitter, new SharedTripIndex(submitter, scope), ForkJoinPool.commonPool());
    }

    private TripSearch(OperationSubmitter submitter, SharedTripIndex sharedIndex, Executor executor) {
        this.submitter = submitter;
        this.sharedIndex = sharedIndex;
        this.executor = executor;
    }

    /** Returns an instance for a short-lived process. It knows only the departures that run in the interval of {@code query}. */
    public static TripSearch createForInterval(OperationSubmitter submitter, TripQuery query) {
        return new TripSearch(
                submitter,
                new TripIndexUpdate.Scope(
                        query.departsAfter().toEpochMilli(),
                        query.departsBefore().toEpochMilli(),
                        Long.MAX_VALUE));
    }

    /** Returns an instance that shares this one's index, and continues on {@code newExecutor} after waiting for it. */
    public TripSearch withExecutor(Executor newExecutor) {
        return new TripSearch(submitter, sharedIndex, newExecutor);
    }

    /**
     * Returns a page of the trips that allow pickup and drop-off at the two stations, without withdrawn ones. Their
     * availability is from one log position. An unknown or ambiguous station is rejected with {@code STOP_NOT_FOUND}.
     */
    public CompletableFuture<NamedResult<NamedTrip.Page>> searchTrips(TripQuery query) {
        return runAttempt(query, 1).thenApply(NamedResult::requireFinal);
    }

    /** Returns the stations of all departures, by code. */
    public CompletableFuture<List<NamedStation>> listStations() {
        return sharedIndex
                .readCurrent(executor)
                .thenCompose(index -> submitter
                        .submit(new Query.GetTimeZones(), null)
                        .thenApply(zones -> index.getStations().listStations(zones.getValue())));
    }

    /** Sets the IANA time zones of stations, by code; an empty zone removes one. Safe to repeat. It needs the admin role. */
    public CompletableFuture<NamedResult<Change>> setTimeZones(Map<String, String> zonesByCode) {
        Command.SetTimeZones command = new Command.SetTimeZones(zonesByCode);
        Set<String> knownZones = ZoneId.getAvailableZoneIds();
        zonesByCode.forEach((code, zone) -> {
            if (!zone.isEmpty() && !knownZones.contains(zone)) {
                throw new IllegalArgumentException(
                        "station=%s has timeZone=%s, which is not a name such as Europe/Paris".formatted(code, zone));
            }
        });
        return submitter.submit(command, null).thenApply(result -> NamedResult.convert(result, change -> change));
    }

    /** The index rarely changes, so the states of its trips are read while it is being checked. */
    private CompletableFuture<NamedResult<NamedTrip.Page>> runAttempt(TripQuery query, int attemptNumber) {
        TripIndex assumed = sharedIndex.getLatest();
        CompletableFuture<NamedResult<NamedTrip.Page>> page = readPage(assumed, query);
        return sharedIndex
                .readCurrent(executor)
                .thenCompose(current -> current.equals(assumed) ? page : readPage(current, query))
                .thenCompose(result ->
                        result.hasCause(Cause.DEFINITION_CHANGED) && attemptNumber < DefinitionCache.MAX_ATTEMPTS
                                ? runAttempt(query, attemptNumber + 1)
                                : completedFuture(result));
    }

    private CompletableFuture<NamedResult<NamedTrip.Page>> readPage(TripIndex index, TripQuery query) {
        List<TripIndex.Candidate> candidates;
        try {
            candidates = index.findCandidates(query);
        } catch (UnresolvedNameException e) {
            return completedFuture(NamedResult.reject(e.getRejection()));
        }
        if (candidates.isEmpty()) {
            return completedFuture(NamedResult.accept(new NamedTrip.Page(List.of(), null)));
        }
        List<LegRange> ranges = new ArrayList<>(candidates.size());
        for (TripIndex.Candidate candidate : candidates.subList(0, Math.min(candidates.size(), query.limit()))) {
            ranges.add(new LegRange(
                    candidate.run().toDepartureId(), candidate.position().fromStop(), candidate.toStop()));
        }
        return submitter
                .submit(new Query.GetTripStates(ranges), null)
                .thenApply(states -> describePage(candidates, states.getValue()));
    }

    private static NamedResult<NamedTrip.Page> describePage(
            List<TripIndex.Candidate> candidates, List<Result<TripState>> states) {
        List<NamedTrip> trips = new ArrayList<>(states.size());
        for (int index = 0; index < states.size(); index++) {
            TripIndex.Candidate candidate = candidates.get(index);
            Result<TripState> state = states.get(index);
            boolean isReplaced = state.isAccepted()
                    ? state.getValue().availability().definitionHash()
                            != candidate.run().definitionHash()
                    : state.getRejection().cause() != Cause.DEPARTURE_NOT_FOUND;
            if (isReplaced) {
                return NamedResult.reject(NamedRejection.DEFINITION_CHANGED);
            }
            if (state.isAccepted() && !state.getValue().isWithdrawn()) {
                trips.add(candidate
                        .run()
                        .describeTrip(candidate.position().fromStop(), candidate.toStop(), state.getValue()));
            }
        }
        return NamedResult.accept(new NamedTrip.Page(
                trips,
                candidates.size() > states.size()
                        ? candidates.get(states.size()).position().formatCursor()
                        : null));
    }
}
