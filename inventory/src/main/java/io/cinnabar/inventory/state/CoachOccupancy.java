package io.cinnabar.inventory.state;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A coach part: a bit matrix with one bit per seat in each row, then the pending holds.
 *
 * <pre>
 * row 0       blocked seats
 * row 1 + i   seats sold or held on leg i; the last row is padded so that it can be read in 64-bit words
 * holds       u64 each, ascending: 42 bits of expiry time, 8 of seat index, 7 of fromStop, 7 of toStop
 * </pre>
 *
 * The free seats of a range are the complement of the OR of its rows, 64 seats at a time. Expired holds are a prefix of
 * the holds: a write removes them first, and a read leaves out their bits.
 */
public final class CoachOccupancy {
    /** In place of an expiry time: the seat is sold. */
    public static final long SOLD = 0;

    /** In the year 2109. */
    public static final long MAX_EXPIRY_TIME = (1L << 42) - 1;

    private static final int STOP_BITS = 7;
    private static final int STOP_MASK = (1 << STOP_BITS) - 1;
    private static final int SEAT_SHIFT = 2 * STOP_BITS;
    private static final int EXPIRY_SHIFT = SEAT_SHIFT + Byte.SIZE;

    /** A hold is usually added or removed among the latest few. */
    private static final int LINEAR_SEARCH_BYTES = 8 * Long.BYTES;

    private final PartBuffer buffer = new PartBuffer();
    private final long[] ignoredSeatsByLeg = new long[Limits.MAX_STOPS];
    private @Nullable SegmentAccess segment;
    private int part;
    private int seatCount;
    private int rowBytes;
    private int holdsOffset;

    /** The getters report the seats of the holds before this offset as free. */
    private int ignoredHoldsEnd;

    void create(SegmentAccess newSegment, DepartureHeader header, int coachIndex) {
        select(newSegment, header, coachIndex);
        newSegment.resizePart(part, holdsOffset, buffer);
    }

    void wrapForRead(SegmentAccess newSegment, DepartureHeader header, int coachIndex, long logTime) {
        select(newSegment, header, coachIndex);
        newSegment.wrapForRead(part, buffer);
        while (isExpired(ignoredHoldsEnd, logTime)) {
            ignoredHoldsEnd += Long.BYTES;
        }
    }

    void wrapForWrite(SegmentAccess newSegment, DepartureHeader header, int coachIndex, long logTime) {
        select(newSegment, header, coachIndex);
        newSegment.wrapForWrite(part, buffer);
        if (isExpired(holdsOffset, logTime)) {
            removeHolds(holdsOffset, clearExpiredHolds(logTime));
        }
    }

    /** Removes expired holds, and writes nothing if there are none. */
    void sweep(SegmentAccess newSegment, DepartureHeader header, int coachIndex, long logTime) {
        select(newSegment, header, coachIndex);
        newSegment.wrapForRead(part, buffer);
        if (isExpired(holdsOffset, logTime)) {
            wrapForWrite(newSegment, header, coachIndex, logTime);
        }
    }

    /** Returns the number of 64-seat words in a row. */
    public int getWordCount() {
        return (seatCount + Long.SIZE - 1) / Long.SIZE;
    }

    /** Returns the seats, from {@code 64 * wordIndex} on, that are not blocked and are free on each leg of a range. */
    public long getFreeSeats(int wordIndex, int fromStop, int toStop) {
        long unavailable = buffer.getLong(wordIndex * Long.BYTES) | getOccupiedSeats(wordIndex, fromStop, toStop);
        int remainingSeatCount = seatCount - wordIndex * Long.SIZE;
        return remainingSeatCount >= Long.SIZE ? ~unavailable : ~unavailable & ((1L << remainingSeatCount) - 1);
    }

    public int countFreeSeats(int fromStop, int toStop) {
        int freeSeatCount = 0;
        for (int wordIndex = 0; wordIndex < getWordCount(); wordIndex++) {
            freeSeatCount += Long.bitCount(getFreeSeats(wordIndex, fromStop, toStop));
        }
        return freeSeatCount;
    }

    public boolean isBlocked(int seatIndex) {
        return (buffer.getByte(seatIndex / Byte.SIZE) & getBit(seatIndex)) != 0;
    }

    /** Makes the getters report held seats as free, until the next wrap. The part does not change. */
    public void ignoreHolds() {
        ignoredHoldsEnd = buffer.getLength();
    }

    public void setBlocked(int seatIndex, boolean blocked) {
        setBits(seatIndex / Byte.SIZE, getBit(seatIndex), 0, 1, blocked);
    }

    /** Marks the seats {@code 8 * byteIndex + i} for each bit {@code i} of {@code seatBits}. */
    void setOccupied(int byteIndex, int seatBits, int fromStop, int toStop, boolean occupied) {
        setBits(byteIndex, seatBits, fromStop + 1, toStop + 1, occupied);
    }

    void addHold(int seatIndex, int fromStop, int toStop, long expiryTime) {
        long hold = packHold(seatIndex, fromStop, toStop, expiryTime);
        int offset = findHoldOffset(hold);
        int tailBytes = buffer.getLength() - offset;
        resize(buffer.getLength() + Long.BYTES);
        buffer.moveBytes(offset, offset + Long.BYTES, tailBytes);
        buffer.putLong(offset, hold);
    }

    void removeHold(int seatIndex, int fromStop, int toStop, long expiryTime) {
        long hold = packHold(seatIndex, fromStop, toStop, expiryTime);
        int offset = findHoldOffset(hold);
        if (offset == buffer.getLength() || buffer.getLong(offset) != hold) {
            throw new IllegalStateException("part=%d has no hold of seatIndex=%d for stops %d..%d with expiryTime=%d"
                    .formatted(part, seatIndex, fromStop, toStop, expiryTime));
        }
        removeHolds(offset, offset + Long.BYTES);
    }

    private void select(SegmentAccess newSegment, DepartureHeader header, int coachIndex) {
        if (segment != newSegment) { // The test avoids a garbage collector barrier.
            segment = newSegment;
        }
        part = Parts.FIRST_COACH_PART + coachIndex;
        seatCount = header.getSeatCount(coachIndex);
        rowBytes = (seatCount + Byte.SIZE - 1) / Byte.SIZE;
        holdsOffset = (header.getStopCount() - 1) * rowBytes + getWordCount() * Long.BYTES;
        ignoredHoldsEnd = holdsOffset;
    }

    /** Returns the seats, from {@code 64 * wordIndex} on, that are sold or held on a leg of a range. Bits beyond the coach's last seat are unspecified. */
    public long getOccupiedSeats(int wordIndex, int fromStop, int toStop) {
        if (ignoredHoldsEnd > holdsOffset) {
            return getOccupiedSeatsWithoutIgnored(wordIndex, fromStop, toStop);
        }
        long occupied = 0;
        int offset = (fromStop + 1) * rowBytes + wordIndex * Long.BYTES;
        for (int leg = fromStop; leg < toStop; leg++, offset += rowBytes) {
            occupied |= buffer.getLong(offset);
        }
        return occupied;
    }

    private long getOccupiedSeatsWithoutIgnored(int wordIndex, int fromStop, int toStop) {
        for (int offset = holdsOffset; offset < ignoredHoldsEnd; offset += Long.BYTES) {
            int hold = (int) buffer.getLong(offset);
            int endLeg = getSeatIndex(hold) / Long.SIZE == wordIndex ? Math.min(toStop, getToStop(hold)) : 0;
            for (int leg = Math.max(fromStop, getFromStop(hold)); leg < endLeg; leg++) {
                ignoredSeatsByLeg[leg] |= 1L << getSeatIndex(hold);
            }
        }
        long occupied = 0;
        int offset = (fromStop + 1) * rowBytes + wordIndex * Long.BYTES;
        for (int leg = fromStop; leg < toStop; leg++, offset += rowBytes) {
            occupied |= buffer.getLong(offset) & ~ignoredSeatsByLeg[leg];
            ignoredSeatsByLeg[leg] = 0;
        }
        return occupied;
    }

    private void setBits(int byteIndex, int bits, int firstRow, int endRow, boolean value) {
        int newBits = value ? bits : 0;
        int end = endRow * rowBytes;
        for (int offset = firstRow * rowBytes + byteIndex; offset < end; offset += rowBytes) {
            buffer.putByte(offset, (byte) ((buffer.getByte(offset) & ~bits) | newBits));
        }
    }

    /** Clears the matrix bits of the holds that have expired at {@code time}, and returns the offset after them. */
    private int clearExpiredHolds(long time) {
        int offset = holdsOffset;
        for (; isExpired(offset, time); offset += Long.BYTES) {
            int hold = (int) buffer.getLong(offset);
            int seatIndex = getSeatIndex(hold);
            setOccupied(seatIndex / Byte.SIZE, getBit(seatIndex), getFromStop(hold), getToStop(hold), false);
        }
        return offset;
    }

    private boolean isExpired(int holdOffset, long time) {
        return holdOffset < buffer.getLength() && buffer.getLong(holdOffset) >>> EXPIRY_SHIFT <= time;
    }

    /** Returns the offset of the first hold that is not less than {@code hold}. */
    private int findHoldOffset(long hold) {
        int offset = buffer.getLength();
        for (int limit = Math.max(holdsOffset, offset - LINEAR_SEARCH_BYTES); offset > limit; offset -= Long.BYTES) {
            if (Long.compareUnsigned(buffer.getLong(offset - Long.BYTES), hold) < 0) {
                return offset;
            }
        }
        int low = 0;
        int high = (offset - holdsOffset) / Long.BYTES;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Long.compareUnsigned(buffer.getLong(holdsOffset + middle * Long.BYTES), hold) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return holdsOffset + low * Long.BYTES;
    }

    private void removeHolds(int startOffset, int endOffset) {
        int tailBytes = buffer.getLength() - endOffset;
        buffer.moveBytes(endOffset, startOffset, tailBytes);
        resize(startOffset + tailBytes);
    }

    private void resize(int length) {
        Objects.requireNonNull(segment).resizePart(part, length, buffer);
    }

    private static long packHold(int seatIndex, int fromStop, int toStop, long expiryTime) {
        return expiryTime << EXPIRY_SHIFT | (long) seatIndex << SEAT_SHIFT | (long) fromStop << STOP_BITS | toStop;
    }

    private static int getSeatIndex(int hold) {
        return (hold >>> SEAT_SHIFT) & 0xFF;
    }

    private static int getFromStop(int hold) {
        return (hold >>> STOP_BITS) & STOP_MASK;
    }

    private static int getToStop(int hold) {
        return hold & STOP_MASK;
    }

    static int getBit(int seatIndex) {
        return 1 << (seatIndex % Byte.SIZE);
    }
}
