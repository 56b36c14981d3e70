package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;

/** A train of the feed and a departure that may be the same, with the evidence. */
record Candidate(
        Train train,
        LoadedDeparture departure,
        boolean hasCommonSection,
        boolean isSimultaneous,
        boolean hasSameStations,
        long shiftSeconds) {
    /** The largest shift at which stops and times alone identify a train. */
    static final long NEAR_SECONDS = 30 * 60;

    static Candidate compare(Train train, LoadedDeparture departure) {
        Alignment alignment = new Alignment(train.getItinerary(), departure.getItinerary());
        return new Candidate(
                train,
                departure,
                alignment.hasCommonSection(),
                alignment.isSimultaneous(),
                alignment.hasSameStations(),
                // Intersecting stays have no shift, but must rank below equal times.
                Math.max(alignment.getShiftSeconds(), alignment.hasShiftedLeg() ? 1 : 0));
    }

    static boolean haveCompatibleNumbers(Train train, LoadedDeparture departure) {
        return train.getNumberKey().isEmpty()
                || departure.getNumberKeys().isEmpty()
                || departure.getNumberKeys().contains(train.getNumberKey());
    }

    boolean isIdentical() {
        return hasSameStations && shiftSeconds == 0;
    }

    /** Returns whether this is the same line at about the same time, while {@code other} only shares a part of it. */
    boolean outranks(Candidate other) {
        return hasSameStations && shiftSeconds <= NEAR_SECONDS && !other.hasSameStations;
    }

    boolean hasCompatibleNumber() {
        return haveCompatibleNumbers(train, departure);
    }

    boolean hasSameNumber() {
        return departure.getNumberKeys().contains(train.getNumberKey());
    }

    boolean hasSameTripId() {
        return departure.getTripHash() == ImportRecord.hashTripId(train.getTripId());
    }

    boolean hasSameDate() {
        return train.getDate().equals(departure.getId().getServiceDate());
    }

    boolean hasSameName() {
        return train.getName().equals(departure.getId().getTrain());
    }
}
