package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;

/** A train of the feed and a departure that may be the same, with the evidence. */
record Candidate(
        Train train,
        LoadedDeparture departure,
        boolean hasCommonSection,
        boolean isSimultaneous,
        boolean isIdentical,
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
                alignment.isIdentical(),
                alignment.getShiftSeconds());
    }

    static boolean haveCompatibleNumbers(Train train, LoadedDeparture departure) {
        return train.getNumberKey().isEmpty()
                || departure.getNumberKeys().isEmpty()
                || departure.getNumberKeys().contains(train.getNumberKey());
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
