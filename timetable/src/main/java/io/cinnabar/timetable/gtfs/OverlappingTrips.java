package io.cinnabar.timetable.gtfs;

import static io.cinnabar.timetable.gtfs.PossibleDuplicates.MIN_HEADWAY_SECONDS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the trips that describe one physical train, whose seats would otherwise be sold once for each trip. */
final class OverlappingTrips {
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
    static List<Train> merge(List<Train> trips, DateRange dates, int marginDayCount, Warnings warnings) {
        OverlappingTrips merger = new OverlappingTrips(dates, warnings);
        ItineraryIndex<Train> index = new ItineraryIndex<>(trips, Train::getItinerary);
        Map<Assignment, List<Train>> tripsByAssignedName = trips.stream()
                .filter(trip -> trip.getAssignedName() != null && !trip.getRun().isRepetition())
                .collect(Collectors.groupingBy(trip -> new Assignment(trip.getAssignedName(), trip.getDate())));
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
                for (int dayCount = -marginDayCount; dayCount <= marginDayCount; dayCount++) {
                    LocalDate date = member.getDate().plusDays(dayCount);
                    for (Train other : tripsByAssignedName.getOrDefault(
                            new Assignment(member.getAssignedName(), date), List.of())) {
                        if (!visited.contains(other) && areOneAssignedRun(member, other)) {
                            visited.add(other);
                            group.add(other);
                        }
                    }
                    NumberOnDate key = new NumberOnDate(member.getNumberKey(), date);
                    for (Train other : tripsByTrainNumber.getOrDefault(key, List.of())) {
                        if (!visited.contains(other) && mayBeOneTrain(member, other, true)) {
                            visited.add(other);
                            group.add(other);
                        }
                    }
                }
                for (Train other : index.findNear(member.getItinerary(), MIN_HEADWAY_SECONDS)) {
                    if (!visited.contains(other) && mayBeOneTrain(member, other, false)) {
                        visited.add(other);
                        group.add(other);
                    }
                }
            }
            trains.addAll(group.size() == 1 ? group : merger.mergeGroup(group));
        }
        removeEarlierSections(trains, dates.first().minusDays(marginDayCount));
        PossibleDuplicates.findPairs(
                trains,
                train -> tripsByTrainNumber.containsKey(new NumberOnDate(train.getNumberKey(), train.getDate())),
                merger::reportAmbiguity);
        merger.requireNoAmbiguity();
        return trains;
    }

    /** Checks only {@code newTrains}, because rows must be able to name any two departures that the cluster has. */
    static void requireDistinctNames(List<Train> newTrains, List<Train> trains, int marginDayCount) {
        Map<NumberOnDate, List<Train>> trainsByKey = trains.stream()
                .filter(train -> train.getAssignedName() != null)
                .collect(Collectors.groupingBy(
                        train -> new NumberOnDate(TrainNumbers.toSpellingKey(train.getName()), train.getDate())));
        for (Train train : newTrains) {
            if (train.getAssignedName() == null) {
                continue;
            }
            String nameKey = TrainNumbers.toSpellingKey(train.getName());
            for (int dayCount = -marginDayCount; dayCount <= marginDayCount; dayCount++) {
                NumberOnDate key = new NumberOnDate(nameKey, train.getDate().plusDays(dayCount));
                for (Train other : trainsByKey.getOrDefault(key, List.of())) {
                    if (!train.getName().equals(other.getName()) && areOneRunIfNamedEqually(train, other)) {
                        throw new InputException(
                                "--train-names gives train=%s to %s and train=%s to %s, which are two spellings of one name; check case, leading zeros and spaces, including no-break spaces and invisible characters, and use one spelling if they are one train, or else different names"
                                        .formatted(
                                                InputException.quote(train.getName()),
                                                train,
                                                InputException.quote(other.getName()),
                                                other));
                    }
                }
            }
        }
    }

    /**
     * Removes a named section from the first date that is read, if a later train of that date has its name. It belongs to
     * the run of the previous date, which is not read.
     */
    private static void removeEarlierSections(List<Train> trains, LocalDate firstDate) {
        Predicate<Train> isNamedOnFirstDate = train -> train.getAssignedName() != null
                && !train.getRun().isRepetition()
                && train.getDate().equals(firstDate);
        Map<String, Long> latestStartsByName = trains.stream()
                .filter(isNamedOnFirstDate)
                .collect(Collectors.toMap(
                        train -> requireNonNull(train.getAssignedName()),
                        train -> train.getItinerary().getStartSeconds(),
                        Math::max));
        trains.removeIf(isNamedOnFirstDate.and(train -> train.getItinerary().getStartSeconds()
                < requireNonNull(latestStartsByName.get(train.getAssignedName()))));
    }

    private void reportAmbiguity(Train first, Train second) {
        reportAmbiguity(first, second, List.of(first, second));
    }

    /** Reports the pair that prevents the merge of {@code group}, unless none of that is imported. */
    private void reportAmbiguity(Train first, Train second, List<Train> group) {
        if (group.stream().map(Train::getDate).anyMatch(dates::contains)) {
            ambiguities.putIfAbsent(
                    Stream.of(first.getTripId(), second.getTripId()).sorted().toList(),
                    "%s and %s on %s".formatted(first, second, second.getDate()));
        }
    }

    /** Compares two trips of one assigned name. A listing that starts after midnight may have the next service date. */
    private static boolean areOneAssignedRun(Train first, Train second) {
        return !first.isAssignedApartFrom(second) && areOneRunIfNamedEqually(first, second);
    }

    private static boolean areOneRunIfNamedEqually(Train first, Train second) {
        if (first.getTripId().equals(second.getTripId())) {
            return false;
        }
        Alignment alignment = new Alignment(first.getItinerary(), second.getItinerary());
        return requireNonNullElse(first.getAssignedDate(), first.getDate())
                        .equals(requireNonNullElse(second.getAssignedDate(), second.getDate()))
                ? !areDifferentDaysRuns(alignment)
                : PossibleDuplicates.areTooClose(alignment, true) || alignment.overlapsInTime();
    }

    private static boolean areDifferentDaysRuns(Alignment alignment) {
        return alignment.hasCommonSection()
                && alignment.getMinCallShiftSeconds() >= Alignment.MAX_OVERLAP_SHIFT_SECONDS;
    }

    /** Omits the trips that have no number, or that of a line. */
    private static Map<NumberOnDate, List<Train>> groupByTrainNumber(List<Train> trips) {
        Set<String> lineKeys = LineNumbers.findKeys(trips);
        return trips.stream()
                .filter(trip -> !trip.getNumberKey().isEmpty() && !lineKeys.contains(trip.getNumberKey()))
                .collect(Collectors.groupingBy(trip -> new NumberOnDate(trip.getNumberKey(), trip.getDate())));
    }

    private static boolean mayBeOneTrain(Train first, Train second, boolean hasOneTrainNumber) {
        if (areSeparateRuns(first, second) || areDistinguished(first, second)) {
            return false;
        }
        Alignment alignment = new Alignment(first.getItinerary(), second.getItinerary());
        return alignment.isSimultaneous()
                || PossibleDuplicates.areTooClose(alignment, hasOneTrainNumber)
                || (hasOneTrainNumber && alignment.overlapsInTime());
    }

    /** The times of two service dates can coincide: above 24:00:00, and when daylight saving time starts. */
    private static boolean areSeparateRuns(Train first, Train second) {
        return first.getTripId().equals(second.getTripId())
                && (first.getDate().equals(second.getDate())
                        || Math.abs(first.getItinerary().getStartSeconds()
                                        - second.getItinerary().getStartSeconds())
                                >= MIN_HEADWAY_SECONDS);
    }

    /** Trains of different numbers that run coupled have coaches of their own. */
    private static boolean areDistinguished(Train first, Train second) {
        if (first.getAssignedName() != null && second.getAssignedName() != null) {
            return first.isAssignedApartFrom(second);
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
            boolean isDeclared = trip.getAssignedName() != null && leading.getAssignedName() != null;
            Optional<Itinerary> merged = mergeItineraries(itinerary, trip.getItinerary(), isDeclared);
            if (merged.isEmpty() || merged.get().calls().size() > Limits.MAX_STOPS || areDistinguished(leading, trip)) {
                reportAmbiguity(leading, trip, group);
                return group;
            }
            itinerary = merged.get();
            leading = new Train(
                    leading.getNumber().isEmpty() && !trip.getNumber().isEmpty() ? trip.getRun() : leading.getRun(),
                    leading.getDate(),
                    itinerary,
                    leading.getAssignedName() == null ? trip.getAssignment() : leading.getAssignment(),
                    isDeclared || !leading.listTripsMergedByRows().isEmpty(),
                    group);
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
        if (isDeclared) {
            return alignment.merge().filter(merged -> !areDifferentDaysRuns(alignment) && !merged.hasDecreasingTimes());
        }
        return alignment.getShiftSeconds() == 0 && !alignment.hasShiftedLeg() ? alignment.merge() : Optional.empty();
    }

    private void requireNoAmbiguity() {
        if (!ambiguities.isEmpty()) {
            throw new InputException("""
                    %d pairs of trips run together on a section without evidently different numbers, are under way at one time with one number, follow each other with one number or with a number on only one, or have one assigned name, but differ in their route, times or train category, so each pair may be one train or two:
                    %s
                    List both trips in --train-names: with two names if each has its own coaches, with one if they are one train on one route. If the train numbers are in another column, pass --train-column""".formatted(
                            ambiguities.size(),
                            ambiguities.values().stream()
                                    .limit(MAX_REPORTED_PAIRS)
                                    .collect(Collectors.joining("\n  ", "  ", ""))));
        }
    }
}
