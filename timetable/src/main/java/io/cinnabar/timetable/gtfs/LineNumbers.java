package io.cinnabar.timetable.gtfs;

import static io.cinnabar.timetable.gtfs.PossibleDuplicates.MIN_NUMBER_REUSE_SECONDS;

import io.cinnabar.timetable.itinerary.Itinerary;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the numbers that name a line, such as S1, and not one train. */
public final class LineNumbers {
    /** A number names a line if this many of its trips leave one station on one date, over at least the time of a number's reuse. */
    private static final int MIN_LINE_TRIP_COUNT = 3;

    private LineNumbers() {}

    /** Returns the number keys of the lines among {@code trips}. */
    public static Set<String> findKeys(List<Train> trips) {
        return trips.stream()
                .filter(trip -> !trip.getNumberKey().isEmpty())
                .collect(Collectors.groupingBy(trip -> List.of(trip.getNumberKey(), trip.getDate())))
                .values()
                .stream()
                .filter(LineNumbers::isLine)
                .map(group -> group.getFirst().getNumberKey())
                .collect(Collectors.toSet());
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
}
