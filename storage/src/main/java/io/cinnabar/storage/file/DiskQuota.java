package io.cinnabar.storage.file;

import io.cinnabar.storage.file.SpaceReserve.Outcome;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of a directory whose limit {@code statvfs} may not report, such as a user's quota or one of btrfs. Only
 * a refusal shows such a limit. So a reserve is held until the first one, which frees it and sets the capacity to the
 * bytes then in use. Trial allocations find out whether the limit has risen. See journal/disk-quotas.md. Thread-safe.
 */
final class DiskQuota {
    /** More than the free space below which a replica refuses sales, so that cancellations and a checkpoint still fit. */
    static final long MAX_RESERVE_BYTES = 320L << 20;

    /** A disk with less reported space needs all of it. */
    static final long MIN_REPORTED_BYTES = 2L << 30;

    /** A limit that leaves this much restricts nothing, since it exceeds the largest headroom. */
    static final long MAX_PROBE_BYTES = 4L << 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskQuota.class);
    private static final long STEP_BYTES = 16 << 20;
    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** The measurements of one directory. They block. */
    interface Disk {
        String getPath();

        /** Excludes the reserve. */
        long measureReportedFreeBytes();

        /** Excludes the reserve. */
        long measureUsedBytes();

        /** Frees at once what deleted files still hold. */
        void freeDeletedFiles();
    }

    private final Disk disk;
    private final SpaceReserve reserve;
    private final LongSupplier clock;
    private boolean isActive;
    private boolean isReserveSupported = true;
    private long reserveBytes;
    private long usedBytes;
    private long refreshNanos;
    private long probeNanos;
    private long probeIntervalNanos;
    private volatile long capacityBytes = UNLIMITED;

    /** Grows whenever allocated space is freed, so that a refusal from before then says nothing. */
    private final AtomicInteger releaseCount = new AtomicInteger();

    DiskQuota(Disk disk, SpaceReserve reserve, LongSupplier clock) {
        this.disk = disk;
        this.reserve = reserve;
        this.clock = clock;
    }

    /** Only an active quota allocates space. */
    synchronized void setActive(boolean shouldBeActive) {
        isActive = shouldBeActive;
        refreshNanos = clock.getAsLong() - REFRESH_INTERVAL_NANOS;
        releaseReserve();
    }

    boolean isLimited() {
        return capacityBytes != UNLIMITED;
    }

    /** Counts the reserve as free. Also does the work that is due, so it must be called regularly. */
    synchronized long getFreeBytes() {
        if (isActive && clock.getAsLong() - refreshNanos >= REFRESH_INTERVAL_NANOS) {
            refreshEstimate();
            refreshNanos = clock.getAsLong();
        }
        return Math.clamp(capacityBytes - usedBytes, 0, measureReportedBytes());
    }

    /** Repeats {@code operation} after a refusal if space has been freed for it, and otherwise throws its failure. */
    <T> T callWithReserve(Supplier<T> operation) {
        while (true) {
            int initialReleaseCount = releaseCount.get();
            try {
                return operation.get();
            } catch (StorageException e) {
                if (!DiskSpace.isExhausted(e) || !handleRefusal(initialReleaseCount)) {
                    throw e;
                }
            }
        }
    }

    void runWithReserve(Runnable operation) {
        callWithReserve(() -> {
            operation.run();
            return true;
        });
    }

    /** Repeats {@code operation}, whose callers cannot abandon it, until it finds space or the thread is interrupted. */
    void runUntilSpace(Runnable operation) {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                runWithReserve(operation);
                return;
            } catch (StorageException e) {
                if (!DiskSpace.isExhausted(e) || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                if (isFirstAttempt) {
                    LOGGER.warn("an operation waits for disk space: {}", e.getMessage());
                }
                LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
            }
        }
    }

    /** Returns whether space was freed since the refused operation began. */
    private synchronized boolean handleRefusal(int initialReleaseCount) {
        if (isActive && releaseCount.get() == initialReleaseCount) {
            limitCapacity();
        }
        return releaseCount.get() != initialReleaseCount;
    }

    private void limitCapacity() {
        long reportedBytes = disk.measureReportedFreeBytes();
        long freedBytes = reserveBytes;
        if (freedBytes > 0) {
            releaseReserve();
        }
        disk.freeDeletedFiles();
        // Without trial allocations, a limit from a temporary refusal would last forever.
        if (!isReserveSupported || (!isLimited() && reportedBytes < 2 * STEP_BYTES)) {
            return;
        }
        usedBytes = disk.measureUsedBytes();
        long nextProbeNanos = clock.getAsLong() + MIN_PROBE_INTERVAL_NANOS;
        if (!isLimited()) {
            LOGGER.warn(
                    "directory={} was refused space despite reportedFreeBytes={}, as under a quota: capacityBytes={}",
                    disk.getPath(),
                    reportedBytes,
                    usedBytes + freedBytes);
        }
        if (!isLimited() || nextProbeNanos - probeNanos < 0) {
            probeNanos = nextProbeNanos;
        }
        probeIntervalNanos = MIN_PROBE_INTERVAL_NANOS;
        capacityBytes = usedBytes + freedBytes;
    }

    private void refreshEstimate() {
        if (isLimited()) {
            usedBytes = disk.measureUsedBytes();
            if (clock.getAsLong() - probeNanos >= 0) {
                probeCapacity();
            }
        } else if (measureReportedBytes() < MIN_REPORTED_BYTES) {
            if (reserveBytes > 0) {
                releaseReserve();
            }
        } else if (isReserveSupported && reserveBytes < MAX_RESERVE_BYTES) {
            // A reserve no larger than the data costs a small directory nothing.
            if (!tryGrowReserve(Math.min(MAX_RESERVE_BYTES, disk.measureUsedBytes() / STEP_BYTES * STEP_BYTES))) {
                limitCapacity();
                releaseReserve();
            }
        }
    }

    /** Takes at most half of the reported space, which other programs may be using. */
    private void probeCapacity() {
        boolean isUnrestricted = tryGrowReserve(Math.min(MAX_PROBE_BYTES, measureReportedBytes() / 2));
        capacityBytes =
                isUnrestricted || !isReserveSupported ? UNLIMITED : Math.max(capacityBytes, usedBytes + reserveBytes);
        releaseReserve();
        probeIntervalNanos = Math.min(2 * probeIntervalNanos, MAX_PROBE_INTERVAL_NANOS);
        probeNanos = clock.getAsLong() + probeIntervalNanos;
    }

    /** Returns false at the first step that fails. The reserve must then be released. */
    private boolean tryGrowReserve(long targetBytes) {
        while (reserveBytes < targetBytes) {
            long nextBytes = Math.min(targetBytes, reserveBytes + STEP_BYTES);
            Outcome outcome = reserve.allocate(nextBytes);
            if (outcome != Outcome.ALLOCATED) {
                isReserveSupported = outcome == Outcome.REFUSED;
                return false;
            }
            reserveBytes = nextBytes;
        }
        return true;
    }

    private void releaseReserve() {
        reserve.release();
        reserveBytes = 0;
        releaseCount.incrementAndGet();
    }

    private long measureReportedBytes() {
        return Math.min(disk.measureReportedFreeBytes(), UNLIMITED - reserveBytes) + reserveBytes;
    }
}
