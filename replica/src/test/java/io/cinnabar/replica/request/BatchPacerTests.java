package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTests {
    private final LatencyMonitor latencyMonitor = new LatencyMonitor();

    @Test
    void intervalFollowsTheCommitLatency() {
        BatchPacer pacer = new BatchPacer(1_000_000, latencyMonitor);
        for (int sample = 0; sample < 100; sample++) {
            latencyMonitor.recordLatency(4000);
        }

        assertThat(pacer.tryStartBatch(true, 900)).isFalse();
        assertThat(pacer.tryStartBatch(true, 1000)).isTrue();
    }

    @Test
    void onlyOutstandingWorkDelaysABatchAndOnlyForTheInterval() {
        latencyMonitor.recordLatency(1_000_000);
        BatchPacer pacer = new BatchPacer(100, latencyMonitor);

        assertThat(pacer.tryStartBatch(false, 0)).isTrue();
        assertThat(pacer.tryStartBatch(false, 1)).isTrue();
        assertThat(pacer.tryStartBatch(true, 100)).isFalse();
        assertThat(pacer.tryStartBatch(true, 101)).isTrue();
        assertThat(pacer.tryStartBatch(true, 102)).isFalse();
    }
}
