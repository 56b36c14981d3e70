package io.cinnabar.storage.log;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step on an executor, one at a time, until it returns false and nothing has scheduled it since it began. A step
 * that throws never runs again. Thread-safe.
 */
final class SerialTask {
    private final BooleanSupplier step;
    private final Runnable stepRunner = this::runStep;

    private @Nullable Executor executor;
    private boolean isSubmitted;
    private boolean isRequested;

    SerialTask(BooleanSupplier step) {
        this.step = step;
    }

    /** Runs the first step. Until then {@link #schedule} does nothing. */
    void start(Executor newExecutor) {
        synchronized (this) {
            if (executor != null) {
                throw new IllegalStateException("the log is already started");
            }
            executor = newExecutor;
        }
        schedule();
    }

    void schedule() {
        Executor target;
        synchronized (this) {
            isRequested = true;
            if (executor == null || isSubmitted) {
                return;
            }
            isSubmitted = true;
            target = executor;
        }
        target.execute(stepRunner);
    }

    private void runStep() {
        synchronized (this) {
            isRequested = false;
        }
        boolean hasMoreWork = step.getAsBoolean();
        synchronized (this) {
            isSubmitted = false;
            hasMoreWork |= isRequested;
        }
        if (hasMoreWork) {
            schedule();
        }
    }
}
