package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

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
}
