package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** An engine started from a store, with a checkpointer and a loader, whose tasks run on one thread in seeded order. */
final class SimulatedReplica implements Checkpointer.Listener, AutoCloseable {
    static final long TICK_NANOS = 1_000_000;

    private static final int MAX_STEP_COUNT = 1_000_000;

    final Queue<Runnable> coreTasks = new ArrayDeque<>();
    final List<Runnable> backgroundTasks = new ArrayList<>();
    final List<LongConsumer> tickListeners = new ArrayList<>();
    final SortedMap<Long, Long> digestsByIndex = new TreeMap<>();
    final List<RuntimeException> failures = new ArrayList<>();
    final CheckpointStore store;
    final Engine engine;
    final Checkpointer checkpointer;
    final CheckpointLoader loader;
    final SegmentInstaller installer;
    long nowNanos;

    private final List<Queue<Runnable>> serialQueues = new ArrayList<>(List.of(coreTasks));
    private final SplittableRandom random;

    /** Starts the engine at the stored checkpoint, but does not start the loader. */
    SimulatedReplica(FileSystem fileSystem, CheckpointSettings settings, long seed) {
        random = new SplittableRandom(seed);
        List<Executor> workers = new ArrayList<>();
        for (int i = 0; i < EngineSettings.TINY.workerCount(); i++) {
            Queue<Runnable> queue = new ArrayDeque<>();
            serialQueues.add(queue);
            workers.add(queue::add);
        }
        Executor core = coreTasks::add;
        Executor background = backgroundTasks::add;
        store = CheckpointStore.open(fileSystem, StoreSettings.TINY, background);
        checkpointer = new Checkpointer(store, settings, core, background, this);
        engine =
                new Engine(RecordListMachine::new, EngineSettings.TINY, new EngineExecutors(core, workers, background));
        try (Checkpoint checkpoint = store.acquire()) {
            loader = new CheckpointLoader(store, checkpoint, settings, core, background, failures::add);
            installer = engine.start(checkpoint.getPoint(), loader.getKeys(), loader::demand, loader);
        }
        tickListeners.addAll(List.of(checkpointer::tick, loader::tick));
    }

    static SimulatedReplica start(FileSystem fileSystem, long seed) {
        return start(fileSystem, CheckpointSettings.TINY, seed);
    }

    static SimulatedReplica start(FileSystem fileSystem, CheckpointSettings settings, long seed) {
        SimulatedReplica replica = new SimulatedReplica(fileSystem, settings, seed);
        replica.loader.start(replica.installer);
        return replica;
    }

    @Override
    public void onCompleted(LogPoint point, long digest) {
        digestsByIndex.put(point.index(), digest);
    }

    @Override
    public void onFailed(LogPoint point, RuntimeException cause) {
        failures.add(cause);
    }

    /** Dispatches the entries up to {@code lastIndex}, without waiting for them. */
    void dispatchThrough(History history, long lastIndex) {
        while (engine.getDispatchedPoint().index() < lastIndex) {
            LogEntry entry = history.getEntry(engine.getDispatchedPoint().index() + 1);
            runUntil(engine::hasCapacity);
            engine.dispatch(entry, null);
            for (int i = random.nextInt(60); i > 0; i--) {
                runStep();
            }
        }
    }

    void startCheckpoint() {
        checkpointer.start(engine.openSnapshot());
    }

    void finishCheckpoint() {
        runUntil(() -> !checkpointer.isRunning() && backgroundTasks.isEmpty());
    }

    void storeCheckpoint() {
        startCheckpoint();
        finishCheckpoint();
    }

    /** Returns the digest of the bytes in memory, once all of them are loaded. */
    long computeDigest() {
        runUntil(loader::isComplete);
        assertThat(engine.getMemoryUsage().nonResidentBytes()).isZero();
        List<Long> digests = new ArrayList<>();
        engine.openSnapshot().computeDigestAndClose(HashMode.FULL, digests::add);
        runUntil(() -> !digests.isEmpty());
        return digests.getFirst();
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
        if (random.nextInt(40) == 0) {
            nowNanos += TICK_NANOS;
            tickListeners.forEach(listener -> listener.accept(nowNanos));
            return;
        }
        int choice = random.nextInt(serialQueues.size() + 1);
        if (choice < serialQueues.size() && !serialQueues.get(choice).isEmpty()) {
            serialQueues.get(choice).remove().run();
        } else if (choice == serialQueues.size() && !backgroundTasks.isEmpty()) {
            backgroundTasks.remove(random.nextInt(backgroundTasks.size())).run();
        }
    }

    @Override
    public void close() {
        engine.close();
        loader.close();
        store.close();
    }
}
