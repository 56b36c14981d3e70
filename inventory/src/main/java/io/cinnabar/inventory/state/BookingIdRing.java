package io.cinnabar.inventory.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.table.KeyedHash;
import io.cinnabar.protocol.inventory.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of the booking ids that one booking part has used. Entries are appended, and overwrite the oldest at
 * {@link Limits#MAX_USED_IDS_PER_PART}, so the bytes of earlier entries never move.
 *
 * <pre>
 *  0  i64  the log time of the first sweep that found the departure retired; otherwise 0
 *  8  i32  the index of the next entry to overwrite
 * 12  i64  per entry: a 61-bit fingerprint, above 3 bits that count the booking's other departures
 * </pre>
 *
 * The index is not state. It has an i32 count of used slots, and i32 slots of hash bits above an entry index plus 1. The
 * slot of an overwritten entry stays until the next rebuild.
 */
final class BookingIdRing {
    static final int NOT_FOUND = -1;

    private static final int NEXT_INDEX_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int CAPACITY = Limits.MAX_USED_IDS_PER_PART;
    private static final long COUNT_MASK = Limits.MAX_DEPARTURES_PER_BOOKING - 1;
    private static final int ENTRY_INDEX_MASK = 2 * Integer.highestOneBit(CAPACITY) - 1;
    private static final int MAX_SCAN_COUNT = 64;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final PartBuffer buffer = new PartBuffer();
    private final PartBuffer index = new PartBuffer();
    private @Nullable SegmentAccess segment;
    private int part;

    void wrap(SegmentAccess newSegment, int newPart) {
        segment = newSegment;
        part = newPart;
        newSegment.wrapForRead(newPart, buffer);
        newSegment.wrapIndex(newPart, index);
    }

    /** Returns the number of other departures in an entry for the id, or {@link #NOT_FOUND}. */
    int findOtherKeyCount(long idHigh, long idLow) {
        long fingerprint = computeFingerprint(idHigh, idLow);
        int entryCount = getEntryCount();
        int otherKeyCount = NOT_FOUND;
        if (entryCount <= MAX_SCAN_COUNT) {
            for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
                otherKeyCount = Math.max(otherKeyCount, matchEntry(entryIndex, fingerprint));
            }
            return otherKeyCount;
        }
        if (index.getLength() == 0) {
            buildIndex();
        }
        long hash = KeyedHash.permuteKey(fingerprint);
        // The maximum over all matches does not depend on the order of the slots, which differs between replicas.
        for (int offset = getFirstSlotOffset(hash); index.getInt(offset) != 0; offset = getNextSlotOffset(offset)) {
            int slot = index.getInt(offset);
            if (((slot ^ (int) hash) & ~ENTRY_INDEX_MASK) == 0) {
                otherKeyCount = Math.max(otherKeyCount, matchEntry((slot & ENTRY_INDEX_MASK) - 1, fingerprint));
            }
        }
        return otherKeyCount;
    }

    void add(long idHigh, long idLow, int otherKeyCount) {
        int entryIndex = getEntryCount();
        if (entryIndex < CAPACITY) {
            getSegment().resizePart(part, getEntryOffset(entryIndex + 1), buffer);
        } else {
            getSegment().wrapForWrite(part, buffer);
            entryIndex = buffer.getInt(NEXT_INDEX_OFFSET);
            buffer.putInt(NEXT_INDEX_OFFSET, (entryIndex + 1) % CAPACITY);
        }
        buffer.putLong(getEntryOffset(entryIndex), computeFingerprint(idHigh, idLow) | otherKeyCount);
        if (index.getLength() == 0) {
            return;
        }
        if (4 * index.getInt(0) < 3 * getSlotCount()) {
            addSlot(entryIndex);
        } else {
            dropIndex();
        }
    }

    boolean isEmpty() {
        return buffer.getLength() == 0;
    }

    long getRetiredTime() {
        return isEmpty() ? 0 : buffer.getLong(0);
    }

    /** Requires an entry. */
    void setRetiredTime(long logTime) {
        getSegment().wrapForWrite(part, buffer);
        buffer.putLong(0, logTime);
    }

    void clear() {
        dropIndex();
        getSegment().resizePart(part, 0, buffer);
    }

    private int matchEntry(int entryIndex, long fingerprint) {
        long entry = buffer.getLong(getEntryOffset(entryIndex));
        return (entry & ~COUNT_MASK) == fingerprint ? (int) (entry & COUNT_MASK) : NOT_FOUND;
    }

    private void buildIndex() {
        int entryCount = getEntryCount();
        int slotCount = 2 * Integer.highestOneBit(entryCount + entryCount / 2);
        getSegment().resizeIndex(part, (1 + slotCount) * Integer.BYTES, index);
        for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
            addSlot(entryIndex);
        }
    }

    private void addSlot(int entryIndex) {
        long hash = KeyedHash.permuteKey(buffer.getLong(getEntryOffset(entryIndex)) & ~COUNT_MASK);
        int offset = getFirstSlotOffset(hash);
        while (index.getInt(offset) != 0) {
            offset = getNextSlotOffset(offset);
        }
        index.putInt(offset, ((int) hash & ~ENTRY_INDEX_MASK) | (entryIndex + 1));
        index.addInt(0, 1);
    }

    private void dropIndex() {
        getSegment().resizeIndex(part, 0, index);
    }

    private int getFirstSlotOffset(long hash) {
        return (1 + ((int) (hash >>> Integer.SIZE) & (getSlotCount() - 1))) * Integer.BYTES;
    }

    private int getNextSlotOffset(int offset) {
        return offset + Integer.BYTES == index.getLength() ? Integer.BYTES : offset + Integer.BYTES;
    }

    private int getSlotCount() {
        return index.getLength() / Integer.BYTES - 1;
    }

    private int getEntryCount() {
        return isEmpty() ? 0 : (buffer.getLength() - HEADER_BYTES) / Long.BYTES;
    }

    private static int getEntryOffset(int entryIndex) {
        return HEADER_BYTES + entryIndex * Long.BYTES;
    }

    /** It needs no secret: a client that knows an id well enough to compute a collision can send that id itself. */
    private static long computeFingerprint(long idHigh, long idLow) {
        return HASHER.hashLongLongToLong(idHigh, idLow) & ~COUNT_MASK;
    }

    private SegmentAccess getSegment() {
        return Objects.requireNonNull(segment);
    }
}
