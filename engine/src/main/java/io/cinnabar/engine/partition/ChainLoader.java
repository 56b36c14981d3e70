package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.StoredImage;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored images into the partitions of one state, with blocking I/O. Both a replay and a transfer start from the
 * local checkpoint, so it can be preloaded while the replica still connects to its peers. Thread-safe.
 */
public final class ChainLoader {
    private final State state;
    private final Slot[] slots = new Slot[Partition.COUNT];
    private final AtomicInteger nextPreloadNumber = new AtomicInteger();
    private final Queue<ByteWriter> idleBuffers = new ConcurrentLinkedQueue<>();

    /** Its monitor is held while its partition is written. */
    private static final class Slot {
        @Nullable
        StoredImage preloadedImage;

        boolean isClaimed;
    }

    public ChainLoader(State state) {
        this.state = state;
        Arrays.setAll(slots, _ -> new Slot());
    }

    /**
     * Replaces the content of {@code target} by the chunks of {@code image}, followed by zeros up to {@code length}.
     *
     * @throws DamagedFileException if a chunk is damaged
     * @throws DamagedStateException if a chunk does not fit the length
     */
    public static void readChain(StoredImage image, int length, Partition target, ByteWriter buffer) {
        target.beginLoad(length);
        for (StoredImage.Chunk chunk : image.chunks()) {
            chunk.extent().read(buffer);
            target.getImage().loadLines(chunk.index(), buffer.getArray(), 0, buffer.getLength());
        }
    }

    /** Reads the images of {@code checkpoint} with {@code taskCount} tasks, until {@link #stopPreloading}. */
    public void startPreloading(Checkpoint checkpoint, int taskCount, Executor background) {
        for (int task = 0; task < taskCount; task++) {
            Checkpoint retained = checkpoint.retain();
            background.execute(() -> preloadNext(retained, background));
        }
    }

    public void stopPreloading() {
        nextPreloadNumber.set(Partition.COUNT);
    }

    /** Is {@link #readChain}, without I/O if that image was preloaded. The caller has entered the state. */
    void load(int partitionNumber, StoredImage image, int length) {
        Slot slot = slots[partitionNumber];
        synchronized (slot) {
            boolean isPreloaded = image.equals(slot.preloadedImage);
            slot.preloadedImage = null;
            slot.isClaimed = true;
            if (isPreloaded) {
                state.getPartition(partitionNumber).getImage().extendLoad(length);
            } else {
                readWithIdleBuffer(partitionNumber, image, length);
            }
        }
    }

    void releaseBuffers() {
        idleBuffers.clear();
    }

    private void preloadNext(Checkpoint checkpoint, Executor background) {
        int partitionNumber = nextPreloadNumber.getAndIncrement();
        if (partitionNumber >= Partition.COUNT || !state.enter()) {
            checkpoint.close();
            return;
        }
        Slot slot = slots[partitionNumber];
        StoredImage image = checkpoint.getImage(partitionNumber);
        try {
            synchronized (slot) {
                if (!slot.isClaimed) {
                    readWithIdleBuffer(partitionNumber, image, image.length());
                    slot.preloadedImage = image;
                }
            }
        } catch (DamagedStateException | StorageException e) {
            // A load that needs this image meets the failure again, and reports it.
        } finally {
            state.exit();
        }
        background.execute(() -> preloadNext(checkpoint, background));
    }

    private void readWithIdleBuffer(int partitionNumber, StoredImage image, int length) {
        ByteWriter buffer = Objects.requireNonNullElseGet(idleBuffers.poll(), ByteWriter::new);
        try {
            readChain(image, length, state.getPartition(partitionNumber), buffer);
        } finally {
            idleBuffers.add(buffer);
        }
    }
}
