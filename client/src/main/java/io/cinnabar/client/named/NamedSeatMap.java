package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.SeatMap;
import java.time.LocalDate;
import java.util.List;

/** The state of every seat over a range. */
public record NamedSeatMap(String train, LocalDate date, NamedStop from, NamedStop to, List<CoachMap> coaches) {
    /** The seats of one coach, in order. */
    public record CoachMap(String coach, String travelClass, Coach.Kind kind, List<SeatState> seats) {}

    /** One seat. */
    public record SeatState(String seat, SeatMap.State state) {}
}
