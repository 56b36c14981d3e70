package io.cinnabar.server.runtime;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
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

    /** Outlasts a rejoin. A peer that is cut off from the leader can ask for a pause without end. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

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

    /** Suspends the work while {@code condition} holds, for a minute after each file's deletion at most. */
    public void pauseWhile(BooleanSupplier condition) {
        isPaused = condition;
    }

    /** Takes ownership of the only handle of an unlinked file, unless too many are waiting. */
    public boolean tryReclaim(FileChannel file) {
        long pauseEndNanos = System.nanoTime() + MAX_PAUSE_NANOS;
        try {
            executor.execute(() -> truncateGradually(file, pauseEndNanos));
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    /** Space that waits here counts as used, so a growing queue would displace garbage and cause more copying. */
    private long getStepBytes() {
        return STEP_BYTES * Math.min(1 + executor.getQueue().size(), MAX_SPEEDUP);
    }

    private void truncateGradually(FileChannel file, long pauseEndNanos) {
        try (file) {
            for (long size = file.size() - getStepBytes(); size > 0; size -= getStepBytes()) {
                file.truncate(size);
                do {
                    LockSupport.parkNanos(STEP_INTERVAL_NANOS);
                } while (isPaused.getAsBoolean() && file.isOpen() && System.nanoTime() - pauseEndNanos < 0);
            }
        } catch (ClosedChannelException _) {
            // A purge has freed the rest.
        } catch (IOException e) {
            LoggerFactory.getLogger(SpaceReclaimer.class).warn("cannot truncate a deleted file: {}", e.toString());
        }
    }
}
