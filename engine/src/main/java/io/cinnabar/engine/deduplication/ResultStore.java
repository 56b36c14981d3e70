package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A view of the stored results in the shared segment of one partition. Results with a similar lifetime form a queue of
 * chunks, so they expire in about the order in which they were appended, and are freed a chunk at a time. A record
 * whose retention a retry has extended moves to another queue when its chunk is freed.
 *
 * <pre>
 * root   i64 log time of the next reclamation, i32 record count, i32 bytes of the chunks, i32 bytes of the long-lived
 *        records, i32 whether {@link #convertResults} has run, i64 latest retention end that a retry has set, then per queue: i32 first chunk,
 *        i32 last chunk; then, in what the block had unused before format version 8: {@link KeySettings}, i32 {@link RetailerLedger}
 * chunk  i32 next chunk, u16 capacity, u16 length, i64 latest retention end at insertion, u16 record count, u16 bytes of
 *        the long-lived records, {@link ResultRecords records}
 * </pre>
 */
public final class ResultStore {
    // These constants decide the stored bytes, so a change needs a new format version.
    private static final int RECLAIM_TIME_OFFSET = 0;
    private static final int RECORD_COUNT_OFFSET = 8;
    private static final int CHUNK_BYTES_OFFSET = 12;
    private static final int LONG_LIVED_BYTES_OFFSET = 16;
    private static final int CONVERTED_OFFSET = 20;
    private static final int EXTENDED_END_OFFSET = 24;
    private static final int QUEUES_OFFSET = 32;
    private static final int QUEUE_BYTES = 8;
    private static final int LAST_CHUNK_OFFSET = 4;

    /** Each doubling of the lifetime has 2 to this power queues. */
    private static final int STEP_BITS = 3;

    /** About 49 days. Longer lifetimes share the last queue. */
    private static final int MAX_LIFETIME_TICKS = (1 << 22) - 1;

    private static final int ROOT_BYTES = getQueueOffset(MAX_LIFETIME_TICKS) + QUEUE_BYTES;

    static final int KEY_SETTINGS_OFFSET = ROOT_BYTES;
    static final int LEDGER_OFFSET = KEY_SETTINGS_OFFSET + KeySettings.BYTES;

    private static final int NEXT_OFFSET = 0;
    private static final int CAPACITY_OFFSET = 4;
    private static final int LENGTH_OFFSET = 6;
    private static final int RETENTION_END_OFFSET = 8;
    private static final int COUNTS_OFFSET = 16;
    private static final int CHUNK_HEADER_BYTES = 20;
    private static final int MIN_CHUNK_BYTES = 1024;

    /** A record that is extended beyond this moves at that interval, so that it does not keep later chunks of its queue. */
    private static final long MAX_CHUNK_LIFETIME_MILLIS = Duration.ofDays(400).toMillis();

    private static final int MAX_CHUNKS_PER_COMMAND = 8;

    /** Is below the shortest retention under an opaque key, and above the Java client's default for a caller's id. */
    private static final long MIN_BUDGETED_LIFETIME_MILLIS =
            Duration.ofMinutes(5).toMillis();

    private final ResultIndex index = new ResultIndex();

    // For each command that is being prefetched: its partition, and its queue or that queue's last chunk.
    private final int[] prefetchedPartitions = new int[RequestGroup.MAX_COUNT];
    private final int[] prefetchedOffsets = new int[RequestGroup.MAX_COUNT];
    private int prefetchedCount;

    /** Finds only a record of {@link IdOrigin#UNKNOWN}. */
    int findRecord(Segment segment, long key, long idHigh, long idLow, long logTime) {
        return findRecord(segment, key, idHigh, idLow, IdOrigin.UNKNOWN, logTime);
    }

    /** Returns the record for a command's first key and request id, or {@link Image#NULL}. */
    int findRecord(Segment segment, long key, long idHigh, long idLow, IdOrigin origin, long logTime) {
        if (segment.getRoot() == Image.NULL) {
            return Image.NULL;
        }
        if (!index.wrap(segment, logTime)) {
            buildIndex(segment, logTime);
        }
        int hash = ResultIndex.computeHash(key, idHigh, idLow);
        return index.findRecord(segment.getImage(), hash, key, idHigh, idLow, origin, logTime);
    }

    /** Returns a copy of the first record under the first key and the request id of a command, or null. */
    public @Nullable StoredResult findResult(Segment segment, byte[] array, int offset, IdOrigin origin, long logTime) {
        int record = findRecord(
                segment,
                Envelope.getSegmentKey(array, offset, 0),
                Envelope.getRequestIdHigh(array, offset),
                Envelope.getRequestIdLow(array, offset),
                origin,
                logTime);
        return record == Image.NULL ? null : ResultRecords.read(segment.getImage(), record);
    }

    /** Keeps the record that {@link #findRecord} has just returned until at least {@code retentionEnd}. */
    void extendRetention(Segment segment, int record, long retentionEnd) {
        Image image = segment.getImage();
        if (retentionEnd > ResultRecords.getRetentionEnd(image, record)) {
            ResultRecords.setRetentionEnd(image, record, retentionEnd);
            int field = segment.getRoot() + EXTENDED_END_OFFSET;
            image.putLong(field, Math.max(retentionEnd, image.getLong(field)));
            index.removeFound();
            addToIndex(segment, record);
        }
    }

    /** Applies {@link ResultPolicy#convertRetentionEnd} to the long-lived results, unless they are marked as converted. */
    void convertResults(Segment segment, long logTime, ResultPolicy policy) {
        if (segment.getRoot() == Image.NULL || getRootField(segment, CONVERTED_OFFSET) != 0) {
            return;
        }
        Image image = segment.getImage();
        forEachRecord(segment, record -> {
            long fields = ResultRecords.getFields(image, record);
            if (ResultRecords.isLongLived(fields) && ResultRecords.getRetentionEnd(fields) >= logTime) {
                StoredResult stored = ResultRecords.read(image, record);
                long retentionEnd = policy.convertRetentionEnd(stored, logTime);
                if (retentionEnd > stored.retentionEnd()) {
                    extendRetention(
                            segment,
                            findRecord(segment, stored.key(), stored.idHigh(), stored.idLow(), logTime),
                            retentionEnd);
                }
            }
        });
        markConverted(segment);
    }

    void markConverted(Segment segment) {
        if (getRootField(segment, CONVERTED_OFFSET) == 0) {
            segment.getImage().putInt(segment.getRoot() + CONVERTED_OFFSET, 1);
        }
    }

    static int createRootIfAbsent(Segment segment, long logTime) {
        if (segment.getRoot() == Image.NULL) {
            int root = segment.getImage().allocate(ROOT_BYTES);
            segment.setRoot(root);
            postponeReclamation(segment.getImage(), root, logTime);
        }
        return segment.getRoot();
    }

    /** Stores a record that {@link ResultRecords} has written. No retained record may have its identity. */
    void append(Segment segment, ByteWriter encoded, long logTime) {
        Image image = segment.getImage();
        int root = createRootIfAbsent(segment, logTime);
        long fields = ResultRecords.getFields(encoded);
        int record = reserveRecord(image, root, fields, logTime);
        image.putBytes(record, encoded.getArray(), 0, encoded.getLength());
        if (index.wrap(segment, logTime)) {
            index.add(
                    segment,
                    ResultRecords.computeHash(encoded),
                    record,
                    ResultRecords.getRetentionEnd(fields),
                    image.getInt(root + RECORD_COUNT_OFFSET));
        }
    }

    /** Adds a result to a shared segment that retains none with the same key and request id at {@code logTime}. */
    public void insert(Segment segment, StoredResult stored, long logTime) {
        ByteWriter record = new ByteWriter();
        long fields = ResultRecords.packFields(
                stored.retentionEnd(), stored.isLongLived(), stored.result().length, IdOrigin.UNKNOWN);
        ResultRecords.writeHeader(record, stored.key(), stored.idHigh(), stored.idLow(), fields, stored.fingerprint());
        append(segment, record.writeBytes(stored.result()), logTime);
    }

    /** Is {@link #insert}, but only extends the retention of a retained result with the same key and request id. */
    public void insertOrExtend(Segment segment, StoredResult stored, long logTime) {
        int record = findRecord(segment, stored.key(), stored.idHigh(), stored.idLow(), logTime);
        if (record == Image.NULL) {
            insert(segment, stored, logTime);
        } else {
            extendRetention(segment, record, stored.retentionEnd());
        }
    }

    public boolean containsResult(Segment segment, long key, long idHigh, long idLow, long logTime) {
        return findRecord(segment, key, idHigh, idLow, logTime) != Image.NULL;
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

    /**
     * Estimates the bytes of the results under opaque request ids that are kept for {@link #MIN_BUDGETED_LIFETIME_MILLIS}.
     * The first record of a chunk stands for all, since reading each would stall the partition ten times as long.
     */
    static long measureOpaqueIdBytes(Segment segment) {
        Image image = segment.getImage();
        int root = segment.getRoot();
        long byteCount = 0;
        for (int queue = locateQueue(root, MIN_BUDGETED_LIFETIME_MILLIS);
                queue < root + ROOT_BYTES;
                queue += QUEUE_BYTES) {
            for (int chunk = image.getInt(queue); chunk != Image.NULL; chunk = image.getInt(chunk + NEXT_OFFSET)) {
                if (!ResultRecords.hasTimedId(image, chunk + CHUNK_HEADER_BYTES)) {
                    byteCount += image.getChar(chunk + LENGTH_OFFSET) - CHUNK_HEADER_BYTES;
                }
            }
        }
        return byteCount;
    }

    static int getChunkBytes(Segment segment) {
        return getRootField(segment, CHUNK_BYTES_OFFSET);
    }

    static int getLongLivedBytes(Segment segment) {
        return getRootField(segment, LONG_LIVED_BYTES_OFFSET);
    }

    /** Loads what the search for a command with {@code hash} reads, and the queue that its result probably joins. */
    void prefetchLookup(Segment segment, int hash, long lifetimeMillis, Prefetcher prefetcher) {
        int root = segment.getRoot();
        if (root != Image.NULL) {
            int queue = locateQueue(root, lifetimeMillis);
            segment.getImage().prefetchForWrite(root, prefetcher);
            segment.getImage().prefetch(queue + LAST_CHUNK_OFFSET, prefetcher);
            index.prefetch(segment, hash, prefetcher);
            prefetchedPartitions[prefetchedCount] = segment.getPartitionNumber();
            prefetchedOffsets[prefetchedCount++] = queue;
        }
    }

    /** Loads the last chunks of the queues of {@link #prefetchLookup}, and adds their ends to the group's prefetcher. */
    void prefetchAppends(RequestGroup group) {
        Prefetcher prefetcher = group.getPrefetcher();
        for (int number = 0; number < prefetchedCount; number++) {
            Image image = group.getImage(prefetchedPartitions[number]);
            prefetchedOffsets[number] = image.getInt(prefetchedOffsets[number] + LAST_CHUNK_OFFSET);
            image.prefetchForWrite(prefetchedOffsets[number], prefetcher);
        }
        prefetcher.load();
        for (int number = 0; number < prefetchedCount; number++) {
            Image image = group.getImage(prefetchedPartitions[number]);
            int end = prefetchedOffsets[number] + image.getChar(prefetchedOffsets[number] + LENGTH_OFFSET);
            image.prefetch(end, prefetcher);
            image.prefetch(end + Image.LINE_BYTES, prefetcher);
        }
        prefetchedCount = 0;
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
        RetailerLedger.sweep(segment, logTime);
        if (recordCount == 0 && KeySettings.isEmpty(segment)) {
            RetailerLedger.clear(segment);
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

    /** Reads no record unless a retry may have extended one. */
    private void freeChunk(Segment segment, int chunk, long logTime, boolean hasIndex) {
        Image image = segment.getImage();
        int root = segment.getRoot();
        addCounts(image, root, image.getInt(chunk + COUNTS_OFFSET), -1);
        if (image.getLong(root + EXTENDED_END_OFFSET) >= getTickStart(logTime)) {
            moveRetainedRecords(segment, chunk, logTime, hasIndex);
        }
        int capacity = image.getChar(chunk + CAPACITY_OFFSET);
        image.addInt(root + CHUNK_BYTES_OFFSET, -capacity);
        image.free(chunk, capacity);
    }

    private void moveRetainedRecords(Segment segment, int chunk, long logTime, boolean hasIndex) {
        Image image = segment.getImage();
        int end = chunk + image.getChar(chunk + LENGTH_OFFSET);
        for (int record = chunk + CHUNK_HEADER_BYTES; record < end; ) {
            long fields = ResultRecords.getFields(image, record);
            if (ResultRecords.getRetentionEnd(fields) >= getTickStart(logTime)) {
                int movedRecord = reserveRecord(image, segment.getRoot(), fields, logTime);
                image.moveBytes(record, movedRecord, ResultRecords.getRecordBytes(fields));
                if (hasIndex) {
                    index.remove(ResultRecords.computeHash(image, record), record);
                    addToIndex(segment, movedRecord);
                }
            }
            record += ResultRecords.getRecordBytes(fields);
        }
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

    /** Makes room for a record with {@code fields}, and counts it. */
    private static int reserveRecord(Image image, int root, long fields, long logTime) {
        long retentionEnd = ResultRecords.getRetentionEnd(fields);
        if (retentionEnd <= image.getLong(root + EXTENDED_END_OFFSET)) {
            retentionEnd = Math.min(retentionEnd, logTime + MAX_CHUNK_LIFETIME_MILLIS);
        }
        int recordBytes = ResultRecords.getRecordBytes(fields);
        int queue = locateQueue(root, retentionEnd - logTime);
        int chunk = image.getInt(queue + LAST_CHUNK_OFFSET);
        if (chunk == Image.NULL
                || image.getChar(chunk + LENGTH_OFFSET) + recordBytes > image.getChar(chunk + CAPACITY_OFFSET)) {
            chunk = appendChunk(image, root, queue, recordBytes);
        }
        int length = image.getChar(chunk + LENGTH_OFFSET);
        int counts = 1 + (ResultRecords.isLongLived(fields) ? recordBytes << Character.SIZE : 0);
        image.putChar(chunk + LENGTH_OFFSET, (char) (length + recordBytes));
        image.addInt(chunk + COUNTS_OFFSET, counts);
        if (retentionEnd > image.getLong(chunk + RETENTION_END_OFFSET)) {
            image.putLong(chunk + RETENTION_END_OFFSET, retentionEnd);
        }
        addCounts(image, root, counts, 1);
        return chunk + length;
    }

    private static int appendChunk(Image image, int root, int queue, int recordBytes) {
        int capacity = Image.getBlockBytes(Math.max(MIN_CHUNK_BYTES, CHUNK_HEADER_BYTES + recordBytes));
        int chunk = image.allocateUncleared(capacity);
        image.putInt(chunk + NEXT_OFFSET, Image.NULL);
        image.putLong(chunk + RETENTION_END_OFFSET, 0);
        image.putInt(chunk + COUNTS_OFFSET, 0);
        image.putChar(chunk + CAPACITY_OFFSET, (char) capacity);
        image.putChar(chunk + LENGTH_OFFSET, (char) CHUNK_HEADER_BYTES);
        int lastChunk = image.getInt(queue + LAST_CHUNK_OFFSET);
        image.putInt(lastChunk == Image.NULL ? queue : lastChunk + NEXT_OFFSET, chunk);
        image.putInt(queue + LAST_CHUNK_OFFSET, chunk);
        image.addInt(root + CHUNK_BYTES_OFFSET, capacity);
        return chunk;
    }

    /** Adds or subtracts the two counts of a chunk or of one record. */
    private static void addCounts(Image image, int root, int counts, int sign) {
        image.addInt(root + RECORD_COUNT_OFFSET, sign * (char) counts);
        if (counts >>> Character.SIZE != 0) {
            image.addInt(root + LONG_LIVED_BYTES_OFFSET, sign * (counts >>> Character.SIZE));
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
                image.loadBlock(chunk, MIN_CHUNK_BYTES);
                int record = chunk + CHUNK_HEADER_BYTES;
                for (; record < end; record += ResultRecords.getRecordBytes(ResultRecords.getFields(image, record))) {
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

    private static int locateQueue(int root, long lifetimeMillis) {
        return root + getQueueOffset(Math.clamp(lifetimeMillis >> ResultIndex.TICK_SHIFT, 0, MAX_LIFETIME_TICKS));
    }

    /** Numbers the queues like floating-point values of the lifetime. */
    private static int getQueueOffset(int lifetimeTicks) {
        int exponent = Math.max(0, Integer.SIZE - 1 - STEP_BITS - Integer.numberOfLeadingZeros(lifetimeTicks));
        return QUEUES_OFFSET + ((exponent << STEP_BITS) + (lifetimeTicks >> exponent)) * QUEUE_BYTES;
    }
}
