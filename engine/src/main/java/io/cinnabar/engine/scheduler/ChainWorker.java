package io.cinnabar.engine.scheduler;

import org.agrona.collections.LongArrayList;

/**
 * Runs operations in groups, whose memory it prefetches together. A group has ready operations, each followed by the
 * successors that wait for nothing else. So a busy partition's operations run back to back in one processor's cache,
 * without synchronization between them.
 */
final class ChainWorker extends Worker {
    /** A longer group overlaps more cache misses, but delays the busiest chain; see journal/partition-scheduling.md. */
    static final int MAX_GROUP_LENGTH = 16;

    private static final int FIRST_TAKE_COUNT = 2;

    private final BatchTable batches;
    private final ChainPool pool;
    private final int spinCount;

    /** Operations that this worker has made ready or taken, and that are in no group yet. */
    private final LongArrayList ready = new LongArrayList();

    private final long[] group = new long[MAX_GROUP_LENGTH];

    /** By index in the group: a bit per access whose successor is in the group too. */
    private final long[] followedMasks = new long[MAX_GROUP_LENGTH];

    private int groupLength;

    ChainWorker(WorkerEnvironment environment, int workerIndex, BatchTable batches, ChainPool pool) {
        super(environment, workerIndex);
        this.batches = batches;
        this.pool = pool;
        spinCount = environment.settings().spinCount();
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Correctness does not depend on the yield.
    int step(OperationRunner runner) {
        formGroup();
        if (groupLength == 0 && pool.hasSeveralActive() && pool.isActive(workerIndex) && pool.tryStartPolling()) {
            // Another worker is likely to supply work sooner than this one could be woken.
            runner.flush();
            for (int spin = 0; groupLength == 0 && spin < spinCount; spin++) {
                Thread.yield(); // The worker that holds the next dependency may be waiting for this processor.
                if (pool.hasOperations()) {
                    formGroup();
                }
            }
            pool.stopPolling();
        }
        if (groupLength == 0) {
            return 0;
        }
        for (int index = 0; index < groupLength; index++) {
            runner.addPrefetch(batches.getBatch(group[index]), Batch.getAccess(group[index]));
        }
        runner.prefetch();
        for (int index = 0; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int operation = Batch.getAccess(group[index]);
            runner.execute(batch, operation);
            for (int access = operation, end = batch.getEnd(operation); access < end; access++) {
                if ((followedMasks[index] >>> (access - operation) & 1) == 0) {
                    resolveSuccessor(batch, access);
                }
            }
            if (!ready.isEmpty() && index + 1 < groupLength && !pool.hasOperations() && pool.hasPollingWorker()) {
                // That worker has nothing to take. Waking one would cost more than the rest of this group.
                pool.submitResumed(ready, 0);
                ready.clear();
            }
        }
        return groupLength;
    }

    @Override
    boolean hasWork() {
        return !ready.isEmpty() || (pool.hasOperations() && pool.isActive(workerIndex));
    }

    private void resolveSuccessor(Batch batch, int access) {
        long successor = batch.getLink(access);
        if (successor == Batch.NO_REFERENCE) {
            successor = batch.getAndSetLink(access, ChainScheduler.EXECUTED);
        }
        if (successor != Batch.NO_REFERENCE
                && batches.getBatch(successor).resolveDependency(Batch.getAccess(successor))) {
            ready.addLong(successor);
        }
    }

    /** Continues this worker's chains and gives away those that do not fit, or else fills the group from the pool. */
    private void formGroup() {
        groupLength = 0;
        int readyIndex = 0;
        for (; readyIndex < ready.size() && groupLength < group.length; readyIndex++) {
            group[groupLength++] = ready.getLong(readyIndex);
            followChains(groupLength - 1);
        }
        if (readyIndex < ready.size()) {
            pool.submitResumed(ready, readyIndex);
        } else if (groupLength <= group.length / 2 && pool.hasOperations() && pool.isActive(workerIndex)) {
            fillFromPool();
        } else if (pool.hasOperations()) {
            // This worker may fill its groups from one chain for seconds.
            pool.wakeAnotherWorker();
        }
        ready.clear();
    }

    /** Takes only as many operations as fill the group with their chains, which share the memory of a partition. */
    private void fillFromPool() {
        int startLength = groupLength;
        int takenCount = takeFromPool(FIRST_TAKE_COUNT);
        // A smaller count means that the rest is the share of other workers.
        if (takenCount == FIRST_TAKE_COUNT && pool.hasOperations()) {
            int remainingCount = (group.length - groupLength) * takenCount / (groupLength - startLength);
            if (remainingCount > 0) {
                takeFromPool(remainingCount);
            }
        }
    }

    /** Appends up to {@code maxCount} operations and their chains, and returns the number of those operations. */
    private int takeFromPool(int maxCount) {
        ready.clear();
        pool.take(maxCount, ready);
        int firstIndex = groupLength;
        for (int index = 0; index < ready.size(); index++) {
            group[groupLength++] = ready.getLong(index);
        }
        followChains(firstIndex);
        return ready.size();
    }

    /** Appends the successors that wait only for the group's operations from {@code firstIndex} on, while they fit. */
    private void followChains(int firstIndex) {
        for (int index = firstIndex; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int operation = Batch.getAccess(group[index]);
            long followedMask = 0;
            for (int access = operation; groupLength < group.length && access < batch.getEnd(operation); access++) {
                long successor = batch.getLink(access);
                if (successor != Batch.NO_REFERENCE
                        && batches.getBatch(successor).getDependencyCount(Batch.getAccess(successor)) == 1) {
                    group[groupLength++] = successor;
                    followedMask |= 1L << (access - operation);
                }
            }
            followedMasks[index] = followedMask;
        }
    }
}
