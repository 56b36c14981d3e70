package io.cinnabar.engine.details;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;

/**
 * The details that some partitions refer to, in three or four bytes each. Each partition's ids are sorted while they are
 * in the cache of the thread that adds it, and merged when they are taken. Thread-safe.
 */
public final class ReferencedIds {
    /** An entry is an id, and below it the size of its record in these units. */
    private static final int UNIT_BYTES = 64;

    private static final int SIZE_BITS = 14;
    private static final int SIZE_MASK = (1 << SIZE_BITS) - 1;

    /** The ids are merged by marking those of one window at a time, which fits a processor's cache. */
    private static final int WINDOW_LENGTH = 1 << 16;

    private final LongPredicate filter;
    private final List<Cursor> cursors = new ArrayList<>();

    // By offset in the window: whether the id has yet to be taken, and its size.
    private final BitSet untakenOffsets = new BitSet(WINDOW_LENGTH);
    private final char[] unitCounts = new char[WINDOW_LENGTH];

    private long windowStart;
    private int nextOffset;
    private long remainingUnitCount;

    /** Includes only the ids that pass {@code filter}, which several threads may call. */
    public ReferencedIds(LongPredicate filter) {
        this.filter = filter;
    }

    /** Adds the ids of a partition that the caller owns. It precedes the first {@link #takeIds}. */
    public void addPartition(Partition partition, StateMachine stateMachine) {
        addIds(consumer -> partition.forEachSegment(segment -> stateMachine.listDetails(segment, consumer)));
    }

    /** Adds the references that {@code lister} passes to its argument. */
    void addIds(Consumer<DetailsConsumer> lister) {
        LongArrayList list = new LongArrayList();
        lister.accept((id, length) -> {
            if (filter.test(id)) {
                list.addLong(id << SIZE_BITS | Math.ceilDiv(DetailsRecords.HEADER_BYTES + length, UNIT_BYTES));
            }
        });
        long[] entries = list.toLongArray();
        Arrays.sort(entries);
        ByteWriter encoded = new ByteWriter();
        long previousId = 0;
        long unitCount = 0;
        for (long entry : entries) {
            Varints.write(encoded, (entry >>> SIZE_BITS) - previousId);
            Varints.write(encoded, entry & SIZE_MASK);
            previousId = entry >>> SIZE_BITS;
            unitCount += entry & SIZE_MASK;
        }
        Cursor cursor = new Cursor(encoded.toByteArray());
        if (cursor.tryAdvance()) {
            synchronized (this) {
                cursors.add(cursor);
                remainingUnitCount += unitCount;
            }
        }
    }

    /** Returns the next distinct ids, ascending, until their records have about {@code byteCount} bytes. */
    public synchronized long[] takeIds(int byteCount) {
        LongArrayList ids = new LongArrayList();
        for (long takenBytes = 0; takenBytes < byteCount; ) {
            int offset = untakenOffsets.nextSetBit(nextOffset);
            if (offset >= 0) {
                nextOffset = offset + 1;
                ids.addLong(windowStart + offset);
                takenBytes += (long) unitCounts[offset] * UNIT_BYTES;
                remainingUnitCount -= unitCounts[offset];
            } else if (cursors.isEmpty()) {
                break;
            } else {
                markNextWindow();
            }
        }
        return ids.toLongArray();
    }

    /** Returns an upper bound of the size of the records that have not been taken. */
    public synchronized long getRemainingBytes() {
        return remainingUnitCount * UNIT_BYTES;
    }

    private void markNextWindow() {
        untakenOffsets.clear();
        nextOffset = 0;
        windowStart = Long.MAX_VALUE;
        for (Cursor cursor : cursors) {
            windowStart = Math.min(windowStart, cursor.id);
        }
        cursors.removeIf(cursor -> !markIds(cursor));
    }

    /** Returns whether the cursor has ids beyond the window. */
    private boolean markIds(Cursor cursor) {
        while (cursor.id - windowStart < WINDOW_LENGTH) {
            int offset = (int) (cursor.id - windowStart);
            remainingUnitCount -= untakenOffsets.get(offset) ? cursor.unitCount : 0;
            untakenOffsets.set(offset);
            unitCounts[offset] = cursor.unitCount;
            if (!cursor.tryAdvance()) {
                return false;
            }
        }
        return true;
    }

    /** Reads one partition's pairs of the difference to the previous id, and the size. */
    private static final class Cursor {
        private final ByteReader encoded;
        private long id;
        private char unitCount;

        Cursor(byte[] encoded) {
            this.encoded = new ByteReader(encoded);
        }

        boolean tryAdvance() {
            if (encoded.getRemaining() == 0) {
                return false;
            }
            id += Varints.read(encoded);
            unitCount = (char) Varints.read(encoded);
            return true;
        }
    }
}
