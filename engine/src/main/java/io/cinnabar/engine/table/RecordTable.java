package io.cinnabar.engine.table;

import static io.cinnabar.engine.table.Records.COUNTER_OFFSET;
import static io.cinnabar.engine.table.Records.EXPIRING_COUNT_OFFSET;
import static io.cinnabar.engine.table.Records.RECLAIM_TIME_OFFSET;
import static io.cinnabar.engine.table.Records.RECORD_COUNT_OFFSET;
import static io.cinnabar.engine.table.Records.RECORD_HEADER_BYTES;
import static io.cinnabar.engine.table.Records.REMOVED_BYTES_OFFSET;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight table of variable-length {@link Records} with 128-bit ids, in one part. An empty table is an empty part.
 * Its {@link RecordIndex} is not part of the state: the first lookup builds it, and a small table needs none.
 *
 * <pre>
 *  0  i32  minus the bytes, with the header, that the current or last compaction has kept
 * 28  i32  during a compaction, the record at the start of the gap; otherwise 0
 * 32  i32  during a compaction, the record after the gap, where it continues; otherwise 0
 * </pre>
 *
 * A record is invisible once it is removed or its discard time is reached, so visibility never depends on when space is
 * reclaimed. A compaction reclaims it in bounded steps, which move a gap through the table. Insertions fill that gap, so
 * a large table whose records expire in order works as a ring, and moves nothing.
 *
 * <p>Methods identify a record by the offset of its payload, which {@link #insert}, {@link #remove}, {@link #makeRoom}
 * and {@link #sweep} invalidate. Confined to one thread.
 */
public final class RecordTable {
    /** Tells from a record's payload when it disappears. */
    @FunctionalInterface
    public interface DiscardPolicy {
        /** Returns the first log time at which the record is invisible, or {@link #NEVER}. */
        long getDiscardTime(PartBuffer buffer, int payloadOffset);
    }

    public static final long NEVER = Long.MAX_VALUE;
    public static final int NOT_FOUND = -1;
    public static final int MAX_PAYLOAD_LENGTH = 32_000;

    /** The largest argument of {@link #makeRoom}. */
    public static final int MAX_CAPACITY_BYTES = 48 * 1024 * 1024;

    /** A lookup scans a table of up to this length, unless it has an index. */
    public static final int MAX_SCAN_BYTES = 256;

    private static final int KEPT_BYTES_OFFSET = 0;
    private static final int GAP_START_OFFSET = 28;
    private static final int GAP_END_OFFSET = 32;
    static final int HEADER_BYTES = 36;
    private static final int FIRST_RECORD = HEADER_BYTES + RECORD_HEADER_BYTES;

    // These constants decide the stored bytes, so a change needs a new format version.
    private static final int MIN_GROWTH_BYTES = 96;
    private static final int STEP_BYTES = 8 << 10;
    private static final int SWEEP_STEP_BYTES = 64 << 10;
    private static final int IDLE_SWEEP_STEP_BYTES = 1 << 20;
    private static final long IDLE_MILLIS = 60_000;
    private static final int INSERTION_STEP_BYTES = 512;

    /** Bounds the compactions that refused insertions cause in a full table. */
    private static final long FULL_RECLAIM_INTERVAL_MILLIS = 1000;

    private final DiscardPolicy discardPolicy;
    private final PartBuffer buffer = new PartBuffer();
    private final RecordIndex index = new RecordIndex();
    private final Version1Table version1 = new Version1Table(this, buffer);
    private @Nullable SegmentAccess segment;
    private int part;
    private long logTime;

    public RecordTable(DiscardPolicy discardPolicy) {
        this.discardPolicy = discardPolicy;
    }

    /** Points the table at a part that may have an index, for reading. */
    public void wrap(SegmentAccess newSegment, int newPart, long newLogTime) {
        if (segment != newSegment) { // The test avoids a garbage collector barrier.
            segment = newSegment;
        }
        part = newPart;
        logTime = newLogTime;
        newSegment.wrapForRead(newPart, buffer);
        newSegment.wrapIndex(newPart, index.buckets);
    }

    /** Returns the view in which payload offsets are valid. */
    public PartBuffer getBuffer() {
        return buffer;
    }

    /** Must precede a write through {@link #getBuffer}, except to the record that was just inserted. */
    public void prepareForWrite() {
        getSegment().wrapForWrite(part, buffer);
    }

    /** Returns the visible record with the id, or {@link #NOT_FOUND}. */
    public int find(long idHigh, long idLow) {
        if (!index.exists()) {
            if (buffer.getLength() <= MAX_SCAN_BYTES) {
                return scan(idHigh, idLow);
            }
            buildIndex();
        }
        int record = index.find(buffer, idHigh, idLow);
        return record != NOT_FOUND && isVisible(record) ? record : NOT_FOUND;
    }

    /** Returns the first visible record, or {@link #NOT_FOUND}. */
    public int findFirst() {
        return isEmpty() ? NOT_FOUND : findVisible(getFirstRecord());
    }

    public int findNext(int record) {
        return findVisible(getNextRecord(record));
    }

    public long getIdHigh(int record) {
        return Records.getIdHigh(buffer, record);
    }

    public long getIdLow(int record) {
        return Records.getIdLow(buffer, record);
    }

    public int getPayloadLength(int record) {
        return Records.getLength(buffer, record) - RECORD_HEADER_BYTES;
    }

    /** Returns the owner's counter, which is 0 in an empty table. */
    public int getCounter() {
        return isEmpty() ? 0 : buffer.getInt(COUNTER_OFFSET);
    }

    /** Adds to the counter of a non-empty table that is prepared for writing. */
    public void addToCounter(int delta) {
        buffer.addInt(COUNTER_OFFSET, delta);
    }

    /** Returns whether the records take less than {@code capacityBytes}, if necessary after reclaiming space. */
    public boolean makeRoom(int capacityBytes) {
        return buffer.getLength() < capacityBytes || getRecordBytes() < capacityBytes || reclaimRoom(capacityBytes);
    }

    /** Adds a record whose id is not visible. The caller then writes a payload that has {@code discardTime}. */
    public int insert(long idHigh, long idLow, int payloadLength, long discardTime) {
        if (payloadLength > MAX_PAYLOAD_LENGTH) {
            throw new IllegalArgumentException(
                    "payloadLength=%d exceeds %d".formatted(payloadLength, MAX_PAYLOAD_LENGTH));
        }
        if (!isEmpty()) {
            reclaimBeforeInsert(RECORD_HEADER_BYTES + payloadLength);
        }
        if (isEmpty()) {
            create();
        } else if (index.exists()
                && !index.makeRoom(buffer, buffer.getInt(RECORD_COUNT_OFFSET) + 1, getSegment(), part)) {
            dropIndex();
            buildIndex();
        }
        int record = allocate(RECORD_HEADER_BYTES + payloadLength);
        Records.writeHeader(buffer, record, idHigh, idLow, payloadLength);
        buffer.addInt(RECORD_COUNT_OFFSET, 1);
        if (discardTime != NEVER) {
            buffer.addInt(EXPIRING_COUNT_OFFSET, 1);
            if (buffer.getLong(RECLAIM_TIME_OFFSET) == NEVER) {
                buffer.putLong(RECLAIM_TIME_OFFSET, discardTime);
            }
        }
        if (isVersion1()) {
            version1.addSlot(record);
        }
        if (index.exists()) {
            index.put(buffer, record);
        }
        return record;
    }

    /** Must precede a write that makes the record's discard time {@link #NEVER}. It spares the next sweep its work. */
    public void prepareForPermanence(int record) {
        if (getDiscardTime(record) != NEVER) {
            buffer.addInt(EXPIRING_COUNT_OFFSET, -1);
            if (buffer.getInt(EXPIRING_COUNT_OFFSET) == 0) {
                buffer.putLong(RECLAIM_TIME_OFFSET, NEVER);
            }
        }
    }

    /** Removes a record of a table that is prepared for writing. */
    public void remove(int record) {
        prepareForPermanence(record);
        if (index.exists()) {
            index.remove(buffer, record);
        }
        Records.markRemoved(buffer, record);
        long removedBytes = buffer.getInt(REMOVED_BYTES_OFFSET);
        if (!upgrade()) {
            if (8 * removedBytes > getRecordBytes()) {
                version1.rebuild();
            }
        } else if ((isLarge() ? 3 : 8) * removedBytes > getRecordBytes()) {
            // The many small tables decide the size of the state, and the few large ones get most of the commands.
            compact(STEP_BYTES, Integer.MAX_VALUE);
        }
    }

    /** Reclaims discarded records if enough are due, and otherwise writes nothing except to convert the format. */
    public void sweep() {
        // Commands wait behind a sweep, so it leaves most of a busy table to their own steps.
        boolean isIdle = isLarge() && logTime - IDLE_MILLIS >= buffer.getLong(RECLAIM_TIME_OFFSET);
        reclaimIfDue(isIdle ? IDLE_SWEEP_STEP_BYTES : SWEEP_STEP_BYTES);
    }

    /** Makes the next sweep compact the table, after the owner has set earlier discard times. */
    public void scheduleReclamation() {
        if (!isEmpty()) {
            prepareForWrite();
            buffer.putLong(RECLAIM_TIME_OFFSET, logTime);
        }
    }

    /** Removes all records. */
    public void clear() {
        dropIndex();
        resize(0);
    }

    long getLogTime() {
        return logTime;
    }

    long getDiscardTime(int record) {
        return Records.isRemoved(buffer, record) ? Long.MIN_VALUE : discardPolicy.getDiscardTime(buffer, record);
    }

    void resize(int length) {
        getSegment().resizePart(part, length, buffer);
    }

    void dropIndex() {
        getSegment().resizeIndex(part, 0, index.buckets);
    }

    private void create() {
        if (getSegment().getFormatVersion() == FormatVersion.FIRST) {
            version1.create();
        } else {
            resize(HEADER_BYTES);
            putProgress(HEADER_BYTES, 0, 0);
        }
        buffer.putLong(RECLAIM_TIME_OFFSET, NEVER);
    }

    /** Converts a non-empty table to the current version. Returns false if an old entry must leave it at version 1. */
    private boolean upgrade() {
        if (!isVersion1()) {
            return true;
        }
        if (getSegment().getFormatVersion() == FormatVersion.FIRST) {
            return false;
        }
        prepareForWrite();
        dropIndex();
        int recordBytes = version1.getRecordBytes();
        buffer.moveBytes(version1.getRecordsOffset(), HEADER_BYTES, recordBytes);
        resize(HEADER_BYTES + recordBytes);
        putProgress(buffer.getLength(), 0, 0);
        return true;
    }

    private boolean reclaimRoom(int capacityBytes) {
        reclaimIfDue(STEP_BYTES);
        if (getRecordBytes() < capacityBytes) {
            return true;
        }
        if (buffer.getLong(RECLAIM_TIME_OFFSET) > logTime + FULL_RECLAIM_INTERVAL_MILLIS) {
            prepareForWrite();
            buffer.putLong(RECLAIM_TIME_OFFSET, logTime + FULL_RECLAIM_INTERVAL_MILLIS);
        }
        return false;
    }

    private void reclaimIfDue(int stepBytes) {
        if (isEmpty()) {
            return;
        }
        boolean isDue = logTime >= buffer.getLong(RECLAIM_TIME_OFFSET);
        if (!upgrade()) {
            if (isDue) {
                version1.rebuild();
            }
            return;
        }
        if (isCompacting()) {
            compact(stepBytes, Integer.MAX_VALUE);
        }
        // That compaction did not cover the records before its gap.
        if (isDue && !isEmpty() && !isCompacting()) {
            compact(stepBytes, Integer.MAX_VALUE);
        }
    }

    private void reclaimBeforeInsert(int recordLength) {
        if (!upgrade()) {
            version1.rebuildIfSlotsAreFull();
        } else if (isCompacting() ? getGapBytes() < recordLength : isWorthScanning()) {
            if (isLarge()) {
                compact(INSERTION_STEP_BYTES + 4 * recordLength, INSERTION_STEP_BYTES + recordLength);
            } else {
                compact(STEP_BYTES, Integer.MAX_VALUE);
            }
        }
    }

    /** Returns a new record in the gap, or else at the end. */
    private int allocate(int recordLength) {
        if (!isVersion1() && getGapBytes() >= recordLength) {
            prepareForWrite();
            int record = buffer.getInt(GAP_START_OFFSET);
            buffer.addInt(GAP_START_OFFSET, recordLength);
            return record;
        }
        int record = buffer.getLength() + RECORD_HEADER_BYTES;
        resize(buffer.getLength() + recordLength);
        return record;
    }

    /** Returns whether the table exceeds what the last compaction kept by three eighths, and many records expire. */
    private boolean isWorthScanning() {
        int keptBytes = -buffer.getInt(KEPT_BYTES_OFFSET);
        return buffer.getLength() >= keptBytes + keptBytes / 8 * 3 + MIN_GROWTH_BYTES
                && 4L * buffer.getInt(EXPIRING_COUNT_OFFSET) >= buffer.getInt(RECORD_COUNT_OFFSET);
    }

    /**
     * Starts or continues a compaction: moves the visible records among the next {@code stepBytes} over the gap, or fewer
     * if the gap reaches {@code maxGapBytes}.
     */
    private void compact(int stepBytes, int maxGapBytes) {
        prepareForWrite();
        int record = isCompacting() ? buffer.getInt(GAP_END_OFFSET) : FIRST_RECORD;
        int targetRecord = isCompacting() ? buffer.getInt(GAP_START_OFFSET) : FIRST_RECORD;
        int lastRecord = Math.min(buffer.getLength(), record + stepBytes);
        int prefetchedRecord = record;
        int runRecord = record;
        int keptBytes = isCompacting() ? -buffer.getInt(KEPT_BYTES_OFFSET) : HEADER_BYTES;
        int expiringCount = 0;
        long lifetimeSum = 0;
        while (record <= lastRecord && runRecord - targetRecord < maxGapBytes) {
            if (record == prefetchedRecord) {
                prefetchedRecord = prefetchRecords(record);
            }
            int nextRecord = record + Records.getLength(buffer, record);
            long discardTime = getDiscardTime(record);
            if (discardTime <= logTime) {
                forget(record);
                targetRecord = Records.moveRun(buffer, runRecord, record, targetRecord);
                runRecord = nextRecord;
            } else {
                if (runRecord != targetRecord && index.exists()) {
                    index.move(buffer, record, targetRecord + record - runRecord);
                }
                keptBytes += nextRecord - record;
                if (discardTime != NEVER) {
                    expiringCount++;
                    lifetimeSum += discardTime - logTime;
                }
            }
            record = nextRecord;
        }
        targetRecord = Records.moveRun(buffer, runRecord, record, targetRecord);
        if (record <= buffer.getLength()) {
            putProgress(keptBytes, targetRecord, record);
        } else {
            // The mean, not the minimum: one short lifetime among many long ones must not cause a scan per sweep.
            putProgress(keptBytes, 0, 0);
            truncate(targetRecord - RECORD_HEADER_BYTES, lifetimeSum / Math.max(1, expiringCount));
        }
    }

    /** Loads some records from {@code firstRecord} on and their buckets, and returns the record after them. */
    private int prefetchRecords(int firstRecord) {
        if (!isLarge()) {
            buffer.prefetch();
            index.buckets.prefetch();
            return Integer.MAX_VALUE;
        }
        int gapStartRecord = isVersion1() ? 0 : buffer.getInt(GAP_START_OFFSET);
        int lastRecord = Math.min(
                firstRecord < gapStartRecord ? gapStartRecord - 1 : buffer.getLength(),
                firstRecord + INSERTION_STEP_BYTES);
        buffer.prefetch(firstRecord, lastRecord);
        return index.exists() ? index.prefetchBuckets(buffer, firstRecord, lastRecord) : Integer.MAX_VALUE;
    }

    /** Takes an invisible record out of the header's counts and the index. */
    private void forget(int record) {
        buffer.addInt(RECORD_COUNT_OFFSET, -1);
        if (Records.isRemoved(buffer, record)) {
            buffer.addInt(REMOVED_BYTES_OFFSET, -Records.getLength(buffer, record));
            return;
        }
        buffer.addInt(EXPIRING_COUNT_OFFSET, -1);
        if (index.exists()) {
            index.remove(buffer, record);
        }
    }

    private void truncate(int length, long meanLifetime) {
        if (length == HEADER_BYTES) {
            clear();
            return;
        }
        resize(length);
        buffer.putLong(RECLAIM_TIME_OFFSET, buffer.getInt(EXPIRING_COUNT_OFFSET) == 0 ? NEVER : logTime + meanLifetime);
        if (index.isOversizedFor(buffer.getInt(RECORD_COUNT_OFFSET))) {
            dropIndex();
        }
    }

    private void putProgress(int keptBytes, int gapStartRecord, int gapEndRecord) {
        buffer.putInt(KEPT_BYTES_OFFSET, -keptBytes);
        buffer.putInt(GAP_START_OFFSET, gapStartRecord);
        buffer.putInt(GAP_END_OFFSET, gapEndRecord);
    }

    private void buildIndex() {
        getSegment().resizeIndex(part, RecordIndex.chooseLength(buffer.getInt(RECORD_COUNT_OFFSET)), index.buckets);
        int prefetchedRecord = 0;
        for (int record = getFirstRecord(); record <= buffer.getLength(); record = getNextRecord(record)) {
            if (record >= prefetchedRecord) {
                prefetchedRecord = prefetchRecords(record);
            }
            int replaced = Records.isRemoved(buffer, record) ? NOT_FOUND : index.put(buffer, record);
            // Of two records with one id, the later was inserted after the other's discard time.
            if (replaced != NOT_FOUND && getDiscardTime(replaced) > getDiscardTime(record)) {
                index.put(buffer, replaced);
            }
        }
    }

    private int scan(long idHigh, long idLow) {
        if (isEmpty()) {
            return NOT_FOUND;
        }
        for (int record = getFirstRecord(); record <= buffer.getLength(); record = getNextRecord(record)) {
            if (Records.hasId(buffer, record, idHigh, idLow) && isVisible(record)) {
                return record;
            }
        }
        return NOT_FOUND;
    }

    private int findVisible(int firstRecord) {
        for (int record = firstRecord; record <= buffer.getLength(); record = getNextRecord(record)) {
            if (isVisible(record)) {
                return record;
            }
        }
        return NOT_FOUND;
    }

    private int getFirstRecord() {
        return isVersion1() ? version1.getRecordsOffset() + RECORD_HEADER_BYTES : skipGap(FIRST_RECORD);
    }

    private int getNextRecord(int record) {
        return skipGap(record + Records.getLength(buffer, record));
    }

    private int skipGap(int record) {
        return record == buffer.getInt(GAP_START_OFFSET) && !isVersion1() ? buffer.getInt(GAP_END_OFFSET) : record;
    }

    /** Returns the bytes of all records, including the invisible ones. */
    private int getRecordBytes() {
        if (isEmpty()) {
            return 0;
        }
        return isVersion1() ? version1.getRecordBytes() : buffer.getLength() - HEADER_BYTES - getGapBytes();
    }

    private int getGapBytes() {
        return buffer.getInt(GAP_END_OFFSET) - buffer.getInt(GAP_START_OFFSET);
    }

    /** Returns whether a compaction takes more than one step. */
    private boolean isLarge() {
        return buffer.getLength() > STEP_BYTES;
    }

    private boolean isVisible(int record) {
        return logTime < getDiscardTime(record);
    }

    private boolean isCompacting() {
        return buffer.getInt(GAP_END_OFFSET) != 0;
    }

    private boolean isVersion1() {
        return buffer.getInt(KEPT_BYTES_OFFSET) > 0;
    }

    private boolean isEmpty() {
        return buffer.getLength() == 0;
    }

    private SegmentAccess getSegment() {
        return Objects.requireNonNull(segment);
    }
}
