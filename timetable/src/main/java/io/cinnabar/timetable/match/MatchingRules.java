package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Proposes a departure for each train. {@link Questions} decides which proposals need an answer. */
final class MatchingRules {
    private record Pair(LoadedDeparture departure, Train train, long shiftSeconds) {}

    private final FeedScope scope;
    private final List<Train> trains;
    private final Map<Train, LoadedDeparture> departuresByTrain;
    private final Set<LoadedDeparture> takenDepartures;

    /**
     * @param answeredMatches precede all rules
     * @param excludedDepartures get no train by a rule
     */
    MatchingRules(
            FeedScope scope,
            List<Train> trains,
            Map<Train, LoadedDeparture> answeredMatches,
            Set<LoadedDeparture> excludedDepartures) {
        this.scope = scope;
        this.trains = trains;
        departuresByTrain = new HashMap<>(answeredMatches);
        takenDepartures = new HashSet<>(excludedDepartures);
    }

    /** One of {@code frozenDepartures} gets only a train with its key, calls and times. */
    Matching matchTrains(List<LoadedDeparture> departures, Set<LoadedDeparture> frozenDepartures) {
        pairNearest(
                departures.stream()
                        .filter(departure -> !frozenDepartures.contains(departure))
                        .filter(departure ->
                                scope.overwritesManual() || !departure.belongsToOtherFeed(scope.feedName()))
                        .toList(),
                LoadedDeparture::listNames,
                train -> train.getAssignedName() == null ? "" : train.getName());
        // A departure that the last edition had precedes one that was withdrawn, or that an operator created.
        for (boolean isCurrent : new boolean[] {true, false}) {
            Map<Boolean, List<LoadedDeparture>> byFrozen = departures.stream()
                    .filter(departure ->
                            !departure.belongsToOtherFeed(scope.feedName()) && departure.isInLastEdition() == isCurrent)
                    .collect(Collectors.partitioningBy(frozenDepartures::contains));
            List<LoadedDeparture> candidates = byFrozen.getOrDefault(false, List.of());
            pairEqualCalls(candidates, true);
            pairEqualCalls(byFrozen.getOrDefault(true, List.of()), true);
            pairEqualCalls(candidates, false);
            pairNearest(candidates, departure -> departure.getRecord().keys(), TrainHashes::hashKey);
        }
        takenDepartures.addAll(frozenDepartures);
        return createMatching(departures);
    }

    private void pairEqualCalls(List<LoadedDeparture> departures, boolean requiresKey) {
        Map<Long, List<LoadedDeparture>> departuresByCalls = streamFree(departures)
                .collect(Collectors.groupingBy(
                        departure -> TrainHashes.hashCalls(departure.getRecord().calls())));
        if (departuresByCalls.isEmpty()) {
            return;
        }
        streamFreeTrains()
                .collect(Collectors.groupingBy(
                        train -> TrainHashes.hashCalls(DepartureRecord.hashStations(train.getItinerary()))))
                .forEach((hash, group) -> {
                    List<Pair> pairs = departuresByCalls.getOrDefault(hash, List.of()).stream()
                            .flatMap(departure -> group.stream()
                                    .filter(train -> !requiresKey || departure.hasKeyOf(train))
                                    .map(train -> new Pair(departure, train, 0)))
                            .toList();
                    if (requiresKey || pairs.size() == 1) {
                        acceptPairs(pairs.stream());
                    }
                });
    }

    private <K> void pairNearest(
            List<LoadedDeparture> departures, Function<LoadedDeparture, List<K>> listKeys, Function<Train, K> getKey) {
        Map<K, Map<LocalDate, List<Train>>> trainsByKey = streamFreeTrains()
                .collect(Collectors.groupingBy(getKey, Collectors.groupingBy(MatchingRules::getDepartureDate)));
        List<Pair> pairs = new ArrayList<>();
        streamFree(departures).forEach(departure -> {
            LocalDate date = departure.getId().getServiceDate();
            listKeys.apply(departure).stream()
                    .map(key -> trainsByKey.getOrDefault(key, Map.of()))
                    .flatMap(trainsByDate -> Stream.of(date, date.minusDays(1), date.plusDays(1))
                            .flatMap(trainDate -> trainsByDate.getOrDefault(trainDate, List.of()).stream()))
                    .forEach(train -> {
                        Alignment alignment = departure.alignRecordedCalls(train);
                        boolean isNamed = train.getAssignedName() != null && departure.hasNameOf(train);
                        if (getDepartureDate(train).equals(date)
                                ? isNamed || alignment.hasCommonSection()
                                : train.getAssignedDate() == null
                                        && alignment.getMaxShiftSeconds() <= Matching.MAX_SHIFT_SECONDS) {
                            pairs.add(new Pair(departure, train, alignment.getMaxShiftSeconds()));
                        }
                    });
        });
        acceptPairs(pairs.stream());
    }

    /** A row with another name makes its train new, unless the departure is protected and so gets a question. */
    private void acceptPairs(Stream<Pair> pairs) {
        pairs.filter(pair -> pair.departure().isProtected() || !pair.departure().isContradictedByRowOf(pair.train()))
                .sorted(Comparator.comparingLong(Pair::shiftSeconds)
                        .thenComparing(pair -> !pair.departure().isProtected()))
                .forEachOrdered(pair -> {
                    if (!departuresByTrain.containsKey(pair.train()) && takenDepartures.add(pair.departure())) {
                        departuresByTrain.put(pair.train(), pair.departure());
                    }
                });
    }

    /** A new train replaces the departure with its name if the import would withdraw that, and it is not protected. */
    private Matching createMatching(List<LoadedDeparture> departures) {
        Map<DepartureId, LoadedDeparture> unmatched = new LinkedHashMap<>();
        departures.forEach(departure -> unmatched.put(departure.getId(), departure));
        Set<DepartureId> loadedIds = Set.copyOf(unmatched.keySet());
        Set<DepartureId> usedIds = new HashSet<>(loadedIds);
        departuresByTrain.values().forEach(departure -> unmatched.remove(departure.getId()));
        streamFreeTrains().forEach(train -> usedIds.add(new DepartureId(train.getName(), getDepartureDate(train))));
        List<Matching.Match> matches = new ArrayList<>();
        Set<DepartureId> newIds = new HashSet<>();
        for (Train train : trains) {
            LoadedDeparture departure = departuresByTrain.get(train);
            LocalDate date = getDepartureDate(train);
            DepartureId id = new DepartureId(train.getName(), date);
            LoadedDeparture namesake = unmatched.get(id);
            if (departure != null) {
                matches.add(new Matching.Match(train, departure.getId(), departure, false));
            } else if (namesake != null
                    && !namesake.isProtected()
                    && scope.isExpected(namesake)
                    && takenDepartures.add(namesake)) {
                matches.add(new Matching.Match(train, id, unmatched.remove(id), true));
            } else {
                if (loadedIds.contains(id) || !newIds.add(id)) {
                    id = new DepartureId(train.findFreeName(name -> usedIds.add(new DepartureId(name, date))), date);
                }
                matches.add(new Matching.Match(train, id, null, false));
            }
        }
        return new Matching(matches, List.copyOf(unmatched.values()));
    }

    private Stream<LoadedDeparture> streamFree(List<LoadedDeparture> departures) {
        return departures.stream().filter(departure -> !takenDepartures.contains(departure));
    }

    private Stream<Train> streamFreeTrains() {
        return trains.stream().filter(train -> !departuresByTrain.containsKey(train));
    }

    private static LocalDate getDepartureDate(Train train) {
        return requireNonNullElse(train.getAssignedDate(), train.getDate());
    }
}
