package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.MAX_STALL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.EntryType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a source retains for a peer that transfers over a slow link. */
class LeaseTests {
    private static final int MAX_STALL_MILLIS = (int) (MAX_STALL_NANOS / 1_000_000);

    private final TestCluster cluster = new TestCluster(1, 3, RouteChoice.TRANSFER);
    private final TestReplica source = cluster.get(2);
    private final TestReplica subject = cluster.get(3);

    @BeforeEach
    void stopSubject() {
        subject.crash();
        cluster.commitCommands(1000);
        cluster.runFor(4000);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void peerWhoseSyncsHangLosesItsLeasesAndCompletesLater() {
        subject.setTransferSyncsHung(true);
        startTransfer(10);
        cluster.runUntil(() -> subject.recovery.getStatus().timeline().stream()
                .anyMatch(event -> event.name().equals("details_received")));

        cluster.runFor(500);
        assertThat(source.recovery.isServingTransfer()).isFalse();
        assertThat(source.recovery.isPeerRecovering()).isTrue();
        cluster.runFor(MAX_STALL_MILLIS);
        assertThat(source.recovery.getRetainIndex()).isEqualTo(Long.MAX_VALUE);

        subject.setTransferSyncsHung(false);
        cluster.verifyConvergence();
        assertThat(subject.installCount).isEqualTo(1);
    }

    @Test
    void transferThatProgressesKeepsItsLeases() {
        startTransfer(1);
        cluster.runFor(2000);
        long retainIndex = source.recovery.getRetainIndex();

        cluster.runFor(MAX_STALL_MILLIS + 1000);

        assertThat(subject.installCount).isZero();
        assertThat(source.recovery.getRetainIndex()).isEqualTo(retainIndex).isLessThan(Long.MAX_VALUE);
    }

    @Test
    void undoLimitEndsOnlyTheOldestLease() {
        cluster.peersWithoutLeases.add(2);
        cluster.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(1, 7).encode());
        cluster.commitCommands(300);
        cluster.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(3, 8).encode());
        long laterIndex = cluster.entries.size();
        cluster.runFor(100);
        long undoBytes = source.getMemoryUsage().undoBytes();
        assertThat(source.recovery.getRetainIndex()).isLessThan(laterIndex);

        source.recovery.setMaxUndoBytes(undoBytes / 2);
        cluster.runFor(1000);

        assertThat(source.getMemoryUsage().undoBytes()).isLessThan(undoBytes / 2);
        assertThat(source.recovery.getRetainIndex()).isEqualTo(laterIndex + 1);
    }

    @Test
    void anEarlierScanYieldsBeforeALease() {
        cluster.peersWithoutLeases.add(2);
        source.scanSnapshot = source.openSnapshot();
        cluster.commitCommands(300);
        cluster.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(3, 8).encode());
        long leaseIndex = cluster.entries.size();
        cluster.runFor(100);

        source.recovery.setMaxUndoBytes(source.getMemoryUsage().undoBytes() / 2);
        cluster.runFor(1000);

        assertThat(source.scanSnapshot.isClosed()).isTrue();
        assertThat(source.recovery.getRetainIndex()).isEqualTo(leaseIndex + 1);
    }

    @Test
    void leaseRetainsUndoLogsInProportionToTheImages() {
        RecoverySettings base = cluster.settings;
        RecoverySettings settings = new RecoverySettings(
                base.route(),
                base.chunkBytes(),
                base.shortLogBytes(),
                base.maxBacklogEntries(),
                base.progressIntervalNanos(),
                /* maxSnapshotRetainedBytes= */ 1);
        try (TestCluster limited = new TestCluster(1, 3, settings)) {
            limited.commitLargeSegments(TestCluster.KEY_COUNT);
            limited.runFor(4000);
            limited.peersWithoutLeases.add(2);
            limited.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(3, 7).encode());
            long snapshotIndex = limited.entries.size();

            limited.commitCommands(5);
            limited.runFor(1000);

            assertThat(limited.get(2).getMemoryUsage().undoBytes()).isGreaterThan(1);
            assertThat(limited.get(2).recovery.getRetainIndex()).isEqualTo(snapshotIndex + 1);
        }
    }

    private void startTransfer(int linkBytesPerMillisecond) {
        cluster.listRunning().forEach(replica -> replica.linkBytesPerMillisecond = linkBytesPerMillisecond);
        subject.start();
        cluster.runUntil(() -> subject.engine != null);
    }
}
