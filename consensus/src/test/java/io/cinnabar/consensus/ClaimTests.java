package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.ClaimKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a process claims its replica id. */
final class ClaimTests {
    private final TestCluster cluster = new TestCluster(3);
    private final TestReplica leader = cluster.waitUntilStable();
    private final TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();

    @Test
    void intactDiskOnlyResumesItsClaim() {
        cluster.restart(follower);
        cluster.runUntil(follower::isConfirmed);

        assertThat(follower.raft.pollClaim()).isEqualTo(ClaimKind.RESUME);
        assertThat(follower.raft.pollClaim()).isNull();
    }

    @Test
    void emptyDiskTakesOverOnlyOnceALeaderExists() {
        cluster.kill(leader);
        cluster.restart(follower, new TestDisk());
        cluster.run(2_000);
        assertThat(follower.raft.pollClaim()).isNull();

        cluster.restart(leader);
        cluster.runUntil(follower::isConfirmed);

        assertThat(follower.raft.pollClaim()).isEqualTo(ClaimKind.TAKE_OVER);
    }

    @Test
    void supersededProcessCountsAgainOnlyAfterAMajorityOfTheOthers() {
        TestReplica other = cluster.getOthers(List.of(leader, follower)).getFirst();
        cluster.kill(other);

        follower.raft.onSuperseded();
        cluster.run(2_000);
        assertThat(follower.raft.getVotingState()).isEqualTo(VotingState.STALE);

        cluster.restart(other);
        cluster.runUntil(follower::isConfirmed);
        assertThat(follower.raft.pollClaim()).isEqualTo(ClaimKind.TAKE_OVER);
    }

    @Test
    void claimsWhoseProcessesNeverVotedLeaveAMajorityOfDisksUsable() {
        List<TestReplica> followers = cluster.getOthers(List.of(leader));
        cluster.kill(leader);
        cluster.run(2_000);

        followers.forEach(replica -> replica.raft.onSuperseded());
        cluster.run(2_000);
        assertThat(followers).allMatch(replica -> replica.raft.getVotingState() == VotingState.STALE);

        cluster.restart(leader);
        cluster.waitUntilStable();
        assertThat(followers).allMatch(replica -> replica.raft.pollClaim() == ClaimKind.TAKE_OVER);
    }

    @Test
    void diskIsStaleIfTheProcessThatSupersededItHasVoted() {
        TestReplica other = cluster.getOthers(List.of(leader, follower)).getFirst();
        cluster.kill(follower);
        TestDisk originalDisk = follower.disk;
        cluster.restart(follower, new TestDisk());
        cluster.runUntil(follower::isConfirmed);
        cluster.run(1_000);
        cluster.restart(other, new TestDisk());
        cluster.restart(leader);

        cluster.restart(follower, originalDisk);
        follower.raft.onSuperseded();
        cluster.run(5_000);

        assertThat(follower.raft.getVotingState()).isEqualTo(VotingState.STALE);
    }
}
