package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Links each access to the next one on its partition. An operation depends on each predecessor that has not run, and the
 * worker that resolves its last dependency takes it over, so no operation waits for a particular thread.
 */
final class ChainScheduler implements Scheduler {
    private static final long NO_REFERENCE = 0;

    /** The link of an access whose operation ran before it got a successor. */
    private static final long EXECUTED = -1;

    private static final int MAX_GROUP_LENGTH = 32;
    private static final int RING_LENGTH = 1 << 17;

    /** A reference to an operation is the sequence, and below it the operation's index in 16 bits. */
    private record LinkedBatch(Batch batch, long sequence, AtomicLongArray links, AtomicIntegerArray dependencyCounts) {
        boolean resolveDependency(int operation) {
            return dependencyCounts.get(operation) == 1 || dependencyCounts.decrementAndGet(operation) == 0;
        }
    }

    private final PartitionInstaller installer;
    private final int requestsPerWorker;
    private final int spinCount;
    private final int minShare;
    private final ChainWorker[] workers;
    private final @Nullable LinkedBatch[] ring = new LinkedBatch[RING_LENGTH];

    // Confined to core.
    private final long[] lastSequences = new long[Partition.COUNT];
    private final int[] lastAccesses = new int[Partition.COUNT];
    private final LongArrayList readyOperations = new LongArrayList();
    private final LongArrayList edges = new LongArrayList();
    private long sequence;

    // Guarded by this object's monitor. Operations that had to wait go first: they often start a long chain.
    private final LongArrayQueue resumedOperations = new LongArrayQueue(NO_REFERENCE);
    private final LongArrayQueue newOperations = new LongArrayQueue(NO_REFERENCE);

    private volatile int queuedCount;
    private volatile int activeCount = 1;

    ChainScheduler(WorkerEnvironment environment) {
        installer = environment.installer();
        requestsPerWorker = environment.settings().requestsPerWorker();
        spinCount = environment.settings().spinCount();
        minShare = Math.clamp(requestsPerWorker / 16, 1, MAX_GROUP_LENGTH);
        workers = new ChainWorker[environment.settings().workerCount()];
        Arrays.setAll(workers, index -> new ChainWorker(environment, index));
    }

    @Override
    public void schedule(Batch batch, long inFlightCount) {
        LinkedBatch linked = new LinkedBatch(
                batch,
                ++sequence,
                new AtomicLongArray(batch.getFirstAccess(batch.count)),
                new AtomicIntegerArray(batch.count));
        ring[(int) sequence % RING_LENGTH] = linked;
        boolean isLoading = installer.getPendingCount() > 0;
        for (int operation = 0; operation < batch.count; operation++) {
            long reference = sequence << Character.SIZE | operation;
            int endAccess = batch.getFirstAccess(operation + 1);
            linked.dependencyCounts.setPlain(operation, endAccess - batch.getFirstAccess(operation));
            for (int access = batch.getFirstAccess(operation); access < endAccess; access++) {
                int partition = batch.getPartition(access);
                if (lastSequences[partition] == sequence) {
                    linked.links.setPlain(lastAccesses[partition], reference);
                } else {
                    edges.addLong(lastSequences[partition]);
                    edges.addLong(lastSequences[partition] == 0 ? partition : lastAccesses[partition]);
                    edges.addLong(reference);
                }
                lastSequences[partition] = sequence;
                lastAccesses[partition] = access;
            }
        }
        // The first edge publishes the batch, so all dependencies must be counted by now.
        for (int edge = 0; edge < edges.size(); edge += 3) {
            linkEdge(edges.getLong(edge), (int) edges.getLong(edge + 1), edges.getLong(edge + 2), isLoading);
        }
        activeCount = Math.clamp(Math.ceilDiv(inFlightCount, requestsPerWorker), 1, workers.length);
        submit(readyOperations, 0, newOperations);
        wakeWorkers(queuedCount / minShare);
        readyOperations.clear();
        edges.clear();
    }

    private void linkEdge(long predecessorSequence, int accessOrPartition, long successor, boolean isLoading) {
        if (predecessorSequence == 0 && isLoading) {
            installer.whenInstalled(accessOrPartition, () -> resume(successor));
            return;
        }
        LinkedBatch predecessor = ring[(int) predecessorSequence % RING_LENGTH];
        boolean isLinked = predecessor != null
                && predecessor.sequence == predecessorSequence
                && predecessor.links.get(accessOrPartition) != EXECUTED
                && predecessor.links.compareAndSet(accessOrPartition, NO_REFERENCE, successor);
        if (!isLinked && getBatch(successor).resolveDependency((char) successor)) {
            readyOperations.addLong(successor);
        }
    }

    private void resume(long reference) {
        if (getBatch(reference).resolveDependency((char) reference)) {
            LongArrayList resumed = new LongArrayList();
            resumed.addLong(reference);
            submit(resumed, 0, resumedOperations);
            wakeWorkers(1);
        }
    }

    private LinkedBatch getBatch(long reference) {
        return Objects.requireNonNull(ring[(int) (reference >>> Character.SIZE) % RING_LENGTH]);
    }

    private synchronized void submit(LongArrayList operations, int firstIndex, LongArrayQueue queue) {
        for (int index = firstIndex; index < operations.size(); index++) {
            queue.addLong(operations.getLong(index));
        }
        queuedCount = resumedOperations.size() + newOperations.size();
    }

    private synchronized void take(int maxCount, LongArrayList target) {
        int count = Math.min(Math.min(queuedCount, maxCount), Math.max(minShare, queuedCount / activeCount));
        for (int index = 0; index < count; index++) {
            target.addLong(resumedOperations.isEmpty() ? newOperations.pollLong() : resumedOperations.pollLong());
        }
        queuedCount = resumedOperations.size() + newOperations.size();
    }

    /** Wakes up to {@code maxCount} more workers, and at least one if none is awake. */
    private void wakeWorkers(int maxCount) {
        int wokenCount = 0;
        boolean isAnyAwake = false;
        for (int index = 0, end = activeCount; index < end && queuedCount > 0; index++) {
            wokenCount += wokenCount < maxCount && workers[index].wake() ? 1 : 0;
            isAnyAwake |= workers[index].isAwake();
        }
        if (!isAnyAwake && queuedCount > 0) {
            workers[0].wake();
        }
    }

    /** Runs groups of ready operations, each followed by the successors that wait for nothing else. */
    private final class ChainWorker extends Worker {
        private final LongArrayList ready = new LongArrayList();
        private final long[] group = new long[MAX_GROUP_LENGTH];

        /** By index in the group: a bit per access whose successor is in the group too. */
        private final long[] followedMasks = new long[MAX_GROUP_LENGTH];

        private int groupLength;

        ChainWorker(WorkerEnvironment environment, int workerIndex) {
            super(environment, workerIndex);
        }

        @Override
        int step(OperationRunner runner) {
            formGroup();
            for (int spin = 0; groupLength == 0 && activeCount > Math.max(1, workerIndex) && spin < spinCount; spin++) {
                runner.flush();
                Thread.onSpinWait();
                formGroup();
            }
            for (int index = 0; index < groupLength; index++) {
                runner.addPrefetch(getBatch(group[index]).batch, (char) group[index]);
            }
            runner.prefetch();
            for (int index = 0; index < groupLength; index++) {
                LinkedBatch linked = getBatch(group[index]);
                int operation = (char) group[index];
                runner.execute(linked.batch, operation);
                int firstAccess = linked.batch.getFirstAccess(operation);
                for (int access = firstAccess; access < linked.batch.getFirstAccess(operation + 1); access++) {
                    if ((followedMasks[index] >>> (access - firstAccess) & 1) == 0) {
                        resolveSuccessor(linked, access);
                    }
                }
            }
            return groupLength;
        }

        @Override
        boolean hasWork() {
            return !ready.isEmpty() || canTake();
        }

        private boolean canTake() {
            return queuedCount > 0 && workerIndex < activeCount;
        }

        private void resolveSuccessor(LinkedBatch linked, int access) {
            long successor = linked.links.get(access);
            if (successor == NO_REFERENCE) {
                successor = linked.links.getAndSet(access, EXECUTED);
            }
            if (successor != NO_REFERENCE && getBatch(successor).resolveDependency((char) successor)) {
                ready.addLong(successor);
            }
        }

        /** Continues this worker's chains and gives away those that do not fit, or else takes from the queues. */
        private void formGroup() {
            groupLength = 0;
            int readyIndex = 0;
            for (; readyIndex < ready.size() && groupLength < group.length; readyIndex++) {
                group[groupLength++] = ready.getLong(readyIndex);
                followChains(groupLength - 1);
            }
            if (readyIndex < ready.size()) {
                submit(ready, readyIndex, resumedOperations);
                wakeWorkers(1);
            } else if (groupLength <= group.length / 2 && canTake()) {
                ready.clear();
                take(group.length - groupLength, ready);
                int firstIndex = groupLength;
                for (int index = 0; index < ready.size(); index++) {
                    group[groupLength++] = ready.getLong(index);
                }
                followChains(firstIndex);
            }
            ready.clear();
        }

        private void followChains(int firstIndex) {
            for (int index = firstIndex; index < groupLength; index++) {
                LinkedBatch linked = getBatch(group[index]);
                int firstAccess = linked.batch.getFirstAccess((char) group[index]);
                int endAccess = linked.batch.getFirstAccess((char) group[index] + 1);
                long followedMask = 0;
                for (int access = firstAccess; groupLength < group.length && access < endAccess; access++) {
                    long successor = linked.links.get(access);
                    if (successor != NO_REFERENCE
                            && getBatch(successor).dependencyCounts.get((char) successor) == 1) {
                        group[groupLength++] = successor;
                        followedMask |= 1L << (access - firstAccess);
                    }
                }
                followedMasks[index] = followedMask;
            }
        }
    }
}
