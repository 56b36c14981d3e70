package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Recognizes the trips that rows have merged, when a later date lists them without such rows. */
final class MergeHistory {
    private final Timetable timetable;
    private final Map<Long, LocalDate> lastDatesByHash;

    /** {@code storedKeys} is {@link FeedRecord#mergedKeys}. */
    MergeHistory(Timetable timetable, Map<Long, LocalDate> storedKeys) {
        this.timetable = timetable;
        lastDatesByHash = new HashMap<>(storedKeys);
        timetable.trains().forEach(this::recordMerge);
    }

    Map<Long, LocalDate> getMergedKeys() {
        return lastDatesByHash;
    }

    /** Returns the pairs of trains that are near on a common section, and have the identifiers or calls of merged trips. */
    List<List<Train>> listFormerlyMergedPairs() {
        if (lastDatesByHash.isEmpty()) {
            return List.of();
        }
        return timetable.listNearPairs(
                train -> hasMergedIdentifier(train) || lastDatesByHash.containsKey(hashStations(train)),
                (first, second) -> (hasMergedIdentifier(first) && hasMergedIdentifier(second))
                        || hasMergedCalls(first, second)
                        || hasMergedCalls(second, first));
    }

    private boolean hasMergedIdentifier(Train train) {
        return lastDatesByHash.containsKey(TrainHashes.hashKey(train))
                || lastDatesByHash.containsKey(TrainHashes.hashTripId(train.getTripId()));
    }

    /** If rows still merge {@code train}, then {@code other} is only a neighbor on its line. */
    private boolean hasMergedCalls(Train train, Train other) {
        return train.listTripsMergedByRows().isEmpty() && lastDatesByHash.containsKey(hashPair(train, other));
    }

    private void recordMerge(Train train) {
        List<Train> trips = train.listTripsMergedByRows();
        for (Train trip : trips) {
            recordHash(TrainHashes.hashTripId(trip.getTripId()), train);
            recordHash(hashStations(trip), train);
            for (Train other : trips) {
                if (!other.equals(trip)) {
                    recordHash(hashPair(trip, other), train);
                }
                // A key that all merged trips have can be that of a line, whose other trains were not merged.
                if (!other.getNumberKey().equals(trip.getNumberKey())) {
                    recordHash(TrainHashes.hashKey(trip), train);
                }
            }
        }
    }

    private void recordHash(long hash, Train train) {
        lastDatesByHash.merge(hash, train.getDate(), BinaryOperator.maxBy(LocalDate::compareTo));
    }

    private static long hashStations(Train train) {
        return TrainHashes.hashStationSequence(train.getUndatedItinerary());
    }

    /** Hashes the stations of both trips, and the local times of {@code trip}. */
    private static long hashPair(Train trip, Train other) {
        return TrainHashes.hashRun(hashStations(other), trip.getUndatedItinerary());
    }
}
