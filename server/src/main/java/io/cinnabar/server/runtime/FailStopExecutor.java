package io.cinnabar.server.runtime;

import java.util.concurrent.Executor;

/** Reports the first task that throws and discards all later ones, on a thread that would otherwise carry on. */
final class FailStopExecutor implements Executor {
    private final Executor serialExecutor;
    private final Thread.UncaughtExceptionHandler failureHandler;

    /** Confined to the executor's thread. */
    private boolean hasFailed;

    FailStopExecutor(Executor serialExecutor, Thread.UncaughtExceptionHandler failureHandler) {
        this.serialExecutor = serialExecutor;
        this.failureHandler = failureHandler;
    }

    @Override
    public void execute(Runnable task) {
        serialExecutor.execute(() -> {
            if (hasFailed) {
                return;
            }
            try {
                task.run();
            } catch (Throwable failure) {
                hasFailed = true;
                failureHandler.uncaughtException(Thread.currentThread(), failure);
            }
        });
    }
}
