package io.cinnabar.inventory;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reusable, parsed form of one command or read. Validation and execution share it, so they cannot disagree
 * about what a request means. A field is meaningful only for the opcodes that encode it.
 */
final class Request {
    /** An exchange declares the departures that the booking has and those that it gets. */
    private static final int MAX_BOOKING_KEY_COUNT = 2 * Limits.MAX_DEPARTURES_PER_BOOKING;

    private static final int KEY_INDEX_MASK = 0x1F;
    static final int MAX_PACKED_SEAT = Limits.MAX_SEATS_PER_DEPARTURE - 1;

    /** A line to sell. The seats of a best-available line are filled in when they are found. */
    static final class RequestedLine {
        final Line line = new Line();
        boolean isBestAvailable;
        int classIndex;
        int definitionHash;

        /** Null unless the request has any. */
        @Nullable
        SaleOptions options;

        /** Assigned when the line is added to its booking. */
        int lineNumber;

        SeatCriteria getCriteria() {
            return options == null ? SeatCriteria.NONE : options.criteria();
        }
    }

    private final ByteReader reader = new ByteReader(new byte[0]);

    byte[] array = new byte[0];
    int offset;
    int keyCount;

    /** The first opcode of the body. */
    private Opcode outerOpcode = Opcode.HOLD;

    /** That of the wrapped command if the first is a {@linkplain Opcode#isWrapper wrapper}, and otherwise the same. */
    Opcode opcode = Opcode.HOLD;

    /** The booking id, or the cursor of a manifest. */
    long idHigh;

    long idLow;

    /** The number of leading keys that come from the booking's reference. */
    int referenceKeyCount;

    int expectedVersion;
    int holdMillis;

    /** The line numbers to cancel or replace; 0 for all. */
    int lineMask;

    /** Whether an amendment or an exchange for a hold removes no line, whatever {@link #lineMask} says. */
    boolean keepsAllLines;

    // The hold of an exchange for a hold. The mask has a bit for each key of its reference.
    long holdIdHigh;
    long holdIdLow;
    int holdKeyMask;
    int expectedHoldVersion;

    List<LineSeat> cancelledSeats = List.of();

    @Nullable
    QuotaChange quotaChange;

    /** The seller that a {@link Opcode#GET_SELLER_BOOKING} requires. */
    byte[] seller = {};

    final RequestedLine[] lines = new RequestedLine[Limits.MAX_LINES_PER_BOOKING];
    int lineCount;

    /** Whether sales open, seats are blocked, a scope is cancelled, an exchange has details, a manifest includes details, or a departure must be empty. */
    boolean flag;

    boolean hasCursor;
    int definitionHash;
    int maxBookingCount;

    /** What an import expects; null if it expects no departure. */
    @Nullable
    DepartureState expectedState;

    String importSource = "";

    /**
     * Null unless the command is fenced, as a {@link Command.FencedImport} is. The other fields describe the wrapped
     * command, and the fence's key follows its {@link #keyCount} keys.
     */
    @Nullable
    ImportFence expectedFence;

    long importId;

    /** Null unless the command is wrapped in a {@link Command.Conditional}. */
    @Nullable
    Precondition precondition;

    /** The record of a departure or of the feeds; null unless the command has one. */
    byte @Nullable [] importRecord;

    /** Meaningful only with {@link #importRecord}. */
    boolean keepsStatus;

    /** For each stored stop, its index in the definition, or -1. */
    int[] newStopIndexes = new int[0];

    int delayMinutes;
    int confirmedBookingCount;
    Cancellation cancellation = Cancellation.NONE;
    List<SeatAssignment> assignments = List.of();
    DepartureFilter filter = DepartureFilter.ALL;

    // The interval of a list of definitions.
    long startTime;
    long endTime;

    /** The end of the envelope: details, a definition, seats to block or leg ranges. */
    int tailOffset;

    int tailLength;

    /** The number of seats or leg ranges in the tail. */
    int elementCount;

    Request() {
        Arrays.setAll(lines, index -> new RequestedLine());
    }

    /** Throws {@link MalformedMessageException} if the body is invalid by itself, whatever the part masks. */
    void parse(byte[] newArray, int newOffset, boolean isCommand) {
        if (array != newArray) { // The test avoids a garbage collector barrier.
            array = newArray;
        }
        offset = newOffset;
        keyCount = Envelope.getKeyCount(array, offset);
        referenceKeyCount = keyCount;
        lineCount = 0;
        int bodyOffset =
                isCommand ? Envelope.getCommandBodyOffset(array, offset) : Envelope.getReadBodyOffset(array, offset);
        reader.wrap(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset);
        opcode = Opcode.read(reader);
        if (opcode.isCommand() != isCommand) {
            throw new MalformedMessageException("opcode=%s is invalid with isCommand=%s".formatted(opcode, isCommand));
        }
        expectedFence = null;
        precondition = null;
        expectedState = null;
        importRecord = null;
        outerOpcode = opcode;
        getHandler().parse(this, reader);
        reader.requireEnd();
    }

    OperationHandler getHandler() {
        return OperationHandlers.getHandler(outerOpcode);
    }

    /** Returns the handler of {@link #opcode}. */
    OperationHandler getInnerHandler() {
        return OperationHandlers.getHandler(opcode);
    }

    int getSinceVersion() {
        int optionsVersion = 0;
        for (int index = 0; index < lineCount; index++) {
            SaleOptions options = lines[index].options;
            if (options != null) {
                optionsVersion = Math.max(
                        optionsVersion, options.excludedCoachMask() == 0 ? FormatVersion.V7 : FormatVersion.V8);
            }
        }
        if (optionsVersion != 0) {
            return optionsVersion;
        }
        boolean hasDefinition = opcode == Opcode.LOAD_DEPARTURE
                || opcode == Opcode.IMPORT_DEPARTURE
                || opcode == Opcode.REPLACE_DEPARTURE;
        if (hasDefinition && decodeDefinition().hasLayout()) {
            return FormatVersion.V7;
        }
        boolean hasCancellation =
                expectedState != null && !expectedState.cancellation().isEmpty();
        return Math.max(
                hasCancellation ? Opcode.SET_CANCELLED.getSinceVersion() : outerOpcode.getSinceVersion(),
                opcode.getSinceVersion());
    }

    int getReferenceKeyMask() {
        return (1 << referenceKeyCount) - 1;
    }

    long getPartMask(int keyIndex) {
        return Envelope.getPartMask(array, offset, keyIndex);
    }

    int getTailByte(int index) {
        return Byte.toUnsignedInt(array[tailOffset + index]);
    }

    char getTailSeat(int index) {
        return (char) Bytes.getUnsignedShort(array, tailOffset + index * Character.BYTES);
    }

    DepartureDefinition decodeDefinition() {
        return DefinitionCodec.decode(new ByteReader(array, tailOffset, tailLength));
    }

    /** Returns whether the tail consists of exactly the bytes of {@code expected}. */
    boolean hasTail(byte[] expected) {
        return Arrays.equals(array, tailOffset, tailOffset + tailLength, expected, 0, expected.length);
    }

    /** Returns a bit per key index that has a requested line. */
    int getLineKeyMask() {
        int keyMask = 0;
        for (int index = 0; index < lineCount; index++) {
            keyMask |= 1 << lines[index].line.keyIndex;
        }
        return keyMask;
    }

    int countSeats(int keyIndex) {
        int seatCount = 0;
        for (int index = 0; index < lineCount; index++) {
            seatCount += lines[index].line.keyIndex == keyIndex ? lines[index].line.countTickets() : 0;
        }
        return seatCount;
    }

    static int checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new MalformedMessageException("%s=%d is outside %d..%d".formatted(name, value, min, max));
        }
        return value;
    }

    void readBookingId() {
        checkRange("keyCount", keyCount, 1, MAX_BOOKING_KEY_COUNT);
        idHigh = reader.readLong();
        idLow = reader.readLong();
    }

    void readBookingUpdate() {
        readBookingId();
        expectedVersion = Varints.readInRange(reader, "expectedVersion", Command.ANY_VERSION, Integer.MAX_VALUE);
    }

    void readHoldMillis() {
        holdMillis = Varints.readInRange(reader, "holdMillis", 1, Limits.MAX_HOLD_MILLIS);
    }

    void readLineMask() {
        long mask = Varints.read(reader);
        if (mask >>> Limits.MAX_LINES_PER_BOOKING != 0) {
            throw new MalformedMessageException("lineMask=%x has a line number above 31".formatted(mask));
        }
        lineMask = (int) mask;
        keepsAllLines = false;
    }

    /** Reads the booking, the lines to replace and the new ones. */
    void readLineChange(int minLineCount, int maxLineCount) {
        readBookingUpdate();
        readLineMask();
        referenceKeyCount = readByte("referenceKeyCount", 1, keyCount);
        readLines(minLineCount, maxLineCount);
    }

    /** Sets {@link #flag} if details follow. */
    void readOptionalDetails() {
        flag = reader.readBoolean();
        if (flag) {
            readDetails();
        }
    }

    void readDetails() {
        readTail(checkRange("details length", reader.getRemaining(), 0, Limits.MAX_DETAILS_BYTES));
    }

    void readTail(int length) {
        tailOffset = reader.skip(length);
        tailLength = length;
    }

    void readLines() {
        readLines(1, Limits.MAX_LINES_PER_BOOKING);
    }

    private void readLines(int minLineCount, int maxLineCount) {
        lineCount = readByte("lineCount", minLineCount, maxLineCount);
        for (int index = 0; index < lineCount; index++) {
            readLine(lines[index]);
        }
    }

    private void readLine(RequestedLine requested) {
        Line line = requested.line;
        int flags = reader.readUnsignedByte();
        line.keyIndex = checkRange("keyIndex", flags & KEY_INDEX_MASK, 0, keyCount - 1);
        requested.isBestAvailable = (flags & LineRequest.BEST_AVAILABLE_FLAG) != 0;
        requested.definitionHash =
                (flags & LineRequest.DEFINITION_HASH_FLAG) != 0 ? reader.readInt() : DepartureDefinition.ANY_HASH;
        line.fromStop = reader.readUnsignedByte();
        line.toStop = reader.readUnsignedByte();
        checkStops(line.fromStop, line.toStop);
        line.seatCount = readByte("seatCount", 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
        if (requested.isBestAvailable) {
            requested.classIndex = readByte("classIndex", 0, Limits.MAX_COACHES - 1);
        } else {
            for (int index = 0; index < line.seatCount; index++) {
                line.seats[index] = (char) checkRange("seat", reader.readUnsignedShort(), 0, MAX_PACKED_SEAT);
            }
        }
        line.terms = 0;
        requested.options = null;
        if ((flags & LineRequest.OPTIONS_FLAG) != 0) {
            readOptions(requested);
        }
    }

    private void readOptions(RequestedLine requested) {
        SaleOptions options = SaleOptions.read(reader, !requested.isBestAvailable);
        requested.options = options;
        requested.line.setCompartmentTerms(
                options.criteria().wholeCompartment(), options.criteria().gender());
        if (options.withoutSeat()) {
            requested.line.setWithoutSeatCount(requested.line.seatCount);
            requested.line.seatCount = 0;
        }
    }

    int readByte(String name, int min, int max) {
        return checkRange(name, reader.readUnsignedByte(), min, max);
    }

    static void checkStops(int fromStop, int toStop) {
        checkRange("toStop", toStop, fromStop + 1, Limits.MAX_STOPS - 1);
    }
}
