package io.cinnabar.storage.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A sparse map from entry index to batch for one file, filled by whoever writes or reads batches. Thread-safe. */
final class BatchIndex {
    /** 64 KiB, which bounds the map at about 1 MiB of heap for each GiB of log. */
    private static final int MIN_SECTOR_DISTANCE = 128;

    private final NavigableMap<Long, BatchLocation> locations = new TreeMap<>();

    synchronized void add(BatchLocation location) {
        Map.Entry<Long, BatchLocation> floor = locations.floorEntry(location.firstIndex());
        if (floor == null || location.sector() - floor.getValue().sector() >= MIN_SECTOR_DISTANCE) {
            locations.put(location.firstIndex(), location);
        }
    }

    /** Returns the last known batch that starts at or before {@code index}, or {@code start}. */
    synchronized BatchLocation findFloor(long index, BatchLocation start) {
        Map.Entry<Long, BatchLocation> entry = locations.floorEntry(index);
        return entry == null ? start : entry.getValue();
    }

    /** Returns the first known batch that starts after {@code index}, or {@code end}. */
    synchronized BatchLocation findHigher(long index, BatchLocation end) {
        Map.Entry<Long, BatchLocation> entry = locations.higherEntry(index);
        return entry == null ? end : entry.getValue();
    }
}
