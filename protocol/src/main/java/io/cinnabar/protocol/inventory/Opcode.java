package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;

/** The first byte of a request's body. A changed encoding gets a new constant at the end. */
public enum Opcode {
    HOLD,
    BUY,
    PURCHASE,
    EXTEND,
    RELEASE,
    CANCEL,
    EXCHANGE,
    ERASE_DETAILS,
    LOAD_DEPARTURE,
    SET_SALES_OPEN,
    SET_SEATS_BLOCKED,
    RETIRE_DEPARTURE,
    GET_BOOKING,
    GET_AVAILABILITY,
    GET_SEAT_MAP,
    GET_MANIFEST,
    GET_DEPARTURE;

    private static final Opcode[] VALUES = values();

    public static Opcode read(ByteReader reader) {
        return reader.readEnum(VALUES);
    }

    public boolean isCommand() {
        return compareTo(GET_BOOKING) < 0;
    }

    /** Returns whether the command can add a booking, a line, details or a departure. */
    public boolean canGrowState() {
        return switch (this) {
            case HOLD, BUY, PURCHASE, EXCHANGE, LOAD_DEPARTURE -> true;
            default -> false;
        };
    }

    public boolean isAdministrative() {
        return isCommand() && compareTo(ERASE_DETAILS) >= 0;
    }
}
