package io.cinnabar.protocol.inventory;

/** What an {@link InventoryEvent} reports. Stored by ordinal, so a new constant goes at the end. */
public enum EventType {
    BOOKING_HELD,
    BOOKING_BOUGHT,
    BOOKING_PURCHASED,
    BOOKING_EXTENDED,
    BOOKING_RELEASED,
    /** Of some seats, some lines or all. */
    BOOKING_CANCELLED,
    BOOKING_EXCHANGED,
    BOOKING_DETAILS_ERASED,
    /** One departure has reclaimed its seats of an expired hold. */
    BOOKING_EXPIRED,
    /** The lines on one departure were removed with it. */
    BOOKING_RETIRED,
    /** A new definition of one departure gives the lines other indexes or stop codes. */
    BOOKING_REMAPPED,
    DEPARTURE_CREATED,
    DEPARTURE_REPLACED,
    DEPARTURE_STATUS_CHANGED,
    DEPARTURE_DELAYED,
    DEPARTURE_SEATS_BLOCKED,
    DEPARTURE_SEATS_UNBLOCKED,
    DEPARTURE_RETIRED,
    /** The whole departure or some stops. */
    DEPARTURE_CANCELLED,
    DEPARTURE_REINSTATED,
    /** An operator has moved lines to another departure or other seats. */
    BOOKING_REACCOMMODATED,
    /** A swap of one departure's coaches gives the lines other seats. */
    BOOKING_RESEATED,
    /** The lines of a hold have changed. Those of a purchase are exchanged or cancelled. */
    BOOKING_AMENDED,
    DEPARTURE_QUOTAS_CHANGED;

    private final boolean isAboutBooking = name().startsWith("BOOKING_");

    public boolean isAboutBooking() {
        return isAboutBooking;
    }

    /** Returns whether the event has only a booking's lines on one departure. Its version then stays the same. */
    public boolean isPerDeparture() {
        return this == BOOKING_EXPIRED
                || this == BOOKING_RETIRED
                || this == BOOKING_REMAPPED
                || this == BOOKING_RESEATED;
    }
}
