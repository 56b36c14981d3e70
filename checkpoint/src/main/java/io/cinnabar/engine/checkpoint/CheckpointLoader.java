package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.partition.ChainLoader;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Digests;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoredImage;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Loads the images of a checkpoint into an engine that is already running, with several background tasks, and then lets
 * go of the checkpoint. Thread-safe.
 */
public final class CheckpointLoader implements AutoCloseable {
    private final Checkpoint checkpoint;
    private final CheckpointSettings settings;
    private final Executor core;
    private final Executor background;
    private final Consumer<DamagedFileException> damageListener;
    private final LongAdder loadedBytes = new LongAdder();
    private final long totalBytes;

    // Guarded by this.
    private final ArrayDeque<Integer> demanded = new ArrayDeque<>();
    private final BitSet unclaimed = new BitSet();
    private final BitSet undemanded = new BitSet();
    private boolean isClosed;

    /** The bytes that have been read so far, and that are to be read in all. */
    public record Progress(long loadedBytes, long totalBytes) {}

    /**
     * Holds its own reference to {@code checkpoint}, and does no I/O yet.
     *
     * @param damageListener called at most once, on core; loading has then stopped and the engine must be replaced
     */
    public CheckpointLoader(
            Checkpoint checkpoint,
            CheckpointSettings settings,
            Executor core,
            Executor background,
            Consumer<DamagedFileException> damageListener) {
        this.checkpoint = checkpoint.retain();
        this.settings = settings;
        this.core = core;
        this.background = background;
        this.damageListener = damageListener;
        unclaimed.set(0, Partition.COUNT);
        undemanded.set(0, Partition.COUNT);
        long byteCount = 0;
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            byteCount += checkpoint.getImage(partitionNumber).getChainBytes();
        }
        totalBytes = byteCount;
    }

    /**
     * Replaces the content of {@code target} by a verified image, with blocking I/O into {@code buffer}.
     *
     * @throws DamagedFileException if its chain is damaged
     */
    public static void loadPartition(StoredImage image, Partition target, ByteWriter buffer) {
        try {
            ChainLoader.readChain(image, image.length(), target, buffer);
            target.endLoad(image.index(), image.hash());
        } catch (DamagedStateException e) {
            throw reportWrongChain(image, e);
        }
    }

    /** Passes the details that the stored images refer to. Blocks, and throws as {@link #loadPartition} does. */
    public static void listDetails(Checkpoint checkpoint, StateMachine stateMachine, DetailsConsumer consumer) {
        ByteWriter buffer = new ByteWriter();
        try (Partition scratch = new Partition(0)) {
            for (int number = 0; number < Partition.COUNT; number++) {
                loadPartition(checkpoint.getImage(number), scratch, buffer);
                scratch.forEachSegment(segment -> stateMachine.listDetails(segment, consumer));
            }
        }
    }

    /** Throws {@link DamagedFileException} unless the hashes of the images give the checkpoint's digest. */
    static void verifyDigest(Checkpoint checkpoint) {
        long digest = 0;
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            StoredImage image = checkpoint.getImage(partitionNumber);
            digest = Digests.addImage(digest, partitionNumber, image.length(), image.hash());
        }
        if (digest != checkpoint.getDigest()) {
            String reason = "the images have digest=%x, expected %x".formatted(digest, checkpoint.getDigest());
            throw new DamagedFileException(CheckpointStore.MANIFEST_NAME, 0, reason);
        }
    }

    public void start(PartitionInstaller installer) {
        try {
            verifyDigest(checkpoint);
        } catch (DamagedFileException e) {
            reportDamage(e);
        }
        for (int task = 0; task < settings.loadTaskCount(); task++) {
            background.execute(() -> loadNext(installer));
        }
    }

    /** Loads a partition before those that nothing waits for, and before those of commands if a read waits for it. */
    public synchronized void demand(int partitionNumber, boolean isRead) {
        if (unclaimed.get(partitionNumber) && undemanded.get(partitionNumber)) {
            undemanded.clear(partitionNumber);
            demanded.addLast(partitionNumber);
        }
        if (isRead && demanded.remove(partitionNumber)) {
            demanded.addFirst(partitionNumber);
        }
    }

    public Progress getProgress() {
        return new Progress(loadedBytes.sum(), totalBytes);
    }

    /** Stops loading. Partitions in progress may still be installed. */
    @Override
    public synchronized void close() {
        isClosed = true;
        if (!unclaimed.isEmpty()) {
            unclaimed.clear();
            checkpoint.close();
        }
    }

    private void loadNext(PartitionInstaller installer) {
        int partitionNumber = claimPartition();
        if (partitionNumber < 0) {
            return;
        }
        StoredImage image = checkpoint.getImage(partitionNumber);
        try (checkpoint) {
            installer.begin(partitionNumber, image, image.length());
            loadedBytes.add(image.getChainBytes());
            installer.commit(partitionNumber, image.hash(), _ -> {});
        } catch (DamagedFileException e) {
            reportDamage(e);
        } catch (DamagedStateException e) {
            reportDamage(reportWrongChain(image, e));
        }
        background.execute(() -> loadNext(installer));
    }

    /** Returns the next partition, with a reference to the checkpoint for the caller, or -1. */
    private synchronized int claimPartition() {
        if (unclaimed.isEmpty()) {
            return -1;
        }
        int partitionNumber = demanded.isEmpty() ? unclaimed.nextSetBit(0) : demanded.removeFirst();
        unclaimed.clear(partitionNumber);
        // The last claim takes over this loader's own reference.
        if (!unclaimed.isEmpty()) {
            checkpoint.retain();
        }
        return partitionNumber;
    }

    private void reportDamage(DamagedFileException damage) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            close();
        }
        core.execute(() -> damageListener.accept(damage));
    }

    /** Intact chunks gave a wrong image. Marking one of their files keeps the chain from being used as a base. */
    private static DamagedFileException reportWrongChain(StoredImage image, DamagedStateException cause) {
        String reason = String.valueOf(cause.getMessage());
        if (image.chunks().isEmpty()) {
            return new DamagedFileException(CheckpointStore.MANIFEST_NAME, 0, reason);
        }
        Extent extent = image.chunks().getLast().extent();
        return extent.file().reportDamage(extent.offset(), reason);
    }
}
