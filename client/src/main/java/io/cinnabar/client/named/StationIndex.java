package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The stations of a set of routes. A station is identified by its code. Immutable. */
final class StationIndex {
    interface JourneyConsumer {
        /** {@code routeIndex} is an index of {@link #getRoutes}. */
        void accept(int routeIndex, int fromStop, int toStop);
    }

    private static final long[] NO_CALLS = {};

    private final List<TripRoute> routes;

    // A station's calls in ascending order, each with the index of its route in the high half and that of its stop in
    // the low.
    private final Map<String, long[]> pickupsByCode;
    private final Map<String, long[]> dropOffsByCode;

    private final Map<String, Set<String>> codesByFoldedText = new HashMap<>();
    private final Map<String, Set<String>> codesByName = new HashMap<>();

    /** For each code, how many calls have each name. */
    private final Map<String, Map<String, Integer>> nameCountsByCode = new HashMap<>();

    StationIndex(Set<TripRoute> routeSet) {
        routes = List.copyOf(routeSet);
        pickupsByCode = groupCalls(routes, TripRoute.Call::pickupAllowed);
        dropOffsByCode = groupCalls(routes, TripRoute.Call::dropOffAllowed);
        for (TripRoute route : routes) {
            for (TripRoute.Call call : route.getCalls()) {
                nameCountsByCode
                        .computeIfAbsent(call.code(), unused -> new TreeMap<>())
                        .merge(call.name(), 1, Integer::sum);
            }
        }
        nameCountsByCode.forEach((code, nameCounts) -> {
            addCode(codesByFoldedText, StopNames.foldText(code), code);
            for (String name : nameCounts.keySet()) {
                addCode(codesByFoldedText, StopNames.foldText(name), code);
                addCode(codesByName, name, code);
            }
        });
    }

    /** Returns the code of the station that {@code text} names, or throws {@link UnresolvedNameException}. */
    String resolveStation(String text) {
        if (nameCountsByCode.containsKey(text)) {
            return text;
        }
        Set<String> codes = codesByFoldedText.getOrDefault(StopNames.foldText(text), Set.of());
        if (codes.size() > 1) {
            codes = codesByName.getOrDefault(text, codes);
        }
        if (codes.size() != 1) {
            throw new UnresolvedNameException(
                    Rejection.Cause.STOP_NOT_FOUND,
                    codes.isEmpty()
                            ? "no departure calls at station=%s".formatted(text)
                            : "station=%s is ambiguous; use one of the codes %s"
                                    .formatted(text, codes.stream().limit(20).toList()));
        }
        return codes.iterator().next();
    }

    List<TripRoute> getRoutes() {
        return routes;
    }

    /** Passes each pickup at {@code fromCode} with its route's next drop-off at {@code toCode}, unless another pickup is between them. */
    void forEachJourney(String fromCode, String toCode, JourneyConsumer consumer) {
        long[] pickups = pickupsByCode.getOrDefault(fromCode, NO_CALLS);
        int pickupIndex = 0;
        for (long dropOff : dropOffsByCode.getOrDefault(toCode, NO_CALLS)) {
            long pickup = -1;
            while (pickupIndex < pickups.length && pickups[pickupIndex] < dropOff) {
                pickup = pickups[pickupIndex++];
            }
            if (pickup >> Integer.SIZE == dropOff >> Integer.SIZE) {
                consumer.accept((int) (pickup >> Integer.SIZE), (int) pickup, (int) dropOff);
            }
        }
    }

    /** Returns the stations by code, each with the name that most routes give it. */
    List<NamedStation> listStations(Map<String, String> zonesByCode) {
        List<NamedStation> stations = new ArrayList<>(nameCountsByCode.size());
        nameCountsByCode.forEach((code, nameCounts) -> stations.add(new NamedStation(
                code,
                Collections.max(nameCounts.entrySet(), Map.Entry.comparingByValue())
                        .getKey(),
                zonesByCode.get(code))));
        stations.sort(Comparator.comparing(NamedStation::code));
        return stations;
    }

    private static Map<String, long[]> groupCalls(List<TripRoute> routes, Predicate<TripRoute.Call> filter) {
        Map<String, LongStream.Builder> builders = new HashMap<>();
        for (int routeIndex = 0; routeIndex < routes.size(); routeIndex++) {
            List<TripRoute.Call> calls = routes.get(routeIndex).getCalls();
            for (int stopIndex = 0; stopIndex < calls.size(); stopIndex++) {
                if (filter.test(calls.get(stopIndex))) {
                    builders.computeIfAbsent(calls.get(stopIndex).code(), unused -> LongStream.builder())
                            .add((long) routeIndex << Integer.SIZE | stopIndex);
                }
            }
        }
        Map<String, long[]> callsByCode = new HashMap<>();
        builders.forEach(
                (code, builder) -> callsByCode.put(code, builder.build().toArray()));
        return callsByCode;
    }

    private static void addCode(Map<String, Set<String>> codesByText, String text, String code) {
        if (!text.isEmpty()) {
            codesByText.computeIfAbsent(text, unused -> new TreeSet<>()).add(code);
        }
    }
}
