package io.cinnabar.timetable.itinerary;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds the items of one train number that {@linkplain Alignment#overlapsInTime overlap} an itinerary. Its time window is too wide for one index of all numbers. */
public final class OverlapIndex<T> {
    private final Function<T, Itinerary> getItinerary;
    private final Map<String, List<T>> itemsByNumber = new HashMap<>();
    private final Map<String, ItineraryIndex<T>> indexesByNumber = new HashMap<>();

    public OverlapIndex(List<T> items, Function<T, List<String>> listNumbers, Function<T, Itinerary> getItinerary) {
        this.getItinerary = getItinerary;
        for (T item : items) {
            for (String number : listNumbers.apply(item)) {
                itemsByNumber.computeIfAbsent(number, _ -> new ArrayList<>()).add(item);
            }
        }
    }

    /** Returns the items that have one of {@code numbers} and overlap {@code itinerary}. */
    public List<T> findOverlapping(List<String> numbers, Itinerary itinerary) {
        return numbers.stream()
                .map(number -> indexesByNumber.computeIfAbsent(number, this::createIndex))
                .flatMap(index ->
                        index.findNear(itinerary.withTimeBounds(), Alignment.MAX_OVERLAP_SHIFT_SECONDS).stream())
                .distinct()
                .filter(item -> new Alignment(itinerary, getItinerary.apply(item)).overlapsInTime())
                .toList();
    }

    private ItineraryIndex<T> createIndex(String number) {
        return new ItineraryIndex<>(
                itemsByNumber.getOrDefault(number, List.of()),
                item -> getItinerary.apply(item).withTimeBounds());
    }
}
