package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk on which {@code force-vote} has run returns, after its replica has counted with another. */
final class ForcedCopyTests {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void copyOfAForcedDirectoryDoesNotVote() {
        checkRedeployment(TestDisk::createCopy);
    }

    @Test
    @ExpectedToFail("the force cannot be told from one after the loss of every other holder")
    void forceOnAnOldCopyLosesNoEntryWhileItsOtherHolderIsDown() {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        TestDisk copy = followers.getFirst().disk.createImage();
        cluster.isolate(List.of(followers.getLast()));
        cluster.commit(leader);
        cluster.kill(leader);
        cluster.heal();

        cluster.restart(followers.getFirst(), cluster.forceVoting(followers.getFirst(), copy));
        cluster.run(3_000);

        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void blockImageOfAForcedDiskDoesNotVote() {
        checkRedeployment(TestDisk::createImage);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void imageIsStaleAfterALaterForceAndTheReplacementOfEveryDisk(boolean isImagedAfterStart) {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk image = cluster.forceVoting(forced, new TestDisk());
        cluster.restart(forced, image.createImage());
        if (isImagedAfterStart) {
            cluster.runUntil(() -> RaftMetadata.decode(forced.disk.metadata, 3)
                            .forceRecords
                            .starts()
                            .size()
                    == 1);
            image = forced.disk.createImage();
            assertThat(RaftMetadata.decode(image.metadata, 3).diskState).isEqualTo(RaftMetadata.DiskState.FORCED);
        }
        cluster.waitUntilStable();
        cluster.restart(forced, cluster.forceVoting(forced, new TestDisk()));
        for (TestReplica replica : cluster.replicas) {
            cluster.waitUntilStable();
            cluster.run(500);
            cluster.restart(replica, new TestDisk());
        }
        cluster.waitUntilStable();

        assertThat(restartWithoutLeader(cluster, forced, advanceCounterMillis(image)))
                .isEqualTo(VotingState.STALE);
    }

    @Test
    void imageIsStaleAlthoughTheFirstStartNeverCaughtUp() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk source = cluster.forceVoting(forced, new TestDisk());

        assertThat(restartWithoutLeader(cluster, forced, source.createImage())).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, advanceCounterMillis(source.createImage())))
                .isEqualTo(VotingState.STALE);
    }

    @Test
    void imageFromBetweenTwoForcesIsStale() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk disk = cluster.forceVoting(forced, new TestDisk());
        TestDisk image = disk.createImage();
        cluster.forceVoting(forced, disk);

        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, advanceCounterMillis(image)))
                .isEqualTo(VotingState.STALE);
    }

    @Test
    void forceSurvivesRestartsAndCanBeRepeated() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk disk = cluster.forceVoting(forced, new TestDisk());
        TestDisk image = disk.createImage();

        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, advanceCounterMillis(image)))
                .isEqualTo(VotingState.STALE);
        cluster.forceVoting(forced, image);
        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.UNCONFIRMED);
    }

    enum Successor {
        ERASED,
        FORCED,
        /** Votes, but finds no leader to catch up with. */
        FORCED_WITHOUT_LEADER;

        void start(TestCluster cluster, TestReplica replica) {
            TestDisk disk = this == ERASED ? new TestDisk() : cluster.forceVoting(replica, new TestDisk());
            restartWithoutLeader(cluster, replica, disk);
            if (this != FORCED_WITHOUT_LEADER) {
                cluster.hold(_ -> false);
                cluster.waitUntilStable();
                cluster.run(500);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void abandonedDiskIsStaleAfterItsSuccessorHasCountedWhateverTheClocksShow(Successor successor) {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk abandoned = cluster.forceVoting(forced, new TestDisk());
        assertThat(restartWithoutLeader(cluster, forced, abandoned)).isEqualTo(VotingState.UNCONFIRMED);
        successor.start(cluster, forced);
        RaftMetadata metadata = RaftMetadata.decode(abandoned.metadata, 3);
        metadata.counterMillis += HOUR_MILLIS;
        abandoned.metadata = metadata.encode();

        assertThat(restartWithoutLeader(cluster, forced, abandoned)).isEqualTo(VotingState.STALE);
        cluster.forceVoting(forced, abandoned);
        assertThat(restartWithoutLeader(cluster, forced, abandoned)).isEqualTo(VotingState.UNCONFIRMED);
    }

    @ParameterizedTest
    @EnumSource
    void diskThatNeverStartedIsStaleAfterItsSuccessorHasCounted(Successor successor) {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk abandoned = cluster.forceVoting(forced, new TestDisk());
        successor.start(cluster, forced);

        assertThat(restartWithoutLeader(cluster, forced, abandoned)).isEqualTo(VotingState.STALE);
    }

    @Test
    void imageOfARunningForcedDiskIsStaleAlthoughTheClockWentBack() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        restartWithoutLeader(cluster, forced, cluster.forceVoting(forced, new TestDisk()));
        TestDisk image = forced.disk.createImage();
        forced.wallOffsetMillis = -HOUR_MILLIS;
        cluster.run(1_000);

        assertThat(restartWithoutLeader(cluster, forced, forced.disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.STALE);
    }

    @Test
    void forceWithAClockThatIsBehindSucceedsWhenItIsRepeated() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        cluster.run(500);
        forced.wallOffsetMillis = -HOUR_MILLIS;
        TestDisk disk = cluster.forceVoting(forced, new TestDisk());

        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.STALE);
        cluster.forceVoting(forced, disk);
        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
    }

    @Test
    void clockThatWasAheadDoesNotHinderALaterForce() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        forced.wallOffsetMillis = HOUR_MILLIS;
        cluster.run(1_000);
        forced.wallOffsetMillis = 0;
        cluster.run(1_000);

        assertThat(restartWithoutLeader(cluster, forced, cluster.forceVoting(forced, new TestDisk())))
                .isEqualTo(VotingState.UNCONFIRMED);
    }

    /** Puts the time of {@code disk} ahead of every witness, so that only a force record can expose it. */
    private static TestDisk advanceCounterMillis(TestDisk disk) {
        RaftMetadata metadata = RaftMetadata.decode(disk.metadata, 3);
        metadata.counterMillis += HOUR_MILLIS;
        disk.metadata = metadata.encode();
        return disk;
    }

    /** Restarts all replicas while no election can succeed, and returns the state that {@code forced} reaches. */
    private static VotingState restartWithoutLeader(TestCluster cluster, TestReplica forced, TestDisk disk) {
        cluster.hold(packet -> packet.message() instanceof RaftMessage.VoteRequest);
        cluster.replicas.forEach(cluster::kill);
        cluster.run(100);
        cluster.getOthers(List.of(forced)).forEach(cluster::restart);
        cluster.restart(forced, disk);
        cluster.run(1_000);
        return forced.raft.getVotingState();
    }

    private static void checkRedeployment(UnaryOperator<TestDisk> copier) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica forced = cluster.getOthers(List.of(leader)).getFirst();
        TestReplica lagging = cluster.getOthers(List.of(leader)).getLast();
        TestDisk source = cluster.forceVoting(forced, new TestDisk());
        cluster.restart(forced, source.createImage());
        cluster.runUntil(forced::isConfirmed);
        cluster.run(500);
        cluster.kill(lagging);
        cluster.commit(leader);
        cluster.kill(leader);

        cluster.restart(forced, copier.apply(source));
        cluster.restart(lagging);
        cluster.run(5_000);

        assertThat(cluster.getLeader()).isNull();
    }

    @Test
    void forcedReplicaDoesNotSkip() {
        TestCluster cluster = new TestCluster(3, 1, RaftSettings.DEFAULT.withMemoryScale(400));
        TestReplica leader = cluster.waitUntilStable();
        TestReplica forced = cluster.getOthers(List.of(leader)).getFirst();
        cluster.kill(forced);
        for (int count = 0; count < 50; count++) {
            cluster.commit(leader);
        }
        cluster.forceVoting(forced, forced.disk);
        forced.isPullEnabled = false;

        cluster.restart(forced);
        cluster.run(300);

        assertThat(forced.raft.isBehindLeaderTail()).isTrue();
        assertThat(forced.raft.canSkip()).isFalse();
    }
}
