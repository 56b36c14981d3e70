package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.StopTimes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a sale needs of the definition and state, at these offsets of the {@link RootLayout root block}.
 *
 * <pre>
 *  80  u8   status
 *  81  u8   stop count
 *  82  u8   coach count
 *  83  u8   class count
 *  84  u8   the columns of the seat matrix
 *  85  u8   whether the departure is cancelled, whether any stop is, and whether it has quotas and a layout
 *  86  u16  blocked seat count
 *  88  i32  definition hash
 *  92  i32  the {@link DefinitionBlock}, or 0 if the segment has only a history
 *  96  i64  close time: the scheduled one, or when the train has left every stop
 * 104  i64  retire time: the scheduled one, but not before the arrival
 * 112  i64  the earliest time at which the train leaves a stop
 * 120  per coach: u16 the number of its first seat, u8 seat count - 1, u8 class index
 *      per stop: u8 pickup, drop-off and cancellation flags
 *      padding to 8 bytes, then the {@link SeatMatrix}, and the {@link StoredLayout} and {@link QuotaTable} if any
 * </pre>
 *
 * A departure that an operator retired has counts and a retire time of 0, and as its close time the time until which it
 * is listed. Entries from before {@link FormatVersion#V3} use the scheduled times, and ignore stop times.
 */
public final class DepartureHeader {
    private static final int COUNTS_OFFSET = RootLayout.HEADER_OFFSET;
    private static final int BLOCKED_COUNT_SHIFT = 48;
    private static final int HASH_OFFSET = 88;
    private static final int DEFINITION_BLOCK_OFFSET = 92;
    private static final int CLOSE_TIME_OFFSET = 96;
    private static final int RETIRE_TIME_OFFSET = 104;
    private static final int FIRST_LEAVE_TIME_OFFSET = 112;
    private static final int COACHES_OFFSET = 120;
    private static final int COACH_BYTES = 4;
    private static final int PICKUP_FLAG = 1;
    private static final int DROP_OFF_FLAG = 2;
    private static final int STOP_CANCELLED_FLAG = 4;
    private static final int FLAGS_BYTE_INDEX = 5;
    private static final int WHOLE_CANCELLATION_FLAG = 1;
    private static final int STOP_CANCELLATION_FLAG = 2;
    private static final int CANCELLATION_FLAGS = WHOLE_CANCELLATION_FLAG | STOP_CANCELLATION_FLAG;
    private static final int QUOTAS_FLAG = 4;
    private static final int LAYOUT_FLAG = 8;
    private static final Status[] STATUSES = Status.values();

    private final StoredDeparture departure;

    /** The 8 bytes at {@link #COUNTS_OFFSET}. */
    private long counts;

    private int matrixOffset;
    private boolean exists;

    DepartureHeader(StoredDeparture departure) {
        this.departure = departure;
    }

    /** Returns the bytes of the root block of a departure with {@code definition}. */
    static int getRootBytes(DepartureDefinition definition) {
        int stopCount = definition.stops().size();
        return getMatrixStart(definition.coaches().size(), stopCount)
                + SeatMatrix.getByteCount(countSeats(definition), stopCount);
    }

    /** Returns the word with the status and the counts, for the static getters. */
    static long readCounts(Image image, int root) {
        return image.getLong(root + COUNTS_OFFSET);
    }

    static int getLegCount(long counts) {
        return getCount(counts, 1) - 1;
    }

    static int getColumnCount(long counts) {
        return getCount(counts, 4);
    }

    static int getMatrixOffset(int root, long counts) {
        return root + getMatrixStart(getCount(counts, 2), getCount(counts, 1));
    }

    /** Returns the column of a packed seat, or any other if the departure lacks the seat. */
    static int predictColumn(Image image, int root, char seat) {
        int coachIndex = Line.getCoachIndex(seat);
        return coachIndex < getCount(readCounts(image, root), 2)
                ? (image.getChar(locateCoach(root, coachIndex)) + Line.getSeatIndex(seat)) >>> 6
                : 0;
    }

    /** Returns the first column with seats of a class, or 0 if the departure lacks the class. */
    static int predictClassColumn(Image image, int root, int classIndex) {
        int coachCount = getCount(readCounts(image, root), 2);
        for (int coachIndex = 0; coachIndex < coachCount; coachIndex++) {
            int coach = image.getInt(locateCoach(root, coachIndex));
            if (coach >>> 24 == classIndex) {
                return (char) coach >>> 6;
            }
        }
        return 0;
    }

    /** Reads the cached fields, after the root has changed. */
    void refresh() {
        if (departure.root == Image.NULL) {
            exists = false;
            return;
        }
        counts = readCounts(departure.image, departure.root);
        matrixOffset = getMatrixOffset(departure.root, counts);
        exists = getStopCount() > 0
                && departure.logTime
                        < (departure.rules.hasStopTimes()
                                ? getLong(RETIRE_TIME_OFFSET)
                                : DefinitionBlock.getScheduledRetireTime(departure.image, getDefinitionBlock()));
    }

    /** Writes the counts, coaches and stops to a root of {@link #getRootBytes} whose header is zero. */
    void writeGeometry(DepartureDefinition definition) {
        List<String> classes = definition.getClasses();
        ByteWriter writer = new ByteWriter();
        int firstSeatNumber = 0;
        for (Coach coach : definition.coaches()) {
            writer.writeShort(firstSeatNumber)
                    .writeByte(coach.seatLabels().size() - 1)
                    .writeByte(classes.indexOf(coach.travelClass()));
            firstSeatNumber += coach.seatLabels().size();
        }
        for (Stop stop : definition.stops()) {
            writer.writeByte((stop.pickupAllowed() ? PICKUP_FLAG : 0) | (stop.dropOffAllowed() ? DROP_OFF_FLAG : 0));
        }
        departure.image.putBytes(departure.root + COACHES_OFFSET, writer.getArray(), 0, writer.getLength());
        putLong(
                COUNTS_OFFSET,
                (long) definition.stops().size() << 8
                        | (long) definition.coaches().size() << 16
                        | (long) classes.size() << 24
                        | (long) Math.ceilDiv(firstSeatNumber, Long.SIZE) << 32);
    }

    /** Replaces the state and the times, and stores the definition. */
    void writeState(DepartureDefinition definition, DepartureState state, byte[] importRecord) {
        StopTimes times = new StopTimes(definition.id(), definition.stops(), state.delayMinutes());
        putLong(
                CLOSE_TIME_OFFSET,
                Math.min(DefinitionBlock.toLogTime(definition.salesCloseTime()), times.getLastLeaveTime()));
        putLong(RETIRE_TIME_OFFSET, computeRetireTime(definition, times));
        putLong(FIRST_LEAVE_TIME_OFFSET, times.getFirstLeaveTime());
        writeDefinitionBlock(DefinitionBlock.encode(definition, getStoredState(state), importRecord, times), state);
    }

    /** Returns the content of the {@link DefinitionBlock} with {@code state}, and with the present times. */
    ByteWriter encodeWithState(DepartureState state) {
        return DefinitionBlock.encodeWithState(
                departure.image, getDefinitionBlock(), getStoredState(state), readImportRecord());
    }

    /** Replaces the {@link DefinitionBlock} by {@code content}, which has {@code state}. */
    void writeDefinitionBlock(ByteWriter content, DepartureState state) {
        freeDefinitionBlock();
        departure.image.putInt(
                departure.root + DEFINITION_BLOCK_OFFSET, DefinitionBlock.create(departure.image, content));
        departure.image.putInt(departure.root + HASH_OFFSET, state.definitionHash());
        writeStatus(state.status());
        refresh();
        if (hasCancellation() || !state.cancellation().isEmpty()) {
            writeCancellationFlags(state.cancellation());
        }
    }

    private void writeCancellationFlags(Cancellation cancellation) {
        for (int stopIndex = 0; stopIndex < getStopCount(); stopIndex++) {
            int flag = cancellation.stopIndexes().contains(stopIndex) ? STOP_CANCELLED_FLAG : 0;
            departure.image.putByte(
                    locateStop(stopIndex), (byte) ((getStopFlags(stopIndex) & ~STOP_CANCELLED_FLAG) | flag));
        }
        int flags = (cancellation.isWhole() ? WHOLE_CANCELLATION_FLAG : 0)
                | (cancellation.stopIndexes().isEmpty() ? 0 : STOP_CANCELLATION_FLAG);
        writeFlags(CANCELLATION_FLAGS, flags);
    }

    private void writeFlags(int mask, int flags) {
        departure.image.putByte(departure.root + COUNTS_OFFSET + FLAGS_BYTE_INDEX, (byte)
                ((getCount(counts, FLAGS_BYTE_INDEX) & ~mask) | flags));
        refresh();
    }

    void setHasLayout() {
        writeFlags(LAYOUT_FLAG, LAYOUT_FLAG);
    }

    /** Returns whether a coach has seat properties or compartments. */
    public boolean hasLayout() {
        return (getCount(counts, FLAGS_BYTE_INDEX) & LAYOUT_FLAG) != 0;
    }

    void setHasQuotas(boolean hasQuotas) {
        writeFlags(QUOTAS_FLAG, hasQuotas ? QUOTAS_FLAG : 0);
    }

    public boolean hasQuotas() {
        return (getCount(counts, FLAGS_BYTE_INDEX) & QUOTAS_FLAG) != 0;
    }

    /** Returns the offset in the image at which the seat matrix ends. */
    int getMatrixEnd() {
        return matrixOffset + getColumnCount() * getStopCount() * Long.BYTES;
    }

    /** Writes what remains of a departure that an operator retired, to a header that is zero. */
    void writeRetired(ByteWriter content, DepartureState state, long discardTime) {
        writeDefinitionBlock(content, state);
        putLong(CLOSE_TIME_OFFSET, discardTime);
    }

    void freeDefinitionBlock() {
        if (isStored()) {
            DefinitionBlock.free(departure.image, getDefinitionBlock());
        }
    }

    /** Returns whether {@code definition} would be retired already, or has a stop time after its retire time. */
    public boolean hasInvalidRetireTime(DepartureDefinition definition, int delayMinutes) {
        long scheduledTime = DefinitionBlock.toLogTime(definition.retireTime());
        if (!departure.rules.hasStopTimes()) {
            return departure.logTime >= scheduledTime;
        }
        StopTimes times = new StopTimes(definition.id(), definition.stops(), delayMinutes);
        return departure.logTime >= computeRetireTime(definition, times)
                || scheduledTime < StopTimes.findLatestTime(definition.stops());
    }

    /** Returns whether the segment has a definition, which it keeps from the retire time until it is next written. */
    public boolean isStored() {
        return departure.root != Image.NULL && getDefinitionBlock() != Image.NULL;
    }

    /** Returns whether the departure is loaded and not retired. The other getters require this. */
    public boolean exists() {
        return exists;
    }

    /** Returns whether the departure exists, or an operator retired it recently. Either has a definition and a state. */
    public boolean isListed() {
        return exists || (isStored() && getStatus() == Status.RETIRED && !isPastCloseTime());
    }

    public Status getStatus() {
        return STATUSES[getCount(counts, 0)];
    }

    public boolean isWithdrawn() {
        // The status of a withdrawn departure is CLOSED if an operator has closed it too.
        return getStatus() == Status.WITHDRAWN
                || (getStatus() == Status.CLOSED
                        && departure.rules.keepsWithdrawalWhenClosed()
                        && decodeState().removedFromTimetable());
    }

    public boolean isSalesOpen() {
        return getStatus() == Status.OPEN && !isCancelled() && !isPastCloseTime();
    }

    private boolean hasCancellation() {
        return (getCount(counts, FLAGS_BYTE_INDEX) & CANCELLATION_FLAGS) != 0;
    }

    private boolean isCancelled() {
        return (getCount(counts, FLAGS_BYTE_INDEX) & WHOLE_CANCELLATION_FLAG) != 0;
    }

    /** Returns which cancellation affects a journey between these stops, or null. The stops need not exist. */
    public @Nullable Cause checkCancellation(int fromStop, int toStop) {
        if (!hasCancellation()) {
            return null;
        }
        if (isCancelled()) {
            return Cause.DEPARTURE_CANCELLED;
        }
        return toStop < getStopCount() && ((getStopFlags(fromStop) | getStopFlags(toStop)) & STOP_CANCELLED_FLAG) != 0
                ? Cause.STOP_CANCELLED
                : null;
    }

    public boolean isPastCloseTime() {
        return departure.logTime
                >= (departure.rules.hasStopTimes()
                        ? getLong(CLOSE_TIME_OFFSET)
                        : DefinitionBlock.getScheduledCloseTime(departure.image, getDefinitionBlock()));
    }

    /** Returns whether a journey from {@code fromStop} can be sold. */
    public boolean isOnSaleFrom(int fromStop) {
        return isSalesOpen() && !hasLeft(fromStop);
    }

    public boolean hasLeft(int stopIndex) {
        return departure.logTime >= getLong(FIRST_LEAVE_TIME_OFFSET)
                && departure.rules.hasStopTimes()
                && stopIndex < getStopCount()
                && departure.logTime >= DefinitionBlock.getLeaveTime(departure.image, getDefinitionBlock(), stopIndex);
    }

    /** Returns whether the train has yet to arrive at its last stop. Old entries ignore this. */
    public boolean isBeforeArrival() {
        return departure.rules.hasStopTimes() && departure.logTime < getArrivalTime();
    }

    /** Returns whether the run without its delay overlaps the inclusive interval. */
    public boolean isScheduledWithin(long startTime, long endTime) {
        if (startTime == Long.MIN_VALUE && endTime == Long.MAX_VALUE) {
            return true;
        }
        long delayMillis = 60_000L * decodeState().delayMinutes();
        return getLong(FIRST_LEAVE_TIME_OFFSET) - delayMillis <= endTime && getArrivalTime() - delayMillis >= startTime;
    }

    public long getArrivalTime() {
        return DefinitionBlock.getArrivalTime(departure.image, getDefinitionBlock());
    }

    public int getDefinitionHash() {
        return departure.image.getInt(departure.root + HASH_OFFSET);
    }

    public boolean matchesHash(int expectedHash) {
        return expectedHash == DepartureDefinition.ANY_HASH || expectedHash == getDefinitionHash();
    }

    public int getStopCount() {
        return getCount(counts, 1);
    }

    int getLegCount() {
        return getLegCount(counts);
    }

    public int getCoachCount() {
        return getCount(counts, 2);
    }

    public int getClassCount() {
        return getCount(counts, 3);
    }

    public int getColumnCount() {
        return getColumnCount(counts);
    }

    int getMatrixOffset() {
        return matrixOffset;
    }

    public boolean hasBlockedSeats() {
        return counts >>> BLOCKED_COUNT_SHIFT != 0;
    }

    void addBlockedSeats(int delta) {
        counts += (long) delta << BLOCKED_COUNT_SHIFT;
        putLong(COUNTS_OFFSET, counts);
    }

    public int getFirstSeatNumber(int coachIndex) {
        return getCoach(coachIndex) & 0xFFFF;
    }

    public int getSeatCount(int coachIndex) {
        return (getCoach(coachIndex) >>> 16 & 0xFF) + 1;
    }

    public int getClassIndex(int coachIndex) {
        return getCoach(coachIndex) >>> 24;
    }

    /** Returns the number across the train of a packed seat that exists. */
    public int getSeatNumber(char seat) {
        return getFirstSeatNumber(Line.getCoachIndex(seat)) + Line.getSeatIndex(seat);
    }

    /** Is the inverse of {@link #getSeatNumber}. */
    public char toPackedSeat(int seatNumber) {
        int coachIndex = getCoachCount() - 1;
        while (getFirstSeatNumber(coachIndex) > seatNumber) {
            coachIndex--;
        }
        return Line.packSeat(coachIndex, seatNumber - getFirstSeatNumber(coachIndex));
    }

    public boolean hasSeat(char seat) {
        int coachIndex = Line.getCoachIndex(seat);
        return coachIndex < getCoachCount() && Line.getSeatIndex(seat) < getSeatCount(coachIndex);
    }

    /** Returns why a passenger cannot travel from {@code fromStop} to the later {@code toStop}, or null. */
    public @Nullable Cause checkStops(int fromStop, int toStop) {
        if (toStop >= getStopCount()) {
            return Cause.STOP_NOT_FOUND;
        }
        if ((getStopFlags(fromStop) & PICKUP_FLAG) == 0) {
            return Cause.PICKUP_NOT_ALLOWED;
        }
        return (getStopFlags(toStop) & DROP_OFF_FLAG) == 0 ? Cause.DROP_OFF_NOT_ALLOWED : null;
    }

    public void writeDefinition(ByteWriter target) {
        DefinitionBlock.writeDefinition(departure.image, getDefinitionBlock(), target);
    }

    public void writeId(ByteWriter target) {
        DefinitionBlock.writeId(departure.image, getDefinitionBlock(), target);
    }

    public DepartureId decodeId() {
        return DepartureId.read(copyBytes(this::writeId));
    }

    public DepartureDefinition decodeDefinition() {
        return DefinitionCodec.decode(copyBytes(this::writeDefinition));
    }

    public DepartureState decodeState() {
        return DepartureState.read(copyStateAndRecord());
    }

    /** Returns an empty array unless the departure is listed, and an import has stored a record. */
    public byte[] readImportRecord() {
        if (!isListed()) {
            return new byte[0];
        }
        ByteReader reader = copyStateAndRecord();
        DepartureState.read(reader);
        return reader.readBytes(reader.getRemaining());
    }

    public void writeImportRecord(byte[] importRecord) {
        DepartureState state = decodeState();
        writeDefinitionBlock(
                DefinitionBlock.encodeWithState(departure.image, getDefinitionBlock(), state, importRecord), state);
    }

    private ByteReader copyStateAndRecord() {
        return copyBytes(target -> DefinitionBlock.writeState(departure.image, getDefinitionBlock(), target));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    private void writeStatus(Status status) {
        departure.image.putByte(departure.root + COUNTS_OFFSET, (byte) status.ordinal());
    }

    private DepartureState getStoredState(DepartureState state) {
        return departure.rules.hasDepartureStates()
                ? state
                : new DepartureState(state.status(), state.definitionHash());
    }

    private int getDefinitionBlock() {
        return departure.image.getInt(departure.root + DEFINITION_BLOCK_OFFSET);
    }

    private int getStopFlags(int stopIndex) {
        return departure.image.getByte(locateStop(stopIndex));
    }

    private int locateStop(int stopIndex) {
        return locateCoach(departure.root, getCoachCount()) + stopIndex;
    }

    private int getCoach(int coachIndex) {
        return departure.image.getInt(locateCoach(departure.root, coachIndex));
    }

    private static int locateCoach(int root, int coachIndex) {
        return root + COACHES_OFFSET + coachIndex * COACH_BYTES;
    }

    private static int getCount(long counts, int byteIndex) {
        return (int) (counts >>> (byteIndex * Byte.SIZE)) & 0xFF;
    }

    private long getLong(int offset) {
        return departure.image.getLong(departure.root + offset);
    }

    private void putLong(int offset, long value) {
        departure.image.putLong(departure.root + offset, value);
    }

    private static ByteReader copyBytes(Consumer<ByteWriter> source) {
        ByteWriter writer = new ByteWriter();
        source.accept(writer);
        return new ByteReader(writer.getArray(), 0, writer.getLength());
    }

    private static long computeRetireTime(DepartureDefinition definition, StopTimes times) {
        return Math.max(DefinitionBlock.toLogTime(definition.retireTime()), times.getArrivalTime());
    }

    private static int getMatrixStart(int coachCount, int stopCount) {
        return (COACHES_OFFSET + coachCount * COACH_BYTES + stopCount + Long.BYTES - 1) & -Long.BYTES;
    }

    static int countSeats(DepartureDefinition definition) {
        return definition.coaches().stream()
                .mapToInt(coach -> coach.seatLabels().size())
                .sum();
    }
}
