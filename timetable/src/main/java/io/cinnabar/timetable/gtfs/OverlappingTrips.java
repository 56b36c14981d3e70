package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the trips that describe one physical train, whose seats would otherwise be sold once for each trip. */
final class OverlappingTrips {
    /** Two trains of one number or route that are closer than this are more likely one train, rounded differently. */
    private static final int MIN_HEADWAY_SECONDS = 90;

    /** The same for a number that names one train, and not a line. */
    private static final int MIN_NUMBER_REUSE_SECONDS = 30 * 60;

    /** The same for a numbered train and an unnumbered trip of another route that has only stops of that train. */
    private static final int MIN_MAIN_LINE_HEADWAY_SECONDS = 3 * 60;

    /** A number names a line if this many of its trips leave one station on one date, over a longer time than that. */
    private static final int MIN_LINE_TRIP_COUNT = 3;

    private static final int MAX_REPORTED_PAIRS = 20;

    private final DateRange dates;
    private final Warnings warnings;
    /** The first message for each pair of trip ids. */
    private final Map<List<String>, String> ambiguities = new LinkedHashMap<>();

    private record Assignment(@Nullable String name, LocalDate date) {}

    private record NumberOnDate(String numberKey, LocalDate date) {}

    private OverlappingTrips(DateRange dates, Warnings warnings) {
        this.dates = dates;
        this.warnings = warnings;
    }

    /** Throws if it is undecidable whether two trips, one of them in {@code dates}, are one train. */
    static List<Train> merge(List<Train> trips, DateRange dates, Warnings warnings) {
        OverlappingTrips merger = new OverlappingTrips(dates, warnings);
        ItineraryIndex<Train> index = new ItineraryIndex<>(trips, Train::getItinerary);
        Map<Assignment, List<Train>> tripsByAssignedName = trips.stream()
                .filter(trip -> trip.getAssignedName() != null && !trip.getRun().isRepetition())
                .collect(Collectors.groupingBy(OverlappingTrips::getAssignment));
        Map<NumberOnDate, List<Train>> tripsByTrainNumber = groupByTrainNumber(trips);
        Set<Train> visited = new HashSet<>();
        List<Train> trains = new ArrayList<>();
        for (Train trip : trips) {
            if (!visited.add(trip)) {
                continue;
            }
            List<Train> group = new ArrayList<>(List.of(trip));
            for (int position = 0; position < group.size(); position++) {
                Train member = group.get(position);
                for (Train other : tripsByAssignedName.getOrDefault(getAssignment(member), List.of())) {
                    if (visited.add(other)) {
                        group.add(other);
                    }
                }
                for (int dayCount = -1; dayCount <= 1; dayCount++) {
                    NumberOnDate key = new NumberOnDate(
                            member.getNumberKey(), member.getDate().plusDays(dayCount));
                    for (Train other : tripsByTrainNumber.getOrDefault(key, List.of())) {
                        if (!visited.contains(other) && mayBeOneTrain(member, other, MIN_NUMBER_REUSE_SECONDS)) {
                            visited.add(other);
                            group.add(other);
                        }
                    }
                }
                for (Train other : index.findNear(member.getItinerary(), MIN_HEADWAY_SECONDS)) {
                    if (!visited.contains(other) && mayBeOneTrain(member, other, MIN_HEADWAY_SECONDS)) {
                        visited.add(other);
                        group.add(other);
                    }
                }
            }
            trains.addAll(group.size() == 1 ? group : merger.mergeGroup(group));
        }
        merger.findPossibleDuplicates(trains, tripsByTrainNumber.keySet());
        merger.requireNoAmbiguity();
        return trains;
    }

    /**
     * Reports the trains that may repeat a numbered train without its number, or with another category before it.
     *
     * @param trainNumbers the numbers that name a train, and not a line
     */
    private void findPossibleDuplicates(List<Train> trains, Set<NumberOnDate> trainNumbers) {
        List<Train> numbered =
                trains.stream().filter(train -> !train.getNumberKey().isEmpty()).toList();
        Map<String, Set<String>> keysByDigits = numbered.stream()
                .map(Train::getNumberKey)
                .distinct()
                .collect(Collectors.groupingBy(TrainNumbers::removeCategory, Collectors.toSet()));
        Set<String> variantKeys = keysByDigits.values().stream()
                .filter(keys -> keys.size() > 1)
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
        List<Train> suspects = trains.stream()
                .filter(train -> train.getNumberKey().isEmpty() || variantKeys.contains(train.getNumberKey()))
                .toList();
        if (suspects.isEmpty()) {
            return;
        }
        ItineraryIndex<Train> index = new ItineraryIndex<>(numbered, Train::getItinerary);
        for (Train suspect : suspects) {
            for (Train train : index.findAlong(suspect.getItinerary(), MIN_NUMBER_REUSE_SECONDS)) {
                boolean isLine = !trainNumbers.contains(new NumberOnDate(train.getNumberKey(), train.getDate()));
                if (mayBeDuplicate(suspect, train, isLine)) {
                    reportAmbiguity(train, suspect);
                }
            }
        }
    }

    private static boolean mayBeDuplicate(Train suspect, Train numbered, boolean isLine) {
        String key = suspect.getNumberKey();
        String digits = TrainNumbers.removeCategory(numbered.getNumberKey());
        if ((suspect.getAssignedName() != null && numbered.getAssignedName() != null)
                || key.equals(numbered.getNumberKey())
                || !(key.isEmpty() || TrainNumbers.removeCategory(key).equals(digits))) {
            return false;
        }
        Alignment alignment = new Alignment(suspect.getItinerary(), numbered.getItinerary());
        // Two categories, as in S1 and RE1, and an unnumbered trip of another route usually are other trains.
        boolean hasSameLine = key.isEmpty()
                ? suspect.getRun().routeId().equals(numbered.getRun().routeId())
                : key.equals(digits);
        boolean isContained = key.isEmpty()
                && alignment.countCommonCalls()
                        == suspect.getItinerary().calls().size();
        return alignment.isSimultaneous()
                || (isContained && !isLine && alignment.isCloserThan(MIN_MAIN_LINE_HEADWAY_SECONDS))
                || (hasSameLine
                        && alignment.hasCommonLeg()
                        && alignment.isCloserThan(isLine ? MIN_HEADWAY_SECONDS : MIN_NUMBER_REUSE_SECONDS));
    }

    private void reportAmbiguity(Train first, Train second) {
        if (dates.contains(first.getDate()) || dates.contains(second.getDate())) {
            ambiguities.putIfAbsent(
                    Stream.of(first.getTripId(), second.getTripId()).sorted().toList(),
                    "%s and %s on %s".formatted(first, second, second.getDate()));
        }
    }

    private static Assignment getAssignment(Train trip) {
        return new Assignment(trip.getAssignedName(), trip.getDate());
    }

    /** Omits the trips that have no number, or that of a line. */
    private static Map<NumberOnDate, List<Train>> groupByTrainNumber(List<Train> trips) {
        Map<NumberOnDate, List<Train>> groups = trips.stream()
                .filter(trip -> !trip.getNumberKey().isEmpty())
                .collect(Collectors.groupingBy(
                        trip -> new NumberOnDate(trip.getNumberKey(), trip.getDate()),
                        HashMap::new,
                        Collectors.toList()));
        Set<String> lineKeys = groups.values().stream()
                .filter(OverlappingTrips::isLine)
                .map(group -> group.getFirst().getNumberKey())
                .collect(Collectors.toSet());
        groups.keySet().removeIf(key -> lineKeys.contains(key.numberKey()));
        return groups;
    }

    private static boolean isLine(List<Train> trips) {
        return trips.stream()
                .map(Train::getItinerary)
                .collect(Collectors.groupingBy(
                        itinerary -> itinerary.calls().getFirst().station(),
                        Collectors.summarizingLong(Itinerary::getStartSeconds)))
                .values()
                .stream()
                .anyMatch(starts -> starts.getCount() >= MIN_LINE_TRIP_COUNT
                        && starts.getMax() - starts.getMin() >= MIN_NUMBER_REUSE_SECONDS);
    }

    private static boolean mayBeOneTrain(Train first, Train second, int minHeadwaySeconds) {
        if (first.getTripId().equals(second.getTripId()) || areDistinguished(first, second)) {
            return false;
        }
        Alignment alignment = new Alignment(first.getItinerary(), second.getItinerary());
        boolean hasSameLine =
                (first.getNumberKey().isEmpty() || second.getNumberKey().isEmpty())
                        ? first.getRun().routeId().equals(second.getRun().routeId())
                        : first.getNumberKey().equals(second.getNumberKey());
        return alignment.isSimultaneous()
                || (hasSameLine && alignment.hasCommonLeg() && alignment.isCloserThan(minHeadwaySeconds));
    }

    /** Trains of different numbers that run coupled have coaches of their own. */
    private static boolean areDistinguished(Train first, Train second) {
        if (first.getAssignedName() != null && second.getAssignedName() != null) {
            return !first.getAssignedName().equals(second.getAssignedName());
        }
        return !first.getNumberKey().isEmpty()
                && !second.getNumberKey().isEmpty()
                && !first.getNumberKey().equals(second.getNumberKey());
    }

    private List<Train> mergeGroup(List<Train> group) {
        group.sort(Comparator.comparingLong((Train trip) -> trip.getItinerary().getStartSeconds())
                .thenComparingInt(trip -> -trip.getItinerary().calls().size())
                .thenComparing(Train::getTripId));
        Train leading = group.getFirst();
        Itinerary itinerary = leading.getItinerary();
        for (Train trip : group.subList(1, group.size())) {
            Optional<Itinerary> merged = mergeItineraries(
                    itinerary,
                    trip.getItinerary(),
                    trip.getAssignedName() != null && leading.getAssignedName() != null);
            if (merged.isEmpty() || merged.get().calls().size() > Limits.MAX_STOPS || areDistinguished(leading, trip)) {
                reportAmbiguity(leading, trip);
                return group;
            }
            itinerary = merged.get();
            leading = new Train(
                    leading.getNumber().isEmpty() && !trip.getNumber().isEmpty() ? trip.getRun() : leading.getRun(),
                    leading.getDate(),
                    itinerary,
                    leading.getAssignedName() == null ? trip.getAssignedName() : leading.getAssignedName());
            warnings.add(
                    trip.getRun().location(),
                    "trip_id",
                    trip.getTripId(),
                    "shares stops and times with another trip, so they are one departure");
        }
        return List.of(leading);
    }

    /** Trips that the operator has declared one train may be consecutive, or differ in their times. */
    private static Optional<Itinerary> mergeItineraries(Itinerary first, Itinerary second, boolean isDeclared) {
        if (isDeclared && first.isContinuedBy(second)) {
            return Optional.of(first.append(second));
        }
        Alignment alignment = new Alignment(first, second);
        return isDeclared || alignment.getShiftSeconds() == 0 ? alignment.merge() : Optional.empty();
    }

    private void requireNoAmbiguity() {
        if (!ambiguities.isEmpty()) {
            throw new InputException("""
                    %d pairs of trips run together on a section, follow each other with one number or with a number on only one, or have one assigned name, but differ in their route, times or train category, so each pair may be one train or two:
                    %s
                    List both trips in --train-names: with two names if each has its own coaches, with one if they are one train on one route""".formatted(
                            ambiguities.size(),
                            ambiguities.values().stream()
                                    .limit(MAX_REPORTED_PAIRS)
                                    .collect(Collectors.joining("\n  ", "  ", ""))));
        }
    }
}
