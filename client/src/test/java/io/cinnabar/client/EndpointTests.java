package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.wire.FrameType;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EndpointTests {
    private static final long MILLISECOND = 1_000_000;

    private final Endpoint slowEndpoint = new Endpoint(1, "b:1", new Random(1));
    private final Endpoint endpoint = new Endpoint(0, "a:1", new Random(1));

    @Test
    void overloadLimitsTheBytesInFlightUntilResultsArrive() {
        endpoint.addAttempt(createBatch(), 0);
        assertThat(endpoint.hasCapacity()).isTrue();

        endpoint.shrinkWindow();
        assertThat(endpoint.hasCapacity()).isFalse();

        recordLatency(endpoint, 0, MILLISECOND);
        assertThat(endpoint.hasCapacity()).isTrue();
    }

    @Test
    void overloadNeverClosesTheWindow() {
        for (int index = 0; index < 64; index++) {
            endpoint.shrinkWindow();
        }
        endpoint.halveWindow();
        assertThat(endpoint.hasCapacity()).isTrue();
    }

    @Test
    void fasterReplicaIsPreferredUntilItStalls() {
        recordLatency(endpoint, 0, MILLISECOND);
        recordLatency(slowEndpoint, 0, 2 * MILLISECOND);
        endpoint.addAttempt(createBatch(), 2 * MILLISECOND);

        assertThat(endpoint.estimateCost(3 * MILLISECOND)).isLessThan(slowEndpoint.estimateCost(3 * MILLISECOND));
        assertThat(endpoint.estimateCost(9 * MILLISECOND)).isGreaterThan(slowEndpoint.estimateCost(9 * MILLISECOND));
    }

    @Test
    void slowReplicaIsMeasuredAgainByOneBatch() {
        long nowNanos = 2000 * MILLISECOND;
        recordLatency(slowEndpoint, 0, 50 * MILLISECOND);
        recordLatency(endpoint, nowNanos - MILLISECOND, nowNanos);
        assertThat(slowEndpoint.estimateCost(nowNanos)).isLessThan(endpoint.estimateCost(nowNanos));

        slowEndpoint.addAttempt(createBatch(), nowNanos);
        assertThat(slowEndpoint.estimateCost(nowNanos)).isGreaterThan(endpoint.estimateCost(nowNanos));
    }

    private static void recordLatency(Endpoint target, long sendNanos, long replyNanos) {
        target.recordResults(new Endpoint.Attempt(0, createBatch(), sendNanos, sendNanos), replyNanos);
    }

    private static Batch createBatch() {
        return new Batch(FrameType.COMMANDS, true, Batch.ANY_REPLICA, new byte[200_000], new FutureCallback<>());
    }
}
