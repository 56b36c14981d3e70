package io.cinnabar.engine.details;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.Arrays;
import java.util.PriorityQueue;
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

    private final long skippedId;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();

    /** Leaves out the ids up to {@code skippedId}. */
    public ReferencedIds(long skippedId) {
        this.skippedId = skippedId;
    }

    /** Adds the ids of a partition that the caller owns. It precedes the first {@link #takeIds}. */
    public void addPartition(Partition partition, StateMachine stateMachine) {
        LongArrayList list = new LongArrayList();
        partition.forEachSegment(segment -> stateMachine.listDetails(segment, (id, length) -> {
            if (id > skippedId) {
                list.addLong(id << SIZE_BITS | Math.ceilDiv(DetailsRecords.HEADER_BYTES + length, UNIT_BYTES));
            }
        }));
        long[] entries = list.toLongArray();
        Arrays.sort(entries);
        ByteWriter encoded = new ByteWriter();
        long previousId = 0;
        for (long entry : entries) {
            Varints.write(encoded, (entry >>> SIZE_BITS) - previousId);
            Varints.write(encoded, entry & SIZE_MASK);
            previousId = entry >>> SIZE_BITS;
        }
        advance(new Cursor(encoded.toByteArray()));
    }

    /** Returns the next distinct ids, ascending, until their records have about {@code byteCount} bytes. */
    public synchronized long[] takeIds(int byteCount) {
        LongArrayList ids = new LongArrayList();
        long lastId = 0;
        // Several partitions may refer to the same details, which must not start the next batch too.
        for (long takenBytes = 0; !cursors.isEmpty() && (takenBytes < byteCount || cursors.element().id == lastId); ) {
            Cursor cursor = cursors.remove();
            if (cursor.id != lastId) {
                lastId = cursor.id;
                ids.addLong(lastId);
                takenBytes += cursor.unitCount * UNIT_BYTES;
            }
            advance(cursor);
        }
        return ids.toLongArray();
    }

    private synchronized void advance(Cursor cursor) {
        if (cursor.encoded.getRemaining() > 0) {
            cursor.id += Varints.read(cursor.encoded);
            cursor.unitCount = Varints.read(cursor.encoded);
            cursors.add(cursor);
        }
    }

    /** Reads one partition's pairs of the difference to the previous id, and the size. */
    private static final class Cursor implements Comparable<Cursor> {
        private final ByteReader encoded;
        private long id;
        private long unitCount;

        Cursor(byte[] encoded) {
            this.encoded = new ByteReader(encoded);
        }

        @Override
        public int compareTo(Cursor other) {
            return Long.compare(id, other.id);
        }
    }
}
