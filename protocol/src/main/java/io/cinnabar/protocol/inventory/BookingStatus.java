package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;

/** The state of a booking. A released or cancelled booking no longer exists, so only a receipt has those two. */
public enum BookingStatus {
    HELD,
    PURCHASED,
    RELEASED,
    CANCELLED;

    private static final BookingStatus[] VALUES = values();

    static BookingStatus read(ByteReader reader) {
        return reader.readEnum(VALUES);
    }
}
