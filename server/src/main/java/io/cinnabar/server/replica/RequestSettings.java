package io.cinnabar.server.replica;

import java.time.Duration;

/**
 * Limits of a replica's request path.
 *
 * @param maxOutstandingBytes unanswered commands, and separately reads, above which requests are refused
 * @param pipelineDepth uncommitted payloads of this replica above which commands wait to form a larger payload
 * @param fullPayloadBytes the size at which a payload is sent regardless of {@code pipelineDepth}
 * @param resendNanos the time after which a payload is sent to the same leader again
 * @param timeoutNanos the time after which the replica gives up on a request
 * @param leaderlessNanos how long requests are still accepted without a leader, so that a failover fails none
 */
public record RequestSettings(
        int maxOutstandingBytes,
        int pipelineDepth,
        int fullPayloadBytes,
        long resendNanos,
        long timeoutNanos,
        long leaderlessNanos) {
    public static final RequestSettings DEFAULT = new RequestSettings(
            8 * 1024 * 1024,
            2,
            64 * 1024,
            Duration.ofSeconds(1).toNanos(),
            Duration.ofSeconds(5).toNanos(),
            Duration.ofMillis(300).toNanos());
}
