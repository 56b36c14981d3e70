package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.TimetableRevisions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** The timetable by route and time, at one {@link TimetableRevisions revision} of each partition or later. Immutable. */
final class TripIndex {
    static final TripIndex EMPTY = new TripIndex(
            new long[0],
            Collections.nCopies(TimetableRevisions.PARTITION_COUNT, List.of()),
            Map.of(),
            new StationIndex(Set.of()),
            0);

    /**
     * The order of trips, and the content of a cursor.
     *
     * @param laterToStop 0 if the trip ends at the next drop-off at its station, and otherwise its last stop
     */
    record Position(long boardingTime, long segmentKey, int fromStop, int laterToStop) implements Comparable<Position> {
        private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::boardingTime)
                .thenComparingLong(Position::segmentKey)
                .thenComparingInt(Position::fromStop)
                .thenComparingInt(Position::laterToStop);

        static Position parse(String cursor) {
            if ((cursor.length() != 34 && cursor.length() != 36)
                    || !cursor.chars().allMatch(HexFormat::isHexDigit)) {
                throw new IllegalArgumentException("cursor=%.64s is not the next_cursor of a page".formatted(cursor));
            }
            return new Position(
                    HexFormat.fromHexDigitsToLong(cursor, 0, 16),
                    HexFormat.fromHexDigitsToLong(cursor, 16, 32),
                    HexFormat.fromHexDigits(cursor, 32, 34),
                    HexFormat.fromHexDigits(cursor, 34, cursor.length()));
        }

        String formatCursor() {
            HexFormat hex = HexFormat.of();
            return hex.toHexDigits(boardingTime)
                    + hex.toHexDigits(segmentKey)
                    + hex.toHexDigits((byte) fromStop)
                    + (laterToStop == 0 ? "" : hex.toHexDigits((byte) laterToStop));
        }

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }
    }

    record Candidate(Position position, TripRun run, int toStop) {}

    /** The runs of one route by start time, and the range of their times at each stop relative to that. */
    private static final class RouteRuns {
        final List<TripRun> runs;
        final long[] startTimes;
        final long[] minOffsets;
        final long[] maxOffsets;

        RouteRuns(List<TripRun> unsorted) {
            runs = unsorted.stream()
                    .sorted(Comparator.comparingLong(TripRun::startTime))
                    .toList();
            startTimes = runs.stream().mapToLong(TripRun::startTime).toArray();
            minOffsets = new long[runs.get(0).getRoute().getCalls().size()];
            maxOffsets = new long[minOffsets.length];
            Arrays.fill(minOffsets, Long.MAX_VALUE);
            for (TripRun run : runs) {
                for (int index = 0; index < minOffsets.length; index++) {
                    long offset = run.getLeaveTime(index) - run.startTime();
                    minOffsets[index] = Math.min(minOffsets[index], offset);
                    maxOffsets[index] = Math.max(maxOffsets[index], offset);
                }
            }
        }

        /** Adds the runs that leave {@code fromStop} at {@code first} or later, and before {@code endTime}. */
        void addCandidates(
                int fromStop,
                int toStop,
                boolean isNextDropOff,
                Position first,
                long endTime,
                List<Candidate> candidates) {
            int index = findFirstRun(first.boardingTime - maxOffsets[fromStop]);
            for (; index < startTimes.length && startTimes[index] + minOffsets[fromStop] < endTime; index++) {
                TripRun run = runs.get(index);
                Position position = new Position(
                        run.getLeaveTime(fromStop), run.segmentKey(), fromStop, isNextDropOff ? 0 : toStop);
                if (position.boardingTime < endTime && position.compareTo(first) >= 0) {
                    candidates.add(new Candidate(position, run, toStop));
                }
            }
        }

        private int findFirstRun(long minStartTime) {
            int low = 0;
            for (int high = startTimes.length; low < high; ) {
                int middle = (low + high) >>> 1;
                if (startTimes[middle] < minStartTime) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    private final long[] revisions;
    private final List<List<TripRun>> runsByPartition;
    private final Map<TripRoute, RouteRuns> runsByRoute;
    private final StationIndex stations;
    private final RouteRuns[] runsByRouteIndex;
    private final long byteCount;

    private TripIndex(
            long[] revisions,
            List<List<TripRun>> runsByPartition,
            Map<TripRoute, RouteRuns> runsByRoute,
            StationIndex stations,
            long byteCount) {
        this.revisions = revisions;
        this.runsByPartition = runsByPartition;
        this.runsByRoute = runsByRoute;
        this.stations = stations;
        runsByRouteIndex = stations.getRoutes().stream().map(runsByRoute::get).toArray(RouteRuns[]::new);
        this.byteCount = byteCount;
    }

    BitSet findChangedPartitions(long[] currentRevisions) {
        BitSet changed = new BitSet();
        for (int partition = 0; partition < currentRevisions.length; partition++) {
            changed.set(partition, revisions.length == 0 || revisions[partition] != currentRevisions[partition]);
        }
        return changed;
    }

    List<TripRun> getRuns(int partition) {
        return runsByPartition.get(partition);
    }

    Set<TripRoute> getRoutes() {
        return runsByRoute.keySet();
    }

    StationIndex getStations() {
        return stations;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the index without {@code removed}, which are its own instances by segment key, and with {@code added}. */
    TripIndex applyChanges(long[] newRevisions, Map<Long, TripRun> removed, List<TripRun> added) {
        List<List<TripRun>> newPartitions = new ArrayList<>(runsByPartition);
        regroupRuns(run -> TimetableRevisions.getPartition(run.segmentKey()), this::getRuns, removed, added)
                .forEach((partition, runs) -> newPartitions.set(partition, List.copyOf(runs)));
        Map<TripRoute, RouteRuns> newRoutes = new HashMap<>(runsByRoute);
        regroupRuns(TripRun::getRoute, this::getRouteRuns, removed, added)
                .forEach((route, runs) ->
                        newRoutes.compute(route, (unused, old) -> runs.isEmpty() ? null : new RouteRuns(runs)));
        return new TripIndex(
                newRevisions,
                newPartitions,
                newRoutes,
                newRoutes.keySet().equals(getRoutes()) ? stations : new StationIndex(newRoutes.keySet()),
                byteCount
                        + added.stream().mapToLong(TripRun::byteCount).sum()
                        - removed.values().stream()
                                .mapToLong(TripRun::byteCount)
                                .sum());
    }

    /** Returns the first {@code query.limit() + 1} trips in order, or throws {@link UnresolvedNameException}. */
    List<Candidate> findCandidates(TripQuery query) {
        Set<StationIndex.Station> from = stations.resolveStations(query.from());
        Set<StationIndex.Station> to = stations.resolveStations(query.to());
        Position start = new Position(toCeilingMillis(query.departsAfter()), Long.MIN_VALUE, 0, 0);
        Position first =
                query.cursor() == null ? start : Collections.max(List.of(start, Position.parse(query.cursor())));
        long endTime = toCeilingMillis(query.departsBefore());
        List<Candidate> candidates = new ArrayList<>();
        stations.forEachJourney(
                from,
                to,
                (routeIndex, fromStop, toStop, isNextDropOff) -> runsByRouteIndex[routeIndex].addCandidates(
                        fromStop, toStop, isNextDropOff, first, endTime, candidates));
        requireOneCodePerDate(query.from(), from, candidates, candidate -> candidate.position.fromStop);
        requireOneCodePerDate(query.to(), to, candidates, Candidate::toStop);
        candidates.sort(Comparator.comparing(Candidate::position));
        return List.copyOf(candidates.subList(0, Math.min(candidates.size(), query.limit() + 1)));
    }

    /** An edition renumbers a station from some date on. Two codes on one service date may be two stations with one name. */
    private static void requireOneCodePerDate(
            String text,
            Set<StationIndex.Station> matches,
            List<Candidate> candidates,
            ToIntFunction<Candidate> stopIndex) {
        if (matches.size() == 1) {
            return;
        }
        Map<Integer, String> codesByEpochDay = new HashMap<>();
        for (Candidate candidate : candidates) {
            String code = candidate
                    .run
                    .getRoute()
                    .getCalls()
                    .get(stopIndex.applyAsInt(candidate))
                    .code();
            if (!codesByEpochDay
                    .computeIfAbsent(candidate.run.epochDay(), unused -> code)
                    .equals(code)) {
                throw StationIndex.createAmbiguityError(text, StationIndex.listCodes(matches));
            }
        }
    }

    private List<TripRun> getRouteRuns(TripRoute route) {
        RouteRuns found = runsByRoute.get(route);
        return found == null ? List.of() : found.runs;
    }

    /** Returns the new content of each group that changes. */
    private static <K> Map<K, List<TripRun>> regroupRuns(
            Function<TripRun, K> classifier,
            Function<K, List<TripRun>> oldGroups,
            Map<Long, TripRun> removed,
            List<TripRun> added) {
        Map<K, List<TripRun>> groups = new HashMap<>();
        Function<K, List<TripRun>> copyRemaining = key -> oldGroups.apply(key).stream()
                .filter(run -> !removed.containsKey(run.segmentKey()))
                .collect(Collectors.toCollection(ArrayList::new));
        removed.values().forEach(run -> groups.computeIfAbsent(classifier.apply(run), copyRemaining));
        added.forEach(run ->
                groups.computeIfAbsent(classifier.apply(run), copyRemaining).add(run));
        return groups;
    }

    private static long toCeilingMillis(Instant time) {
        return time.plusNanos(999_999).toEpochMilli();
    }
}
