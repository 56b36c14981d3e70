package io.cinnabar.protocol.wire;

/** What a token permits. Up to {@link #ADMIN}, each role includes the ones before it. */
public enum Role {
    /** Replica status, and the reads that return no details of passengers. */
    READ,
    /** Also the reads that return details. */
    DETAILS,
    /** Commands on bookings. */
    SELL,
    /** Commands on departures, and actions on replicas. */
    ADMIN,
    /** A third party: the timetable, availability, and its own bookings. It includes no other role. */
    RETAIL;

    public boolean includes(Role required) {
        return this == RETAIL ? required == RETAIL : compareTo(required) >= 0;
    }
}
