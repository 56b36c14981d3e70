package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk from between {@code force-vote} and its start is deployed again, after the cluster has recovered. */
final class ForcedCopyTests {
    @Test
    void copyOfAForcedDirectoryDoesNotVote() {
        checkRedeployment(TestDisk::createCopy);
    }

    @Test
    @ExpectedToFail("Nothing tells a block-level image of a forced disk from a disk that was just forced")
    void blockImageOfAForcedDiskDoesNotVote() {
        checkRedeployment(TestDisk::createImage);
    }

    private static void checkRedeployment(UnaryOperator<TestDisk> copier) {
        TestCluster cluster = new TestCluster(3);
        TestReplica leader = cluster.waitUntilStable();
        TestReplica forced = cluster.getOthers(List.of(leader)).getFirst();
        TestReplica lagging = cluster.getOthers(List.of(leader)).getLast();
        TestDisk source = new TestDisk();
        source.metadata = RaftMetadata.forceVoting(source.metadata, 3);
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
