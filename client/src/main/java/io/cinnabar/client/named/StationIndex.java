package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stations of a set of routes. A station is identified by its code. Immutable. */
final class StationIndex {
    private final Map<String, Set<TripRoute>> routesByCode = new HashMap<>();
    private final Map<String, Set<String>> codesByFoldedText = new HashMap<>();
    private final Map<String, Set<String>> codesByName = new HashMap<>();

    /** For each code, how many calls have each name. */
    private final Map<String, Map<String, Integer>> nameCountsByCode = new HashMap<>();

    StationIndex(Set<TripRoute> routes) {
        for (TripRoute route : routes) {
            for (TripRoute.Call call : route.getCalls()) {
                routesByCode
                        .computeIfAbsent(call.code(), unused -> new HashSet<>())
                        .add(route);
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
        if (routesByCode.containsKey(text)) {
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

    /** Returns the routes that call at both stations, in either order. */
    List<TripRoute> listCommonRoutes(String firstCode, String secondCode) {
        Set<TripRoute> first = routesByCode.getOrDefault(firstCode, Set.of());
        Set<TripRoute> second = routesByCode.getOrDefault(secondCode, Set.of());
        List<TripRoute> routes = new ArrayList<>(first.size() < second.size() ? first : second);
        routes.retainAll(first.size() < second.size() ? second : first);
        return routes;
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

    private static void addCode(Map<String, Set<String>> codesByText, String text, String code) {
        if (!text.isEmpty()) {
            codesByText.computeIfAbsent(text, unused -> new TreeSet<>()).add(code);
        }
    }
}
