package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One copy of each code and name of the cached definitions' stops, with its {@link StopNames#foldText folded} form. Most
 * stations are on many departures. {@link #foldText} is thread-safe; the other methods need the cache's lock.
 */
final class StopTexts {
    /** A map entry and a {@link Text}. */
    private static final int ENTRY_BYTES = 64;

    private record Text(String original, String folded) {}

    private final Map<String, Text> texts = new ConcurrentHashMap<>();
    private long usedBytes;

    /** Returns an upper estimate of the heap that the texts of {@code stops} take if they share none. */
    static long estimateBytes(List<Stop> stops) {
        return stops.stream()
                .mapToLong(stop -> estimateBytes(stop.code()) + estimateBytes(stop.name()))
                .sum();
    }

    /** Adds the texts of {@code stops} to {@code counted}, and returns the bytes of those that it lacked. */
    static long addTexts(List<Stop> stops, Set<String> counted) {
        long byteCount = 0;
        for (Stop stop : stops) {
            byteCount += counted.add(stop.code()) ? estimateBytes(stop.code()) : 0;
            byteCount += counted.add(stop.name()) ? estimateBytes(stop.name()) : 0;
        }
        return byteCount;
    }

    /** Returns equal stops that refer to the shared texts. */
    List<Stop> shareTexts(List<Stop> stops) {
        List<Stop> shared = new ArrayList<>(stops.size());
        for (Stop stop : stops) {
            shared.add(new Stop(
                    shareText(stop.code()),
                    shareText(stop.name()),
                    stop.arrivalTime(),
                    stop.departureTime(),
                    stop.pickupAllowed(),
                    stop.dropOffAllowed()));
        }
        return List.copyOf(shared);
    }

    String foldText(String text) {
        Text shared = texts.get(text);
        return shared == null ? StopNames.foldText(text) : shared.folded();
    }

    long getUsedBytes() {
        return usedBytes;
    }

    void retainTexts(Set<String> kept) {
        texts.keySet().retainAll(kept);
        usedBytes = texts.keySet().stream().mapToLong(StopTexts::estimateBytes).sum();
    }

    private String shareText(String text) {
        Text shared = texts.get(text);
        if (shared == null) {
            shared = new Text(text, StopNames.foldText(text));
            texts.put(text, shared);
            usedBytes += estimateBytes(text);
        }
        return shared.original();
    }

    private static long estimateBytes(String text) {
        return ENTRY_BYTES + 2 * NameResolver.estimateBytes(text);
    }
}
