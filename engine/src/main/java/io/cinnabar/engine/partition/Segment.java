package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.Image;

/**
 * What one key owns: a root block in its partition's image, and the blocks that the root refers to. A segment without
 * a root does not exist. This is a view, valid during the call that received it.
 *
 * <p>A segment may have indexes: bytes that the state machine derives from it, and that reads may write too. They are
 * not state, so a loaded segment has none, and no reply or stored byte may depend on them.
 */
public final class Segment {
    public static final int INDEX_COUNT = SegmentMap.INDEX_COUNT;

    // Binding stores no reference, which would cost a garbage collector barrier.
    private final Partition[] partitions;
    private int partitionNumber;
    private long key;
    private boolean isShared;
    private long entry;
    private int mapVersion;

    Segment(Partition[] partitions) {
        this.partitions = partitions;
    }

    public long getKey() {
        return key;
    }

    public int getPartitionNumber() {
        return partitionNumber;
    }

    public Image getImage() {
        return partitions[partitionNumber].getImage();
    }

    /** Returns the offset of the root block, or {@link Image#NULL}. */
    public int getRoot() {
        return SegmentMap.getRoot(getEntry());
    }

    /**
     * Creates the segment or moves its root. {@link Image#NULL} removes it with its indexes. The caller allocates and
     * frees all blocks.
     */
    public void setRoot(int root) {
        if (isShared) {
            partitions[partitionNumber].setSharedRoot(root);
        } else {
            partitions[partitionNumber].setRoot(key, root);
        }
    }

    /** Points {@code view} at an index, until that is resized. */
    public void wrapIndex(int indexNumber, IndexBuffer view) {
        SegmentMap.wrapIndex(getEntry(), indexNumber, view);
    }

    /**
     * Gives an index of an existing segment {@code byteCount} bytes, rounded up to whole lines or from 128 MiB to whole
     * KiB, and wraps it. The first {@code keptBytes} keep their content, and the others are zero. A count of 0 frees it.
     */
    public void resizeIndex(int indexNumber, int byteCount, int keptBytes, IndexBuffer view) {
        if (getRoot() == Image.NULL) {
            throw new IllegalStateException("segmentKey=%x does not exist, and cannot have an index".formatted(key));
        }
        getMap().resizeIndex(getEntry(), indexNumber, byteCount, keptBytes);
        wrapIndex(indexNumber, view);
    }

    /** Marks an index that is rarely needed. A partition has one such, so this frees that of any other segment. */
    public void markIndexTemporary(int indexNumber) {
        partitions[partitionNumber].replaceTemporaryIndex(key, indexNumber);
    }

    /** Reverses {@link #markIndexTemporary}, if the index has that mark. */
    public void markIndexPermanent(int indexNumber) {
        partitions[partitionNumber].unmarkTemporaryIndex(key, indexNumber);
    }

    Segment bind(int newPartitionNumber, long newKey) {
        partitionNumber = newPartitionNumber;
        key = newKey;
        isShared = false;
        entry = 0;
        return this;
    }

    Segment bindShared(int newPartitionNumber) {
        bind(newPartitionNumber, 0);
        isShared = true;
        return this;
    }

    /** Looks the key up again if any view of the partition has added or removed a segment. */
    private long getEntry() {
        SegmentMap map = getMap();
        if (entry == 0 || mapVersion != map.getVersion()) {
            entry = isShared ? map.getSharedEntry() : map.findEntry(key);
            mapVersion = map.getVersion();
        }
        return entry;
    }

    private SegmentMap getMap() {
        return partitions[partitionNumber].getMap();
    }
}
