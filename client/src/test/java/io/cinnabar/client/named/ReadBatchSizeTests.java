package io.cinnabar.client.named;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBatchSizeTests {
    private final ReadBatchSize batchSize = new ReadBatchSize();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 20, 100})
    void noBatchTakesHalfOfTheDefaultTimeoutAtARateLimit(int readsPerSecond) {
        int burstBalance = readsPerSecond;
        for (int index = 0; index < 100; index++) {
            double waitSeconds = Math.max(0, batchSize.getCount() - burstBalance) / (double) readsPerSecond;
            burstBalance = Math.max(0, burstBalance - batchSize.getCount());
            assertThat(waitSeconds).isLessThan(5);
            batchSize.recordDuration((long) (waitSeconds * 1e9));
        }
    }

    @Test
    void fastReadsReachTheLargestBatch() {
        for (int index = 0; index < 10; index++) {
            batchSize.recordDuration(1_000_000);
        }
        assertThat(batchSize.getCount()).isEqualTo(256);
    }
}
