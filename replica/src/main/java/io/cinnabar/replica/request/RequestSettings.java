package io.cinnabar.replica.request;

import java.time.Duration;

/**
 * Limits of a replica's request path.
 *
 * @param maxOutstandingBytes unanswered commands, and separately reads, above which requests are refused; see
 *     {@link RequestBatch#computeCost}
 * @param maxBatchIntervalNanos bounds the time that requests accumulate under load; see {@link BatchPacer}
 * @param fullPayloadBytes the size at which a payload is closed, and another is begun
 * @param sharedPayloadBytes the size from which an origin sends a payload to every replica; see {@code PayloadResolver}
 * @param resendNanos the time after which a payload is sent to the same leader again
 * @param timeoutNanos the time after which the replica gives up on a request
 * @param leaderlessNanos how long requests are still accepted without a leader, so that a failover fails none
 */
public record RequestSettings(
        int maxOutstandingBytes,
        long maxBatchIntervalNanos,
        int fullPayloadBytes,
        int sharedPayloadBytes,
        long resendNanos,
        long timeoutNanos,
        long leaderlessNanos) {
    public static final RequestSettings DEFAULT = new RequestSettings(
            /* maxOutstandingBytes= */ 3 * 1024 * 1024,
            /* maxBatchIntervalNanos= */ Duration.ofMillis(2).toNanos(),
            /* fullPayloadBytes= */ 64 * 1024,
            /* sharedPayloadBytes= */ 12 * 1024,
            /* resendNanos= */ Duration.ofSeconds(1).toNanos(),
            /* timeoutNanos= */ Duration.ofSeconds(5).toNanos(),
            /* leaderlessNanos= */ Duration.ofMillis(300).toNanos());
}
