package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Limits;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A booking part: a {@link RecordTable} of this departure's shares of bookings, and their details. A payload is:
 *
 * <pre>
 *  0  u64  from bit 0: 3 bits that count the booking's other departures, 1 bit for held, then
 *          if held: 17 bits of retention in seconds, 42 of expiry time
 *          if not:  18 bits of details length, 31 of details offset
 *  8  i32  version
 * 12  per other departure: i64 segment key, i32 coach mask
 *     per line on this departure: u8 line number, u8 fromStop, u8 toStop, u8 seat count, u16 seats
 * </pre>
 *
 * The table's counter is the number of details bytes that its records refer to.
 */
public final class BookingTable {
    static final int VERSION_OFFSET = 8;
    static final int OTHER_KEYS_OFFSET = 12;
    static final int OTHER_KEY_BYTES = 12;
    static final int LINE_HEADER_BYTES = 4;

    private static final long OTHER_KEY_COUNT_MASK = 7;
    private static final long HELD_FLAG = 8;
    private static final int FIELDS_SHIFT = 4;
    private static final int RETENTION_BITS = 17;
    private static final int DETAILS_LENGTH_BITS = 18;

    /** Compacted details are written to the next checkpoint and transferred again, so small amounts stay. */
    private static final int MIN_GARBAGE_BYTES = 2048;

    private final RecordTable records = new RecordTable((buffer, record) -> getDiscardTime(buffer.getLong(record)));
    private int[] detailsOffsets = new int[64];
    private int[] detailsLengths = new int[detailsOffsets.length];
    private @Nullable SegmentAccess segment;
    private int part;

    void wrap(SegmentAccess newSegment, int newPart, long logTime) {
        segment = newSegment;
        part = newPart;
        records.wrap(newSegment, newPart, logTime);
    }

    public RecordTable getRecords() {
        return records;
    }

    /** Returns whether the record is a purchased booking, or a hold that has not expired. */
    public boolean isLive(int record, long logTime) {
        long state = getState(record);
        return !isHeld(state) || logTime < getExpiryTime(state);
    }

    /** Returns whether a live record is a purchased booking. */
    public boolean isPurchased(int record) {
        return !isHeld(getState(record));
    }

    long getState(int record) {
        return records.getBuffer().getLong(record);
    }

    /** Returns whether the record lists {@code segmentKey} among its booking's other departures. */
    boolean hasOtherKey(int record, long segmentKey) {
        for (int index = 0; index < getOtherKeyCount(getState(record)); index++) {
            if (records.getBuffer().getLong(record + OTHER_KEYS_OFFSET + index * OTHER_KEY_BYTES) == segmentKey) {
                return true;
            }
        }
        return false;
    }

    int getLinesOffset(int record) {
        return record + OTHER_KEYS_OFFSET + getOtherKeyCount(getState(record)) * OTHER_KEY_BYTES;
    }

    /** Returns whether details of {@code newLength} bytes fit in place of details of {@code oldLength} bytes. */
    boolean hasRoomForDetails(int oldLength, int newLength) {
        return records.getCounter() - getStoredBytes(oldLength) + getStoredBytes(newLength)
                <= Limits.MAX_DETAILS_BYTES_PER_PART;
    }

    /** Returns the offset of the appended details. */
    int appendDetails(byte[] source, int offset, int length) {
        return length == 0 ? 0 : getSegment().appendDetails(part, source, offset, length);
    }

    /** Appends the record's details to {@code target}, as a 32-bit length and the bytes. */
    void readDetails(int record, ByteWriter target) {
        long state = getState(record);
        if (getDetailsLength(state) == 0) {
            target.writeInt(0);
        } else {
            getSegment().readDetails(part, getDetailsOffset(state), target);
        }
    }

    /** Compacts the details once a third of them is garbage, which copies at most two bytes per byte freed. */
    void compactDetailsIfDue() {
        int liveBytes = records.getCounter();
        int garbageBytes = getSegment().getDetailsLength(part) - liveBytes;
        if (liveBytes == 0 || (garbageBytes >= getMinGarbageBytes() && 2 * garbageBytes > liveBytes)) {
            compactDetails();
        }
    }

    /** Removes all details that no record refers to. */
    public void compactDetails() {
        if (getSegment().getDetailsLength(part) == records.getCounter()) {
            return;
        }
        records.prepareForWrite();
        if (records.getCounter() == 0) {
            getSegment().compactDetails(part, detailsOffsets, detailsLengths, 0);
            return;
        }
        records.getBuffer().prefetch();
        int count = 0;
        for (int record = records.findFirst(); record != RecordTable.NOT_FOUND; record = records.findNext(record)) {
            if (getDetailsLength(getState(record)) > 0) {
                if (count == detailsOffsets.length) {
                    detailsOffsets = Arrays.copyOf(detailsOffsets, 2 * count);
                    detailsLengths = Arrays.copyOf(detailsLengths, 2 * count);
                }
                detailsLengths[count] = getDetailsLength(getState(record));
                detailsOffsets[count++] = getDetailsOffset(getState(record));
            }
        }
        getSegment().compactDetails(part, detailsOffsets, detailsLengths, count);
        int index = 0;
        for (int record = records.findFirst(); record != RecordTable.NOT_FOUND; record = records.findNext(record)) {
            long state = getState(record);
            if (getDetailsLength(state) > 0) {
                records.getBuffer()
                        .putLong(
                                record,
                                packPurchased(
                                        getOtherKeyCount(state), detailsOffsets[index++], getDetailsLength(state)));
            }
        }
    }

    void clear() {
        records.clear();
        compactDetails();
    }

    static long packHeld(int otherKeyCount, long expiryTime, int retentionSeconds) {
        return (expiryTime << RETENTION_BITS | retentionSeconds) << FIELDS_SHIFT | HELD_FLAG | otherKeyCount;
    }

    static long packPurchased(int otherKeyCount, int detailsOffset, int detailsLength) {
        return ((long) detailsOffset << DETAILS_LENGTH_BITS | detailsLength) << FIELDS_SHIFT | otherKeyCount;
    }

    static int getOtherKeyCount(long state) {
        return (int) (state & OTHER_KEY_COUNT_MASK);
    }

    static boolean isHeld(long state) {
        return (state & HELD_FLAG) != 0;
    }

    static long getExpiryTime(long state) {
        return isHeld(state) ? state >>> (FIELDS_SHIFT + RETENTION_BITS) : CoachOccupancy.SOLD;
    }

    static int getRetentionSeconds(long state) {
        return (int) (state >>> FIELDS_SHIFT) & ((1 << RETENTION_BITS) - 1);
    }

    static long getDiscardTime(long state) {
        return isHeld(state) ? getExpiryTime(state) + 1000L * getRetentionSeconds(state) : RecordTable.NEVER;
    }

    static int getDetailsLength(long state) {
        return isHeld(state) ? 0 : (int) (state >>> FIELDS_SHIFT) & ((1 << DETAILS_LENGTH_BITS) - 1);
    }

    static int getDetailsOffset(long state) {
        return isHeld(state) ? 0 : (int) (state >>> (FIELDS_SHIFT + DETAILS_LENGTH_BITS));
    }

    /** Returns the bytes that details occupy with their length prefix; empty details are not stored. */
    static int getStoredBytes(int detailsLength) {
        return detailsLength == 0 ? 0 : Integer.BYTES + detailsLength;
    }

    /** A compaction scans the table too, which on a busy departure is mostly remembered holds. */
    private int getMinGarbageBytes() {
        return getSegment().getFormatVersion() == FormatVersion.FIRST
                ? MIN_GARBAGE_BYTES
                : Math.max(MIN_GARBAGE_BYTES, records.getBuffer().getLength());
    }

    private SegmentAccess getSegment() {
        return Objects.requireNonNull(segment);
    }
}
