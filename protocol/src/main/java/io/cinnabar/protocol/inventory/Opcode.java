package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;

/** The first byte of a request's body. A changed encoding gets a new constant at the end. */
public enum Opcode {
    HOLD(Kind.SELL_COMMAND),
    BUY(Kind.SELL_COMMAND),
    PURCHASE(Kind.SELL_COMMAND),
    EXTEND(Kind.SELL_COMMAND),
    RELEASE(Kind.SELL_COMMAND),
    CANCEL(Kind.SELL_COMMAND),
    EXCHANGE(Kind.SELL_COMMAND),
    ERASE_DETAILS(Kind.ADMIN_COMMAND),
    LOAD_DEPARTURE(Kind.ADMIN_COMMAND),
    SET_SALES_OPEN(Kind.ADMIN_COMMAND),
    SET_SEATS_BLOCKED(Kind.ADMIN_COMMAND),
    RETIRE_DEPARTURE(Kind.ADMIN_COMMAND),
    GET_BOOKING(Kind.QUERY),
    GET_AVAILABILITY(Kind.QUERY),
    GET_SEAT_MAP(Kind.QUERY),
    GET_MANIFEST(Kind.QUERY),
    GET_DEPARTURE(Kind.QUERY),
    LIST_DEPARTURES(Kind.QUERY),
    IMPORT_DEPARTURE(Kind.ADMIN_COMMAND),
    WITHDRAW_DEPARTURE(Kind.ADMIN_COMMAND),
    SET_DELAY(Kind.ADMIN_COMMAND),
    RETIRE_WITH_BOOKINGS(Kind.ADMIN_COMMAND),
    REPLACE_DEPARTURE(Kind.ADMIN_COMMAND),
    SUSPEND_DEPARTURE(Kind.ADMIN_COMMAND),
    FENCED_IMPORT(Kind.ADMIN_COMMAND),
    GET_IMPORT_FENCE(Kind.QUERY),
    GET_SUMMARIES(Kind.QUERY),
    SCAN_DEPARTURES(Kind.QUERY),
    CONDITIONAL(Kind.ADMIN_COMMAND),
    GET_TAGGED_DEPARTURE(Kind.QUERY),
    RECORDED_IMPORT(Kind.ADMIN_COMMAND),
    SET_FEED_RECORDS(Kind.ADMIN_COMMAND),
    GET_IMPORT_RECORD(Kind.QUERY),
    GET_STORED_DEFINITION(Kind.QUERY),
    SCAN_BOOKINGS(Kind.QUERY);

    private enum Kind {
        SELL_COMMAND,
        ADMIN_COMMAND,
        QUERY
    }

    private static final Opcode[] VALUES = values();

    private final Kind kind;

    Opcode(Kind kind) {
        this.kind = kind;
    }

    public static Opcode read(ByteReader reader) {
        return reader.readEnum(VALUES);
    }

    public boolean isCommand() {
        return kind != Kind.QUERY;
    }

    /** Returns whether the command can add a booking, a line, details or a departure. */
    public boolean canGrowState() {
        return switch (this) {
            case HOLD, BUY, PURCHASE, EXCHANGE, LOAD_DEPARTURE, IMPORT_DEPARTURE, REPLACE_DEPARTURE, SET_FEED_RECORDS ->
                true;
            default -> false;
        };
    }

    /** Returns whether a {@link Command.FencedImport} can wrap the command. */
    public boolean canBeFenced() {
        return this == IMPORT_DEPARTURE || this == REPLACE_DEPARTURE || this == SUSPEND_DEPARTURE;
    }

    /** Returns whether a {@link Command.Conditional} can wrap the command. */
    public boolean canBeConditional() {
        return switch (this) {
            case LOAD_DEPARTURE, SET_SALES_OPEN, SET_SEATS_BLOCKED, SET_DELAY, RETIRE_DEPARTURE, RETIRE_WITH_BOOKINGS ->
                true;
            default -> false;
        };
    }

    public boolean isAdministrative() {
        return kind == Kind.ADMIN_COMMAND;
    }
}
