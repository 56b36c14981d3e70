package io.cinnabar.engine.scheduler;

import java.lang.invoke.VarHandle;

/** Runs every operation on one worker, in dispatch order. */
final class SequentialScheduler implements Scheduler {
    private final ReferenceQueue queue = new ReferenceQueue();
    private final SequentialWorker worker;

    SequentialScheduler(WorkerEnvironment environment) {
        worker = new SequentialWorker(environment, queue);
    }

    @Override
    public void schedule(Batch batch) {
        for (int access = 0; access < batch.getAccessCount(); access++) {
            queue.add(batch.toReference(access));
        }
        queue.publish();
        VarHandle.fullFence();
        worker.wake();
    }

    @Override
    public void resume(Batch batch, int operation) {
        if (batch.resolveDependency(operation)) {
            worker.wake();
        }
    }

    private static final class SequentialWorker extends Worker {
        private final OperationRunner runner;
        private final AccessStream stream;
        private boolean isBlocked;

        SequentialWorker(WorkerEnvironment environment, ReferenceQueue queue) {
            super(environment, 0);
            runner = new OperationRunner(environment, 0);
            stream = new AccessStream(queue, new GroupPrefetcher(batches, runner, (batch, access) -> 0));
        }

        /** Consumes one access, and executes its operation if it is the last. */
        @Override
        boolean step() {
            long reference = stream.peek();
            isBlocked = reference != Batch.NO_REFERENCE && isWaiting(reference);
            if (reference == Batch.NO_REFERENCE || isBlocked) {
                return false;
            }
            stream.advance();
            Batch batch = batches.getBatch(reference);
            int access = Batch.getAccess(reference);
            if (batch.getKeyIndex(access) == batch.getKeyCount(access) - 1) {
                runner.execute(batch, batch.getOperation(access));
                runner.completeAccesses(batch, batch.getKeyCount(access));
            }
            return true;
        }

        @Override
        boolean hasWork() {
            return isBlocked ? !isWaiting(stream.peek()) : !stream.isEmpty();
        }

        @Override
        boolean expectsWork() {
            return false;
        }

        @Override
        void flush() {
            runner.flush();
        }

        private boolean isWaiting(long reference) {
            Batch batch = batches.getBatch(reference);
            return batch.getDependencyCount(batch.getOperation(Batch.getAccess(reference))) > 0;
        }
    }
}
