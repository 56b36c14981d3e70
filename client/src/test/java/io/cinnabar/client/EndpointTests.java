package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.wire.FrameType;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EndpointTests {
    private final Endpoint endpoint = new Endpoint(0, "a:1", new Random(1));

    @Test
    void overloadLimitsTheBytesInFlightUntilResultsArrive() {
        endpoint.addAttempt(createBatch(), 0);
        assertThat(endpoint.hasCapacity()).isTrue();

        endpoint.shrinkWindow();
        assertThat(endpoint.hasCapacity()).isFalse();

        endpoint.recordResults(createBatch());
        assertThat(endpoint.hasCapacity()).isTrue();
    }

    @Test
    void overloadNeverClosesTheWindow() {
        endpoint.shrinkWindow();
        assertThat(endpoint.hasCapacity()).isTrue();
    }

    private static Batch createBatch() {
        return new Batch(FrameType.COMMANDS, true, Batch.ANY_REPLICA, new byte[100_000], new FutureCallback<>());
    }
}
