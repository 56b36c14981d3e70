package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.ChainLoader;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** An engine started from a store, whose core and background tasks run on one thread in seeded order. */
final class SimulatedReplica implements Checkpointer.Listener, AutoCloseable {
    static final long TICK_NANOS = 1_000_000;

    private static final int MAX_STEP_COUNT = 2_000_000;

    final List<Runnable> backgroundTasks = new ArrayList<>();
    final Queue<Runnable> coreTasks = new ArrayDeque<>();
    final List<LongConsumer> tickListeners = new ArrayList<>();
    final List<RuntimeException> failures = new ArrayList<>();
    final List<Integer> installedPartitions = new ArrayList<>();
    final CheckpointStore store;
    final FileDetailsStore details;
    final SynchronousEngine engine;
    final Checkpointer checkpointer;
    final CheckpointLoader loader;
    final PartitionInstaller installer;
    long nowNanos;
    long completedIndex;

    private final History history;
    private final SplittableRandom random;
    private final TreeMap<Long, Integer> snapshotCountsByPosition = new TreeMap<>();

    /** Does not start the loader. */
    SimulatedReplica(FileSystem fileSystem, History history, CheckpointSettings settings, long seed) {
        this.history = history;
        random = new SplittableRandom(seed);
        store = CheckpointStore.open(fileSystem, StoreSettings.TINY, backgroundTasks::add);
        checkpointer = new Checkpointer(store, settings, SlotMachine::new, coreTasks::add, backgroundTasks::add, this);
        tickListeners.add(checkpointer::tick);
        try (Checkpoint checkpoint = store.acquire()) {
            details = new FileDetailsStore(store, checkpoint, backgroundTasks::add, failures::add);
            loader = new CheckpointLoader(checkpoint, settings, coreTasks::add, backgroundTasks::add, failures::add);
        }
        engine = new SynchronousEngine(new SlotMachine(), new RetainingStore());
        engine.setPosition(store.getPoint().position());
        installer = new PartitionInstaller(
                engine.getState(),
                new ChainLoader(engine.getState()),
                store.getPoint().index(),
                _ -> {},
                () -> {});
        for (int number = 0; number < Partition.COUNT; number++) {
            int partitionNumber = number;
            installer.whenInstalled(number, () -> installedPartitions.add(partitionNumber));
        }
    }

    static SimulatedReplica start(FileSystem fileSystem, History history, long seed) {
        return new SimulatedReplica(fileSystem, history, CheckpointSettings.TINY, seed).load();
    }

    SimulatedReplica load() {
        loader.start(installer);
        runUntil(() -> installer.getPendingCount() == 0 || !failures.isEmpty());
        return this;
    }

    @Override
    public void onCompleted(LogPoint point, long digest) {
        completedIndex = point.index();
    }

    @Override
    public void onFailed(LogPoint point, RuntimeException cause) {
        failures.add(cause);
    }

    /** Runs tasks between the commands. */
    void executeThrough(long lastIndex) {
        while (engine.getPosition() < lastIndex) {
            engine.executeCommand(history.getCommand(engine.getPosition() + 1), 0, 0, new ByteWriter());
            for (int i = random.nextInt(8); i > 0; i--) {
                runStep();
            }
        }
    }

    Snapshot openSnapshot() {
        long position = engine.getPosition();
        snapshotCountsByPosition.merge(position, 1, Integer::sum);
        Snapshot snapshot = new Snapshot(
                new LogPoint(position, 1, 0, position),
                FormatVersion.CURRENT,
                coreTasks::add,
                backgroundTasks::add,
                () -> {
                    snapshotCountsByPosition.compute(
                            position, (_, count) -> count == null || count == 1 ? null : count - 1);
                    updateRetainedPosition();
                });
        for (int number = 0; number < Partition.COUNT; number++) {
            snapshot.capture(number, engine.getState().getPartition(number));
        }
        snapshot.markCaptured();
        updateRetainedPosition();
        return snapshot;
    }

    void startCheckpoint() {
        checkpointer.start(openSnapshot(), details);
    }

    /** Also waits for garbage collection and for deletions. */
    void finishCheckpoint() {
        runUntil(() -> !checkpointer.isRunning() && !checkpointer.isCollecting() && backgroundTasks.isEmpty());
    }

    void storeCheckpointAt(long index) {
        executeThrough(index);
        startCheckpoint();
        finishCheckpoint();
    }

    /** Compares the digest and all details with those of the history. Takes a snapshot that no checkpoint can follow. */
    void assertMatchesHistory() {
        assertThat(failures).isEmpty();
        assertThat(History.describeState(engine)).isEqualTo(history.describeState(engine.getPosition()));
    }

    Scrubber runScrubPass(Scrubber.Listener listener) {
        Scrubber scrubber = new Scrubber(
                store, CheckpointSettings.TINY, SlotMachine::new, coreTasks::add, backgroundTasks::add, listener);
        tickListeners.add(scrubber::tick);
        runUntil(() -> scrubber.getCompletedPassCount() == 1);
        tickListeners.removeLast();
        return scrubber;
    }

    void runUntil(BooleanSupplier condition) {
        for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
            if (stepCount == MAX_STEP_COUNT) {
                throw new AssertionError("no progress; failures=" + failures);
            }
            runStep();
        }
    }

    void runTicks(int tickCount) {
        long endNanos = nowNanos + tickCount * TICK_NANOS;
        runUntil(() -> nowNanos >= endNanos);
    }

    void runStep() {
        if (random.nextInt(20) == 0) {
            nowNanos += TICK_NANOS;
            tickListeners.forEach(listener -> listener.accept(nowNanos));
        } else if (random.nextBoolean() && !coreTasks.isEmpty()) {
            coreTasks.remove().run();
        } else if (!backgroundTasks.isEmpty()) {
            backgroundTasks.remove(random.nextInt(backgroundTasks.size())).run();
        }
    }

    @Override
    public void close() {
        engine.close();
        details.close();
        loader.close();
        store.close();
    }

    private void updateRetainedPosition() {
        details.setRetainedPosition(
                snapshotCountsByPosition.isEmpty() ? engine.getPosition() : snapshotCountsByPosition.firstKey());
    }

    /** Replaces the engine's retained position, since the engine does not know this replica's snapshots. */
    private final class RetainingStore implements DetailsStore {
        @Override
        public void append(long id, byte[] array, int offset, int length, int checksum) {
            details.append(id, array, offset, length, checksum);
        }

        @Override
        public void release(long id, int garbageBytes, boolean isLastReference, long position) {
            details.release(id, garbageBytes, isLastReference, position);
        }

        @Override
        public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
            return details.read(id, target, targetOffset, length);
        }

        @Override
        public void setRetainedPosition(long position) {
            updateRetainedPosition();
        }

        @Override
        public long getLiveBytes() {
            return details.getLiveBytes();
        }
    }
}
