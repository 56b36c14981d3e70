package io.cinnabar.inventory;

import io.cinnabar.inventory.state.Rules;
import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds the stops of a departure in its next definition, for a command that does not map them itself. */
final class StopMatcher {
    static final int DROPPED = -1;

    /** {@code precedingStops} has the old indexes of the earlier stops whose code occurs once in both definitions. */
    private record CallKey(String code, BitSet precedingStops) {}

    private StopMatcher() {}

    /**
     * Returns the new index of each old stop, or {@link #DROPPED}. With {@link Rules#matchesCallsByPosition}, calls with a repeated
     * code match only after the same stops, and only if their count there is unchanged: otherwise an added or removed call
     * would move a booking to another one, and free a part of its range.
     */
    static int[] matchStops(List<Stop> oldStops, List<Stop> newStops, Rules rules) {
        boolean comparesPositions = rules.matchesCallsByPosition();
        Map<String, Integer> uniqueStops = comparesPositions ? findUniqueStops(oldStops, newStops) : Map.of();
        Map<CallKey, List<Integer>> newCalls = groupCalls(newStops, uniqueStops);
        int[] result = new int[oldStops.size()];
        Arrays.fill(result, DROPPED);
        groupCalls(oldStops, uniqueStops).forEach((key, oldIndexes) -> {
            List<Integer> newIndexes = newCalls.getOrDefault(key, List.of());
            if (!comparesPositions || newIndexes.size() == oldIndexes.size()) {
                for (int index = 0; index < Math.min(oldIndexes.size(), newIndexes.size()); index++) {
                    result[oldIndexes.get(index)] = newIndexes.get(index);
                }
            }
        });
        if (!comparesPositions) {
            return result;
        }
        // A shuttle has no unique stop, so only the order shows that one call was removed and another added.
        return IntStream.range(0, result.length)
                .map(index -> !uniqueStops.containsKey(oldStops.get(index).code()) && isReordered(result, index)
                        ? DROPPED
                        : result[index])
                .toArray();
    }

    private static boolean isReordered(int[] newIndexes, int index) {
        return IntStream.range(0, newIndexes.length)
                .anyMatch(other ->
                        newIndexes[other] != DROPPED && (other < index) != (newIndexes[other] < newIndexes[index]));
    }

    /** Returns the old index of each code that occurs once in both lists. */
    private static Map<String, Integer> findUniqueStops(List<Stop> oldStops, List<Stop> newStops) {
        Map<CallKey, List<Integer>> newCalls = groupCalls(newStops, Map.of());
        Map<String, Integer> uniqueStops = new HashMap<>();
        groupCalls(oldStops, Map.of()).forEach((key, oldIndexes) -> {
            if (oldIndexes.size() == 1 && newCalls.getOrDefault(key, List.of()).size() == 1) {
                uniqueStops.put(key.code(), oldIndexes.getFirst());
            }
        });
        return uniqueStops;
    }

    private static Map<CallKey, List<Integer>> groupCalls(List<Stop> stops, Map<String, Integer> uniqueStops) {
        Map<CallKey, List<Integer>> calls = new HashMap<>();
        BitSet precedingStops = new BitSet();
        for (int index = 0; index < stops.size(); index++) {
            String code = stops.get(index).code();
            Integer oldIndex = uniqueStops.get(code);
            CallKey key = new CallKey(code, oldIndex == null ? (BitSet) precedingStops.clone() : new BitSet());
            calls.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
            if (oldIndex != null) {
                precedingStops.set(oldIndex);
            }
        }
        return calls;
    }
}
