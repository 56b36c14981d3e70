package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link TrainMatcher}, on the imported dates and their margin. A train of an ambiguity has no match.
 *
 * @param unmatched the departures that the feed does not have
 */
public record Matching(List<Match> matches, List<LoadedDeparture> unmatched, List<Ambiguity> ambiguities) {
    /** The largest shift of a train that has changed its number or its service date, or is known by its trip id. */
    public static final long MAX_SHIFT_SECONDS = 3 * 3600;

    /** A train and its departure, which is new if {@code loaded} is null. */
    public record Match(
            Train train, DepartureId id, @Nullable LoadedDeparture loaded) {
        /** Returns whether loading the train would start to sell a section of {@code other} at about its times. */
        public boolean takesOverSection(LoadedDeparture other) {
            Alignment alignment = new Alignment(train.getItinerary(), other.getItinerary());
            return alignment.getShiftSeconds() <= MAX_SHIFT_SECONDS
                    && (loaded == null
                            || alignment.countCommonCalls()
                                    > new Alignment(loaded.getItinerary(), other.getItinerary()).countCommonCalls());
        }
    }

    /**
     * A departure that may be the same physical train as any of {@code trains}.
     *
     * @param duplicateOf the other departure of its only train, or null if the trains have no departure
     * @param reason why the departure is in doubt, or null if its stops and times say so
     */
    public record Ambiguity(
            LoadedDeparture departure,
            List<Train> trains,
            @Nullable DepartureId duplicateOf,
            @Nullable String reason) {}
}
