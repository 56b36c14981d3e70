package io.cinnabar.timetable.itinerary;

/** A train's call at a station. Times are seconds after the origin of its {@link Itinerary}. */
public record Call(
        Station station, int arrivalSeconds, int departureSeconds, boolean pickupAllowed, boolean dropOffAllowed) {
    /** In place of both times, at a stop that has none. */
    public static final int NO_TIME = Integer.MIN_VALUE;

    public boolean hasTime() {
        return arrivalSeconds != NO_TIME;
    }

    Call shiftTimes(int seconds) {
        return hasTime()
                ? new Call(station, arrivalSeconds + seconds, departureSeconds + seconds, pickupAllowed, dropOffAllowed)
                : this;
    }
}
