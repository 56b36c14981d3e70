package io.cinnabar.protocol.wire;

/** What a token permits. Each role includes the ones before it. */
public enum Role {
    /** Replica status, and the reads that return no details of passengers. */
    READ,
    /** Also the reads that return details. */
    DETAILS,
    /** Commands on bookings. */
    SELL,
    /** Commands on departures, and actions on replicas. */
    ADMIN;

    public boolean includes(Role required) {
        return compareTo(required) >= 0;
    }
}
