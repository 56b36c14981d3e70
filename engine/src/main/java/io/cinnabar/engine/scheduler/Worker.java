package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.State;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A task on a serial executor that takes steps until it runs out of work or of its quantum. Whoever gives it work calls
 * {@link #wake}, so an idle worker costs nothing.
 */
abstract class Worker {
    final int workerIndex;

    private final WorkerEnvironment environment;
    private final Executor executor;
    private final State state;
    private final AtomicBoolean isSubmitted = new AtomicBoolean();
    private final Runnable task = this::runQuantum;

    /** Is created by the worker's thread, so that it shares no cache line with that of another. */
    private @Nullable OperationRunner runner;

    Worker(WorkerEnvironment environment, int workerIndex) {
        this.environment = environment;
        this.workerIndex = workerIndex;
        executor = environment.executors().get(workerIndex);
        state = environment.state();
    }

    /** Executes some operations, and returns their number, or 0 if there is no work. */
    abstract int step(OperationRunner operationRunner);

    /** Returns whether there is work that this worker is responsible for. Reads what others publish as volatile. */
    abstract boolean hasWork();

    /** Submits the task unless it is. The caller's work must be visible: after a volatile write or a full fence. */
    final boolean wake() {
        if (isAwake() || !isSubmitted.compareAndSet(false, true)) {
            return false;
        }
        if (!state.isClosed()) {
            executor.execute(task);
        }
        return true;
    }

    /** Returns whether the task is submitted or running. It then calls {@link #hasWork} again before it ends. */
    final boolean isAwake() {
        return isSubmitted.get();
    }

    private void runQuantum() {
        if (!state.enter()) {
            return;
        }
        try {
            if (runner == null) {
                runner = new OperationRunner(environment, workerIndex);
            }
            for (int remainingCount = environment.settings().quantum(); remainingCount > 0; ) {
                int executedCount = step(runner);
                remainingCount = executedCount == 0 ? 0 : remainingCount - executedCount;
            }
            runner.flush();
        } finally {
            state.exit();
        }
        isSubmitted.set(false);
        if (hasWork()) {
            wake();
        }
    }
}
