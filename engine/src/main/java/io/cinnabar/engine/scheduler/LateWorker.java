package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;

/**
 * Runs ready operations in groups, whose memory it prefetches together. It takes only half of a queue, and queues the
 * successors again, where idle workers can steal them; otherwise chained operations would collapse onto one worker.
 */
final class LateWorker extends Worker {
    /** The workers of one scheduler. Thread-safe. */
    static final class Pool {
        private final LateWorker[] workers;
        private volatile int activeCount = 1;

        Pool(WorkerEnvironment environment) {
            workers = new LateWorker[environment.settings().workerCount()];
            Arrays.setAll(workers, index -> new LateWorker(environment, index, this));
        }

        int getActiveCount() {
            return activeCount;
        }

        void setActiveCount(int count) {
            if (activeCount != count) {
                activeCount = count;
            }
        }

        /** Queues ready operations on one worker. Wakes an idle worker for each, since they steal. */
        void submit(int workerIndex, LongArrayList references) {
            if (references.isEmpty()) {
                return;
            }
            workers[workerIndex].ready.addAll(references);
            int wokenCount = workers[workerIndex].wake() ? 1 : 0;
            for (int index = 0; index < activeCount && wokenCount < references.size(); index++) {
                wokenCount += workers[index].wake() ? 1 : 0;
            }
        }
    }

    private static final int MAX_GROUP_LENGTH = 24;

    private final int workerIndex;
    private final Pool pool;
    private final OperationRunner runner;
    private final ReadyQueue ready = new ReadyQueue();
    private final GroupPrefetcher prefetcher;
    private final LongArrayList successors = new LongArrayList();
    private final long[] group = new long[MAX_GROUP_LENGTH];
    private int groupLength;
    private int groupIndex;

    private LateWorker(WorkerEnvironment environment, int workerIndex, Pool pool) {
        super(environment, workerIndex);
        this.workerIndex = workerIndex;
        this.pool = pool;
        this.runner = new OperationRunner(environment, workerIndex);
        this.prefetcher = new GroupPrefetcher(batches, runner, (batch, access) -> 0);
    }

    @Override
    boolean step() {
        if (groupIndex == groupLength && !takeGroup()) {
            return false;
        }
        long reference = group[groupIndex++];
        Batch batch = batches.getBatch(reference);
        int operation = Batch.getAccess(reference);
        runner.execute(batch, operation);
        resolveSuccessors(batch.getAndSetLink(operation, LateScheduler.EXECUTED));
        runner.completeAccesses(batch, batch.getKeyCount(operation));
        if (groupIndex == groupLength) {
            pool.submit(workerIndex, successors);
            successors.clear();
        }
        return true;
    }

    @Override
    boolean hasWork() {
        return groupIndex < groupLength || ready.size > 0 || findVictim() >= 0;
    }

    @Override
    boolean expectsWork() {
        return pool.activeCount > 1 && workerIndex < pool.activeCount;
    }

    @Override
    void flush() {
        runner.flush();
    }

    private void resolveSuccessors(long firstEdge) {
        for (long edge = firstEdge; edge != Batch.NO_REFERENCE; ) {
            Batch batch = batches.getBatch(edge);
            long[] edges = Objects.requireNonNull(batch.edges);
            int operation = (int) edges[Batch.getAccess(edge) + LateScheduler.EDGE_OPERATION];
            edge = edges[Batch.getAccess(edge) + LateScheduler.EDGE_NEXT];
            if (batch.resolveOrClaim(operation)) {
                successors.addLong(batch.toReference(operation));
            }
        }
    }

    private boolean takeGroup() {
        int source = ready.size > 0 ? workerIndex : findVictim();
        groupIndex = 0;
        groupLength = source < 0 ? 0 : pool.workers[source].ready.takeHalf(group);
        if (groupLength > 0) {
            prefetcher.prefetchOperations(group, groupLength);
        }
        return groupLength > 0;
    }

    /** Returns the index of another worker with queued operations, or -1. A worker that is not active finds none. */
    private int findVictim() {
        LateWorker[] workers = pool.workers;
        for (int distance = 1; distance < workers.length && workerIndex < pool.activeCount; distance++) {
            int index = (workerIndex + distance) % workers.length;
            if (workers[index].ready.size > 0) {
                return index;
            }
        }
        return -1;
    }

    private static final class ReadyQueue {
        private final LongArrayQueue references = new LongArrayQueue(Batch.NO_REFERENCE);
        private volatile int size;

        synchronized void addAll(LongArrayList added) {
            for (int index = 0; index < added.size(); index++) {
                references.addLong(added.getLong(index));
            }
            size = references.size();
        }

        /** Moves the older half, or as much as fits, to {@code target}, and returns the count. */
        synchronized int takeHalf(long[] target) {
            int count = Math.min(target.length, (references.size() + 1) / 2);
            for (int index = 0; index < count; index++) {
                target[index] = references.pollLong();
            }
            size = references.size();
            return count;
        }
    }
}
