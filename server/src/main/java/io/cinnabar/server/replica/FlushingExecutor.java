package io.cinnabar.server.replica;

import java.util.concurrent.Executor;

/**
 * Runs tasks on a serial executor, and a flush after those that were queued together. Sends, log writes and dispatch
 * are thereby batched under load and immediate when idle.
 */
final class FlushingExecutor implements Executor {
    private final Executor serialExecutor;
    private final Runnable flushTask;
    private boolean isFlushQueued;

    FlushingExecutor(Executor serialExecutor, Runnable flush) {
        this.serialExecutor = serialExecutor;
        flushTask = () -> {
            isFlushQueued = false;
            flush.run();
        };
    }

    @Override
    public void execute(Runnable task) {
        serialExecutor.execute(() -> {
            task.run();
            if (!isFlushQueued) {
                isFlushQueued = true;
                serialExecutor.execute(flushTask);
            }
        });
    }
}
