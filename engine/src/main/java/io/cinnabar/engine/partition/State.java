package io.cinnabar.engine.partition;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** The partitions of one engine, and the lifetime that makes closing safe while tasks still run. Thread-safe. */
public final class State implements AutoCloseable {
    private static final int CLOSED_FLAG = Integer.MIN_VALUE;

    private final RetailerUsage retailerUsage = new RetailerUsage();
    private final Partition[] partitions = new Partition[Partition.COUNT];
    private final AtomicInteger userCount = new AtomicInteger();

    public State() {
        this(Partition::new);
    }

    private State(IntFunction<Partition> partitionsByNumber) {
        Arrays.setAll(partitions, partitionsByNumber);
    }

    /** Returns a view in which every key leads to {@code partition}. The caller closes the partition, not the view. */
    public static State createAliased(Partition partition) {
        return new State(_ -> partition);
    }

    public Partition getPartition(int partitionNumber) {
        return partitions[partitionNumber];
    }

    /** Returns a new view of the segment of {@code key}, for a caller that owns its partition. */
    public Segment getSegment(long key) {
        return createView().bind(Partition.getNumber(key), key);
    }

    /** Returns a new view of a partition's shared segment, for a caller that owns the partition. */
    public Segment getSharedSegment(int partitionNumber) {
        return createView().bindShared(partitionNumber);
    }

    public int getSegmentCount() {
        int segmentCount = 0;
        for (Partition partition : partitions) {
            segmentCount += partition.getSegmentCount();
        }
        return segmentCount;
    }

    public RetailerUsage getRetailerUsage() {
        return retailerUsage;
    }

    /** Takes no lock, so the sums are approximate while requests run. */
    public MemoryUsage getUsage(long detailsBytes) {
        long usedBytes = 0;
        long freeBytes = 0;
        long indexBytes = 0;
        long allocatedBytes = 0;
        long undoBytes = 0;
        long opaqueIdBytes = 0;
        for (Partition partition : partitions) {
            int imageUsedBytes = partition.getImage().getUsedBytes();
            usedBytes += imageUsedBytes;
            freeBytes += Math.max(0, partition.getImage().getLength() - imageUsedBytes);
            indexBytes += partition.getIndexBytes();
            allocatedBytes += partition.getImage().getAllocatedBytes();
            undoBytes += partition.getImage().getUndoBytes();
            opaqueIdBytes += partition.getOpaqueIdBytes();
        }
        return new MemoryUsage(
                usedBytes,
                detailsBytes,
                indexBytes,
                undoBytes,
                allocatedBytes + indexBytes + undoBytes,
                freeBytes,
                opaqueIdBytes);
    }

    /** Returns the space of each partition, as approximate as {@link #getUsage}. */
    public List<ImageSpace> listImageSpace() {
        return Arrays.stream(partitions)
                .map(Partition::getImage)
                .map(image -> new ImageSpace(image.getLength(), image.getRecordRoomBytes(), image.getResultRoomBytes()))
                .toList();
    }

    /** Touches the memory that the images will grow into next. It may block for milliseconds. */
    public void prefault() {
        if (enter()) {
            try {
                for (Partition partition : partitions) {
                    partition.getImage().prefault();
                }
            } finally {
                exit();
            }
        }
    }

    /** Keeps the memory valid until {@link #exit}. Returns false, and needs no exit, once closed. */
    public boolean enter() {
        return userCount.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }

    public void exit() {
        if (userCount.decrementAndGet() == CLOSED_FLAG) {
            free();
        }
    }

    public boolean isClosed() {
        return userCount.get() < 0;
    }

    /** Frees the memory now, or else at the last {@link #exit}. */
    @Override
    public void close() {
        if (userCount.getAndUpdate(count -> count | CLOSED_FLAG) == 0) {
            free();
        }
    }

    Segment createView() {
        return new Segment(partitions);
    }

    private void free() {
        for (Partition partition : partitions) {
            partition.close();
        }
    }
}
