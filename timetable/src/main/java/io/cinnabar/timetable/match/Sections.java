package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps the cluster's division of a physical train into departures when an edition splits one trip into consecutive
 * ones, or joins them. A booking cannot follow its seats to another departure.
 */
final class Sections {
    private Sections() {}

    /** Returns two or more {@code sections} as one train, if each continues the previous one. A record has the first section's number, if any, so the next import could not join a section with another. */
    static Optional<Train> joinTrains(List<Train> sections) {
        long numberCount = sections.stream()
                .map(Train::getNumberKey)
                .filter(key -> !key.isEmpty())
                .distinct()
                .count();
        if (sections.size() < 2) {
            return Optional.empty();
        }
        List<Train> trains = sections.stream()
                .sorted(Comparator.comparingLong(train -> train.getItinerary().getStartSeconds()))
                .toList();
        if (numberCount > 1 && !trains.getFirst().getNumberKey().isEmpty()) {
            return Optional.empty();
        }
        Itinerary joined = trains.getFirst().getItinerary();
        for (Train train : trains.subList(1, trains.size())) {
            if (!joined.isContinuedBy(train.getItinerary())) {
                return Optional.empty();
            }
            joined = joined.append(train.getItinerary());
        }
        return joined.calls().size() <= Limits.MAX_STOPS
                ? Optional.of(trains.getFirst().withItinerary(joined))
                : Optional.empty();
    }

    /** Returns a section of {@code train} for each of two or more consecutive {@code sections}, else nothing. */
    static List<Matching.Match> cutTrain(Train train, List<LoadedDeparture> sections) {
        if (sections.size() < 2) {
            return List.of();
        }
        List<LoadedDeparture> departures = sections.stream()
                .sorted(Comparator.comparingLong(
                        departure -> departure.getItinerary().getStartSeconds()))
                .toList();
        Itinerary itinerary = train.getItinerary();
        List<Matching.Match> matches = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < departures.size(); index++) {
            LoadedDeparture departure = departures.get(index);
            int endIndex = itinerary.calls().size() - 1;
            if (index + 1 < departures.size()) {
                Itinerary next = departures.get(index + 1).getItinerary();
                endIndex = departure.getItinerary().isContinuedBy(next)
                        ? new Alignment(itinerary, next).findFirstIndex(0)
                        : findImportedJunction(itinerary, startIndex, departure, departures.get(index + 1));
            }
            if (endIndex <= startIndex || !itinerary.calls().get(endIndex).hasTime()) {
                return List.of();
            }
            matches.add(new Matching.Match(
                    train.withItinerary(itinerary.getSection(startIndex, endIndex)), departure.getId(), departure));
            startIndex = endIndex;
        }
        return matches;
    }

    /** Returns the index at which the last import cut {@code itinerary} into both departures, or -1. */
    private static int findImportedJunction(
            Itinerary itinerary, int startIndex, LoadedDeparture departure, LoadedDeparture next) {
        // Manual stops may have taken over a section of the other departure.
        if (departure.isWithdrawn()
                || next.isWithdrawn()
                || !(departure.hasManualStops() || next.hasManualStops())
                || new Alignment(departure.getItinerary(), next.getItinerary()).hasCommonSection()) {
            return -1;
        }
        int junctionIndex = findImportedEnd(itinerary, startIndex, departure);
        return junctionIndex >= 0 && findImportedEnd(itinerary, junctionIndex, next) >= 0 ? junctionIndex : -1;
    }

    private static int findImportedEnd(Itinerary itinerary, int startIndex, LoadedDeparture departure) {
        return IntStream.range(startIndex + 1, itinerary.calls().size())
                .filter(endIndex -> departure.wasImportedWith(itinerary.getSection(startIndex, endIndex)))
                .findFirst()
                .orElse(-1);
    }
}
