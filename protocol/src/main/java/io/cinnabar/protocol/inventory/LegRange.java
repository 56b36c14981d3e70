package io.cinnabar.protocol.inventory;

/** The legs of a departure from stop index {@code fromStop} to the later {@code toStop}. */
public record LegRange(DepartureId departure, int fromStop, int toStop) {
    public LegRange {
        Limits.checkStops(fromStop, toStop);
    }
}
