package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTests {
    private TestCluster cluster;
    private TestReplica subject;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void routeReachesTheDigestAndSpreadsTheBytes(RouteChoice route) {
        missEntries(1, route, 2000);
        restartUnderLoad();
        cluster.verifyConvergence();

        RecoveryStatus status = subject.recovery.getStatus();
        assertThat(status.route()).isEqualTo(route == RouteChoice.REPLAY ? "replay" : "transfer");
        assertThat(status.timeline()).extracting(RecoveryStatus.Event::name).contains("plan", "first_byte");
        List<Long> peerBytes = status.bytesByReplica().subList(0, 4);
        assertThat(Collections.max(peerBytes)).isLessThan((long) (0.4 * status.getBytesReceived()));
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void recoveredDiskRestartsWithoutPeers(RouteChoice route) {
        missEntries(2, route, 600);
        restartUnderLoad();
        cluster.verifyConvergence();

        cluster.hasLeader = false;
        cluster.listRunning().forEach(TestReplica::crash);
        subject.start();
        cluster.verifyConvergence();
        assertThat(subject.recovery.getStatus().getBytesReceived()).isZero();
    }

    @ParameterizedTest
    @MethodSource("listMutationSeeds")
    void wrongSnapshotBytesUnderAValidChecksumOnlyDelayTheTransfer(int seed) {
        missEntries(seed, RouteChoice.TRANSFER, 100);
        subject.disk.erase();
        SnapshotResponseMutator mutator = new SnapshotResponseMutator(seed, 6);
        cluster.messageFilter = mutator;
        subject.start();
        cluster.verifyConvergence();
        assertThat(mutator.getRemainingCount()).isLessThan(6);
    }

    @Test
    void leaderCountsARejoinedReplicaAsRecoveringWhileItLags() {
        missEntries(1, RouteChoice.TRANSFER, 600);
        subject.start();
        cluster.verifyConvergence();
        Recovery leader = cluster.get(TestCluster.LEADER_ID).recovery;
        cluster.commandIntervalMillis = 20;
        cluster.runFor(4000);
        assertThat(leader.isPeerRecovering()).isFalse();

        subject.isDispatchPaused = true;
        cluster.runFor(200);
        assertThat(leader.isPeerRecovering()).isTrue();

        subject.isDispatchPaused = false;
        cluster.runFor(4000);
        assertThat(leader.isPeerRecovering()).isFalse();
    }

    @Test
    void shortOutageAfterACheckpointDoesNotMoveTheState() {
        missEntries(3, RouteChoice.AUTO, 0);
        subject.start();
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        subject.crash();
        cluster.commitCommands(2 * TestCluster.TAIL_LENGTH);
        restartUnderLoad();
        cluster.verifyConvergence();
        assertThat(subject.recovery.getStatus().route()).isEqualTo("replay");
    }

    @Test
    void transferMovesOnlyWhatChanged() {
        missEntries(4, RouteChoice.TRANSFER, 0);
        subject.start();
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        subject.crash();
        for (int count = 0; count < 2 * TestCluster.TAIL_LENGTH; count++) {
            cluster.commitCommand(TestCluster.getKey(7));
            cluster.runFor(1);
        }
        subject.start();
        cluster.verifyConvergence();
        long stateBytes = subject.engine.getMemoryUsage().getStateBytes();
        assertThat(subject.recovery.getStatus().changedBytes()).isBetween(1L, stateBytes / 5);
    }

    @Test
    void logThatIsSmallerThanTheStateButLargerThanItsChangesIsNotReplayed() {
        missEntries(23, RouteChoice.AUTO, 0);
        subject.start();
        cluster.commitLargeSegments(200);
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        subject.crash();
        for (int count = 0; count < 2200; count++) {
            cluster.commitCommand(TestCluster.getKey(7));
            cluster.runFor(1);
        }
        subject.start();
        cluster.verifyConvergence();

        assertThat(subject.engine.getMemoryUsage().mutableBytes()).isGreaterThan(cluster.countLogBytes(2200));
        assertThat(subject.recovery.getStatus().route()).isEqualTo("transfer");
    }

    @ParameterizedTest
    @MethodSource("listMutationSeeds")
    void wrongDeltasUnderAValidChecksumOnlyDelayTheTransfer(int seed) {
        missEntries(seed, RouteChoice.TRANSFER, 600);
        SnapshotResponseMutator mutator = new SnapshotResponseMutator(seed, 6);
        cluster.messageFilter = mutator;
        subject.start();
        cluster.verifyConvergence();

        assertThat(mutator.getRemainingCount()).isLessThan(6);
    }

    @ParameterizedTest
    @MethodSource("listMutationSeeds")
    void wrongLinesOrDetailsUnderAValidChecksumOnlyDelayATransferUnderLoad(int seed) {
        missEntries(seed, RouteChoice.TRANSFER, 600);
        SnapshotResponseMutator mutator = new SnapshotResponseMutator(
                seed, 6, seed % 2 == 0 ? Query.SnapshotQuery.class : Query.DetailsQuery.class);
        cluster.messageFilter = mutator;
        restartUnderLoad();
        cluster.verifyConvergence();

        assertThat(mutator.getRemainingCount()).isLessThan(6);
    }

    @Test
    void newCommandsExecuteWhilePartitionsAreStillArriving() {
        missEntries(5, RouteChoice.TRANSFER, 300);
        subject.disk.erase();
        limitLinks(30);
        restartUnderLoad();
        cluster.verifyConvergence();
        assertThat(subject.overtakingCommandCount).isGreaterThan(10);
    }

    @Test
    void emptyDiskIsFilledByTransferOnceTheLogIsGone() {
        missEntries(6, RouteChoice.REPLAY, 3000);
        cluster.takeCheckpoint();
        cluster.runFor(4000);
        subject.disk.erase();
        restartUnderLoad();
        cluster.verifyConvergence();
        assertThat(subject.installCount).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void workOfDeadAndSilentSourcesMovesToTheOthers(RouteChoice route) {
        missEntries(7, route, 1000);
        limitLinks(100);
        restartUnderLoad();
        cluster.runUntil(() -> subject.recovery.getStatus().getBytesReceived() > 15_000);
        cluster.get(2).crash();
        cluster.get(3).isPaused = true;
        long faultMillis = cluster.nowMillis;
        cluster.runUntil(() -> !subject.isRecovering());
        assertThat(cluster.nowMillis - faultMillis).isLessThan(LEASE_NANOS / 1_000_000);
        assertThat(subject.installCount).isEqualTo(route == RouteChoice.REPLAY ? 0 : 1);
        cluster.get(3).isPaused = false;
        cluster.verifyConvergence();
    }

    @Test
    void slowLinksDoNotRepeatTheTransfer() {
        missEntries(8, RouteChoice.TRANSFER, 300);
        subject.disk.erase();
        limitLinks(2);
        subject.start();
        cluster.commandIntervalMillis = 100;
        for (int count = 0; count < 3; count++) {
            cluster.runFor(1500);
            cluster.commitEntry(EntryType.CHECKPOINT, new byte[0]);
        }
        assertThat(subject.isRecovering()).isTrue();
        cluster.verifyConvergence();
        assertThat(subject.installCount).isEqualTo(1);
    }

    @Test
    void logThatFillsTheLinksDoesNotStarveTheDetails() {
        missEntries(18, RouteChoice.TRANSFER, 2000);
        limitLinks(5);
        restartUnderLoad();
        cluster.runUntil(() -> subject.engine != null);
        Engine firstEngine = subject.engine;

        cluster.runUntil(() -> subject.installCount == 1);

        assertThat(subject.engine).isSameAs(firstEngine);
        limitLinks(Double.POSITIVE_INFINITY);
        cluster.verifyConvergence();
    }

    @Test
    void readOfMissingDetailsOvertakesTheOthers() {
        missEntries(22, RouteChoice.TRANSFER, 2000);
        limitLinks(5);
        subject.start();
        cluster.runUntil(() -> subject.engine != null && getPendingCount() == 0);

        long key = TestCluster.getKey(0);
        List<byte[]> results = subject.dispatchRead(key);
        cluster.runUntil(() -> !results.isEmpty());

        assertThat(results.getFirst()).isEqualTo(cluster.readExpected(key));
        assertThat(subject.recovery.getStatus().timeline())
                .extracting(RecoveryStatus.Event::name)
                .contains("read_demanded_details")
                .doesNotContain("details_received");
    }

    @Test
    void secondCrashKeepsTheSavedPartitions() {
        missEntries(9, RouteChoice.TRANSFER, 300);
        subject.disk.erase();
        limitLinks(3);
        subject.start();
        cluster.runUntil(() -> subject.disk.exists("checkpoint.partial") && getPendingCount() < 10);
        subject.crash();
        subject.start();
        cluster.verifyConvergence();
        long stateBytes = subject.engine.getMemoryUsage().getStateBytes();
        assertThat(subject.recovery.getStatus().changedBytes()).isLessThan(stateBytes);
    }

    @Test
    void detailsReleasedDuringTheOutageCountAsGarbage() {
        missEntries(9, RouteChoice.TRANSFER, 3000);
        subject.start();
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        cluster.runFor(50);
        assertThat(subject.getDetails().getLiveBytes()).isEqualTo(cluster.countLiveDetailsBytes());
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void powerLossAfterEachFileOperationIsSurvived(RouteChoice route) {
        missEntries(10, route, 200);
        var image = subject.disk.copy();
        int operationCount = 0;
        for (boolean isCrashed = true; isCrashed; operationCount++) {
            subject.disk.restore(image, RestoreMode.REPLACE_DIRECTORY);
            subject.start();
            subject.disk.crashAfter(operationCount);
            cluster.runUntil(() -> !subject.isRunning() || subject.hasApplied(cluster.entries.size()));
            isCrashed = !subject.isRunning();
            if (!isCrashed) {
                subject.crash();
            }
            subject.start();
            cluster.verifyConvergence();
            subject.crash();
        }
        assertThat(operationCount).isGreaterThan(5);
    }

    @Test
    void fullDiskDelaysTheTransferAndKeepsTheOldCheckpoint() {
        missEntries(11, RouteChoice.TRANSFER, 1000);
        long checkpointIndex = subject.getCheckpointIndex();
        subject.start();
        subject.disk.setCapacityBytes(subject.disk.getUsedBytes() + 8192);
        cluster.runFor(1000);
        assertThat(subject.isRecovering()).isTrue();
        assertThat(subject.getCheckpointIndex()).isEqualTo(checkpointIndex);
        subject.disk.setCapacityBytes(Long.MAX_VALUE);
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "TRANSFER"})
    void recoveryNeedsNoLeader(RouteChoice route) {
        missEntries(12, route, 300);
        cluster.runFor(50);
        cluster.hasLeader = false;
        subject.start();
        cluster.verifyConvergence();
        assertThat(subject.recovery.getStatus().route()).isEqualTo(route == RouteChoice.REPLAY ? "replay" : "transfer");
    }

    @Test
    void replayContinuesPastTheStartOfALongTail() {
        missEntries(13, RouteChoice.REPLAY, 3000);
        cluster.leaderTailLength = 2900;
        limitLinks(1000);
        long missedBytes = cluster.countLogBytes(3000);
        subject.start();
        cluster.verifyConvergence();

        assertThat(subject.recovery.getStatus().getBytesReceived()).isGreaterThan(missedBytes * 9 / 10);
    }

    @Test
    void peersReportACatchUpOnlyWhileItRuns() {
        missEntries(13, RouteChoice.TRANSFER, 300);
        limitLinks(12);
        restartUnderLoad();
        cluster.runUntil(() -> subject.engine != null);
        cluster.runFor(60);
        Recovery source = cluster.get(2).recovery;
        assertThat(source.isPeerCatchingUp(5)).isTrue();

        cluster.runUntil(() -> !subject.isRecovering());
        cluster.runFor(250);
        assertThat(source.isPeerCatchingUp(5)).isFalse();
    }

    @Test
    void lostLeasesRestartTheTransferAtANewerIndex() {
        missEntries(13, RouteChoice.TRANSFER, 300);
        limitLinks(10);
        restartUnderLoad();
        cluster.runUntil(() -> subject.engine != null);
        subject.isPaused = true;
        cluster.commandIntervalMillis = 50;
        cluster.runFor(4000);
        long pausedIndex = cluster.entries.size();
        subject.isPaused = false;
        cluster.verifyConvergence();
        assertThat(subject.getCheckpointIndex()).isGreaterThan(pausedIndex);
        assertThat(cluster.get(2).recovery.getRetainIndex()).isGreaterThan(pausedIndex);
    }

    @Test
    void transferAfterAPauseRecountsTheGarbageAgain() {
        missEntries(9, RouteChoice.TRANSFER, 0);
        subject.start();
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        int installCount = subject.installCount;

        subject.isPaused = true;
        cluster.commitCommands(3000);
        subject.isPaused = false;
        cluster.verifyConvergence();
        cluster.takeCheckpoint();
        cluster.runFor(50);

        assertThat(subject.installCount).isGreaterThan(installCount);
        assertThat(subject.getDetails().getLiveBytes()).isEqualTo(cluster.countLiveDetailsBytes());
    }

    @Test
    void failedTransfersDoNotAffectTheNextRejoin() {
        missEntries(19, RouteChoice.TRANSFER, 300);
        cluster.peersWithoutLeases.addAll(List.of(1, 2, 3, 4));
        subject.start();
        cluster.verifyConvergence();
        assertThat(subject.installCount).isZero();
        assertThat(subject.recovery.getStatus().route()).isEqualTo("replay");

        cluster.peersWithoutLeases.clear();
        subject.isPaused = true;
        cluster.commitCommands(300);
        subject.isPaused = false;
        cluster.verifyConvergence();

        assertThat(subject.installCount).isEqualTo(1);
    }

    @Test
    void onlyHolderOfASnapshotSendsAtTheRateOfItsLink() {
        int bytesPerMillisecond = 50;
        missEntries(20, RouteChoice.TRANSFER, 2000);
        cluster.peersWithoutLeases.addAll(List.of(1, 3, 4));
        subject.disk.erase();
        limitLinks(6);
        cluster.get(2).linkBytesPerMillisecond = bytesPerMillisecond;
        cluster.commandIntervalMillis = 10;
        subject.start();
        cluster.runUntil(() -> subject.engine != null);
        long startMillis = cluster.nowMillis;
        cluster.runUntil(() -> subject.installCount == 1);

        long linkMillis = subject.recovery.getStatus().bytesByReplica().get(1) / bytesPerMillisecond;
        assertThat(cluster.nowMillis - startMillis).isLessThan(linkMillis * 3 / 2);
        cluster.verifyConvergence();
    }

    @Test
    void markerOfAnEarlierSessionDoesNotEndALease() {
        missEntries(21, RouteChoice.TRANSFER, 300);
        limitLinks(10);
        subject.start();
        cluster.runUntil(() -> subject.engine != null);
        cluster.runFor(100);
        Engine firstEngine = subject.engine;

        cluster.commitEntry(EntryType.SNAPSHOT, new SnapshotMarker(5, 12345).encode());
        cluster.verifyConvergence();

        assertThat(subject.engine).isSameAs(firstEngine);
        assertThat(subject.installCount).isEqualTo(1);
    }

    @Test
    void repairReplacesTheStateOfARunningReplica() {
        missEntries(14, RouteChoice.REPLAY, 0);
        restartUnderLoad();
        cluster.runUntil(() -> !subject.isRecovering());
        subject.reportDamage(new IllegalStateException("injected"));
        assertThat(subject.isRecovering()).isTrue();
        cluster.verifyConvergence();
        assertThat(subject.installCount).isEqualTo(1);
        assertThat(subject.recovery.getStatus().changedBytes()).isGreaterThan(30_000);
    }

    /** Installing the snapshot clears the host's repair mark, so a snapshot from before the damage must not be. */
    @Test
    void damageFoundWhileATransferCommitsKeepsItsRepairMark() {
        missEntries(16, RouteChoice.TRANSFER, 600);
        subject.commitListener = () -> {
            subject.commitListener = () -> {};
            subject.reportDamage(new IllegalStateException("injected"));
        };
        restartUnderLoad();

        cluster.runUntil(() -> subject.damageCount > 0);
        long suspectIndex = subject.getCheckpointIndex();

        cluster.runUntil(() -> !subject.isMarkedForRepair);
        assertThat(subject.getCheckpointIndex()).isGreaterThan(suspectIndex);
        assertThat(subject.recovery.getStatus().changedBytes()).isGreaterThan(30_000);
        cluster.verifyConvergence();
        assertThat(subject.isMarkedForRepair).isFalse();
    }

    /** Loading finds damaged lines, and a read finds damaged details. */
    @ParameterizedTest
    @ValueSource(strings = {"lines", "details", "lines|details"})
    void damagedCheckpointIsRepairedFromPeers(String suffixPattern) {
        missEntries(15, RouteChoice.REPLAY, 0);
        subject.disk.listFiles().stream()
                .filter(name -> name.matches(".*\\.(" + suffixPattern + ")"))
                .forEach(name -> subject.disk.flipBit(name, 8 * 200));
        subject.start();
        if (suffixPattern.equals("details")) {
            cluster.runUntil(() -> !subject.isRecovering());
            for (int rank = 0; rank < TestCluster.KEY_COUNT; rank++) {
                subject.dispatchRead(TestCluster.getKey(rank));
                cluster.runFor(5);
            }
        }
        cluster.runUntil(
                () -> subject.damageCount > 0 && !subject.getStateView().hasDamagedDetails());
        cluster.verifyConvergence();

        assertThat(subject.installCount).isEqualTo(suffixPattern.equals("details") ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void twoReplicasRecoverOverAFaultyNetwork(long seed) {
        missEntries(seed, seed > 12 ? RouteChoice.TRANSFER : RouteChoice.values()[(int) (seed % 3)], 200);
        cluster.get(4).crash();
        cluster.commitCommands(300);
        if (seed % 2 == 0) {
            cluster.get(4).disk.erase();
        }
        cluster.faultProbability = 0.04;
        cluster.get(4).start();
        restartUnderLoad();
        cluster.commandIntervalMillis = 20;
        cluster.verifyConvergence();
    }

    /** Builds a cluster of five whose last replica has a checkpoint and some log, and is down. */
    static IntStream listMutationSeeds() {
        return IntStream.range(0, Integer.getInteger("fuzz.seeds", 20));
    }

    private void missEntries(long seed, RouteChoice route, int entryCount) {
        cluster = new TestCluster(seed, 5, route);
        cluster.commitCommands(1000);
        cluster.takeCheckpoint();
        cluster.commitCommands(150);
        cluster.runFor(50);
        subject = cluster.get(5);
        subject.crash();
        cluster.commitCommands(entryCount);
    }

    private void restartUnderLoad() {
        cluster.commandIntervalMillis = 3;
        subject.start();
    }

    private void limitLinks(double bytesPerMillisecond) {
        cluster.listRunning().forEach(replica -> replica.linkBytesPerMillisecond = bytesPerMillisecond);
    }

    private int getPendingCount() {
        return subject.recovery.getStatus().pendingSegmentCount();
    }
}
