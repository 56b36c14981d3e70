package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.Partition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations that one worker executes in order, once the earlier groups with any of their partitions have completed. The
 * planner fills a group before any worker knows it.
 */
final class Group {
    private static final int OPERATION_BITS = 16;
    static final int MAX_BATCH_COUNT = 1 << (Integer.SIZE - OPERATION_BITS);

    /** The worker whose cache probably has the partitions. */
    final int workerIndex;

    private final long[] partitionMask = new long[Partition.COUNT / Long.SIZE];
    private List<Batch> batches;

    /** Each is the index of its batch, and below it the index in that batch. */
    private int[] operations;

    private int count;

    /** Includes one for the planner, until it releases the group. */
    private final AtomicInteger dependencyCount = new AtomicInteger(1);

    /** Null once this group has completed. Guarded by this object's monitor. */
    private @Nullable List<Group> successors = new ArrayList<>();

    /** The last group that was made to depend on this one, by its number. Confined to core. */
    private long lastSuccessorNumber;

    Group(List<Batch> batches, int workerIndex, int expectedCount) {
        this.batches = batches;
        this.workerIndex = workerIndex;
        operations = new int[expectedCount];
    }

    int getCount() {
        return count;
    }

    void addOperation(int batchIndex, int operation) {
        if (count == operations.length) {
            operations = Arrays.copyOf(operations, 2 * count);
        }
        operations[count++] = batchIndex << OPERATION_BITS | operation;
    }

    void addPartition(int partition) {
        partitionMask[partition / Long.SIZE] |= 1L << partition;
    }

    /** Makes this group depend on those in {@code lastGroups} for its partitions, and replaces them there. */
    void link(@Nullable Group[] lastGroups, long number) {
        for (int word = 0; word < partitionMask.length; word++) {
            for (long bits = partitionMask[word]; bits != 0; bits &= bits - 1) {
                int partition = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                Group predecessor = lastGroups[partition];
                lastGroups[partition] = this;
                if (predecessor != null && predecessor.lastSuccessorNumber != number) {
                    predecessor.lastSuccessorNumber = number;
                    predecessor.addSuccessor(this);
                }
            }
        }
    }

    /** Ends the planning, and returns whether the group is ready. */
    boolean release() {
        return resolveDependency();
    }

    void execute(OperationRunner runner) {
        // Equal runs, since a short one would overlap few cache misses.
        int runLength = Math.ceilDiv(count, Math.ceilDiv(count, OperationRunner.MAX_PREFETCH_COUNT));
        for (int first = 0; first < count; first += runLength) {
            int end = Math.min(count, first + runLength);
            for (int index = first; index < end; index++) {
                runner.addPrefetch(batches.get(operations[index] >>> OPERATION_BITS), (char) operations[index]);
            }
            runner.prefetch();
            for (int index = first; index < end; index++) {
                runner.execute(batches.get(operations[index] >>> OPERATION_BITS), (char) operations[index]);
            }
        }
    }

    /** Passes the groups that waited only for this one. */
    void complete(Consumer<Group> readyHandler) {
        List<Group> waiting;
        synchronized (this) {
            waiting = successors;
            successors = null;
        }
        batches = List.of(); // An idle partition keeps its last group.
        for (int index = 0; waiting != null && index < waiting.size(); index++) {
            if (waiting.get(index).resolveDependency()) {
                readyHandler.accept(waiting.get(index));
            }
        }
    }

    private synchronized void addSuccessor(Group successor) {
        if (successors != null) {
            successors.add(successor);
            successor.dependencyCount.incrementAndGet();
        }
    }

    private boolean resolveDependency() {
        return dependencyCount.decrementAndGet() == 0;
    }
}
