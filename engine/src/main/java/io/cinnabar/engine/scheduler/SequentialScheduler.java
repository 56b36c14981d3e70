package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.PartitionInstaller;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs every operation on one worker, in dispatch order. */
final class SequentialScheduler extends Worker implements Scheduler {
    private static final int NONE = -1;

    private final PartitionInstaller installer;
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private int nextOperation;

    /** The partition that the next operation was last found to wait for. */
    private int awaitedPartition = NONE;

    SequentialScheduler(WorkerEnvironment environment) {
        super(environment, 0);
        installer = environment.installer();
    }

    @Override
    public void schedule(Batch batch, long inFlightCount) {
        batches.add(batch);
        wake();
    }

    @Override
    int step(OperationRunner runner) {
        Batch batch = batches.peek();
        if (batch == null || isWaiting()) {
            return 0;
        }
        int firstOperation = nextOperation;
        int maxEnd = Math.min(batch.count, firstOperation + OperationRunner.MAX_PREFETCH_COUNT);
        int end = firstOperation;
        for (; end < maxEnd && !awaitPartitions(batch, end); end++) {
            runner.addPrefetch(batch, end);
        }
        runner.prefetch();
        for (int operation = firstOperation; operation < end; operation++) {
            runner.execute(batch, operation);
        }
        nextOperation = end;
        if (end == batch.count) {
            batches.remove();
            nextOperation = 0;
            runner.flush();
        }
        return end - firstOperation;
    }

    @Override
    boolean hasWork() {
        return !batches.isEmpty() && !isWaiting();
    }

    private boolean isWaiting() {
        return awaitedPartition != NONE && installer.isPending(awaitedPartition);
    }

    /** Returns whether the operation has a pending partition, whose installation then wakes this worker. */
    private boolean awaitPartitions(Batch batch, int operation) {
        if (installer.getPendingCount() == 0) {
            return false;
        }
        for (int access = batch.getFirstAccess(operation); access < batch.getFirstAccess(operation + 1); access++) {
            if (installer.isPending(batch.getPartition(access))) {
                awaitedPartition = batch.getPartition(access);
                installer.whenInstalled(awaitedPartition, this::wake);
                return true;
            }
        }
        return false;
    }
}
