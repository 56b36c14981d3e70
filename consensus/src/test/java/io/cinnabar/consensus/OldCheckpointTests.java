package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bare majority restarts, one of which is behind the others' checkpoint and can fetch nothing, as in an upgrade. */
class OldCheckpointTests {
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void laggingReplicaCompletesTheMajorityOnlyBySkippingToAnOldCheckpoint(boolean isForced, boolean isOld) {
        TestCluster cluster = new TestCluster(3);
        TestReplica holder = cluster.waitUntilStable();
        TestReplica lagging = cluster.getOthers(List.of(holder)).getFirst();
        cluster.kill(lagging);
        cluster.commit(holder);
        LogEntry entry = cluster.history.getEntry(cluster.commit(holder));
        cluster.replicas.forEach(cluster::kill);
        holder.disk.checkpoint = TestDisk.toPoint(entry);
        if (isOld) {
            holder.disk.oldCheckpoint = new SkipPoint(entry.index(), entry.term(), entry.logTime());
        }
        if (isForced) {
            cluster.forceVoting(lagging, lagging.disk);
        }
        lagging.isSkipEnabled = true;
        lagging.isPullEnabled = false;

        cluster.restart(holder);
        cluster.restart(lagging);
        cluster.run(3_000);

        assertThat(lagging.raft.getGapIndex()).isEqualTo(isOld ? entry.index() : 0);
        assertThat(holder.raft.getCommitIndex() > entry.index()).isEqualTo(isOld);
    }

    @Test
    void forcedReplicaDoesNotSkipOutsideAnUpgrade() {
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
