package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.SeatMap;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of every seat over a range. */
public record NamedSeatMap(String train, LocalDate date, NamedStop from, NamedStop to, List<CoachMap> coaches) {
    /** The seats of one coach, in order. */
    public record CoachMap(String coach, String travelClass, Coach.Kind kind, List<SeatState> seats) {}

    /**
     * One seat. The last three components are null if it has none.
     *
     * @param compartment the label of the first seat of its compartment
     * @param genders those of the lines that have it on a leg of the range
     */
    public record SeatState(
            String seat,
            SeatMap.State state,
            @Nullable List<String> properties,
            @Nullable String compartment,
            @Nullable List<Gender> genders) {}
}
