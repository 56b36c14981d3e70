package io.cinnabar.engine.table;

import io.cinnabar.engine.PartBuffer;

/**
 * A flyweight map from an id to the latest record with it, in a part's index. A bucket is one cache line, so a lookup
 * usually reads one line and takes no unpredictable branch:
 *
 * <pre>
 *  0  12 x u8   tags: 8 bits of the hash, or 0 for a free slot
 * 12  i32       count of the entries that passed this bucket because it was full
 * 16  12 x i32  records
 * </pre>
 */
final class RecordIndex {
    static final int BUCKET_BYTES = 64;

    private static final int OVERFLOW_COUNT_OFFSET = 12;
    private static final int RECORDS_OFFSET = 16;
    private static final int INITIAL_BUCKET_LOAD = 6;
    private static final int MAX_BUCKET_LOAD = 10;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_SEVEN_BITS = 0x7F * LOW_BITS;

    /** Empty if the table has no index. */
    final PartBuffer buckets = new PartBuffer();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int prefetchSum;

    static int chooseLength(int recordCount) {
        return (recordCount / INITIAL_BUCKET_LOAD + 1) * BUCKET_BYTES;
    }

    /** Returns the offset of the first bucket that may have {@code hash}, in an index of {@code length} bytes. */
    static int getHomeBucket(long hash, int length) {
        return (int) (((hash >>> Integer.SIZE) * length) >>> Integer.SIZE) & -BUCKET_BYTES;
    }

    boolean exists() {
        return buckets.getLength() != 0;
    }

    boolean hasRoomFor(int recordCount) {
        return recordCount <= buckets.getLength() / BUCKET_BYTES * MAX_BUCKET_LOAD;
    }

    boolean isOversizedFor(int recordCount) {
        return buckets.getLength() > 3 * chooseLength(recordCount);
    }

    /** Returns the record with the id, or {@link RecordTable#NOT_FOUND}. */
    int find(PartBuffer records, long idHigh, long idLow) {
        int entry = findEntry(records, KeyedHash.hashId(idHigh, idLow), idHigh, idLow);
        return entry < 0 ? RecordTable.NOT_FOUND : buckets.getInt(entry);
    }

    /** For prefetching: returns the record that a lookup compares first, or {@link RecordTable#NOT_FOUND}. */
    int findCandidate(long hash) {
        int bucket = getHomeBucket(hash, buckets.getLength());
        long matches = matchTag(bucket, getTag(hash));
        return matches == 0 ? RecordTable.NOT_FOUND : buckets.getInt(getEntry(bucket, matches));
    }

    /** Loads the home buckets of adjacent records up to {@code lastRecord}, and returns the record after them. */
    int prefetchBuckets(PartBuffer records, int firstRecord, int lastRecord) {
        int record = firstRecord;
        int loaded = 0;
        for (; record <= lastRecord; record += Records.getLength(records, record)) {
            loaded += buckets.getByte(getHomeBucket(hashRecord(records, record), buckets.getLength()));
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
        for (int bucket = getHomeBucket(hash, buckets.getLength()); bucket != entryBucket; bucket = getNext(bucket)) {
            buckets.addInt(bucket + OVERFLOW_COUNT_OFFSET, -1);
        }
    }

    /** Returns the offset of the entry for an id, or -1. */
    private int findEntry(PartBuffer records, long hash, long idHigh, long idLow) {
        int homeBucket = getHomeBucket(hash, buckets.getLength());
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
        int homeBucket = getHomeBucket(hash, buckets.getLength());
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
        for (int bucket = getHomeBucket(hash, buckets.getLength()); ; bucket = getNext(bucket)) {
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
        return bucket + BUCKET_BYTES == buckets.getLength() ? 0 : bucket + BUCKET_BYTES;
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
