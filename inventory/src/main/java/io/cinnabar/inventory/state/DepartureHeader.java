package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header part. What a sale needs comes first, and fits in about one cache line.
 *
 * <pre>
 *  0  u8   version of the format of all inventory parts
 *  1  u8   status
 *  2  u8   stop count
 *  3  u8   coach count
 *  4  i32  definition hash
 *  8  i64  close time: the scheduled one, or when the train has left every stop
 * 16  i64  retire time: the scheduled one, but not before the arrival
 * 24  u8   class count
 * 25  i64  the earliest time at which the train leaves a stop
 * 33  per coach: u8 class index, u8 seat count - 1
 *     per stop: u8 pickup and drop-off flags
 *     u16 length, the {@link DepartureState}
 *     the definition as {@link DefinitionCodec} encodes it
 * </pre>
 *
 * A retired departure has counts of 0, its state and definition, and as its close time the time until
 * which it is listed.
 *
 * <p>Version 1 lacks the field at offset 25 and the state, and has the scheduled times as they are. Entries from before
 * {@link FormatVersion#THIRD} write it and ignore stop times. Later ones derive the times until a sweep converts it.
 */
public final class DepartureHeader {
    /** What remains of a departure that an operator retired. */
    record RetiredRecord(DepartureDefinition definition, DepartureState state, long discardTime) {}

    /** The times at offsets 8, 16 and 25. */
    private record Deadlines(long closeTime, long retireTime, long firstLeaveTime) {
        static Deadlines derive(long scheduledCloseTime, long scheduledRetireTime, StopTimes times) {
            return new Deadlines(
                    Math.min(scheduledCloseTime, times.getLastLeaveTime()),
                    Math.max(scheduledRetireTime, times.getArrivalTime()),
                    times.getFirstLeaveTime());
        }
    }

    private static final byte FIRST_VERSION = 1;
    private static final byte CURRENT_VERSION = 2;
    private static final int STATUS_OFFSET = 1;
    private static final int STOP_COUNT_OFFSET = 2;
    private static final int COACH_COUNT_OFFSET = 3;
    private static final int HASH_OFFSET = 4;
    private static final int CLOSE_TIME_OFFSET = 8;
    private static final int RETIRE_TIME_OFFSET = 16;
    private static final int CLASS_COUNT_OFFSET = 24;
    private static final int FIRST_LEAVE_TIME_OFFSET = 25;
    private static final int PICKUP_FLAG = 1;
    private static final int DROP_OFF_FLAG = 2;
    private static final Status[] STATUSES = Status.values();

    private final PartBuffer buffer = new PartBuffer();
    private long logTime;
    private boolean usesStopTimes;
    private boolean isFirstVersion;
    private int coachesOffset;
    private long closeTime;
    private long retireTime;
    private long firstLeaveTime;

    void wrap(SegmentAccess segment, long newLogTime) {
        segment.wrapForRead(Envelope.HEADER_PART, buffer);
        logTime = newLogTime;
        usesStopTimes = segment.getFormatVersion() >= FormatVersion.THIRD;
        if (!isStored()) {
            return;
        }
        byte version = buffer.getByte(0);
        if (version != FIRST_VERSION && version != CURRENT_VERSION) {
            throw new IllegalStateException(
                    "segmentKey=%x has inventory formatVersion=%d, but this release reads up to %d"
                            .formatted(segment.getKey(), version, CURRENT_VERSION));
        }
        isFirstVersion = version == FIRST_VERSION;
        coachesOffset = FIRST_LEAVE_TIME_OFFSET + (isFirstVersion ? 0 : Long.BYTES);
        closeTime = buffer.getLong(CLOSE_TIME_OFFSET);
        retireTime = buffer.getLong(RETIRE_TIME_OFFSET);
        firstLeaveTime = isFirstVersion ? Long.MAX_VALUE : buffer.getLong(FIRST_LEAVE_TIME_OFFSET);
        if (needsConversion()) {
            Deadlines deadlines = Deadlines.derive(closeTime, retireTime, decodeStopTimes());
            closeTime = deadlines.closeTime();
            retireTime = deadlines.retireTime();
            firstLeaveTime = deadlines.firstLeaveTime();
        }
    }

    void write(SegmentAccess segment, DepartureDefinition definition, DepartureState state) {
        List<String> classes = definition.getClasses();
        ByteWriter writer = beginHeader(
                state,
                definition.stops().size(),
                definition.coaches().size(),
                classes.size(),
                computeDeadlines(definition, state.delayMinutes()));
        for (Coach coach : definition.coaches()) {
            writer.writeByte(classes.indexOf(coach.travelClass()))
                    .writeByte(coach.seatLabels().size() - 1);
        }
        for (Stop stop : definition.stops()) {
            writer.writeByte((stop.pickupAllowed() ? PICKUP_FLAG : 0) | (stop.dropOffAllowed() ? DROP_OFF_FLAG : 0));
        }
        if (usesStopTimes) {
            writeState(writer, state);
        }
        store(segment, writer.writeBytes(DefinitionCodec.encode(definition)));
    }

    void write(SegmentAccess segment, RetiredRecord retired) {
        ByteWriter writer = beginHeader(retired.state(), 0, 0, 0, new Deadlines(retired.discardTime(), 0, 0));
        writeState(writer, retired.state());
        store(segment, writer.writeBytes(DefinitionCodec.encode(retired.definition())));
    }

    /** Returns what remains if the departure is retired now, or null if nothing does. */
    @Nullable
    RetiredRecord createRetiredRecord() {
        long discardTime = decodeStopTimes().getArrivalTime() + Limits.RETIRED_DEPARTURE_RETENTION_MILLIS;
        return usesStopTimes && logTime < discardTime
                ? new RetiredRecord(
                        decodeDefinition(),
                        decodeState().withStatus(Status.RETIRED).withDelay(0),
                        discardTime)
                : null;
    }

    /** Returns whether {@code definition} would be retired already, or has a stop time after its retire time. */
    public boolean hasInvalidRetireTime(DepartureDefinition definition, int delayMinutes) {
        return logTime >= computeDeadlines(definition, delayMinutes).retireTime()
                || (usesStopTimes && toLogTime(definition.retireTime()) < StopTimes.findLatestTime(definition.stops()));
    }

    private Deadlines computeDeadlines(DepartureDefinition definition, int delayMinutes) {
        long scheduledCloseTime = toLogTime(definition.salesCloseTime());
        long scheduledRetireTime = toLogTime(definition.retireTime());
        return usesStopTimes
                ? Deadlines.derive(
                        scheduledCloseTime,
                        scheduledRetireTime,
                        new StopTimes(definition.id(), definition.stops(), delayMinutes))
                : new Deadlines(scheduledCloseTime, scheduledRetireTime, Long.MAX_VALUE);
    }

    private ByteWriter beginHeader(
            DepartureState state, int stopCount, int coachCount, int classCount, Deadlines deadlines) {
        ByteWriter writer = new ByteWriter(1024)
                .writeByte(usesStopTimes ? CURRENT_VERSION : FIRST_VERSION)
                .writeEnum(state.status())
                .writeByte(stopCount)
                .writeByte(coachCount)
                .writeInt(state.definitionHash())
                .writeLong(deadlines.closeTime())
                .writeLong(deadlines.retireTime())
                .writeByte(classCount);
        return usesStopTimes ? writer.writeLong(deadlines.firstLeaveTime()) : writer;
    }

    private static void writeState(ByteWriter writer, DepartureState state) {
        int lengthOffset = writer.reserve(Short.BYTES);
        state.write(writer);
        Bytes.putShort(writer.getArray(), lengthOffset, writer.getLength() - lengthOffset - Short.BYTES);
    }

    private void store(SegmentAccess segment, ByteWriter writer) {
        segment.resizePart(Envelope.HEADER_PART, writer.getLength(), buffer);
        buffer.putBytes(0, writer.getArray(), 0, writer.getLength());
        wrap(segment, logTime);
    }

    /** Converts a scheduled time, where null means never. */
    private static long toLogTime(@Nullable Instant time) {
        return time == null ? Long.MAX_VALUE : time.toEpochMilli();
    }

    /** Returns whether the header has bytes, which it keeps from the retire time until the next sweep. */
    boolean isStored() {
        return buffer.getLength() != 0;
    }

    boolean needsConversion() {
        return isFirstVersion && usesStopTimes;
    }

    /** Returns whether the departure is loaded and not retired. The other getters require this. */
    public boolean exists() {
        return isStored() && logTime < retireTime;
    }

    /** Returns whether the departure exists or has a {@link RetiredRecord}. Either has a definition and a state. */
    public boolean isListed() {
        return exists() || (isStored() && getStatus() == Status.RETIRED && !isPastCloseTime());
    }

    public Status getStatus() {
        return STATUSES[buffer.getByte(STATUS_OFFSET)];
    }

    public boolean isSalesOpen() {
        return getStatus() == Status.OPEN && !isPastCloseTime();
    }

    public boolean isPastCloseTime() {
        return logTime >= closeTime;
    }

    /** Returns whether a journey from {@code fromStop} can be sold. */
    public boolean isOnSaleFrom(int fromStop) {
        return isSalesOpen() && !hasLeft(fromStop);
    }

    /** Returns whether the train has left the stop. Only a train that has started needs its stops decoded. */
    public boolean hasLeft(int stopIndex) {
        return logTime >= firstLeaveTime
                && stopIndex < getStopCount()
                && logTime >= decodeStopTimes().getLeaveTime(stopIndex);
    }

    /** Returns whether the train has yet to arrive at its last stop. Old entries ignore this. */
    public boolean isBeforeArrival() {
        return usesStopTimes && logTime < decodeStopTimes().getArrivalTime();
    }

    public int getDefinitionHash() {
        return buffer.getInt(HASH_OFFSET);
    }

    public boolean matchesHash(int expectedHash) {
        return expectedHash == DepartureDefinition.ANY_HASH || expectedHash == getDefinitionHash();
    }

    public int getStopCount() {
        return getUnsignedByte(STOP_COUNT_OFFSET);
    }

    public int getCoachCount() {
        return getUnsignedByte(COACH_COUNT_OFFSET);
    }

    public int getClassCount() {
        return getUnsignedByte(CLASS_COUNT_OFFSET);
    }

    public int getClassIndex(int coachIndex) {
        return getUnsignedByte(coachesOffset + 2 * coachIndex);
    }

    public int getSeatCount(int coachIndex) {
        return getUnsignedByte(coachesOffset + 2 * coachIndex + 1) + 1;
    }

    public boolean hasSeat(char seat) {
        int coachIndex = Line.getCoachIndex(seat);
        return coachIndex < getCoachCount() && Line.getSeatIndex(seat) < getSeatCount(coachIndex);
    }

    /** Returns why a passenger cannot travel from {@code fromStop} to the later {@code toStop}, or null. */
    public Rejection.@Nullable Cause checkStops(int fromStop, int toStop) {
        if (toStop >= getStopCount()) {
            return Rejection.Cause.STOP_NOT_FOUND;
        }
        if ((buffer.getByte(getStopsOffset() + fromStop) & PICKUP_FLAG) == 0) {
            return Rejection.Cause.PICKUP_NOT_ALLOWED;
        }
        return (buffer.getByte(getStopsOffset() + toStop) & DROP_OFF_FLAG) == 0
                ? Rejection.Cause.DROP_OFF_NOT_ALLOWED
                : null;
    }

    public void writeDefinition(ByteWriter target) {
        copyDefinitionPrefix(target, buffer.getLength() - getDefinitionOffset());
    }

    /** Writes the encoded departure id, with which the definition starts: a string and a 32-bit date. */
    public void writeId(ByteWriter target) {
        copyDefinitionPrefix(target, Short.BYTES + buffer.getChar(getDefinitionOffset()) + Integer.BYTES);
    }

    public DepartureId decodeId() {
        ByteWriter encoded = new ByteWriter();
        writeId(encoded);
        return DepartureId.read(new ByteReader(encoded.finish()));
    }

    public DepartureDefinition decodeDefinition() {
        return DefinitionCodec.decode(copyRange(getDefinitionOffset(), buffer.getLength()));
    }

    public DepartureState decodeState() {
        return isFirstVersion
                ? new DepartureState(getStatus(), getDefinitionHash())
                : DepartureState.read(copyRange(getStateOffset() + Short.BYTES, getDefinitionOffset()));
    }

    private StopTimes decodeStopTimes() {
        ByteReader reader = copyRange(getDefinitionOffset(), buffer.getLength());
        return new StopTimes(
                DepartureId.read(reader),
                DefinitionCodec.decodeStops(reader),
                decodeState().delayMinutes());
    }

    private ByteReader copyRange(int offset, int endOffset) {
        byte[] bytes = new byte[endOffset - offset];
        buffer.getBytes(offset, bytes, 0, bytes.length);
        return new ByteReader(bytes);
    }

    private void copyDefinitionPrefix(ByteWriter target, int byteCount) {
        int targetOffset = target.reserve(byteCount);
        buffer.getBytes(getDefinitionOffset(), target.getArray(), targetOffset, byteCount);
    }

    private int getStopsOffset() {
        return coachesOffset + 2 * getCoachCount();
    }

    private int getStateOffset() {
        return getStopsOffset() + getStopCount();
    }

    private int getDefinitionOffset() {
        return getStateOffset() + (isFirstVersion ? 0 : Short.BYTES + buffer.getChar(getStateOffset()));
    }

    private int getUnsignedByte(int offset) {
        return Byte.toUnsignedInt(buffer.getByte(offset));
    }
}
