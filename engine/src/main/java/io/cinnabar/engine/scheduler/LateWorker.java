package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;

/**
 * Runs ready operations. It continues with one successor, whose segment is in its cache, and queues the others where
 * idle workers can steal them; otherwise chained operations would collapse onto one worker.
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

    private final int workerIndex;
    private final Pool pool;
    private final OperationRunner runner;
    private final ReadyQueue ready = new ReadyQueue();
    private final LongArrayList transferred = new LongArrayList();
    private long nextReference = Batch.NO_REFERENCE;

    private LateWorker(WorkerEnvironment environment, int workerIndex, Pool pool) {
        super(environment, workerIndex);
        this.workerIndex = workerIndex;
        this.pool = pool;
        this.runner = new OperationRunner(environment, workerIndex);
    }

    @Override
    boolean step() {
        long reference = nextReference != Batch.NO_REFERENCE ? nextReference : ready.poll();
        if (reference == Batch.NO_REFERENCE) {
            return steal();
        }
        nextReference = Batch.NO_REFERENCE;
        Batch batch = batches.getBatch(reference);
        int operation = Batch.getAccess(reference);
        runner.prefetchOperation(batch, operation);
        runner.execute(batch, operation);
        resolveSuccessors(batch.getAndSetLink(operation, LateScheduler.EXECUTED));
        runner.completeAccesses(batch, batch.getKeyCount(operation));
        return true;
    }

    @Override
    boolean hasWork() {
        return nextReference != Batch.NO_REFERENCE || ready.size > 0 || findVictim() >= 0;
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
        transferred.clear();
        for (long edge = firstEdge; edge != Batch.NO_REFERENCE; ) {
            Batch batch = batches.getBatch(edge);
            long[] edges = Objects.requireNonNull(batch.edges);
            int operation = (int) edges[Batch.getAccess(edge) + LateScheduler.EDGE_OPERATION];
            edge = edges[Batch.getAccess(edge) + LateScheduler.EDGE_NEXT];
            if (batch.resolveOrClaim(operation)) {
                // Edges are stacked newest first, so this worker ends up with the oldest successor.
                if (nextReference != Batch.NO_REFERENCE) {
                    transferred.addLong(nextReference);
                }
                nextReference = batch.toReference(operation);
            }
        }
        pool.submit(workerIndex, transferred);
    }

    private boolean steal() {
        int victim = findVictim();
        if (victim < 0) {
            return false;
        }
        transferred.clear();
        pool.workers[victim].ready.takeHalf(transferred);
        if (!transferred.isEmpty()) {
            nextReference = transferred.removeAt(transferred.size() - 1);
            ready.addAll(transferred);
        }
        return true;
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
        private static final int MAX_STOLEN_COUNT = 64;

        private final LongArrayQueue references = new LongArrayQueue(Batch.NO_REFERENCE);
        private volatile int size;

        synchronized void addAll(LongArrayList added) {
            for (int index = 0; index < added.size(); index++) {
                references.addLong(added.getLong(index));
            }
            size = references.size();
        }

        long poll() {
            if (size == 0) {
                return Batch.NO_REFERENCE;
            }
            synchronized (this) {
                long reference = references.pollLong();
                size = references.size();
                return reference;
            }
        }

        synchronized void takeHalf(LongArrayList target) {
            for (int count = Math.min(MAX_STOLEN_COUNT, (references.size() + 1) / 2); count > 0; count--) {
                target.addLong(references.pollLong());
            }
            size = references.size();
        }
    }
}
