package io.cinnabar.engine.details;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.collections.LongArrayList;

/** The details ids that some partitions refer to, in two or three bytes each. Not thread-safe. */
public final class ReferencedIds {
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.id));
    private long lastId;

    /** The ascending ids of one partition, as differences. */
    private static final class Cursor {
        private final ByteReader differences;
        private long id;

        Cursor(byte[] differences) {
            this.differences = new ByteReader(differences);
        }
    }

    /** Adds the ids of a partition that the caller owns. It precedes the first {@link #takeIds}. */
    public void addPartition(Partition partition, StateMachine stateMachine) {
        LongArrayList list = new LongArrayList();
        partition.forEachSegment(segment -> stateMachine.listDetails(segment, (id, _) -> list.addLong(id)));
        long[] ids = list.toLongArray();
        Arrays.sort(ids);
        ByteWriter differences = new ByteWriter();
        long previousId = 0;
        for (long id : ids) {
            Varints.write(differences, id - previousId);
            previousId = id;
        }
        advance(new Cursor(differences.toByteArray()));
    }

    /** Moves the next distinct ids to {@code target}, in ascending order. Returns their count, which is 0 at the end. */
    public int takeIds(long[] target) {
        int count = 0;
        while (count < target.length && !cursors.isEmpty()) {
            Cursor cursor = cursors.remove();
            if (cursor.id != lastId) {
                lastId = cursor.id;
                target[count++] = lastId;
            }
            advance(cursor);
        }
        return count;
    }

    private void advance(Cursor cursor) {
        if (cursor.differences.getRemaining() > 0) {
            cursor.id += Varints.read(cursor.differences);
            cursors.add(cursor);
        }
    }
}
