package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Train;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The departure of each train, on the imported dates and their margin.
 *
 * @param unmatched the departures that have no train
 */
public record Matching(List<Match> matches, List<LoadedDeparture> unmatched) {
    /** A train that moves by more than this is an addition. */
    static final long MAX_SHIFT_SECONDS = 30 * 60;

    /**
     * A train and its departure, which is new if {@code loaded} is null.
     *
     * @param reusesName whether the train replaces {@code loaded} only because it needs its name
     */
    public record Match(
            Train train, DepartureId id, @Nullable LoadedDeparture loaded, boolean reusesName) {
        /** Returns whether an import of {@code dates} loads it. */
        public boolean isIn(DateRange dates) {
            return dates.contains(train.getDate()) || dates.contains(id.getServiceDate());
        }

        /** Returns the dates of the train's run, and that of the departure. */
        public List<LocalDate> listDates() {
            DateRange runDates = new DateRange(
                    train.getDate(),
                    train.getDate().plusDays(train.getItinerary().countWholeDays()));
            return Stream.concat(runDates.listDates().stream(), Stream.of(id.getServiceDate()))
                    .toList();
        }
    }

    /** Returns the trains of {@code dates} whose departures the import would create. */
    public List<Train> listNewTrains(DateRange dates) {
        return matches.stream()
                .filter(match -> match.loaded() == null && match.isIn(dates))
                .map(Match::train)
                .toList();
    }
}
