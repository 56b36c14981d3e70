package io.cinnabar.replica.storage;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.log.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the small writes that a replica cannot abandon, such as its votes, until the disk has space. Thread-safe. */
public final class DeferredWrites {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredWrites.class);

    private final Log log;
    private final List<Runnable> retries = new ArrayList<>();

    DeferredWrites(Log log) {
        this.log = log;
    }

    /** Returns an executor that defers each task that throws {@link DiskFullException}. Later tasks may overtake it. */
    public Executor wrapExecutor(Executor executor) {
        return task -> submitAttempt(executor, task, /* isRetry= */ false);
    }

    public void retryWrites() {
        List<Runnable> dueRetries;
        synchronized (this) {
            dueRetries = List.copyOf(retries);
            retries.clear();
        }
        dueRetries.forEach(Runnable::run);
    }

    private void submitAttempt(Executor executor, Runnable task, boolean isRetry) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (DiskFullException e) {
                if (!isRetry) {
                    LOGGER.warn("a write waits for disk space: {}", e.getMessage());
                }
                log.releaseSpareSpace();
                synchronized (this) {
                    retries.add(() -> submitAttempt(executor, task, /* isRetry= */ true));
                }
            }
        });
    }
}
