package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;

/** The workers of a {@link ChainScheduler}, and the ready operations that none of them has taken. Thread-safe. */
final class ChainPool {
    /** More idle workers would only contend for each operation that becomes ready. */
    private static final int MAX_POLLING_COUNT = 2;

    private final AtomicInteger pollingCount = new AtomicInteger();
    private final ChainWorker[] workers;
    private final EngineSettings settings;

    /** Fewer operations are not worth waking another worker, nor dividing. */
    private final int minShare;

    /** Operations that had to wait. They go first: they are older, and often start a long chain. */
    private final LongArrayQueue resumedOperations = new LongArrayQueue(Batch.NO_REFERENCE);

    private final LongArrayQueue newOperations = new LongArrayQueue(Batch.NO_REFERENCE);
    private volatile int queuedCount;

    /** Only the workers below this index take operations, so a light load stays on few threads. */
    private volatile int activeCount = 1;

    ChainPool(WorkerEnvironment environment, BatchTable batches) {
        settings = environment.settings();
        minShare = Math.clamp(settings.requestsPerWorker() / 16, 1, ChainWorker.MAX_GROUP_LENGTH);
        workers = new ChainWorker[settings.workerCount()];
        Arrays.setAll(workers, index -> new ChainWorker(environment, index, batches, this));
    }

    boolean isActive(int workerIndex) {
        return workerIndex < activeCount;
    }

    boolean hasSeveralActive() {
        return activeCount > 1;
    }

    /** Returns whether the caller may poll for operations, until it calls {@link #stopPolling}. */
    boolean tryStartPolling() {
        return pollingCount.getAndUpdate(count -> Math.min(count + 1, MAX_POLLING_COUNT)) < MAX_POLLING_COUNT;
    }

    boolean hasPollingWorker() {
        return pollingCount.get() > 0;
    }

    void stopPolling() {
        pollingCount.decrementAndGet();
    }

    boolean hasOperations() {
        return queuedCount > 0;
    }

    /** Queues the ready operations of a new batch, with which {@code inFlightCount} operations are incomplete. */
    void submitNew(LongArrayList operations, long inFlightCount) {
        synchronized (this) {
            activeCount = settings.computeActiveWorkerCount(inFlightCount);
            add(operations, 0, newOperations);
        }
        // The worker that is awake may be executing a large read.
        wakeWorkers(Math.max(queuedCount / minShare, hasSeveralActive() ? 1 : 0));
    }

    /** Queues the operations from {@code firstIndex} on. */
    void submitResumed(LongArrayList operations, int firstIndex) {
        synchronized (this) {
            add(operations, firstIndex, resumedOperations);
        }
        wakeWorkers(pollingCount.get() == 0 || queuedCount > minShare ? 1 : 0);
    }

    /** Is called by a worker that leaves the queued operations to others. */
    void wakeAnotherWorker() {
        if (pollingCount.get() == 0) {
            wakeWorkers(1);
        }
    }

    /** Moves one worker's share, at most {@code maxCount} operations, to {@code target}. */
    synchronized void take(int maxCount, LongArrayList target) {
        int count = Math.min(Math.min(queuedCount, maxCount), Math.max(minShare, queuedCount / activeCount));
        for (int index = 0; index < count; index++) {
            target.addLong(resumedOperations.isEmpty() ? newOperations.pollLong() : resumedOperations.pollLong());
        }
        queuedCount = resumedOperations.size() + newOperations.size();
    }

    private void add(LongArrayList operations, int firstIndex, LongArrayQueue queue) {
        for (int index = firstIndex; index < operations.size(); index++) {
            queue.addLong(operations.getLong(index));
        }
        queuedCount = resumedOperations.size() + newOperations.size();
    }

    /** Wakes up to {@code maxCount} more workers, and at least one if none is awake. */
    private void wakeWorkers(int maxCount) {
        int wokenCount = 0;
        boolean isAnyAwake = false;
        for (int index = 0, end = activeCount; index < end && hasOperations(); index++) {
            wokenCount += wokenCount < maxCount && workers[index].wake() ? 1 : 0;
            isAnyAwake |= workers[index].isAwake();
        }
        if (!isAnyAwake && hasOperations()) {
            workers[0].wake();
        }
    }
}
