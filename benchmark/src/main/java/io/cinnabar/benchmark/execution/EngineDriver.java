package io.cinnabar.benchmark.execution;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.replica.ReplicaExecutors;
import io.cinnabar.server.runtime.ReplicaThreads;
import io.cinnabar.server.runtime.StatePrefaulter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** An engine on a replica's threads, fed with entries as fast as it takes them. Its methods block the caller. */
final class EngineDriver implements AutoCloseable {
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final EngineSettings settings;
    private final ReplicaThreads threads;
    private final StatePrefaulter prefaulter;
    private final WriteOnlyDetailsStore details = new WriteOnlyDetailsStore();
    private final Executor core;
    private final Engine engine;

    /** How long a slice took, and the checksum of its results. */
    record Timing(long elapsedNanos, long resultChecksum) {}

    EngineDriver(SchedulerKind scheduler, int workerCount) {
        settings = EngineSettings.DEFAULT.withScheduler(scheduler, workerCount);
        threads = new ReplicaThreads(workerCount, (_, cause) -> failure.completeExceptionally(cause));
        ReplicaExecutors executors = threads.startExecutors(threads.startSerialExecutor("core"));
        core = executors.core();
        engine = new Engine(
                InventoryStateMachine::create,
                settings,
                new EngineExecutors(core, executors.workers(), executors.background()));
        prefaulter = new StatePrefaulter(engine::prefault);
        prefaulter.start();
        core.execute(() -> engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, details));
    }

    EngineSettings getSettings() {
        return settings;
    }

    long getStateBytes() {
        return engine.getMemoryUsage().getStateBytes();
    }

    Timing execute(List<LogEntry> entries) {
        Feeder feeder = new Feeder(entries);
        long startNanos = System.nanoTime();
        core.execute(() -> {
            engine.setProgressListener(feeder::dispatchEntries);
            feeder.dispatchEntries();
        });
        long elapsedNanos = waitFor(feeder.endNanos) - startNanos;
        return new Timing(elapsedNanos, feeder.computeResultChecksum());
    }

    long computeDigest() {
        try (Snapshot snapshot = callOnCore(engine::openSnapshot)) {
            CompletableFuture<Snapshot> ready = new CompletableFuture<>();
            core.execute(() -> snapshot.whenReady(() -> ready.complete(snapshot)));
            return waitFor(ready).computeDigest();
        }
    }

    @Override
    public void close() {
        prefaulter.close();
        threads.close();
        engine.close();
    }

    private <T> T callOnCore(Supplier<T> task) {
        return waitFor(CompletableFuture.supplyAsync(task, core));
    }

    private <T> T waitFor(CompletableFuture<T> future) {
        CompletableFuture.anyOf(future, failure).join();
        return future.join();
    }

    /** Confined to the core thread until {@code endNanos} completes. */
    private final class Feeder {
        private final List<LogEntry> entries;
        private final BatchResults[] results;
        private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
        private int dispatchedCount;
        private long pendingResultCount;

        Feeder(List<LogEntry> entries) {
            this.entries = entries;
            this.results = new BatchResults[entries.size()];
            this.pendingResultCount = entries.stream()
                    .filter(entry -> entry.type() == EntryType.COMMANDS)
                    .count();
        }

        void dispatchEntries() {
            while (dispatchedCount < entries.size() && engine.hasCapacity()) {
                int index = dispatchedCount++;
                engine.dispatch(entries.get(index), batchResults -> {
                    results[index] = batchResults;
                    pendingResultCount--;
                    completeIfApplied();
                });
            }
            completeIfApplied();
        }

        long computeResultChecksum() {
            CRC32C checksum = new CRC32C();
            for (BatchResults batch : results) {
                for (int index = 0; batch != null && index < batch.getCount(); index++) {
                    checksum.update(batch.getResult(index));
                }
            }
            return checksum.getValue();
        }

        private void completeIfApplied() {
            if (pendingResultCount == 0
                    && engine.getAppliedPoint().index() == entries.getLast().index()) {
                endNanos.complete(System.nanoTime());
            }
        }
    }
}
