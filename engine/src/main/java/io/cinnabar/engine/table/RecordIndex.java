package io.cinnabar.engine.table;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import org.agrona.collections.IntArrayList;

/**
 * A flyweight map from an id to the latest record with it, in a part's index. A bucket is one cache line, so a lookup
 * usually reads one line and takes no unpredictable branch:
 *
 * <pre>
 *  0  12 x u8   tags: 8 bits of the hash, or 0 for a free slot
 * 12  i32       count of the entries that passed this bucket because it was full
 * 16  12 x i32  records
 * </pre>
 *
 * A large index doubles in place, without a pause. An i32 after its buckets is the offset below which the old buckets
 * are not split yet. Each insertion splits the last of those, bucket i, into buckets 2i and 2i + 1.
 */
final class RecordIndex {
    static final int BUCKET_BYTES = 64;

    private static final int OVERFLOW_COUNT_OFFSET = 12;
    private static final int RECORDS_OFFSET = 16;
    private static final int INITIAL_BUCKET_LOAD = 7;
    private static final int MAX_BUCKET_LOAD = 10;

    /** A split raises the load of the old buckets by up to 1. */
    private static final int SPLIT_BUCKET_LOAD = 9;

    /** Up to this length, an index is built anew instead, which takes under 0.1 ms. */
    private static final int MAX_REBUILT_BYTES = 16 << 10;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;

    private static final long ALL_SLOTS = 0x8080_8080_8888_8888L;

    @FunctionalInterface
    private interface EntryFilter {
        boolean isSelected(int homeBucket, int bucket);
    }

    /** Empty if the table has no index. */
    final PartBuffer buckets = new PartBuffer();

    private final IntArrayList takenRecords = new IntArrayList();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int prefetchSum;

    static int chooseLength(int recordCount) {
        return (recordCount / INITIAL_BUCKET_LOAD + 1) * BUCKET_BYTES;
    }

    /** Returns the offset of the first bucket for {@code hash} in an index of {@code length} bytes, once it is split. */
    static int getHomeBucket(long hash, int length) {
        return (int) (((hash >>> Integer.SIZE) * (length & -BUCKET_BYTES)) >>> Integer.SIZE) & -BUCKET_BYTES;
    }

    boolean exists() {
        return buckets.getLength() != 0;
    }

    /** Prepares for the insertion of one of {@code recordCount} records. Returns false if the index must be built anew. */
    boolean makeRoom(PartBuffer records, int recordCount, SegmentAccess segment, int part) {
        int bucketCount = buckets.getLength() / BUCKET_BYTES;
        if (buckets.getLength() <= MAX_REBUILT_BYTES) {
            return recordCount <= bucketCount * MAX_BUCKET_LOAD;
        }
        if (getUnsplitEnd() > 0) {
            splitBucket(records);
        } else if (recordCount > bucketCount * SPLIT_BUCKET_LOAD) {
            startSplitting(records, segment, part);
        }
        return true;
    }

    /** Returns whether a new index would be much smaller, and quick to build. */
    boolean isOversizedFor(int recordCount) {
        int length = chooseLength(recordCount);
        return buckets.getLength() > 3 * length && length <= 8 * MAX_REBUILT_BYTES;
    }

    /** Returns the record with the id, or {@link RecordTable#NOT_FOUND}. */
    int find(PartBuffer records, long idHigh, long idLow) {
        int entry = findEntry(records, KeyedHash.hashId(idHigh, idLow), idHigh, idLow);
        return entry < 0 ? RecordTable.NOT_FOUND : buckets.getInt(entry);
    }

    /** For prefetching: returns the record that a lookup compares first, or {@link RecordTable#NOT_FOUND}. */
    int findCandidate(long hash) {
        int bucket = getHomeBucket(hash);
        long matches = matchTag(bucket, getTag(hash));
        return matches == 0 ? RecordTable.NOT_FOUND : buckets.getInt(getEntry(bucket, matches));
    }

    /** Loads the home buckets of adjacent records up to {@code lastRecord}, and returns the record after them. */
    int prefetchBuckets(PartBuffer records, int firstRecord, int lastRecord) {
        int record = firstRecord;
        int loaded = 0;
        for (; record <= lastRecord; record += Records.getLength(records, record)) {
            loaded += buckets.getByte(getHomeBucket(hashRecord(records, record)));
        }
        prefetchSum += loaded;
        return record;
    }

    /**
     * Adds a record. It replaces one with the same id, so that reusing an id does not lengthen lookups.
     *
     * @return the replaced record, or {@link RecordTable#NOT_FOUND}
     */
    int put(PartBuffer records, int record) {
        long idHigh = Records.getIdHigh(records, record);
        long idLow = Records.getIdLow(records, record);
        long hash = KeyedHash.hashId(idHigh, idLow);
        int entry = findEntry(records, hash, idHigh, idLow);
        int replaced = entry < 0 ? RecordTable.NOT_FOUND : buckets.getInt(entry);
        buckets.putInt(entry < 0 ? addEntry(hash) : entry, record);
        return replaced;
    }

    /** Changes the offset of a record that has not moved yet, unless a later one has replaced it. */
    void move(PartBuffer records, int record, int newRecord) {
        int entry = findEntry(hashRecord(records, record), record);
        if (entry >= 0) {
            buckets.putInt(entry, newRecord);
        }
    }

    /** Removes a record, unless a later one has replaced it. */
    void remove(PartBuffer records, int record) {
        long hash = hashRecord(records, record);
        int entry = findEntry(hash, record);
        if (entry < 0) {
            return;
        }
        int entryBucket = entry & -BUCKET_BYTES;
        buckets.putByte(entryBucket + (entry - entryBucket - RECORDS_OFFSET) / Integer.BYTES, (byte) 0);
        for (int bucket = getHomeBucket(hash); bucket != entryBucket; bucket = getNext(bucket)) {
            buckets.addInt(bucket + OVERFLOW_COUNT_OFFSET, -1);
        }
    }

    private void startSplitting(PartBuffer records, SegmentAccess segment, int part) {
        int oldEnd = buckets.getLength() & -BUCKET_BYTES;
        // The first bucket will no longer follow the last one, so the entries that wrapped around must move.
        if (hasOverflowed(oldEnd - BUCKET_BYTES)) {
            takeEntries(records, 0, (homeBucket, bucket) -> homeBucket > bucket);
        }
        segment.resizeIndex(part, 2 * oldEnd + Integer.BYTES, buckets);
        buckets.putInt(2 * oldEnd, oldEnd);
        addTakenEntries(records);
    }

    private void splitBucket(PartBuffer records) {
        int splitBucket = getUnsplitEnd() - BUCKET_BYTES;
        takeEntries(records, splitBucket, (homeBucket, bucket) -> homeBucket == splitBucket);
        buckets.putInt(buckets.getLength() - Integer.BYTES, splitBucket);
        addTakenEntries(records);
    }

    /** Removes the selected entries of {@code firstBucket} and of the buckets that it overflows into. */
    private void takeEntries(PartBuffer records, int firstBucket, EntryFilter filter) {
        int bucket = firstBucket;
        do {
            long usedSlots = ~matchTag(bucket, 0) & ALL_SLOTS;
            int loaded = 0;
            for (long slots = usedSlots; slots != 0; slots &= slots - 1) {
                loaded += (int) Records.getIdLow(records, buckets.getInt(getEntry(bucket, slots)));
            }
            prefetchSum += loaded;
            for (long slots = usedSlots; slots != 0; slots &= slots - 1) {
                int record = buckets.getInt(getEntry(bucket, slots));
                if (filter.isSelected(getHomeBucket(hashRecord(records, record)), bucket)) {
                    takenRecords.addInt(record);
                }
            }
        } while (hasOverflowed(bucket) && (bucket = getNext(bucket)) != firstBucket);
        for (int index = 0; index < takenRecords.size(); index++) {
            remove(records, takenRecords.getInt(index));
        }
    }

    private void addTakenEntries(PartBuffer records) {
        while (!takenRecords.isEmpty()) {
            int record = takenRecords.popInt();
            buckets.putInt(addEntry(hashRecord(records, record)), record);
        }
    }

    private int getHomeBucket(long hash) {
        int bucket = getHomeBucket(hash, buckets.getLength());
        int oldBucket = (bucket >>> 1) & -BUCKET_BYTES;
        return oldBucket < getUnsplitEnd() ? oldBucket : bucket;
    }

    private int getUnsplitEnd() {
        return (buckets.getLength() & Integer.BYTES) == 0 ? 0 : buckets.getInt(buckets.getLength() - Integer.BYTES);
    }

    /** Returns the offset of the entry for an id, or -1. */
    private int findEntry(PartBuffer records, long hash, long idHigh, long idLow) {
        int homeBucket = getHomeBucket(hash);
        int bucket = homeBucket;
        do {
            for (long matches = matchTag(bucket, getTag(hash)); matches != 0; matches &= matches - 1) {
                int entry = getEntry(bucket, matches);
                if (Records.hasId(records, buckets.getInt(entry), idHigh, idLow)) {
                    return entry;
                }
            }
        } while (hasOverflowed(bucket) && (bucket = getNext(bucket)) != homeBucket);
        return -1;
    }

    /** Returns the offset of the entry for a record, or -1. It reads no record, since some may be moving. */
    private int findEntry(long hash, int record) {
        int homeBucket = getHomeBucket(hash);
        int bucket = homeBucket;
        do {
            for (long matches = matchTag(bucket, getTag(hash)); matches != 0; matches &= matches - 1) {
                int entry = getEntry(bucket, matches);
                if (buckets.getInt(entry) == record) {
                    return entry;
                }
            }
        } while (hasOverflowed(bucket) && (bucket = getNext(bucket)) != homeBucket);
        return -1;
    }

    private int addEntry(long hash) {
        for (int bucket = getHomeBucket(hash); ; bucket = getNext(bucket)) {
            long freeSlots = matchTag(bucket, 0);
            if (freeSlots != 0) {
                buckets.putByte(bucket + getFirstSlot(freeSlots), (byte) getTag(hash));
                return getEntry(bucket, freeSlots);
            }
            buckets.addInt(bucket + OVERFLOW_COUNT_OFFSET, 1);
        }
    }

    /** Returns a bit for each slot with {@code tag}: bit 7 of byte i for slot i, and bit 3 for slot 8 + i. */
    private long matchTag(int bucket, int tag) {
        long pattern = tag * LOW_BITS;
        return findZeroBytes(buckets.getLong(bucket) ^ pattern)
                | (findZeroBytes(buckets.getLong(bucket + Long.BYTES) ^ pattern) & 0xFFFF_FFFFL) >>> 4;
    }

    private boolean hasOverflowed(int bucket) {
        return buckets.getInt(bucket + OVERFLOW_COUNT_OFFSET) != 0;
    }

    private int getNext(int bucket) {
        return bucket + 2 * BUCKET_BYTES > buckets.getLength() ? 0 : bucket + BUCKET_BYTES;
    }

    private static long findZeroBytes(long word) {
        return ~(((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | word | LOW_SEVEN_BITS);
    }

    private static int getFirstSlot(long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        return (bit >>> 3) + ((~bit & 4) << 1);
    }

    private static int getEntry(int bucket, long matches) {
        return bucket + RECORDS_OFFSET + getFirstSlot(matches) * Integer.BYTES;
    }

    private static int getTag(long hash) {
        return 1 + ((((int) hash & 0xFFFF) * 255) >>> 16);
    }

    private static long hashRecord(PartBuffer records, int record) {
        return KeyedHash.hashId(Records.getIdHigh(records, record), Records.getIdLow(records, record));
    }
}
