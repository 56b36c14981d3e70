package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Finds the pairs of trains that have a common section and an equal time on it, unless rows give them two names. */
final class CoupledTrains {
    /** An {@link ItineraryIndex} finds a shorter stay only by its departure. */
    private static final int SEARCH_WINDOW_SECONDS = 60;

    private CoupledTrains() {}

    static List<List<Train>> findPairs(List<Train> trains, BiPredicate<Train, Train> isSelected) {
        return findPairs(trains, SEARCH_WINDOW_SECONDS, isSelected, Alignment::hasEqualTimeOnSection);
    }

    static List<List<Train>> findPairs(
            List<Train> trains,
            int windowSeconds,
            BiPredicate<Train, Train> isSelected,
            Predicate<Alignment> runsTogether) {
        ItineraryIndex<Train> index = new ItineraryIndex<>(trains, Train::getItinerary);
        Set<Train> visited = new HashSet<>();
        List<List<Train>> pairs = new ArrayList<>();
        for (Train train : trains) {
            visited.add(train);
            for (Train other : index.findNear(train.getItinerary(), windowSeconds)) {
                if (!visited.contains(other)
                        && !train.isAssignedApartFrom(other)
                        && isSelected.test(train, other)
                        && runsTogether.test(new Alignment(train.getItinerary(), other.getItinerary()))) {
                    pairs.add(List.of(train, other));
                }
            }
        }
        return pairs;
    }

    /** Returns the pairs of runs that have two numbers and a common service date in {@code dates}. */
    static List<List<Train>> findPairsOfRuns(List<Run> runs, DateRange dates, ZoneId zone, AssignedNames names) {
        List<Train> undatedTrains = runs.stream()
                .map(run -> Train.create(run, dates.first(), zone, AssignedNames.NONE))
                .toList();
        return findPairs(
                        undatedTrains,
                        (first, second) ->
                                first.getRun().days().intersects(second.getRun().days())
                                        && first.getDigits().isEvidentlyDifferent(second.getDigits()))
                .stream()
                .map(pair -> {
                    int dayIndex = pair.getFirst().getRun().days().stream()
                            .filter(pair.getLast().getRun().days()::get)
                            .findFirst()
                            .orElseThrow();
                    return pair.stream()
                            .map(train ->
                                    Train.create(train.getRun(), dates.first().plusDays(dayIndex), zone, names))
                            .toList();
                })
                .filter(pair -> pair.stream().anyMatch(train -> train.getAssignedName() == null))
                .toList();
    }
}
