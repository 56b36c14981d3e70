package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first byte of a request's body. Each constant states its code, its kind and its {@link #getSinceVersion}. Codes are
 * stored in logs, so none is changed or reused, and a changed encoding gets a new one. Those from 128 are reserved for
 * the markers of a {@link KeyedCommand}.
 */
public enum Opcode {
    HOLD(0, Kind.SELL_COMMAND, 1, Trait.GROWS_STATE),
    BUY(1, Kind.SELL_COMMAND, 1, Trait.GROWS_STATE),
    PURCHASE(2, Kind.SELL_COMMAND, 1, Trait.GROWS_STATE),
    EXTEND(3, Kind.SELL_COMMAND, 1),
    RELEASE(4, Kind.SELL_COMMAND, 1),
    CANCEL(5, Kind.SELL_COMMAND, 1),
    EXCHANGE(6, Kind.SELL_COMMAND, 1, Trait.GROWS_STATE),
    ERASE_DETAILS(7, Kind.ADMIN_COMMAND, 1),
    LOAD_DEPARTURE(8, Kind.ADMIN_COMMAND, 1, Trait.GROWS_STATE, Trait.TAKES_PRECONDITION),
    SET_SALES_OPEN(9, Kind.ADMIN_COMMAND, 1, Trait.TAKES_PRECONDITION),
    SET_SEATS_BLOCKED(10, Kind.ADMIN_COMMAND, 1, Trait.TAKES_PRECONDITION),
    RETIRE_DEPARTURE(11, Kind.ADMIN_COMMAND, 1, Trait.TAKES_PRECONDITION),
    GET_BOOKING(12, Kind.QUERY, 1),
    GET_AVAILABILITY(13, Kind.QUERY, 1),
    GET_SEAT_MAP(14, Kind.QUERY, 1),
    GET_MANIFEST(15, Kind.QUERY, 1),
    GET_DEPARTURE(16, Kind.QUERY, 1),
    LIST_DEPARTURES(17, Kind.QUERY, 6, Trait.SCAN),
    IMPORT_DEPARTURE(18, Kind.ADMIN_COMMAND, 6, Trait.GROWS_STATE, Trait.FENCEABLE),
    WITHDRAW_DEPARTURE(19, Kind.ADMIN_COMMAND, 6),
    SET_DELAY(20, Kind.ADMIN_COMMAND, 6, Trait.TAKES_PRECONDITION),
    RETIRE_WITH_BOOKINGS(21, Kind.ADMIN_COMMAND, 6, Trait.TAKES_PRECONDITION),
    REPLACE_DEPARTURE(22, Kind.ADMIN_COMMAND, 6, Trait.GROWS_STATE, Trait.FENCEABLE),
    SUSPEND_DEPARTURE(23, Kind.ADMIN_COMMAND, 6, Trait.FENCEABLE),
    FENCED_IMPORT(24, Kind.ADMIN_COMMAND, 6, Trait.WRAPPER),
    GET_IMPORT_FENCE(25, Kind.QUERY, 6),
    GET_SUMMARIES(26, Kind.QUERY, 6),
    SCAN_DEPARTURES(27, Kind.QUERY, 7, Trait.SNAPSHOT_SCAN),
    CONDITIONAL(28, Kind.ADMIN_COMMAND, 7, Trait.WRAPPER),
    GET_TAGGED_DEPARTURE(29, Kind.QUERY, 7),
    RECORDED_IMPORT(30, Kind.ADMIN_COMMAND, 7, Trait.WRAPPER),
    SET_FEED_RECORDS(31, Kind.ADMIN_COMMAND, 7, Trait.GROWS_STATE),
    GET_IMPORT_RECORD(32, Kind.QUERY, 7),
    GET_STORED_DEFINITION(33, Kind.QUERY, 7),
    SCAN_BOOKINGS(34, Kind.QUERY, 7, Trait.SNAPSHOT_SCAN),
    SET_CANCELLED(35, Kind.ADMIN_COMMAND, 7, Trait.TAKES_PRECONDITION),
    REACCOMMODATE(36, Kind.ADMIN_COMMAND, 7, Trait.GROWS_STATE),
    RESEAT_DEPARTURE(37, Kind.ADMIN_COMMAND, 7, Trait.GROWS_STATE, Trait.TAKES_PRECONDITION),
    GET_TIMETABLE_REVISIONS(38, Kind.QUERY, 7),
    LIST_DEFINITIONS(39, Kind.QUERY, 7, Trait.SCAN),
    GET_TRIP_STATES(40, Kind.QUERY, 7),
    SET_TIME_ZONES(41, Kind.ADMIN_COMMAND, 7, Trait.GROWS_STATE),
    GET_TIME_ZONES(42, Kind.QUERY, 7),
    CANCEL_SEATS(43, Kind.SELL_COMMAND, 7),
    AMEND(44, Kind.SELL_COMMAND, 7, Trait.GROWS_STATE),
    EXCHANGE_FOR_HOLD(45, Kind.SELL_COMMAND, 7, Trait.GROWS_STATE),
    SET_QUOTAS(46, Kind.ADMIN_COMMAND, 7, Trait.GROWS_STATE, Trait.TAKES_PRECONDITION),
    GET_QUOTAS(47, Kind.QUERY, 7),
    GET_SELLER_BOOKING(48, Kind.QUERY, 7);

    private enum Kind {
        SELL_COMMAND,
        ADMIN_COMMAND,
        QUERY
    }

    private enum Trait {
        GROWS_STATE,
        FENCEABLE,
        TAKES_PRECONDITION,
        WRAPPER,
        SCAN,
        SNAPSHOT_SCAN
    }

    public static final int CODE_COUNT = 128;

    private static final @Nullable Opcode[] BY_CODE = new Opcode[CODE_COUNT];

    static {
        for (Opcode opcode : values()) {
            if (BY_CODE[opcode.code] != null) {
                throw new IllegalStateException(
                        "opcodes %s and %s have code=%d".formatted(BY_CODE[opcode.code], opcode, opcode.code));
            }
            BY_CODE[opcode.code] = opcode;
        }
    }

    private final int code;
    private final Kind kind;
    private final int sinceVersion;
    private final boolean canGrowState;
    private final boolean canBeFenced;
    private final boolean canBeConditional;
    private final boolean isWrapper;
    private final boolean isScan;
    private final boolean isSnapshotScan;

    Opcode(int code, Kind kind, int sinceVersion, Trait... traitArray) {
        this.code = code;
        this.kind = kind;
        this.sinceVersion = sinceVersion;
        List<Trait> traits = List.of(traitArray);
        canGrowState = traits.contains(Trait.GROWS_STATE);
        canBeFenced = traits.contains(Trait.FENCEABLE);
        canBeConditional = traits.contains(Trait.TAKES_PRECONDITION);
        isWrapper = traits.contains(Trait.WRAPPER);
        isScan = traits.contains(Trait.SCAN);
        isSnapshotScan = traits.contains(Trait.SNAPSHOT_SCAN);
    }

    public static Opcode read(ByteReader reader) {
        return fromCode(reader.readUnsignedByte());
    }

    public static Opcode fromCode(int code) {
        Opcode opcode = code >= 0 && code < CODE_COUNT ? BY_CODE[code] : null;
        if (opcode == null) {
            throw new MalformedMessageException("unknown Opcode=" + code);
        }
        return opcode;
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeByte(code);
    }

    public int getCode() {
        return code;
    }

    /** Returns the format version of the release that added it. A cluster below that version refuses it. */
    public int getSinceVersion() {
        return sinceVersion;
    }

    public boolean isCommand() {
        return kind != Kind.QUERY;
    }

    public boolean isAdministrative() {
        return kind == Kind.ADMIN_COMMAND;
    }

    /** Returns whether the command can add a booking, a line, details or a departure. */
    public boolean canGrowState() {
        return canGrowState;
    }

    /** Returns whether a {@link Command.FencedImport} can wrap the command. */
    public boolean canBeFenced() {
        return canBeFenced;
    }

    /** Returns whether a {@link Command.Conditional} can wrap the command. */
    public boolean canBeConditional() {
        return canBeConditional;
    }

    /** Returns whether the command contains another, which decides the role that it needs and whether it grows the state. */
    public boolean isWrapper() {
        return isWrapper;
    }

    /** Returns whether the query is executed on each departure of a page. */
    public boolean isScan() {
        return isScan;
    }

    /** Returns whether the query is executed on each departure of a snapshot, in the background. */
    public boolean isSnapshotScan() {
        return isSnapshotScan;
    }
}
