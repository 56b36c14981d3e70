package io.cinnabar.replica.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.engine.deduplication.RetailerBudget;
import io.cinnabar.engine.partition.ImageSpace;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryMonitorTests implements PeerTransport {
    private static final long SECOND = 1_000_000_000;

    private final List<Integer> notifiedPeerIds = new ArrayList<>();
    private final MemoryMonitor monitor = new MemoryMonitor(CurrentMembership.createInitial(2, 3), this);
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
    void aFullBudgetOfOpaqueIdsIsLocalAndYieldsToTheMemoryLimit() {
        monitor.updateOpaqueIdBudget(1);
        monitor.updateOpaqueIdBudget(0.99);
        assertThat(listPressures(List.of(), 0, 0)).containsOnly(MemoryPressure.OPAQUE_IDS_FULL);
        assertThat(notifiedPeerIds).isEmpty();
        assertThat(listPressures(List.of(), 1_000_000, 0)).containsOnly(MemoryPressure.FULL);
        monitor.updateOpaqueIdBudget(0.96);
        assertThat(listPressures(List.of(), 0, 0)).containsOnly(MemoryPressure.NONE);
    }

    @Test
    void onlyTheRetailerThatExceedsItsShareIsRefused() {
        List<String> callers = Stream.of("modest", "full", "exhausted", "opaque")
                .map(name -> CallerNames.formatRetailer(name, 0))
                .toList();
        List<Long> hashes = callers.stream()
                .map(caller -> CallerNames.hashTokenName(caller.getBytes(StandardCharsets.US_ASCII)))
                .toList();

        // The pool of 480 bytes has 100 left.
        monitor.updateRetailerBudget(new MemoryLimit(4 * 480)
                .createRetailerBudget(Map.of(
                        hashes.get(0), 10L,
                        hashes.get(1), 110L,
                        hashes.get(2), 130L,
                        RetailerBudget.getIdRecordAccount(hashes.get(3)), 130L)));

        assertThat(callers)
                .map(monitor::getRetailerPressure)
                .containsExactly(
                        MemoryPressure.NONE,
                        MemoryPressure.FULL,
                        MemoryPressure.EXHAUSTED,
                        MemoryPressure.OPAQUE_IDS_FULL);
        assertThat(monitor.getPressure()).isEqualTo(MemoryPressure.NONE);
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
        monitor.recordPeerPressure(3, MemoryPressure.FULL, PartitionPressures.NONE);
        assertThat(updateAfterOneSecond(0)).isEqualTo(MemoryPressure.FULL);
        assertThat(updateAfterOneSecond(0)).isEqualTo(MemoryPressure.NONE);
        assertThat(notifiedPeerIds).isEmpty();
    }

    @Test
    void undoLogsGetTheRestOfTheLimitButAtLeastTheirReserve() {
        MemoryLimit limit = new MemoryLimit(1000);
        assertThat(limit.computeMaxUndoBytes(new MemoryUsage(400, 0, 100, 50, 550, 0, 0)))
                .isEqualTo(500);
        assertThat(limit.computeMaxUndoBytes(new MemoryUsage(800, 0, 100, 50, 1050, 0, 0)))
                .isEqualTo(200);
    }

    @Test
    void aFullStateWithItsStampsAndUndoLogsFitsTheLimit() {
        long mutableBytes = 12_000;
        long stampBytes = 960;
        for (long indexBytes = 0; indexBytes <= mutableBytes; indexBytes += 500) {
            long allocatedBytes = mutableBytes + stampBytes + indexBytes;
            MemoryUsage usage = new MemoryUsage(mutableBytes, 0, indexBytes, 0, allocatedBytes, 0, 0);
            MemoryLimit limit = new MemoryLimit(usage.getRequiredBytes());

            assertThat(limit.computeMaxUndoBytes(usage))
                    .isBetween(mutableBytes / 6, limit.stateBytes() - allocatedBytes);
        }
    }

    @Test
    void utilizationCountsImagesAndUnbuiltIndexesButNoDetails() {
        MemoryLimit limit = new MemoryLimit(1000);
        assertThat(limit.computeUtilization(new MemoryUsage(400, 5000, 0, 0, 400, 0, 0)))
                .isEqualTo(0.6);
        assertThat(limit.computeUtilization(new MemoryUsage(400, 0, 400, 0, 800, 0, 0)))
                .isEqualTo(0.9);
    }

    @Test
    void freeBlocksRestrictOnlyTheLargeImagesThatHaveNoRoom() {
        // The images: freed, large without room, large with only small free blocks, and small without room.
        List<ImageSpace> images = new ArrayList<>(Collections.nCopies(Partition.COUNT, new ImageSpace(1024, 0, 0)));
        images.set(0, new ImageSpace(500_000, 500_000, 500_000));
        images.set(1, new ImageSpace(100_000, 0, 0));
        images.set(2, new ImageSpace(100_000, 50_000, 0));

        assertThat(listPressures(images, 150_000, 550_000)).containsOnly(MemoryPressure.NONE);
        assertThat(listPressures(images, 500_000, 550_000))
                .containsExactly(MemoryPressure.NONE, MemoryPressure.FULL, MemoryPressure.NONE, MemoryPressure.NONE);
        assertThat(notifiedPeerIds).containsExactly(1, 3);
        assertThat(listPressures(images, 600_000, 550_000))
                .containsExactly(
                        MemoryPressure.NONE, MemoryPressure.EXHAUSTED, MemoryPressure.EXHAUSTED, MemoryPressure.NONE);
        assertThat(monitor.getPressure()).isEqualTo(MemoryPressure.NONE);
    }

    /** Returns the pressures on commands of the first four partitions, under a limit of 1.5 MB. */
    private List<MemoryPressure> listPressures(List<ImageSpace> images, long usedBytes, long freeBytes) {
        MemoryLimit limit = new MemoryLimit(1_500_000);
        MemoryUsage usage = new MemoryUsage(usedBytes, 0, 0, 0, usedBytes + freeBytes, freeBytes, 0);
        monitor.updatePartitions(limit, usage, () -> images, nowNanos + SECOND);
        updateAfterOneSecond(limit.computeUtilization(usage));
        return IntStream.range(0, 4)
                .mapToObj(key -> {
                    ByteWriter envelope = new ByteWriter();
                    Envelope.begin(envelope, 1);
                    Envelope.writeKey(envelope, key, Envelope.ALL_PARTS);
                    return monitor.getPressure(envelope.finish(), 0);
                })
                .toList();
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
