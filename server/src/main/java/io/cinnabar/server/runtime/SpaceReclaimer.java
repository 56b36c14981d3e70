package io.cinnabar.server.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of unlinked files at about 200 MB/s, and as much again for each file that waits. A file system that discards freed blocks stalls the disk for
 * 12 ms when a 64 MiB file goes at once, and every checkpoint drops many. See journal/checkpoint-stalls.md. Thread-safe.
 */
public final class SpaceReclaimer {
    private static final long STEP_BYTES = 1 << 20;
    private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_SPEEDUP = 8;
    private static final int MAX_QUEUED_FILE_COUNT = 64;

    /** Its thread ends when idle, so it needs no shutdown. The end of the process frees whatever remains. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_FILE_COUNT),
            Thread.ofPlatform().name("reclaim").daemon().factory());

    private volatile BooleanSupplier isPaused = () -> false;

    /** Suspends the work while {@code condition} holds. The bounded queue limits the space that this withholds. */
    public void pauseWhile(BooleanSupplier condition) {
        isPaused = condition;
    }

    /** Takes ownership of the only handle of an unlinked file, unless too many are waiting. */
    public boolean tryReclaim(FileChannel file) {
        try {
            executor.execute(() -> truncateGradually(file));
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    /** Space that waits here counts as used, so a growing queue would displace garbage and cause more copying. */
    private long getStepBytes() {
        return STEP_BYTES * Math.min(1 + executor.getQueue().size(), MAX_SPEEDUP);
    }

    private void truncateGradually(FileChannel file) {
        try (file) {
            for (long size = file.size() - getStepBytes(); size > 0; size -= getStepBytes()) {
                file.truncate(size);
                do {
                    LockSupport.parkNanos(STEP_INTERVAL_NANOS);
                } while (isPaused.getAsBoolean());
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(SpaceReclaimer.class).warn("cannot truncate a deleted file: {}", e.toString());
        }
    }
}
