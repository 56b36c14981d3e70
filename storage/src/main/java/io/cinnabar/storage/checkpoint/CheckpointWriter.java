package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds one checkpoint. Thread-safe, but one thread at a time writes a given partition. Methods that do I/O throw
 * {@link StorageException}, as for a full disk. Once the writer is closed, every call does nothing.
 */
public final class CheckpointWriter implements AutoCloseable {
    private final CheckpointStore store;
    private final Checkpoint base;
    private final LogPoint point;
    private final int formatVersion;
    private final FileAppender appender;

    // Guarded by this.
    private final Map<Integer, List<StoredImage.Chunk>> openChains = new HashMap<>();
    private final List<StoredImage> images;
    private final BitSet finishedPartitions = new BitSet();
    private final List<DataFile> retainedFiles = new ArrayList<>();
    private List<DetailsRun> runs = List.of();

    private boolean isClosed;

    CheckpointWriter(CheckpointStore store, Checkpoint base, LogPoint point, int formatVersion, FileAppender appender) {
        if (base.getPoint().index() > point.index()) {
            throw new IllegalArgumentException("the base at %s is after point=%s".formatted(base.getPoint(), point));
        }
        this.store = store;
        this.base = base.retain();
        this.point = point;
        this.formatVersion = formatVersion;
        this.appender = appender;
        this.images = new ArrayList<>(base.getManifest().images());
    }

    public LogPoint getPoint() {
        return point;
    }

    /** Starts a partition, or starts it over: as the base's chain if {@code isDelta}, and otherwise as no chunks. */
    public synchronized void begin(int partitionNumber, boolean isDelta) {
        openChains.put(
                partitionNumber,
                new ArrayList<>(isDelta ? base.getImage(partitionNumber).chunks() : List.of()));
    }

    /** Writes a chunk of the partition's lines at this writer's point, with blocking I/O. Ignores an empty one. */
    public void addChunk(int partitionNumber, byte[] array, int offset, int byteCount) {
        if (byteCount == 0 || isClosed()) {
            return;
        }
        Extent extent = appender.append(array, offset, byteCount);
        synchronized (this) {
            if (!isClosed) {
                retainedFiles.add(extent.file());
                getOpenChain(partitionNumber).add(new StoredImage.Chunk(point.index(), extent));

                return;
            }
        }
        extent.file().release();
    }

    /** Ends a partition whose chunks give an image of {@code length} and {@code hash}. */
    public synchronized void finish(int partitionNumber, int length, long hash) {
        images.set(partitionNumber, new StoredImage(point.index(), length, hash, getOpenChain(partitionNumber)));
        openChains.remove(partitionNumber);
        finishedPartitions.set(partitionNumber);
    }

    /** Finishes every partition as it is in the base, which must be at this writer's point. */
    public synchronized void keepImages() {
        finishedPartitions.set(0, Checkpoint.PARTITION_COUNT);
    }

    /** Returns the images written so far, as the base of a later checkpoint. This writer must be open. */
    public synchronized Checkpoint acquireImages() {
        return new Checkpoint(new Manifest(point, formatVersion, 0, 0, List.copyOf(images), List.of()));
    }

    /** Replaces the details by runs with ascending ids up to the stored point's position, and retains their files. */
    public synchronized void setDetails(List<DetailsRun> newRuns) {
        if (!isClosed) {
            newRuns.forEach(run -> run.getFile().retain());
            releaseRuns();
            runs = List.copyOf(newRuns);
        }
    }

    /**
     * Durably stores the finished partitions, the base's others, and the details, for {@link
     * CheckpointStore#acquireBase}. Blocks.
     *
     * @param detailsPoint this writer's point or a later one; a run may lack the details that were released by then
     */
    public void saveProgress(LogPoint detailsPoint) {
        publish(CheckpointStore.PROGRESS_NAME, detailsPoint, 0, base.getCompletePosition());
    }

    /**
     * Durably replaces the stored checkpoint, and closes this writer. Every partition must be finished, and the details
     * complete. Blocks. Returns false if the writer was closed, or the stored checkpoint is newer.
     */
    public boolean commit(long digest) {
        synchronized (this) {
            if (!isClosed && finishedPartitions.cardinality() < Checkpoint.PARTITION_COUNT) {
                throw new IllegalStateException(
                        "partitionNumber=%d is not finished".formatted(finishedPartitions.nextClearBit(0)));
            }
        }
        try {
            return publish(CheckpointStore.MANIFEST_NAME, point, digest, point.position());
        } finally {
            close();
        }
    }

    /** Deletes, in the background, the files that no stored manifest lists. Does no I/O. */
    @Override
    public void close() {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        appender.close();
        retainedFiles.forEach(DataFile::release);
        releaseRuns();
        base.close();
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    private synchronized void releaseRuns() {
        runs.forEach(run -> run.getFile().release());
    }

    private boolean publish(String name, LogPoint storedPoint, long digest, long completePosition) {
        Checkpoint checkpoint;
        synchronized (this) {
            if (isClosed) {
                return false;
            }
            checkpoint = new Checkpoint(
                    new Manifest(storedPoint, formatVersion, digest, completePosition, List.copyOf(images), runs));
        }
        try (checkpoint) {
            checkpoint.getManifest().forEachExtent(Extent::sync);
            return store.publish(this, name, checkpoint);
        }
    }

    private List<StoredImage.Chunk> getOpenChain(int partitionNumber) {
        List<StoredImage.Chunk> chain = openChains.get(partitionNumber);
        if (chain == null) {
            throw new IllegalStateException("partitionNumber=%d has not begun".formatted(partitionNumber));
        }
        return chain;
    }
}
