package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The stations of a set of routes. Feeds and editions reuse codes and renumber stations, so a station is a pair of a code
 * and a name. Immutable.
 */
final class StationIndex {
    interface JourneyConsumer {
        /** {@code routeIndex} is an index of {@link #getRoutes}.  */
        void accept(int routeIndex, int fromStop, int toStop, boolean isNextDropOff);
    }

    record Station(String code, String name) {
        /** HTTP gives a stop without a name its code as the name. */
        boolean hasName() {
            return !name.isEmpty() && !name.equals(code);
        }
    }

    private static final long[] NO_CALLS = {};

    private final List<TripRoute> routes;

    // A station's calls in ascending order, each with the index of its route in the high half and that of its stop in
    // the low.
    private final Map<Station, long[]> pickupsByStation;
    private final Map<Station, long[]> dropOffsByStation;

    /** By code and by name, each as {@link StopNames#foldText} returns it. */
    private final Map<String, Set<Station>> stationsByFoldedText = new HashMap<>();

    /** For each code, how many calls each of its stations has. */
    private final Map<String, Map<Station, Integer>> callCountsByCode = new HashMap<>();

    StationIndex(Set<TripRoute> routeSet) {
        routes = List.copyOf(routeSet);
        pickupsByStation = groupCalls(routes, TripRoute.Call::pickupAllowed);
        dropOffsByStation = groupCalls(routes, TripRoute.Call::dropOffAllowed);
        for (TripRoute route : routes) {
            for (TripRoute.Call call : route.getCalls()) {
                callCountsByCode
                        .computeIfAbsent(call.code(), unused -> new TreeMap<>(Comparator.comparing(Station::name)))
                        .merge(new Station(call.code(), call.name()), 1, Integer::sum);
            }
        }
        callCountsByCode
                .values()
                .forEach(callCounts -> callCounts.keySet().forEach(station -> {
                    addStation(station.code, station);
                    addStation(station.name, station);
                }));
    }

    /**
     * Returns the stations that {@code text} names, or throws {@link UnresolvedNameException}. They have several codes
     * only if they have one name.
     */
    Set<Station> resolveStations(String text) {
        Map<Station, Integer> callCounts = callCountsByCode.get(text);
        if (callCounts != null) {
            return callCounts.keySet();
        }
        Set<Station> matches = stationsByFoldedText.getOrDefault(StopNames.foldText(text), Set.of());
        if (matches.isEmpty()) {
            throw new UnresolvedNameException(
                    Rejection.Cause.STOP_NOT_FOUND, "no departure calls at station=%s".formatted(text));
        }
        List<Station> exactMatches =
                matches.stream().filter(station -> station.name.equals(text)).toList();
        Set<String> codes = listCodes(exactMatches.isEmpty() ? matches : exactMatches);
        if (exactMatches.isEmpty()
                && codes.size() > 1
                && matches.stream().map(Station::name).distinct().count() > 1) {
            throw createAmbiguityError(text, codes);
        }
        return codes.stream()
                .flatMap(code -> callCountsByCode.getOrDefault(code, Map.of()).keySet().stream())
                .filter(station -> matches.contains(station) || !station.hasName())
                .collect(Collectors.toSet());
    }

    static Set<String> listCodes(Collection<Station> stations) {
        return stations.stream().map(Station::code).collect(Collectors.toCollection(TreeSet::new));
    }

    static UnresolvedNameException createAmbiguityError(String text, Set<String> codes) {
        return new UnresolvedNameException(
                Rejection.Cause.STOP_NOT_FOUND,
                "station=%s is ambiguous; use one of the codes %s"
                        .formatted(text, codes.stream().limit(20).toList()));
    }

    List<TripRoute> getRoutes() {
        return routes;
    }

    /**
     * Passes each pickup at {@code from} with its route's next drop-off at {@code to}, and each drop-off with the previous
     * pickup. All pairs of calls would be quadratic in their number.
     */
    void forEachJourney(Set<Station> from, Set<Station> to, JourneyConsumer consumer) {
        long[] pickups = mergeCalls(pickupsByStation, from);
        int pickupIndex = 0;
        for (long dropOff : mergeCalls(dropOffsByStation, to)) {
            int firstIndex = pickupIndex;
            while (pickupIndex < pickups.length && pickups[pickupIndex] < dropOff) {
                pickupIndex++;
            }
            for (int index = Math.max(0, Math.min(firstIndex, pickupIndex - 1)); index < pickupIndex; index++) {
                if (pickups[index] >> Integer.SIZE == dropOff >> Integer.SIZE) {
                    consumer.accept(
                            (int) (dropOff >> Integer.SIZE), (int) pickups[index], (int) dropOff, index >= firstIndex);
                }
            }
        }
    }

    /** Returns the stations by code and name. Of the spellings of one name, it has the one that most calls have. */
    List<NamedStation> listStations(Map<String, String> zonesByCode) {
        List<NamedStation> stations = new ArrayList<>(callCountsByCode.size());
        callCountsByCode.forEach((code, callCounts) -> {
            boolean hasName = callCounts.keySet().stream().anyMatch(Station::hasName);
            Set<String> listedNames = new HashSet<>();
            callCounts.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .map(Map.Entry::getKey)
                    .filter(station -> station.hasName() == hasName)
                    .forEachOrdered(station -> {
                        if (listedNames.add(hasName ? StopNames.foldText(station.name) : "")) {
                            stations.add(new NamedStation(code, station.name, zonesByCode.get(code)));
                        }
                    });
        });
        stations.sort(Comparator.comparing(NamedStation::code).thenComparing(NamedStation::name));
        return stations;
    }

    private static long[] mergeCalls(Map<Station, long[]> callsByStation, Set<Station> stations) {
        return stations.size() == 1
                ? callsByStation.getOrDefault(stations.iterator().next(), NO_CALLS)
                : stations.stream()
                        .flatMapToLong(station -> LongStream.of(callsByStation.getOrDefault(station, NO_CALLS)))
                        .sorted()
                        .toArray();
    }

    private static Map<Station, long[]> groupCalls(List<TripRoute> routes, Predicate<TripRoute.Call> filter) {
        Map<Station, LongStream.Builder> builders = new HashMap<>();
        for (int routeIndex = 0; routeIndex < routes.size(); routeIndex++) {
            List<TripRoute.Call> calls = routes.get(routeIndex).getCalls();
            for (int stopIndex = 0; stopIndex < calls.size(); stopIndex++) {
                TripRoute.Call call = calls.get(stopIndex);
                if (filter.test(call)) {
                    builders.computeIfAbsent(new Station(call.code(), call.name()), unused -> LongStream.builder())
                            .add((long) routeIndex << Integer.SIZE | stopIndex);
                }
            }
        }
        Map<Station, long[]> callsByStation = new HashMap<>();
        builders.forEach((station, builder) ->
                callsByStation.put(station, builder.build().toArray()));
        return callsByStation;
    }

    private void addStation(String text, Station station) {
        String foldedText = StopNames.foldText(text);
        if (!foldedText.isEmpty()) {
            stationsByFoldedText
                    .computeIfAbsent(foldedText, unused -> new HashSet<>())
                    .add(station);
        }
    }
}
