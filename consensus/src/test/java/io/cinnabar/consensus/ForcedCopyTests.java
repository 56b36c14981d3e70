package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk from between {@code force-vote} and its start is deployed again, after the cluster has recovered. */
final class ForcedCopyTests {
    @Test
    void copyOfAForcedDirectoryDoesNotVote() {
        checkRedeployment(TestDisk::createCopy);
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
        TestDisk image = createForcedDisk();
        cluster.restart(forced, image.createImage());
        if (isImagedAfterStart) {
            cluster.runUntil(() -> RaftMetadata.decode(forced.disk.metadata, 3)
                            .forceRecords
                            .startIds()
                            .size()
                    == 1);
            image = forced.disk.createImage();
            assertThat(RaftMetadata.decode(image.metadata, 3).diskState).isEqualTo(RaftMetadata.DiskState.FORCED);
        }
        cluster.waitUntilStable();
        cluster.restart(forced, createForcedDisk());
        for (TestReplica replica : cluster.replicas) {
            cluster.waitUntilStable();
            cluster.run(500);
            cluster.restart(replica, new TestDisk());
        }
        cluster.waitUntilStable();

        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.STALE);
    }

    @Test
    void imageIsStaleAlthoughTheFirstStartNeverCaughtUp() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk source = createForcedDisk();

        assertThat(restartWithoutLeader(cluster, forced, source.createImage())).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, source.createImage())).isEqualTo(VotingState.STALE);
    }

    @Test
    void imageFromBetweenTwoForcesIsStale() {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk disk = createForcedDisk();
        TestDisk image = disk.createImage();
        disk.metadata = RaftMetadata.forceVoting(disk.metadata, 3);

        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.STALE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forceSurvivesRestartsAndCanBeRepeated(boolean isForcedByEarlierRelease) {
        TestCluster cluster = new TestCluster(3);
        TestReplica forced =
                cluster.getOthers(List.of(cluster.waitUntilStable())).getFirst();
        TestDisk disk = createForcedDisk();
        if (isForcedByEarlierRelease) {
            disk.metadata = HexFormat.of().parseHex("0103" + "00".repeat(9) + "03" + "00".repeat(32));
        }
        TestDisk image = disk.createImage();

        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, disk)).isEqualTo(VotingState.UNCONFIRMED);
        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.STALE);
        image.metadata = RaftMetadata.forceVoting(image.metadata, 3);
        assertThat(restartWithoutLeader(cluster, forced, image)).isEqualTo(VotingState.UNCONFIRMED);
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

    private static TestDisk createForcedDisk() {
        TestDisk disk = new TestDisk();
        disk.metadata = RaftMetadata.forceVoting(disk.metadata, 3);
        return disk;
    }

    private static void checkRedeployment(UnaryOperator<TestDisk> copier) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica forced = cluster.getOthers(List.of(leader)).getFirst();
        TestReplica lagging = cluster.getOthers(List.of(leader)).getLast();
        TestDisk source = createForcedDisk();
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
}
