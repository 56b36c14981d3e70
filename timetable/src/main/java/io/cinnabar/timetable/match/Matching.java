package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Train;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link TrainMatcher}, on the imported dates and their margin. A train of an ambiguity has no match.
 *
 * @param unmatched the departures that the feed does not have
 */
public record Matching(List<Match> matches, List<LoadedDeparture> unmatched, List<Ambiguity> ambiguities) {
    /** The largest shift of a train that has changed its number or its service date, or is known by its trip id. */
    public static final long MAX_SHIFT_SECONDS = 3 * 3600;

    /**
     * A train and its departure, which is new if {@code loaded} is null.
     *
     * @param reusesName whether the train replaces {@code loaded} only because it needs its name
     */
    public record Match(
            Train train, DepartureId id, @Nullable LoadedDeparture loaded, boolean reusesName) {
        Match(Train train, DepartureId id, @Nullable LoadedDeparture loaded) {
            this(train, id, loaded, false);
        }

        /** Returns whether an import of {@code dates} loads it. */
        public boolean isIn(DateRange dates) {
            return dates.contains(train.getDate()) || dates.contains(id.getServiceDate());
        }

        /** Returns the dates of the train's run, and that of the departure. */
        public List<LocalDate> listDates() {
            return Stream.concat(
                            new DateRange(
                                            train.getDate(),
                                            train.getDate()
                                                    .plusDays(
                                                            train.getItinerary().countWholeDays()))
                                    .listDates().stream(),
                            Stream.of(id.getServiceDate()))
                    .toList();
        }
    }

    /**
     * A departure that may be the same physical train as any of {@code trains}.
     *
     * @param duplicateOf the other departure of its only train, or null if the trains have no departure
     * @param reason why the departure is in doubt, or null if its stops and times say so
     * @param rows the rows that decide it, or null for one for each train and one with a status
     */
    public record Ambiguity(
            LoadedDeparture departure,
            List<Train> trains,
            @Nullable DepartureId duplicateOf,
            @Nullable String reason,
            @Nullable List<String> rows) {
        Ambiguity(
                LoadedDeparture departure,
                List<Train> trains,
                @Nullable DepartureId duplicateOf,
                @Nullable String reason) {
            this(departure, trains, duplicateOf, reason, null);
        }
    }

    /** Returns the trains whose departures the import would create. */
    public List<Train> listNewTrains() {
        return matches.stream()
                .filter(match -> match.loaded() == null)
                .map(Match::train)
                .toList();
    }

    /** {@code rival} may be {@code departure}, which the matching gives to {@code matchedTrain} or to no train. */
    record Contradiction(
            LoadedDeparture departure, @Nullable Train matchedTrain, Train rival, String reason) {}

    /** Returns this with an ambiguity for each contradicted departure, and without the matches of it and its rivals. */
    Matching withContradictions(List<Contradiction> contradictions) {
        Map<LoadedDeparture, Ambiguity> added = new LinkedHashMap<>();
        Set<Train> rivals = new HashSet<>();
        for (Contradiction contradiction : contradictions) {
            List<Train> trains = added.computeIfAbsent(
                            contradiction.departure(),
                            departure -> new Ambiguity(departure, new ArrayList<>(), null, contradiction.reason()))
                    .trains();
            Stream.concat(Stream.ofNullable(contradiction.matchedTrain()), Stream.of(contradiction.rival()))
                    .filter(train -> !trains.contains(train))
                    .forEach(trains::add);
            rivals.add(contradiction.rival());
        }
        return new Matching(
                matches.stream()
                        .filter(match -> !rivals.contains(match.train()) && !added.containsKey(match.loaded()))
                        .toList(),
                unmatched.stream()
                        .filter(departure -> !added.containsKey(departure))
                        .toList(),
                Stream.concat(ambiguities.stream(), added.values().stream()).toList());
    }
}
