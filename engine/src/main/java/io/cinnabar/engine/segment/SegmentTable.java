package io.cinnabar.engine.segment;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to segments and to dense ids, which are reused. The dispatcher keeps its per-segment state in arrays by id,
 * so it never touches an object that workers write. Confined to the dispatching thread.
 */
public final class SegmentTable {
    /** The id of a segment that is always empty. Reads of absent keys use it, and so add nothing to the table. */
    public static final int ABSENT_ID = 0;

    /** Part of the replicated behaviour: a SWEEP entry names one of this many buckets. */
    public static final int SWEEP_BUCKET_COUNT = 256;

    private static final int INITIAL_CAPACITY = 16;

    private final SegmentMemory memory;
    private final IntArrayList freeIds = new IntArrayList();
    private final @Nullable IntArrayList[] idsByBucket = new IntArrayList[SWEEP_BUCKET_COUNT];

    private SegmentIdMap idsByKey = new SegmentIdMap(0);
    private @Nullable Segment[] segmentsById = new Segment[INITIAL_CAPACITY];
    private long[] keysById = new long[INITIAL_CAPACITY];
    private int[] bucketIndexesById = new int[INITIAL_CAPACITY];
    private int idLimit = ABSENT_ID + 1;

    public SegmentTable(SegmentMemory memory) {
        this.memory = memory;
        segmentsById[ABSENT_ID] = new Segment(0, memory);
    }

    public static int getSweepBucket(long key) {
        return (int) key & (SWEEP_BUCKET_COUNT - 1);
    }

    /** Returns the key's id, or {@link #ABSENT_ID}. */
    public int findId(long key) {
        return idsByKey.getId(key);
    }

    /** Replaces each of the first {@code count} keys by its {@link #findId}, with overlapping cache misses. */
    public void replaceByIds(long[] keys, int count) {
        idsByKey.replaceByIds(keys, count);
    }

    /** Adds an empty segment for an absent key, and returns its id. */
    public int addEmpty(long key) {
        return add(Segment.createEmpty(key, memory));
    }

    public int findOrAddEmpty(long key) {
        int id = findId(key);
        return id == ABSENT_ID ? addEmpty(key) : id;
    }

    /** Removes an empty segment that no request is using. */
    public void remove(int id) {
        Segment segment = getSegment(id);
        // A snapshot may still be reading it.
        synchronized (segment) {
            segment.free();
        }
        long key = keysById[id];
        idsByKey.remove(key);
        IntArrayList bucket = getBucket(getSweepBucket(key));
        bucketIndexesById[bucket.getInt(bucket.size() - 1)] = bucketIndexesById[id];
        bucket.fastUnorderedRemove(bucketIndexesById[id]);
        segmentsById[id] = null;
        freeIds.addInt(id);
    }

    public Segment getSegment(int id) {
        return Objects.requireNonNull(segmentsById[id]);
    }

    public long getKey(int id) {
        return keysById[id];
    }

    /** Returns the live array. It remains valid for a segment until that is removed, also after the table grows. */
    public @Nullable Segment[] getSegmentsById() {
        return segmentsById;
    }

    /** Returns an upper bound of all ids, which changes rarely: the length for arrays that are indexed by id. */
    public int getCapacity() {
        return keysById.length;
    }

    public int getSegmentCount() {
        return idsByKey.getSize();
    }

    public int[] getBucketIds(int bucket) {
        return getBucket(bucket).toIntArray();
    }

    /** Frees the native memory of all segments. */
    public void free() {
        for (Segment segment : segmentsById) {
            if (segment != null) {
                segment.free();
            }
        }
    }

    /** Adds a segment without contents for each key, with ids from 1 in that order. The table must be new. */
    Segment[] addPlaceholders(long[] keys) {
        if (idLimit != ABSENT_ID + 1) {
            throw new IllegalStateException("the table already has idLimit=%d".formatted(idLimit));
        }
        idsByKey = new SegmentIdMap(keys.length);
        resize(keys.length + INITIAL_CAPACITY);
        Segment[] placeholders = new Segment[keys.length];
        for (int index = 0; index < keys.length; index++) {
            placeholders[index] = new Segment(keys[index], memory);
            add(placeholders[index]);
        }
        return placeholders;
    }

    private int add(Segment segment) {
        int id = freeIds.isEmpty() ? idLimit++ : freeIds.popInt();
        if (id == keysById.length) {
            resize(id + (id >> 1));
        }
        if (findId(segment.getKey()) != ABSENT_ID) {
            throw new IllegalArgumentException("key=%x is added twice".formatted(segment.getKey()));
        }
        idsByKey.add(segment.getKey(), id);
        segmentsById[id] = segment;
        keysById[id] = segment.getKey();
        IntArrayList bucket = getBucket(getSweepBucket(segment.getKey()));
        bucketIndexesById[id] = bucket.size();
        bucket.addInt(id);
        return id;
    }

    private void resize(int capacity) {
        segmentsById = Arrays.copyOf(segmentsById, capacity);
        keysById = Arrays.copyOf(keysById, capacity);
        bucketIndexesById = Arrays.copyOf(bucketIndexesById, capacity);
    }

    private IntArrayList getBucket(int bucket) {
        IntArrayList ids = idsByBucket[bucket];
        if (ids == null) {
            ids = new IntArrayList();
            idsByBucket[bucket] = ids;
        }
        return ids;
    }
}
