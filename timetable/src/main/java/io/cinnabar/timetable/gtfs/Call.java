package io.cinnabar.timetable.gtfs;

/** A trip's call at a station. Times are seconds after "noon minus 12 hours" of the service date. */
record Call(
        Stations.Station station,
        int arrivalSeconds,
        int departureSeconds,
        boolean pickupAllowed,
        boolean dropOffAllowed) {
    /** In place of both times, at a stop for which the feed has none. */
    static final int NO_TIME = -1;

    boolean hasTime() {
        return arrivalSeconds != NO_TIME;
    }

    Call shiftTimes(int seconds) {
        return hasTime() && seconds != 0
                ? new Call(station, arrivalSeconds + seconds, departureSeconds + seconds, pickupAllowed, dropOffAllowed)
                : this;
    }
}
