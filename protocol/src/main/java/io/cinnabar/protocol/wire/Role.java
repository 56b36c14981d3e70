package io.cinnabar.protocol.wire;

/** What a token permits. Each role includes the ones before it. */
public enum Role {
    /** Reads and replica status. */
    READ,
    /** Commands on bookings. */
    SELL,
    /** Commands on departures, and actions on replicas. */
    ADMIN;

    public boolean includes(Role required) {
        return compareTo(required) >= 0;
    }
}
