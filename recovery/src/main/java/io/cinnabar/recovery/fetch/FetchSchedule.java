package io.cinnabar.recovery.fetch;

import java.util.concurrent.TimeUnit;

/**
 * The even progress that ends a rejoin within its target time.
 *
 * @param startBytes what had been received at {@code startNanos}
 */
record FetchSchedule(long startNanos, long startBytes, long expectedBytes) {
    /** The lease and the first responses take this long, whatever the sources' rate. */
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long TARGET_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After the target time it is always true, since {@link #expectedBytes} is an estimate. */
    boolean isBehind(long receivedBytes, long nowNanos) {
        double elapsedShare = (double) (nowNanos - startNanos - START_DELAY_NANOS) / (TARGET_NANOS - START_DELAY_NANOS);
        return elapsedShare >= 1 || receivedBytes - startBytes < elapsedShare * expectedBytes;
    }
}
