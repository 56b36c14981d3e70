package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;

/**
 * The details that the received images refer to and that are newer than the local checkpoint. So a transfer moves
 * neither cancelled details nor old ones.
 *
 * <p>The thread that installs a partition lists and sorts its ids while they are in its cache. One thread at a time
 * then merges those lists into batches.
 */
final class NeededDetails {
    /** An entry is an id, and below it the size of its record in these units, which tells the size of a response. */
    private static final int UNIT_BYTES = 64;

    private static final int SIZE_BITS = 14;

    private final Supplier<StateMachine> stateMachines;
    private final long storedPosition;
    private final Queue<StateMachine> idleStateMachines = new ConcurrentLinkedQueue<>();

    /** Guarded by this. */
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();

    /** The local disk has all live details with ids up to {@code storedPosition}. */
    NeededDetails(Supplier<StateMachine> stateMachines, long storedPosition) {
        this.stateMachines = stateMachines;
        this.storedPosition = storedPosition;
    }

    /** Thread-safe. */
    void addPartition(Partition partition) {
        StateMachine idleStateMachine = idleStateMachines.poll();
        StateMachine stateMachine = idleStateMachine == null ? stateMachines.get() : idleStateMachine;
        LongArrayList entries = new LongArrayList();
        partition.forEachSegment(segment -> stateMachine.listDetails(segment, (id, length) -> {
            if (id > storedPosition) {
                entries.addLong(id << SIZE_BITS | Math.ceilDiv(DetailsRecords.HEADER_BYTES + length, UNIT_BYTES));
            }
        }));
        idleStateMachines.add(stateMachine);
        long[] sortedEntries = entries.toLongArray();
        Arrays.sort(sortedEntries);
        if (sortedEntries.length > 0) {
            synchronized (this) {
                cursors.add(new Cursor(sortedEntries));
            }
        }
    }

    /** Returns the next ids, ascending, whose records have about {@code byteCount} bytes; none after the last. */
    synchronized long[] takeBatch(int byteCount) {
        LongArrayList ids = new LongArrayList();
        long lastEntry = 0;
        // Several partitions may refer to the same details, which must not start the next batch too.
        for (long batchBytes = 0;
                !cursors.isEmpty() && (batchBytes < byteCount || cursors.element().entry == lastEntry); ) {
            Cursor cursor = cursors.remove();
            if (cursor.entry != lastEntry) {
                lastEntry = cursor.entry;
                ids.addLong(lastEntry >>> SIZE_BITS);
                batchBytes += (lastEntry & ((1 << SIZE_BITS) - 1)) * UNIT_BYTES;
            }
            if (cursor.advance()) {
                cursors.add(cursor);
            }
        }
        return ids.toLongArray();
    }

    private static final class Cursor implements Comparable<Cursor> {
        private final long[] entries;
        private int index;
        private long entry;

        Cursor(long[] entries) {
            this.entries = entries;
            entry = entries[0];
        }

        boolean advance() {
            if (++index == entries.length) {
                return false;
            }
            entry = entries[index];
            return true;
        }

        @Override
        public int compareTo(Cursor other) {
            return Long.compare(entry, other.entry);
        }
    }
}
