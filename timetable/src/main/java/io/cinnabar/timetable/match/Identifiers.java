package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds departures by train number or trip id. Either identifies a train only if it is unique on its date. */
final class Identifiers {
    /** A larger shift on one service date is more likely the adjacent date's train, moved across midnight. */
    private static final long MAX_SAME_DATE_SHIFT_SECONDS = 24 * 3600 - Matching.MAX_SHIFT_SECONDS;

    /** Fewer trips at the times of another id may be trains that have moved; this many are a new numbering. */
    private static final int MIN_RENUMBERED_TRIP_COUNT = 3;

    /** {@code value} is a number's key, or the hash of a trip id. */
    private record Key(LocalDate date, Object value) {}

    private final Map<Key, Integer> trainCounts = new HashMap<>();
    private final Map<Key, List<LoadedDeparture>> departuresByKey = new HashMap<>();

    private final boolean areTripsRenumbered;

    /** {@code simultaneous} are the trains that have the times of a departure. */
    Identifiers(List<Train> trains, List<LoadedDeparture> departures, Stream<Candidate> simultaneous) {
        areTripsRenumbered = simultaneous
                        .filter(candidate -> candidate.departure().getRecord() != null && !candidate.hasSameTripId())
                        .map(candidate -> candidate.train().getTripId())
                        .distinct()
                        .count()
                >= MIN_RENUMBERED_TRIP_COUNT;
        for (Train train : trains) {
            trainCounts.merge(new Key(train.getDate(), train.getNumberKey()), 1, Integer::sum);
            trainCounts.merge(new Key(train.getDate(), ImportRecord.hashTripId(train.getTripId())), 1, Integer::sum);
        }
        for (LoadedDeparture departure : departures) {
            Stream.concat(departure.getNumberKeys().stream(), Stream.of(departure.getTripHash()))
                    .forEach(value -> departuresByKey
                            .computeIfAbsent(
                                    new Key(departure.getId().getServiceDate(), value), _ -> new ArrayList<>(1))
                            .add(departure));
        }
    }

    /** Returns the departures that have the train's number or trip id, on its date or across midnight. */
    List<Candidate> findIdentified(Train train) {
        Stream<Candidate> byNumber = findUnique(train, train.getNumberKey())
                .filter(candidate -> candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS
                        || (candidate.hasSameDate()
                                && candidate.hasCommonSection()
                                && (candidate.shiftSeconds() <= MAX_SAME_DATE_SHIFT_SECONDS || isUntimed(candidate))));
        Stream<Candidate> byTripId = findUnique(train, ImportRecord.hashTripId(train.getTripId()))
                .filter(candidate -> !areTripsRenumbered
                        // A withdrawn departure has the id of an older edition.
                        && !candidate.departure().getState().removedFromTimetable()
                        && candidate.hasCompatibleNumber()
                        && candidate.shiftSeconds() <= Matching.MAX_SHIFT_SECONDS);
        return Stream.concat(byNumber, byTripId).distinct().toList();
    }

    /** Returns whether both have one number, which no other train or departure has on their dates. */
    boolean hasUniqueNumber(Candidate candidate) {
        return findUnique(candidate.train(), candidate.train().getNumberKey()).anyMatch(candidate::equals);
    }

    private Stream<Candidate> findUnique(Train train, Object value) {
        if (trainCounts.getOrDefault(new Key(train.getDate(), value), 1) != 1) {
            return Stream.empty();
        }
        return Stream.of(0, -1, 1)
                .map(dayCount ->
                        departuresByKey.getOrDefault(new Key(train.getDate().plusDays(dayCount), value), List.of()))
                .filter(departures -> departures.size() == 1)
                .map(departures -> Candidate.compare(train, departures.getFirst()));
    }

    private static boolean isUntimed(Candidate candidate) {
        return candidate.shiftSeconds() == Alignment.UNRELATED;
    }
}
