package io.cinnabar.timetable.itinerary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Finds items by station and time, so that an import does not compare every train with every other. */
public final class ItineraryIndex<T> {
    private static final int INDEX_BITS = 24;

    /** A longer stay is also found by its arrival, and by each {@link #DWELL_STEP_SECONDS} after that. */
    private static final int LONG_DWELL_SECONDS = 60;

    private static final int DWELL_STEP_SECONDS = 3600;
    private static final int MAX_DWELL_STEP_COUNT = 1000;

    private final List<T> items;
    /** By code and by name, for each station: sorted entries of an epoch second and {@link #INDEX_BITS} of an item's index. */
    private final Map<String, List<long[]>> entriesByStation = new HashMap<>();

    /** Code and name usually lead to the same array, which a search then visits once. */
    private final Map<Station, List<long[]>> matchingEntries = new HashMap<>();

    public ItineraryIndex(List<T> items, Function<T, Itinerary> getItinerary) {
        if (items.size() > 1 << INDEX_BITS) {
            throw new IllegalArgumentException(
                    "departure count=%d is above %d; import fewer dates".formatted(items.size(), 1 << INDEX_BITS));
        }
        this.items = items;
        Map<Station, LongStream.Builder> builders = new HashMap<>();
        for (int index = 0; index < items.size(); index++) {
            Itinerary itinerary = getItinerary.apply(items.get(index));
            for (Call call : itinerary.calls()) {
                if (call.hasTime()) {
                    LongStream.Builder entries = builders.computeIfAbsent(call.station(), _ -> LongStream.builder());
                    entries.add((itinerary.originSeconds() + call.departureSeconds()) << INDEX_BITS | index);
                    long dwellSeconds = (long) call.departureSeconds() - call.arrivalSeconds();
                    long stepSeconds = Math.max(DWELL_STEP_SECONDS, dwellSeconds / MAX_DWELL_STEP_COUNT);
                    for (long offset = 0; offset + LONG_DWELL_SECONDS < dwellSeconds; offset += stepSeconds) {
                        entries.add((itinerary.originSeconds() + call.arrivalSeconds() + offset) << INDEX_BITS | index);
                    }
                }
            }
        }
        builders.forEach((station, builder) -> {
            long[] entries = builder.build().sorted().toArray();
            for (String key : listKeys(station)) {
                entriesByStation.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(entries);
            }
        });
    }

    /**
     * Returns the items that are at a station of {@code itinerary} within {@code windowSeconds} of its stay there, in
     * the order of the constructor's list.
     */
    public List<T> findNear(Itinerary itinerary, long windowSeconds) {
        return find(itinerary, windowSeconds, 1);
    }

    /** Returns the items that are near at two calls, which excludes the many that only cross {@code itinerary}. */
    public List<T> findAlong(Itinerary itinerary, long windowSeconds) {
        return find(itinerary, windowSeconds, 2);
    }

    private List<T> find(Itinerary itinerary, long windowSeconds, int minCallCount) {
        if (items.isEmpty()) {
            return List.of();
        }
        // Each hit is an item's index, followed by the index of the call.
        LongStream.Builder hitBuilder = LongStream.builder();
        for (int callIndex = 0; callIndex < itinerary.calls().size(); callIndex++) {
            Call call = itinerary.calls().get(callIndex);
            if (!call.hasTime()) {
                continue;
            }
            long start = (itinerary.originSeconds() + call.arrivalSeconds() - windowSeconds) << INDEX_BITS;
            long end = (itinerary.originSeconds() + call.departureSeconds() + windowSeconds + 1) << INDEX_BITS;
            for (long[] entries : matchingEntries.computeIfAbsent(call.station(), this::findEntries)) {
                int position = Arrays.binarySearch(entries, start);
                for (position = position < 0 ? -position - 1 : position;
                        position < entries.length && entries[position] < end;
                        position++) {
                    hitBuilder.add((entries[position] & ((1 << INDEX_BITS) - 1)) << Integer.SIZE | callIndex);
                }
            }
        }
        long[] hits = hitBuilder.build().toArray();
        Arrays.sort(hits);
        List<T> found = new ArrayList<>();
        long previousHit = -1;
        int callCount = 0;
        for (long hit : hits) {
            callCount = (hit >> Integer.SIZE == previousHit >> Integer.SIZE) ? callCount : 0;
            if (hit != previousHit && ++callCount == minCallCount) {
                found.add(items.get((int) (hit >> Integer.SIZE)));
            }
            previousHit = hit;
        }
        return found;
    }

    private List<long[]> findEntries(Station station) {
        return listKeys(station).stream()
                .flatMap(key -> entriesByStation.getOrDefault(key, List.of()).stream())
                .distinct()
                .toList();
    }

    private static List<String> listKeys(Station station) {
        return station.name().isEmpty() ? List.of(station.code()) : List.of(station.code(), station.name());
    }
}
