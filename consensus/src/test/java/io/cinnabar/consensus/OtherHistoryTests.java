package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What Raft itself does with another history, which the transport lets pass if the peer runs release 0.3. */
final class OtherHistoryTests {
    private final TestCluster cluster = new TestCluster(3);
    private final TestReplica leader = cluster.waitUntilStable();
    private final TestReplica follower = cluster.getOthers(List.of(leader)).getFirst();

    @Test
    void staleReplicaWithALongerCommittedLogDoesNotCatchUp() {
        TestDisk disk = follower.disk.createImage();
        long term = leader.raft.getTerm();
        for (long index = disk.getLastIndex() + 1; index <= 1000; index++) {
            disk.append(
                    new LogEntry(
                            index, term, cluster.history.getEntry(1).logTime() + 100_000, EntryType.TIME, new byte[0]),
                    index);
        }
        disk.isDamaged = true;
        cluster.kill(follower);
        follower.disk = disk;
        follower.raft = new Raft(cluster.settings, follower.id, 3, 99, disk.createRestartState(), follower, 1);
        follower.appliedIndex = 1000;

        cluster.run(3000);

        assertThat(follower.raft.getVotingState()).isEqualTo(VotingState.STALE);
    }

    @Test
    void pulledEntryWithAnEarlierLogTimeIsRefused() {
        cluster.commit(leader);
        long lastIndex = leader.raft.getLastIndex();
        long term = leader.raft.getTerm();

        boolean isAppended = leader.raft.appendCommitted(
                term, List.of(new LogEntry(lastIndex + 1, term, /* logTime= */ 1, EntryType.TIME, new byte[0])));

        assertThat(isAppended).isFalse();
        assertThat(leader.raft.getLastIndex()).isEqualTo(lastIndex);
    }

    @Test
    void uncommittedEntriesThatContradictAPeersLineageAreDiscarded() {
        cluster.commit(leader);
        cluster.isolate(List.of(leader));
        long index = cluster.propose(leader);
        Point committed = new Point(index, leader.raft.getTerm() + 1, Point.UNKNOWN_TIME);

        leader.raft
                .getLineage()
                .tryAcceptReport(
                        follower.id, new HistoryReport(Lineage.fromPoint(committed), HistoryReport.State.TRUSTED));
        cluster.step();

        assertThat(leader.raft.getLastIndex()).isEqualTo(index - 1);
        assertThat(leader.raft.getRole()).isEqualTo(Role.FOLLOWER);
    }
}
