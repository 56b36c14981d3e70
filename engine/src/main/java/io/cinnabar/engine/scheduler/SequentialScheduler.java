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
        int count = 0;
        for (int operation = nextOperation;
                count < OperationRunner.MAX_PREFETCH_COUNT
                        && operation < batch.getAccessCount()
                        && !awaitPartitions(batch, operation);
                operation = batch.getEnd(operation)) {
            runner.addPrefetch(batch, operation);
            count++;
        }
        runner.prefetch();
        for (int index = 0; index < count; index++) {
            runner.execute(batch, nextOperation);
            nextOperation = batch.getEnd(nextOperation);
        }
        if (nextOperation == batch.getAccessCount()) {
            batches.remove();
            nextOperation = 0;
            runner.flush();
        }
        return count;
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
        for (int access = operation; access < batch.getEnd(operation); access++) {
            if (installer.isPending(batch.getPartition(access))) {
                awaitedPartition = batch.getPartition(access);
                installer.whenInstalled(awaitedPartition, this::wake);
                return true;
            }
        }
        return false;
    }
}
