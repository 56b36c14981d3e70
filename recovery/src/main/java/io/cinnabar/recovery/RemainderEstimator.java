package io.cinnabar.recovery;

import io.cinnabar.protocol.admin.RecoveryStatus.Remainder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Estimates how long a rejoin will still take, for the status. No decision reads it. Confined to the core thread. */
final class RemainderEstimator {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double NANOS_PER_SECOND = 1e9;

    /** The weight that the earlier windows keep after each new one. */
    private static final double DECAY = 0.8;

    private boolean isTransfer;
    private long missingBytes;
    private long windowStartNanos;
    private long startDoneBytes;
    private double weightedSeconds;
    private double weightedDoneBytes;

    /** The bytes that a transfer lacks do not grow, so its rate is that at which they arrive. */
    void sampleTransfer(long nowNanos, long receivedBytes, long newMissingBytes) {
        addSample(nowNanos, /* isNewTransfer= */ true, receivedBytes, newMissingBytes);
    }

    /** The log grows during a replay, so its rate is that at which the backlog falls. */
    void sampleReplay(long nowNanos, long backlogBytes) {
        addSample(nowNanos, /* isNewTransfer= */ false, -backlogBytes, backlogBytes);
    }

    @Nullable
    Remainder getRemainder() {
        if (missingBytes <= 0) {
            return null;
        }
        return new Remainder(
                missingBytes,
                weightedDoneBytes < 1 ? null : (long) Math.ceil(missingBytes * weightedSeconds / weightedDoneBytes));
    }

    private void addSample(long nowNanos, boolean isNewTransfer, long doneBytes, long newMissingBytes) {
        boolean isFirst = missingBytes <= 0 || isNewTransfer != isTransfer;
        isTransfer = isNewTransfer;
        missingBytes = newMissingBytes;
        if (isFirst) {
            weightedSeconds = 0;
            weightedDoneBytes = 0;
        } else if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            weightedSeconds = DECAY * weightedSeconds + (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
            weightedDoneBytes = DECAY * weightedDoneBytes + (double) (doneBytes - startDoneBytes);
        } else {
            return;
        }
        windowStartNanos = nowNanos;
        startDoneBytes = doneBytes;
    }
}
