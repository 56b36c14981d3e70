package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.State;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A task on a serial executor that takes steps until it runs out of work or of its quantum. Whoever gives it work calls
 * {@link #wake}, so an idle worker costs nothing.
 */
abstract class Worker {
    private static final int IS_SUBMITTED = 0;

    final int workerIndex;

    private final WorkerEnvironment environment;
    private final Executor executor;
    private final State state;
    private final PaddedCounters flags = new PaddedCounters(1);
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
        if (isAwake() || !flags.compareAndSet(IS_SUBMITTED, 0, 1)) {
            return false;
        }
        if (!state.isClosed()) {
            executor.execute(task);
        }
        return true;
    }

    /** Returns whether the task is submitted or running. It then calls {@link #hasWork} again before it ends. */
    final boolean isAwake() {
        return flags.getVolatile(IS_SUBMITTED) != 0;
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
        flags.setVolatile(IS_SUBMITTED, 0);
        if (hasWork()) {
            wake();
        }
    }
}
