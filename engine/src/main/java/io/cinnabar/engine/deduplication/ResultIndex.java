package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.IndexBuffer;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.TimedIds;

/**
 * Finds the stored results of one partition by key and request id. It is a hash table of one-line buckets with linear
 * probing. Each entry has its record's last tick, after which it counts as empty, so expiry never writes to the index.
 *
 * <p>It grows into the segment's other index, a few buckets with each insertion. Entries keep their hash, and buckets
 * are in hash order, so that reads no record and moves through both tables sequentially.
 *
 * <pre>
 * header  i64 the tick that the others are relative to, i32 offset of the next bucket to move from the smaller table
 * bucket  5 x i32 hash, 5 x i32 tick, 5 x i32 record, i32 last tick of the entries that overflowed to later buckets
 * </pre>
 */
final class ResultIndex {
    /** A tick is 1,024 ms of log time. */
    static final int TICK_SHIFT = 10;

    private static final int HEADER_BYTES = Image.LINE_BYTES;
    private static final int BASE_TICK_OFFSET = 0;
    private static final int CURSOR_OFFSET = 8;

    private static final int BUCKET_BYTES = Image.LINE_BYTES;
    private static final int COLUMN_BYTES = 5 * Integer.BYTES;
    private static final int TICK_OFFSET = COLUMN_BYTES;
    private static final int RECORD_OFFSET = 2 * COLUMN_BYTES;
    private static final int OVERFLOW_OFFSET = 3 * COLUMN_BYTES;

    private static final int MAX_ENTRIES_PER_BUCKET = 3;
    private static final int INITIAL_ENTRIES_PER_BUCKET = 2;
    private static final int MIN_BUCKET_COUNT = 3;
    private static final int MOVED_BUCKETS_PER_INSERTION = 8;
    private static final int SHRINK_FACTOR = 4;
    private static final int MAX_RELATIVE_TICK = 1 << 30;

    private final IndexBuffer[] tables = {new IndexBuffer(), new IndexBuffer()};
    private int tableNumber;
    private long baseTick;
    private int currentTick;

    // The entry that the last successful search found.
    private int foundTableNumber;
    private int foundEntry;

    /** Ignores {@code key} for a timed id, whose record may lack it. */
    static int computeHash(long key, long idHigh, long idLow) {
        return (int) KeyedHash.hashId(TimedIds.isTimed(idHigh) ? idHigh : idHigh ^ KeyedHash.permuteKey(key), idLow);
    }

    /** Returns whether {@code segment} has an index that is usable at {@code logTime}. */
    boolean wrap(Segment segment, long logTime) {
        wrapTables(segment);
        if (getTable().getLength() == 0) {
            return false;
        }
        baseTick = getTable().getLong(BASE_TICK_OFFSET);
        long tick = (logTime >> TICK_SHIFT) - baseTick;
        currentTick = (int) tick;
        return tick > 0 && tick < MAX_RELATIVE_TICK;
    }

    /** Replaces the index by an empty one with room for {@code entryCount} entries. */
    void create(Segment segment, long logTime, int entryCount) {
        drop(segment);
        baseTick = (logTime >> TICK_SHIFT) - 1;
        currentTick = 1;
        createTable(segment, 0, entryCount);
    }

    /** Frees the index if it is far larger than {@code entryCount} entries need. */
    void dropIfOversized(Segment segment, int entryCount) {
        if (getTable().getLength() > SHRINK_FACTOR * getTableBytes(entryCount)) {
            drop(segment);
        }
    }

    void prefetch(Segment segment, int hash, Prefetcher prefetcher) {
        wrapTables(segment);
        getTable().prefetch(BASE_TICK_OFFSET, prefetcher);
        getTable().prefetch(getHomeBucket(getTable(), hash), prefetcher);
        if (getSmallerTable().getLength() > 0) {
            getSmallerTable().prefetch(getHomeBucket(getSmallerTable(), hash), prefetcher);
        }
    }

    /** Returns the record with this identity that is retained at {@code logTime}, or {@link Image#NULL}. */
    int findRecord(Image image, int hash, long key, long idHigh, long idLow, IdOrigin origin, long logTime) {
        for (int number = 0; number < tables.length; number++) {
            IndexBuffer table = tables[number];
            if (table.getLength() == 0) {
                continue;
            }
            for (int home = getHomeBucket(table, hash), bucket = home; ; ) {
                for (int entry = bucket; entry < bucket + COLUMN_BYTES; entry += Integer.BYTES) {
                    if (table.getInt(entry) == hash && table.getInt(entry + TICK_OFFSET) >= currentTick) {
                        int record = table.getInt(entry + RECORD_OFFSET);
                        if (ResultRecords.hasIdentity(image, record, key, idHigh, idLow, origin)
                                && ResultRecords.getRetentionEnd(image, record) >= logTime) {
                            foundTableNumber = number;
                            foundEntry = entry;
                            return record;
                        }
                    }
                }
                boolean hasOverflowed = table.getInt(bucket + OVERFLOW_OFFSET) >= currentTick;
                bucket = getNextBucket(table, bucket);
                if (!hasOverflowed || bucket == home) {
                    break;
                }
            }
        }
        return Image.NULL;
    }

    /** Removes the entry of the record that {@link #findRecord} has just returned. */
    void removeFound() {
        tables[foundTableNumber].putInt(foundEntry + TICK_OFFSET, 0);
    }

    /** Removes the entry of a record that is retained in the current tick. */
    void remove(int hash, int record) {
        for (IndexBuffer table : tables) {
            if (table.getLength() == 0) {
                continue;
            }
            for (int home = getHomeBucket(table, hash), bucket = home; ; ) {
                for (int entry = bucket; entry < bucket + COLUMN_BYTES; entry += Integer.BYTES) {
                    if (table.getInt(entry + RECORD_OFFSET) == record) {
                        table.putInt(entry + TICK_OFFSET, 0);
                    }
                }
                boolean hasOverflowed = table.getInt(bucket + OVERFLOW_OFFSET) >= currentTick;
                bucket = getNextBucket(table, bucket);
                if (!hasOverflowed || bucket == home) {
                    break;
                }
            }
        }
    }

    /** Adds an entry, after which there are at most {@code entryCount}. */
    void add(Segment segment, int hash, int record, long retentionEnd, int entryCount) {
        if (getSmallerTable().getLength() > 0) {
            moveBuckets(segment);
        } else if (entryCount > MAX_ENTRIES_PER_BUCKET * getBucketCount(getTable())) {
            createTable(segment, 1 - tableNumber, entryCount);
        }
        addEntry(hash, record, (int) Math.clamp((retentionEnd >> TICK_SHIFT) - baseTick, 0, MAX_RELATIVE_TICK));
    }

    private void addEntry(int hash, int record, int tick) {
        IndexBuffer table = getTable();
        for (int bucket = getHomeBucket(table, hash); ; bucket = getNextBucket(table, bucket)) {
            // Without branches, which would be mispredicted.
            int freeMask = 0;
            for (int lane = 0; lane < COLUMN_BYTES; lane += Integer.BYTES) {
                int freeBit = (table.getInt(bucket + TICK_OFFSET + lane) - currentTick) >>> (Integer.SIZE - 1);
                freeMask |= freeBit << lane;
            }
            if (freeMask != 0) {
                int entry = bucket + Integer.numberOfTrailingZeros(freeMask);
                table.putInt(entry, hash);
                table.putInt(entry + TICK_OFFSET, tick);
                table.putInt(entry + RECORD_OFFSET, record);
                return;
            }
            table.putInt(bucket + OVERFLOW_OFFSET, Math.max(tick, table.getInt(bucket + OVERFLOW_OFFSET)));
        }
    }

    private void moveBuckets(Segment segment) {
        IndexBuffer source = getSmallerTable();
        int bucket = getTable().getInt(CURSOR_OFFSET);
        int end = Math.min(source.getLength(), bucket + MOVED_BUCKETS_PER_INSERTION * BUCKET_BYTES);
        for (; bucket < end; bucket += BUCKET_BYTES) {
            for (int entry = bucket; entry < bucket + COLUMN_BYTES; entry += Integer.BYTES) {
                int tick = source.getInt(entry + TICK_OFFSET);
                if (tick >= currentTick) {
                    addEntry(source.getInt(entry), source.getInt(entry + RECORD_OFFSET), tick);
                    source.putInt(entry + TICK_OFFSET, 0);
                }
            }
        }
        getTable().putInt(CURSOR_OFFSET, end);
        if (end == source.getLength()) {
            segment.resizeIndex(1 - tableNumber, 0, 0, source);
        }
    }

    private void createTable(Segment segment, int number, int entryCount) {
        tableNumber = number;
        segment.resizeIndex(number, getTableBytes(entryCount), 0, getTable());
        getTable().putLong(BASE_TICK_OFFSET, baseTick);
        getTable().putInt(CURSOR_OFFSET, HEADER_BYTES);
    }

    private void drop(Segment segment) {
        for (int number = 0; number < tables.length; number++) {
            segment.resizeIndex(number, 0, 0, tables[number]);
        }
    }

    private void wrapTables(Segment segment) {
        segment.wrapIndex(0, tables[0]);
        segment.wrapIndex(1, tables[1]);
        tableNumber = tables[1].getLength() > tables[0].getLength() ? 1 : 0;
    }

    private IndexBuffer getTable() {
        return tables[tableNumber];
    }

    private IndexBuffer getSmallerTable() {
        return tables[1 - tableNumber];
    }

    private static int getTableBytes(int entryCount) {
        return HEADER_BYTES + (MIN_BUCKET_COUNT + entryCount / INITIAL_ENTRIES_PER_BUCKET) * BUCKET_BYTES;
    }

    private static int getBucketCount(IndexBuffer table) {
        return (table.getLength() - HEADER_BYTES) >>> Image.LINE_SHIFT;
    }

    private static int getHomeBucket(IndexBuffer table, int hash) {
        int bucketNumber = (int) ((Integer.toUnsignedLong(hash) * getBucketCount(table)) >>> Integer.SIZE);
        return HEADER_BYTES + bucketNumber * BUCKET_BYTES;
    }

    private static int getNextBucket(IndexBuffer table, int bucket) {
        return bucket + BUCKET_BYTES == table.getLength() ? HEADER_BYTES : bucket + BUCKET_BYTES;
    }
}
