package io.cinnabar.replica;

import java.util.concurrent.Executor;

/**
 * Runs tasks on a serial executor, and a flush after those that were queued together. Sends, log writes and dispatch
 * are thereby batched under load and immediate when idle.
 */
public final class FlushingExecutor implements Executor {
    private final Executor serialExecutor;
    private final Runnable prepare;
    private final Runnable flushTask;
    private boolean isFlushQueued;

    /** Creates an executor that runs {@code prepare} before each task and each flush. */
    public FlushingExecutor(Executor serialExecutor, Runnable prepare, Runnable flush) {
        this.serialExecutor = serialExecutor;
        this.prepare = prepare;
        flushTask = () -> {
            isFlushQueued = false;
            prepare.run();
            flush.run();
        };
    }

    @Override
    public void execute(Runnable task) {
        serialExecutor.execute(() -> {
            prepare.run();
            task.run();
            if (!isFlushQueued) {
                isFlushQueued = true;
                serialExecutor.execute(flushTask);
            }
        });
    }
}
