package io.cinnabar.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.partition.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryMonitorTests implements PeerTransport {
    private static final long SECOND = 1_000_000_000;

    private final List<Integer> notifiedPeerIds = new ArrayList<>();
    private final MemoryMonitor monitor = new MemoryMonitor(2, 3, this);
    private long nowNanos = -100 * SECOND;

    @Test
    void growthResumesOnlyBelowTheMargin() {
        assertThat(updateAfterOneSecond(0.99)).isEqualTo(MemoryPressure.NONE);
        assertThat(notifiedPeerIds).isEmpty();
        assertThat(updateAfterOneSecond(1)).isEqualTo(MemoryPressure.FULL);
        assertThat(notifiedPeerIds).containsExactly(1, 3);
        assertThat(updateAfterOneSecond(0.99)).isEqualTo(MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(0.96)).isEqualTo(MemoryPressure.NONE);
    }

    @Test
    void storedResultsMayAddOnlyTheMargin() {
        assertThat(updateAfterOneSecond(3)).isEqualTo(MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(3.02)).isEqualTo(MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(3.04)).isEqualTo(MemoryPressure.EXHAUSTED);
        assertThat(updateAfterOneSecond(3.01)).isEqualTo(MemoryPressure.FULL);
    }

    @Test
    void pressureOfAPeerAppliesUntilThePeerIsSilent() {
        updateAfterOneSecond(0);
        monitor.recordPeerPressure(3, MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(0)).isEqualTo(MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(0)).isEqualTo(MemoryPressure.NONE);
        assertThat(notifiedPeerIds).isEmpty();
    }

    @Test
    void undoLogsGetTheRestOfTheLimitButAtLeastTheirReserve() {
        MemoryLimit limit = new MemoryLimit(1000);
        assertThat(limit.computeMaxUndoBytes(new MemoryUsage(400, 0, 100, 50, 550)))
                .isEqualTo(500);
        assertThat(limit.computeMaxUndoBytes(new MemoryUsage(800, 0, 200, 50, 1050)))
                .isEqualTo(200);
    }

    @Test
    void utilizationCountsImagesAndUnbuiltIndexesButNoDetails() {
        MemoryLimit limit = new MemoryLimit(1000);
        assertThat(limit.computeUtilization(new MemoryUsage(400, 5000, 0, 0, 400)))
                .isEqualTo(0.6);
        assertThat(limit.computeUtilization(new MemoryUsage(400, 0, 400, 0, 800)))
                .isEqualTo(0.9);
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        notifiedPeerIds.add(peerId);
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        throw new UnsupportedOperationException();
    }

    private MemoryPressure updateAfterOneSecond(double utilization) {
        nowNanos += SECOND;
        monitor.update(utilization, nowNanos);
        return monitor.getPressure();
    }
}
