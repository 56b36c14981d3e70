package io.cinnabar.engine.scheduler;

import org.agrona.collections.LongArrayList;

/**
 * Runs operations in groups, whose memory it prefetches together. A group has ready operations, each followed by the
 * successors that wait for nothing else. So a busy segment's operations run back to back in one processor's cache,
 * without synchronization between them.
 */
final class ChainWorker extends Worker {
    static final int MAX_GROUP_LENGTH = 32;

    private final int workerIndex;
    private final ChainPool pool;
    private final OperationRunner runner;
    private final GroupPrefetcher prefetcher;

    /** Operations that this worker has made ready or taken, and that are in no group yet. */
    private final LongArrayList ready = new LongArrayList();

    private final long[] group = new long[MAX_GROUP_LENGTH];

    /** By index in the group: a bit per key index whose successor is in the group too. */
    private final long[] followedMasks = new long[MAX_GROUP_LENGTH];

    private int groupLength;
    private int groupIndex;

    ChainWorker(WorkerEnvironment environment, int workerIndex, ChainPool pool) {
        super(environment, workerIndex);
        this.workerIndex = workerIndex;
        this.pool = pool;
        this.runner = new OperationRunner(environment, workerIndex);
        this.prefetcher = new GroupPrefetcher(batches, runner, (batch, access) -> 0);
    }

    @Override
    boolean step() {
        if (groupIndex == groupLength && !formGroup()) {
            return false;
        }
        Batch batch = batches.getBatch(group[groupIndex]);
        int operation = Batch.getAccess(group[groupIndex]);
        long followedMask = followedMasks[groupIndex++];
        runner.execute(batch, operation);
        int keyCount = batch.getKeyCount(operation);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if ((followedMask >>> keyIndex & 1) == 0) {
                resolveSuccessor(batch, operation + keyIndex);
            }
        }
        runner.completeAccesses(batch, keyCount);
        return true;
    }

    @Override
    boolean hasWork() {
        return groupIndex < groupLength || !ready.isEmpty() || (pool.hasOperations() && pool.isActive(workerIndex));
    }

    @Override
    boolean expectsWork() {
        return pool.hasSeveralActive() && pool.isActive(workerIndex);
    }

    @Override
    void flush() {
        runner.flush();
    }

    private void resolveSuccessor(Batch batch, int access) {
        long successor = batch.getLink(access);
        if (successor == Batch.NO_REFERENCE) {
            successor = batch.getAndSetLink(access, ChainScheduler.EXECUTED);
        }
        if (successor != Batch.NO_REFERENCE && batches.getBatch(successor).resolveOrClaim(Batch.getAccess(successor))) {
            ready.addLong(successor);
        }
    }

    /** Continues this worker's chains and gives away those that do not fit, or else fills the group from the pool. */
    private boolean formGroup() {
        groupIndex = 0;
        groupLength = 0;
        int readyIndex = 0;
        for (; readyIndex < ready.size() && groupLength < group.length; readyIndex++) {
            group[groupLength++] = ready.getLong(readyIndex);
            followChains(groupLength - 1);
        }
        if (readyIndex < ready.size()) {
            pool.submitResumed(ready, readyIndex);
        } else if (groupLength <= group.length / 2 && pool.hasOperations() && pool.isActive(workerIndex)) {
            takeFromPool();
        }
        ready.clear();
        if (groupLength > 0) {
            prefetcher.prefetchOperations(group, groupLength);
        }
        return groupLength > 0;
    }

    private void takeFromPool() {
        ready.clear();
        pool.take(group.length - groupLength, ready);
        int firstIndex = groupLength;
        for (int index = 0; index < ready.size(); index++) {
            group[groupLength++] = ready.getLong(index);
        }
        followChains(firstIndex);
    }

    /** Appends the successors that wait only for the group's operations from {@code firstIndex} on, while they fit. */
    private void followChains(int firstIndex) {
        for (int index = firstIndex; index < groupLength; index++) {
            Batch batch = batches.getBatch(group[index]);
            int operation = Batch.getAccess(group[index]);
            long followedMask = 0;
            for (int keyIndex = 0; groupLength < group.length && keyIndex < batch.getKeyCount(operation); keyIndex++) {
                long successor = batch.getLink(operation + keyIndex);
                if (successor != Batch.NO_REFERENCE
                        && batches.getBatch(successor).getDependencyCount(Batch.getAccess(successor)) == 1) {
                    group[groupLength++] = successor;
                    followedMask |= 1L << keyIndex;
                }
            }
            followedMasks[index] = followedMask;
        }
    }
}
