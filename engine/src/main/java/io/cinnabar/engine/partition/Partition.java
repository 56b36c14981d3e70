package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.protocol.Hashes;
import java.util.function.Consumer;

/**
 * The segments whose keys have the same low bits, in one image. It is the unit of conflicts, checkpoints and transfers.
 * One thread at a time owns it.
 *
 * <pre>
 * header  i32 offset of the table, i32 its capacity in rows, i32 segment count, i32 root of the shared segment,
 *         i64 sum of the hashes of the details that commands have stored, 8 bytes of the {@link NameTable},
 *         i64 the state machine's
 * row     i64 key, i32 root, 4 bytes of padding
 * </pre>
 */
public final class Partition implements AutoCloseable {
    public static final int COUNT = 256;

    /** A word of the header that belongs to the state machine. */
    public static final int APPLICATION_WORD_OFFSET = 32;

    private static final int TABLE_OFFSET = 0;
    private static final int CAPACITY_OFFSET = 4;
    private static final int COUNT_OFFSET = 8;
    private static final int SHARED_ROOT_OFFSET = 12;
    private static final int DETAILS_HASH_OFFSET = 16;
    private static final int ROW_BYTES = 16;
    private static final int ROW_ROOT_OFFSET = 8;

    private final Image image = new Image();
    private final SegmentMap map;
    private int segmentCount;

    // See Segment#markIndexTemporary. The number is negative if there is none.
    private long temporaryIndexKey;
    private int temporaryIndexNumber = -1;

    /** As of the last sweep on this replica. It is not part of the state. */
    private volatile long opaqueIdBytes;

    /** @param heapKey spreads the indexes of partitions over the locks of the native heap */
    public Partition(int heapKey) {
        map = new SegmentMap(Hashes.mixBits(heapKey));
    }

    /** Returns the number of the partition that has {@code key}. */
    public static int getNumber(long key) {
        return (int) key & (COUNT - 1);
    }

    public Image getImage() {
        return image;
    }

    /** Thread-safe, and then possibly outdated. */
    public int getSegmentCount() {
        return segmentCount;
    }

    /** Thread-safe, and then possibly outdated. */
    public long getIndexBytes() {
        return map.getAllocatedBytes();
    }

    long getOpaqueIdBytes() {
        return opaqueIdBytes;
    }

    void setOpaqueIdBytes(long byteCount) {
        opaqueIdBytes = byteCount;
    }

    /** Returns the key of the segment in {@code row}. Removing a segment moves the one in the last row to its row. */
    public long getKey(int row) {
        return image.getLong(locateRow(row));
    }

    /** Passes each segment but the shared one, by row. {@code consumer} must not add or remove any. */
    public void forEachSegment(Consumer<Segment> consumer) {
        Segment segment = new Segment(new Partition[] {this});
        for (int row = 0; row < segmentCount; row++) {
            consumer.accept(segment.bind(0, getKey(row)));
        }
    }

    /** Returns a new view of the shared segment. */
    public Segment getSharedSegment() {
        return new Segment(new Partition[] {this}).bindShared(0);
    }

    /** Starts to replace the content. Lines follow through {@link Image#loadLines}. */
    public void beginLoad(int imageLength) {
        map.clear();
        segmentCount = 0;
        image.setWritable(true);
        image.beginLoad(imageLength);
    }

    /** Ends a load. Throws {@link DamagedStateException} if the lines do not have {@code expectedHash}. */
    public void endLoad(long index, long expectedHash) {
        long hash = image.endLoad(index);
        if (hash != expectedHash) {
            throw new DamagedStateException("an image of length=%d at index=%d has hash=%x, expected %x"
                    .formatted(image.getLength(), index, hash, expectedHash));
        }
        if (image.getLength() > 0) {
            segmentCount = image.getInt(COUNT_OFFSET);
            SegmentMap.setRoot(map.getSharedEntry(), image.getInt(SHARED_ROOT_OFFSET));
            for (int row = 0; row < segmentCount; row++) {
                map.insert(getKey(row), image.getInt(locateRow(row) + ROW_ROOT_OFFSET), row);
            }
        }
    }

    /** Replaces the content by a verified copy of {@code version}. */
    public void load(ImageVersion version) {
        beginLoad(version.getLength());
        version.copyTo(image);
        endLoad(version.getIndex(), version.getHash());
    }

    @Override
    public void close() {
        map.clear();
        image.close();
        segmentCount = 0;
    }

    SegmentMap getMap() {
        return map;
    }

    void replaceTemporaryIndex(long key, int indexNumber) {
        if (temporaryIndexNumber >= 0 && temporaryIndexKey != key) {
            long entry = map.findEntry(temporaryIndexKey);
            if (SegmentMap.getRoot(entry) != Image.NULL) {
                map.resizeIndex(entry, temporaryIndexNumber, 0, 0);
            }
        }
        temporaryIndexKey = key;
        temporaryIndexNumber = indexNumber;
    }

    void unmarkTemporaryIndex(long key, int indexNumber) {
        if (temporaryIndexKey == key && temporaryIndexNumber == indexNumber) {
            temporaryIndexNumber = -1;
        }
    }

    /** Makes the digest depend on the content of details, which are outside the image. */
    void addDetailsHash(long id, int checksum) {
        image.createHeader();
        image.putLong(DETAILS_HASH_OFFSET, image.getLong(DETAILS_HASH_OFFSET) + Hashes.hashId(id, checksum));
    }

    void setSharedRoot(int root) {
        image.putInt(SHARED_ROOT_OFFSET, root);
        if (root == Image.NULL) {
            map.freeIndexes(map.getSharedEntry());
        }
        SegmentMap.setRoot(map.getSharedEntry(), root);
    }

    void setRoot(long key, int root) {
        long entry = map.findEntry(key);
        boolean exists = SegmentMap.getRoot(entry) != Image.NULL;
        if (exists && root != Image.NULL) {
            writeRow(SegmentMap.getRow(entry), key, root);
            SegmentMap.setRoot(entry, root);
        } else if (exists) {
            removeSegment(entry);
        } else if (root != Image.NULL) {
            addSegment(key, root);
        }
    }

    private void addSegment(long key, int root) {
        int capacity = image.getInt(CAPACITY_OFFSET);
        if (segmentCount == capacity) {
            int newCapacity = Math.max(Image.LINE_BYTES / ROW_BYTES, 2 * capacity);
            int table = image.allocate(newCapacity * ROW_BYTES);
            if (capacity > 0) {
                image.moveBytes(locateRow(0), table, capacity * ROW_BYTES);
                image.free(locateRow(0), capacity * ROW_BYTES);
            }
            image.putInt(TABLE_OFFSET, table);
            image.putInt(CAPACITY_OFFSET, newCapacity);
        }
        writeRow(segmentCount, key, root);
        map.insert(key, root, segmentCount);
        image.putInt(COUNT_OFFSET, ++segmentCount);
    }

    private void removeSegment(long entry) {
        int row = SegmentMap.getRow(entry);
        image.putInt(COUNT_OFFSET, segmentCount - 1);
        image.moveBytes(locateRow(--segmentCount), locateRow(row), ROW_BYTES);
        SegmentMap.setRow(map.findEntry(getKey(row)), row);
        map.remove(entry);
    }

    private void writeRow(int row, long key, int root) {
        image.putLong(locateRow(row), key);
        image.putInt(locateRow(row) + ROW_ROOT_OFFSET, root);
    }

    private int locateRow(int row) {
        return image.getInt(TABLE_OFFSET) + row * ROW_BYTES;
    }
}
