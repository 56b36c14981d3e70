package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.LineChunks;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DataFile;
import io.cinnabar.storage.checkpoint.StoredImage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Writes the images of a snapshot into a checkpoint, a chunk at a time. Used by one thread at a time.
 *
 * <p>The partitions with the oldest chains are written whole, and the others as deltas, with equal bytes of each kind.
 * So files become unused in the order in which they were written, and all chains together stay near twice the images.
 */
public final class ImageWriter {
    /** What a chunk costs besides its bytes: padding, a row in the manifest, and a read of its own when loading. */
    private static final int CHUNK_OVERHEAD_BYTES = 16 << 10;

    /** Each checkpoint of a purge rewrites this fraction of the images. */
    private static final int PURGE_DIVISOR = 8;

    private final Snapshot snapshot;
    private final Checkpoint base;
    private final CheckpointWriter writer;
    private final int chunkBytes;
    private final IntConsumer finishListener;
    private final ByteWriter chunk = new ByteWriter();

    /** The partitions that have not begun, the oldest chain first. */
    private final ArrayDeque<Integer> remaining;

    /** The bytes of deltas minus those of whole images. */
    private long creditBytes;

    private int partitionNumber;
    private long baseIndex;
    private int nextLine = ImageVersion.END;
    private long writtenHash;

    /** Passes each finished partition to {@code finishListener}. {@code base} must be that of {@code writer}. */
    ImageWriter(
            Snapshot snapshot, Checkpoint base, CheckpointWriter writer, int chunkBytes, IntConsumer finishListener) {
        this.snapshot = snapshot;
        this.base = base;
        this.writer = writer;
        this.chunkBytes = chunkBytes;
        this.finishListener = finishListener;
        List<Integer> order = new ArrayList<>();
        for (int number = 0; number < Partition.COUNT; number++) {
            order.add(number);
            if (base.getImage(number).usesFile(DataFile::isExpired)) {
                creditBytes = base.getImageBytes() / PURGE_DIVISOR;
            }
        }
        order.sort(Comparator.comparingLong(this::getChainStartIndex));
        remaining = new ArrayDeque<>(order);
    }

    /**
     * Stores whole images and their details as the checkpoint at {@code point}, with blocking I/O and no pacing. Returns
     * false if the stored checkpoint is newer. The snapshot's own point is ignored.
     */
    public static boolean writeCheckpoint(
            CheckpointStore store, LogPoint point, Snapshot snapshot, FileDetailsStore details) {
        try (Checkpoint base = Checkpoint.createEmpty();
                CheckpointWriter writer = store.createWriter(base, point, snapshot.getFormatVersion())) {
            return writeChanges(store, base, writer, snapshot, details);
        }
    }

    /** Is {@link #writeCheckpoint} for the lines that changed since {@code base}, which must be that of {@code writer}. */
    public static boolean writeChanges(
            CheckpointStore store,
            Checkpoint base,
            CheckpointWriter writer,
            Snapshot snapshot,
            FileDetailsStore details) {
        ImageWriter images =
                new ImageWriter(snapshot, base, writer, store.getSettings().chunkBytes(), _ -> {});
        while (!images.isFinished()) {
            images.runStep(/* prefersDeltas= */ base.getPoint().index() > 0);
        }
        details.addTo(writer);
        return writer.commit(snapshot.getDigest());
    }

    boolean isFinished() {
        return remaining.isEmpty() && nextLine == ImageVersion.END;
    }

    /** Returns the share of the partitions that have begun. */
    double getProgress() {
        return 1 - (double) remaining.size() / Partition.COUNT;
    }

    /**
     * Writes the next chunk that is not empty, and returns its bytes.
     *
     * @param prefersDeltas whether an image is written whole only if its chain is unusable or too long
     * @throws DamagedStateException if a whole image in memory does not have its hash
     */
    int runStep(boolean prefersDeltas) {
        chunk.truncate(0);
        while (chunk.getLength() == 0 && !isFinished()) {
            if (nextLine == ImageVersion.END) {
                beginPartition(prefersDeltas);
            }
            writeChunk(snapshot.getVersion(partitionNumber));
        }
        return chunk.getLength();
    }

    private void beginPartition(boolean prefersDeltas) {
        boolean isDue = creditBytes >= 0 && !prefersDeltas;
        partitionNumber = isDue ? remaining.removeFirst() : remaining.removeLast();
        StoredImage stored = base.getImage(partitionNumber);
        boolean isDelta = !isDue
                && !stored.chunks().isEmpty()
                && stored.length() <= snapshot.getVersion(partitionNumber).getLength()
                && !stored.usesFile(DataFile::isDamaged)
                && !(prefersDeltas && stored.isChainTooLong());
        writer.begin(partitionNumber, isDelta);
        baseIndex = isDelta ? stored.index() : ImageVersion.NO_BASE;
        nextLine = 0;
        writtenHash = 0;
    }

    private void writeChunk(ImageVersion version) {
        nextLine = version.copyLines(baseIndex, nextLine, chunkBytes, chunk);
        int byteCount = chunk.getLength();
        writer.addChunk(partitionNumber, chunk.getArray(), 0, byteCount);
        if (baseIndex == ImageVersion.NO_BASE) {
            writtenHash += LineChunks.hashLines(chunk.getArray(), 0, byteCount);
            creditBytes -= byteCount;
        } else if (byteCount > 0) {
            creditBytes += byteCount + CHUNK_OVERHEAD_BYTES;
        }
        if (nextLine == ImageVersion.END) {
            if (baseIndex == ImageVersion.NO_BASE && writtenHash != version.getHash()) {
                throw new DamagedStateException("partitionNumber=%d has hash=%x in memory, expected %x"
                        .formatted(partitionNumber, writtenHash, version.getHash()));
            }
            writer.finish(partitionNumber, version.getLength(), version.getHash());
            finishListener.accept(partitionNumber);
        }
    }

    private long getChainStartIndex(int number) {
        List<StoredImage.Chunk> chunks = base.getImage(number).chunks();
        return chunks.isEmpty() ? ImageVersion.NO_BASE : chunks.getFirst().index();
    }
}
