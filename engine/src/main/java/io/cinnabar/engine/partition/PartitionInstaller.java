package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.LineChunks;
import io.cinnabar.storage.checkpoint.StoredImage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the partitions of a state from a checkpoint or from peers, while requests on the installed ones run. Each
 * partition is pending until it is installed. Thread-safe, but the calls for one partition may overlap only to write
 * disjoint lines. Once the state is closed, every call does nothing.
 */
public final class PartitionInstaller {
    private final State state;
    private final ChainLoader chains;
    private final long index;
    private final Consumer<Partition> indexBuilder;
    private final Runnable completionListener;
    private final AtomicInteger pendingCount = new AtomicInteger(Partition.COUNT);

    /** By partition: what waits for it, or null once it is installed. Guarded by this object's monitor. */
    private final AtomicReferenceArray<@Nullable List<Runnable>> waiters = new AtomicReferenceArray<>(Partition.COUNT);

    /**
     * Installs the state at log index {@code index}, and runs {@code completionListener} after the last partition.
     *
     * @param indexBuilder gets each verified partition, on the thread that installs it
     */
    public PartitionInstaller(
            State state,
            ChainLoader chains,
            long index,
            Consumer<Partition> indexBuilder,
            Runnable completionListener) {
        this.chains = chains;
        this.indexBuilder = indexBuilder;
        this.state = state;
        this.index = index;
        this.completionListener = completionListener;
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            waiters.set(partitionNumber, new ArrayList<>());
        }
    }

    private PartitionInstaller(State state) {
        this.state = state;
        chains = new ChainLoader(state);
        index = 0;
        indexBuilder = _ -> {};
        completionListener = () -> {};
        pendingCount.set(0);
    }

    /** Returns the installer of a state that has no pending partition. */
    public static PartitionInstaller createInstalled(State state) {
        return new PartitionInstaller(state);
    }

    public boolean isPending(int partitionNumber) {
        return waiters.get(partitionNumber) != null;
    }

    public int getPendingCount() {
        return pendingCount.get();
    }

    /** Starts to load a pending partition as {@code imageLength} zeros. A second call starts over. */
    public void begin(int partitionNumber, int imageLength) {
        begin(partitionNumber, StoredImage.NONE, imageLength);
    }

    /** Starts to load a pending partition as {@code base} and then zeros; see {@link ChainLoader#readChain}. Blocks. */
    public void begin(int partitionNumber, StoredImage base, int imageLength) {
        accessPending(partitionNumber, _ -> chains.load(partitionNumber, base, imageLength));
    }

    /**
     * Applies a {@link LineChunks chunk} of the version at {@code chunkIndex}. Older versions come first.
     *
     * @throws DamagedStateException if it is malformed
     */
    public void writeLines(int partitionNumber, long chunkIndex, byte[] array, int offset, int byteCount) {
        accessPending(
                partitionNumber, partition -> partition.getImage().loadLines(chunkIndex, array, offset, byteCount));
    }

    /**
     * Verifies the partition, shows it to {@code inspector}, and lets requests run on it.
     *
     * @throws DamagedStateException if its hash is not {@code expectedHash}; it then stays pending
     */
    public void commit(int partitionNumber, long expectedHash, Consumer<Partition> inspector) {
        accessPending(partitionNumber, partition -> {
            partition.endLoad(index, expectedHash);
            inspector.accept(partition);
            indexBuilder.accept(partition);
            markInstalled(partitionNumber);
        });
    }

    /** Runs {@code callback} now if the partition is installed, or else on the thread that installs it. */
    public void whenInstalled(int partitionNumber, Runnable callback) {
        synchronized (this) {
            List<Runnable> callbacks = waiters.get(partitionNumber);
            if (callbacks != null) {
                callbacks.add(callback);
                return;
            }
        }
        callback.run();
    }

    private void markInstalled(int partitionNumber) {
        List<Runnable> callbacks;
        synchronized (this) {
            callbacks = waiters.getAndSet(partitionNumber, null);
        }
        boolean isLast = pendingCount.decrementAndGet() == 0;
        if (callbacks != null) {
            callbacks.forEach(Runnable::run);
        }
        if (isLast) {
            chains.releaseBuffers();
            completionListener.run();
        }
    }

    private void accessPending(int partitionNumber, Consumer<Partition> action) {
        if (!isPending(partitionNumber)) {
            throw new IllegalStateException("partitionNumber=%d is already installed".formatted(partitionNumber));
        }
        if (state.enter()) {
            try {
                action.accept(state.getPartition(partitionNumber));
            } finally {
                state.exit();
            }
        }
    }
}
