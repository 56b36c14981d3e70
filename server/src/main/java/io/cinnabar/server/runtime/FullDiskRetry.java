package io.cinnabar.server.runtime;

import io.cinnabar.storage.file.DiskFullException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a start wait for disk space instead of exiting. Its methods block. */
public final class FullDiskRetry {
    private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRetry.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private FullDiskRetry() {}

    /** Repeats {@code operation} while it throws {@link DiskFullException}, unless the thread is interrupted. */
    public static <T> T callUntilSpace(Supplier<T> operation) {
        while (true) {
            try {
                return operation.get();
            } catch (DiskFullException e) {
                LOGGER.warn("the start waits for disk space: {}", e.getMessage());
                LockSupport.parkNanos(INTERVAL.toNanos());
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    public static void runUntilSpace(Runnable operation) {
        callUntilSpace(() -> {
            operation.run();
            return true;
        });
    }
}
