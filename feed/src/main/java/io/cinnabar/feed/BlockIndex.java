package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/** Locates the blocks of one file by cursor, by log time and by the keys of their attachments. Thread-safe. */
final class BlockIndex {
    /** An idle cluster writes tiny blocks, which share a row. */
    private static final int ROW_SPACING_BYTES = 4096;

    private record Row(EventCursor start, long offset) {}

    private final List<Row> rows = new ArrayList<>();
    private final Long2LongHashMap offsetsByKey = new Long2LongHashMap(-1);

    synchronized void addBlock(long offset, BlockRecords.StoredBlock stored) {
        if (rows.isEmpty() || offset - rows.getLast().offset() >= ROW_SPACING_BYTES) {
            rows.add(new Row(stored.block().getStart(), offset));
        }
        for (long key : stored.attachmentKeys()) {
            offsetsByKey.put(key, offset);
        }
    }

    /** Returns the offset of a block whose start satisfies {@code isEarly}, close to the last such block. */
    synchronized long findOffset(Predicate<EventCursor> isEarly) {
        int low = 0;
        for (int high = rows.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (isEarly.test(rows.get(middle).start())) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return rows.isEmpty() ? 0 : rows.get(low).offset();
    }

    /** Returns the offset of a block with an attachment of {@code key}, or -1. */
    synchronized long findAttachmentOffset(long key) {
        return offsetsByKey.get(key);
    }
}
