package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A view of the stored results in the shared segment of one partition. Results with a similar lifetime form a queue of
 * chunks, so they expire in about the order in which they were appended, and are freed a chunk at a time. A record
 * whose retention a retry has extended moves to another queue when its chunk is freed.
 *
 * <pre>
 * root   i64 log time of the next reclamation, i32 record count, i32 bytes of the chunks, i32 bytes of the long-lived
 *        records, 4 bytes of padding, then per queue: i32 first chunk, i32 last chunk
 * chunk  i32 next chunk, u16 capacity, u16 length, i64 latest retention end at insertion, {@link ResultRecords records}
 * </pre>
 */
public final class ResultStore {
    // These constants decide the stored bytes, so a change needs a new format version.
    private static final int RECLAIM_TIME_OFFSET = 0;
    private static final int RECORD_COUNT_OFFSET = 8;
    private static final int CHUNK_BYTES_OFFSET = 12;
    private static final int LONG_LIVED_BYTES_OFFSET = 16;
    private static final int QUEUES_OFFSET = 24;
    private static final int QUEUE_BYTES = 8;
    private static final int LAST_CHUNK_OFFSET = 4;

    /** Each doubling of the lifetime has 2 to this power queues. */
    private static final int STEP_BITS = 3;

    /** About 49 days. Longer lifetimes share the last queue. */
    private static final int MAX_LIFETIME_TICKS = (1 << 22) - 1;

    private static final int ROOT_BYTES = getQueueOffset(MAX_LIFETIME_TICKS) + QUEUE_BYTES;

    private static final int NEXT_OFFSET = 0;
    private static final int CAPACITY_OFFSET = 4;
    private static final int LENGTH_OFFSET = 6;
    private static final int RETENTION_END_OFFSET = 8;
    private static final int CHUNK_HEADER_BYTES = 16;
    private static final int MIN_CHUNK_BYTES = 512;

    private static final int MAX_CHUNKS_PER_COMMAND = 8;

    private final ResultIndex index = new ResultIndex();
    private final ByteWriter scratch = new ByteWriter();
    private final Prefetcher chunkPrefetcher = new Prefetcher();

    /** Returns the record for a command's first key and request id, or {@link Image#NULL}. */
    int findRecord(Segment segment, long key, long idHigh, long idLow, long logTime) {
        if (segment.getRoot() == Image.NULL) {
            return Image.NULL;
        }
        if (!index.wrap(segment, logTime)) {
            buildIndex(segment, logTime);
        }
        int hash = ResultIndex.computeHash(key, idHigh, idLow);
        return index.findRecord(segment.getImage(), hash, key, idHigh, idLow, logTime);
    }

    /** Keeps the record that {@link #findRecord} has just returned until at least {@code retentionEnd}. */
    void extendRetention(Segment segment, int record, long retentionEnd) {
        Image image = segment.getImage();
        if (retentionEnd > ResultRecords.getRetentionEnd(image, record)) {
            ResultRecords.setRetentionEnd(image, record, retentionEnd);
            index.removeFound();
            addToIndex(segment, record);
        }
    }

    /** Returns the writer for the next record, of which it has the identity. The fields and the result follow. */
    ByteWriter beginRecord(long key, long idHigh, long idLow) {
        scratch.truncate(0);
        ResultRecords.writeIdentity(scratch, key, idHigh, idLow);
        return scratch;
    }

    /** Stores the record in the writer of {@link #beginRecord}. No retained record may have its identity. */
    void endRecord(Segment segment, long retentionEnd, long logTime) {
        Image image = segment.getImage();
        if (segment.getRoot() == Image.NULL) {
            segment.setRoot(image.allocate(ROOT_BYTES));
            postponeReclamation(image, segment.getRoot(), logTime);
        }
        int root = segment.getRoot();
        int record = reserveRecord(image, root, scratch.getLength(), retentionEnd, logTime);
        image.putBytes(record, scratch.getArray(), 0, scratch.getLength());
        countRecord(image, root, record, 1);
        if (index.wrap(segment, logTime)) {
            addToIndex(segment, record);
        }
    }

    /** Adds a result to a shared segment that retains none with the same key and request id at {@code logTime}. */
    public void insert(Segment segment, StoredResult stored, long logTime) {
        ByteWriter record = beginRecord(stored.key(), stored.idHigh(), stored.idLow());
        ResultRecords.writeFields(
                record, stored.retentionEnd(), stored.isLongLived(), stored.result().length, stored.fingerprint());
        record.writeBytes(stored.result());
        endRecord(segment, stored.retentionEnd(), logTime);
    }

    /** Passes the results that a shared segment retains at {@code logTime}, in an order that depends on its history. */
    public static void forEachResult(Segment segment, long logTime, Consumer<StoredResult> consumer) {
        Image image = segment.getImage();
        forEachRecord(segment, record -> {
            if (ResultRecords.getRetentionEnd(image, record) >= logTime) {
                consumer.accept(ResultRecords.read(image, record));
            }
        });
    }

    static int getChunkBytes(Segment segment) {
        return getRootField(segment, CHUNK_BYTES_OFFSET);
    }

    static int getLongLivedBytes(Segment segment) {
        return getRootField(segment, LONG_LIVED_BYTES_OFFSET);
    }

    /** Loads the index entries of a command. */
    void prefetch(Segment segment, long key, long idHigh, long idLow, Prefetcher prefetcher) {
        index.prefetch(segment, ResultIndex.computeHash(key, idHigh, idLow), prefetcher);
    }

    /** Frees a bounded number of expired chunks, if there may be any. */
    void reclaim(Segment segment, long logTime) {
        int root = segment.getRoot();
        if (root != Image.NULL && logTime >= segment.getImage().getLong(root + RECLAIM_TIME_OFFSET)) {
            freeExpiredChunks(segment, logTime, MAX_CHUNKS_PER_COMMAND);
        }
    }

    /** Frees all expired chunks, and what the remaining records do not need. */
    void sweep(Segment segment, long logTime) {
        if (segment.getRoot() == Image.NULL) {
            return;
        }
        freeExpiredChunks(segment, logTime, Integer.MAX_VALUE);
        int recordCount = getRootField(segment, RECORD_COUNT_OFFSET);
        if (recordCount == 0) {
            segment.getImage().free(segment.getRoot(), ROOT_BYTES);
            segment.setRoot(Image.NULL);
        } else {
            index.dropIfOversized(segment, recordCount);
        }
    }

    /** Waits for the end of a chunk's last tick, until which index entries refer to it. */
    private void freeExpiredChunks(Segment segment, long logTime, int maxCount) {
        Image image = segment.getImage();
        int root = segment.getRoot();
        boolean hasIndex = index.wrap(segment, logTime);
        int freedCount = 0;
        for (int queue = root + QUEUES_OFFSET; queue < root + ROOT_BYTES; queue += QUEUE_BYTES) {
            for (int chunk = image.getInt(queue); chunk != Image.NULL; chunk = image.getInt(queue)) {
                if (image.getLong(chunk + RETENTION_END_OFFSET) >= getTickStart(logTime)) {
                    break;
                }
                if (freedCount++ == maxCount) {
                    return;
                }
                image.putInt(queue, image.getInt(chunk + NEXT_OFFSET));
                if (image.getInt(queue) == Image.NULL) {
                    image.putInt(queue + LAST_CHUNK_OFFSET, Image.NULL);
                }
                freeChunk(segment, chunk, logTime, hasIndex);
            }
        }
        postponeReclamation(image, root, logTime);
    }

    private static void postponeReclamation(Image image, int root, long logTime) {
        image.putLong(root + RECLAIM_TIME_OFFSET, getTickStart(logTime) + (1 << ResultIndex.TICK_SHIFT));
    }

    private void freeChunk(Segment segment, int chunk, long logTime, boolean hasIndex) {
        Image image = segment.getImage();
        int root = segment.getRoot();
        for (int offset = Image.LINE_BYTES; offset < MIN_CHUNK_BYTES; offset += Image.LINE_BYTES) {
            image.prefetch(chunk + offset, chunkPrefetcher);
        }
        chunkPrefetcher.load();
        int end = chunk + image.getChar(chunk + LENGTH_OFFSET);
        for (int record = chunk + CHUNK_HEADER_BYTES; record < end; ) {
            int recordBytes = ResultRecords.getRecordBytes(image, record);
            long retentionEnd = ResultRecords.getRetentionEnd(image, record);
            if (retentionEnd < getTickStart(logTime)) {
                countRecord(image, root, record, -1);
            } else {
                int movedRecord = reserveRecord(image, root, recordBytes, retentionEnd, logTime);
                image.moveBytes(record, movedRecord, recordBytes);
                if (hasIndex) {
                    index.remove(ResultRecords.computeHash(image, record), record);
                    addToIndex(segment, movedRecord);
                }
            }
            record += recordBytes;
        }
        int capacity = image.getChar(chunk + CAPACITY_OFFSET);
        image.addInt(root + CHUNK_BYTES_OFFSET, -capacity);
        image.free(chunk, capacity);
    }

    void buildIndex(Segment segment, long logTime) {
        Image image = segment.getImage();
        index.create(segment, logTime, getRootField(segment, RECORD_COUNT_OFFSET));
        forEachRecord(segment, record -> {
            if (ResultRecords.getRetentionEnd(image, record) >= logTime) {
                addToIndex(segment, record);
            }
        });
    }

    private void addToIndex(Segment segment, int record) {
        Image image = segment.getImage();
        index.add(
                segment,
                ResultRecords.computeHash(image, record),
                record,
                ResultRecords.getRetentionEnd(image, record),
                getRootField(segment, RECORD_COUNT_OFFSET));
    }

    private static int reserveRecord(Image image, int root, int recordBytes, long retentionEnd, long logTime) {
        int lifetimeTicks = Math.clamp((retentionEnd - logTime) >> ResultIndex.TICK_SHIFT, 0, MAX_LIFETIME_TICKS);
        int queue = root + getQueueOffset(lifetimeTicks);
        int chunk = image.getInt(queue + LAST_CHUNK_OFFSET);
        if (chunk == Image.NULL
                || image.getChar(chunk + LENGTH_OFFSET) + recordBytes > image.getChar(chunk + CAPACITY_OFFSET)) {
            chunk = appendChunk(image, root, queue, recordBytes);
        }
        int length = image.getChar(chunk + LENGTH_OFFSET);
        image.putChar(chunk + LENGTH_OFFSET, (char) (length + recordBytes));
        image.putLong(
                chunk + RETENTION_END_OFFSET, Math.max(retentionEnd, image.getLong(chunk + RETENTION_END_OFFSET)));
        return chunk + length;
    }

    private static int appendChunk(Image image, int root, int queue, int recordBytes) {
        int capacity = Image.getBlockBytes(Math.max(MIN_CHUNK_BYTES, CHUNK_HEADER_BYTES + recordBytes));
        int chunk = image.allocate(capacity);
        image.putChar(chunk + CAPACITY_OFFSET, (char) capacity);
        image.putChar(chunk + LENGTH_OFFSET, (char) CHUNK_HEADER_BYTES);
        int lastChunk = image.getInt(queue + LAST_CHUNK_OFFSET);
        image.putInt(lastChunk == Image.NULL ? queue : lastChunk + NEXT_OFFSET, chunk);
        image.putInt(queue + LAST_CHUNK_OFFSET, chunk);
        image.addInt(root + CHUNK_BYTES_OFFSET, capacity);
        return chunk;
    }

    private static void countRecord(Image image, int root, int record, int sign) {
        image.addInt(root + RECORD_COUNT_OFFSET, sign);
        if (ResultRecords.isLongLived(image, record)) {
            image.addInt(root + LONG_LIVED_BYTES_OFFSET, sign * ResultRecords.getRecordBytes(image, record));
        }
    }

    private static void forEachRecord(Segment segment, IntConsumer consumer) {
        Image image = segment.getImage();
        int root = segment.getRoot();
        if (root == Image.NULL) {
            return;
        }
        for (int queue = root + QUEUES_OFFSET; queue < root + ROOT_BYTES; queue += QUEUE_BYTES) {
            for (int chunk = image.getInt(queue); chunk != Image.NULL; chunk = image.getInt(chunk + NEXT_OFFSET)) {
                int end = chunk + image.getChar(chunk + LENGTH_OFFSET);
                int record = chunk + CHUNK_HEADER_BYTES;
                for (; record < end; record += ResultRecords.getRecordBytes(image, record)) {
                    consumer.accept(record);
                }
            }
        }
    }

    private static int getRootField(Segment segment, int offset) {
        int root = segment.getRoot();
        return root == Image.NULL ? 0 : segment.getImage().getInt(root + offset);
    }

    private static long getTickStart(long logTime) {
        return logTime >> ResultIndex.TICK_SHIFT << ResultIndex.TICK_SHIFT;
    }

    /** Numbers the queues like floating-point values of the lifetime. */
    private static int getQueueOffset(int lifetimeTicks) {
        int exponent = Math.max(0, Integer.SIZE - 1 - STEP_BITS - Integer.numberOfLeadingZeros(lifetimeTicks));
        return QUEUES_OFFSET + ((exponent << STEP_BITS) + (lifetimeTicks >> exponent)) * QUEUE_BYTES;
    }
}
