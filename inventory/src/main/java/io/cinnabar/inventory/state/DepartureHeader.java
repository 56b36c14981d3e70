package io.cinnabar.inventory.state;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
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
 *  1  u8   1 unless a command closed sales
 *  2  u8   stop count
 *  3  u8   coach count
 *  4  i32  definition hash
 *  8  i64  scheduled close time
 * 16  i64  scheduled retire time
 * 24  u8   class count
 * 25  per coach: u8 class index, u8 seat count - 1
 *     per stop: u8 pickup and drop-off flags
 *     the definition as {@link DefinitionCodec} encodes it
 * </pre>
 */
public final class DepartureHeader {
    private static final byte FORMAT_VERSION = 1;
    private static final int SALES_OPEN_OFFSET = 1;
    private static final int STOP_COUNT_OFFSET = 2;
    private static final int COACH_COUNT_OFFSET = 3;
    private static final int HASH_OFFSET = 4;
    private static final int CLOSE_TIME_OFFSET = 8;
    private static final int RETIRE_TIME_OFFSET = 16;
    private static final int CLASS_COUNT_OFFSET = 24;
    private static final int COACHES_OFFSET = 25;
    private static final int PICKUP_FLAG = 1;
    private static final int DROP_OFF_FLAG = 2;

    private final PartBuffer buffer = new PartBuffer();
    private long logTime;

    void wrap(SegmentAccess segment, long newLogTime) {
        segment.wrapForRead(Envelope.HEADER_PART, buffer);
        logTime = newLogTime;
        if (isStored() && buffer.getByte(0) != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "segmentKey=%x has inventory formatVersion=%d, but this release reads only %d"
                            .formatted(segment.getKey(), buffer.getByte(0), FORMAT_VERSION));
        }
    }

    void write(SegmentAccess segment, DepartureDefinition definition, boolean salesOpen) {
        byte[] encoded = DefinitionCodec.encode(definition);
        List<String> classes = definition.getClasses();
        ByteWriter writer = new ByteWriter(encoded.length + 256)
                .writeByte(FORMAT_VERSION)
                .writeBoolean(salesOpen)
                .writeByte(definition.stops().size())
                .writeByte(definition.coaches().size())
                .writeInt(DefinitionCodec.computeHash(encoded, 0, encoded.length))
                .writeLong(toLogTime(definition.salesCloseTime()))
                .writeLong(toLogTime(definition.retireTime()))
                .writeByte(classes.size());
        for (Coach coach : definition.coaches()) {
            writer.writeByte(classes.indexOf(coach.travelClass()))
                    .writeByte(coach.seatLabels().size() - 1);
        }
        for (Stop stop : definition.stops()) {
            writer.writeByte((stop.pickupAllowed() ? PICKUP_FLAG : 0) | (stop.dropOffAllowed() ? DROP_OFF_FLAG : 0));
        }
        writer.writeBytes(encoded);
        segment.resizePart(Envelope.HEADER_PART, writer.getLength(), buffer);
        buffer.putBytes(0, writer.getArray(), 0, writer.getLength());
    }

    void setSalesSwitch(SegmentAccess segment, boolean open) {
        segment.wrapForWrite(Envelope.HEADER_PART, buffer);
        buffer.putByte(SALES_OPEN_OFFSET, (byte) (open ? 1 : 0));
    }

    /** Converts a scheduled time, where null means never. */
    public static long toLogTime(@Nullable Instant time) {
        return time == null ? Long.MAX_VALUE : time.toEpochMilli();
    }

    /** Returns whether the header has bytes, which it keeps from the retire time until the next sweep. */
    boolean isStored() {
        return buffer.getLength() != 0;
    }

    /** Returns whether the departure is loaded and not retired. The other getters require this. */
    public boolean exists() {
        return isStored() && logTime < buffer.getLong(RETIRE_TIME_OFFSET);
    }

    /** Returns what commands last set, regardless of the scheduled close time. */
    public boolean getSalesSwitch() {
        return buffer.getByte(SALES_OPEN_OFFSET) != 0;
    }

    public boolean isSalesOpen() {
        return getSalesSwitch() && !isPastCloseTime();
    }

    public boolean isPastCloseTime() {
        return logTime >= buffer.getLong(CLOSE_TIME_OFFSET);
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
        return getUnsignedByte(COACHES_OFFSET + 2 * coachIndex);
    }

    public int getSeatCount(int coachIndex) {
        return getUnsignedByte(COACHES_OFFSET + 2 * coachIndex + 1) + 1;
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

    public DepartureDefinition decodeDefinition() {
        ByteWriter encoded = new ByteWriter();
        writeDefinition(encoded);
        return DefinitionCodec.decode(new ByteReader(encoded.finish()));
    }

    private void copyDefinitionPrefix(ByteWriter target, int byteCount) {
        int targetOffset = target.reserve(byteCount);
        buffer.getBytes(getDefinitionOffset(), target.getArray(), targetOffset, byteCount);
    }

    private int getStopsOffset() {
        return COACHES_OFFSET + 2 * getCoachCount();
    }

    private int getDefinitionOffset() {
        return getStopsOffset() + getStopCount();
    }

    private int getUnsignedByte(int offset) {
        return Byte.toUnsignedInt(buffer.getByte(offset));
    }
}
