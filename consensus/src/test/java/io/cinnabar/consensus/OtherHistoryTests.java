package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of Raft itself on other histories. This cluster has no transport that compares lineages. */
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
    void majorityHasStoredTheNewTermWhenItsFirstCommandCommits() {
        List<TestReplica> survivors = cluster.getOthers(List.of(leader));
        for (TestReplica survivor : survivors) {
            survivor.raft.enableLineage();
            survivor.minSyncMillis = 20;
        }
        cluster.kill(leader);
        cluster.runUntil(() -> cluster.getLeader() != null && cluster.propose(cluster.getLeader()) != Raft.REFUSED);
        Raft successor = cluster.getLeader().raft;
        long index = successor.getLastIndex();

        cluster.runUntil(() -> successor.getCommitIndex() >= index);

        assertThat(survivors)
                .allSatisfy(survivor -> assertThat(
                                RaftMetadata.readLineage(survivor.disk.metadata).starts())
                        .anyMatch(start -> start.point().term() == successor.getTerm() && start.termId() != 0));
    }

    @Test
    void membershipOfAStalePeerBindsTheReplicaToThatHistoryAcrossARestart() {
        follower.raft.enableLineage();
        cluster.isolate(List.of(follower));
        long term = follower.raft.getTerm();
        Point start = new Point(follower.raft.getLastIndex() + 10, term + 1, Point.UNKNOWN_TIME);
        Lineage abandoned = Lineage.fromStart(new TermStart(start, term, /* termId= */ 1));
        Lineage current = Lineage.fromStart(new TermStart(start, term, /* termId= */ 2));
        follower.raft.getLineage().tryAcceptReport(leader.id, new HistoryReport(abandoned, HistoryReport.State.STALE));
        assertThat(follower.raft.getLineage().get().conflictsWith(current)).isFalse();

        follower.raft.observeMembership(leader.id, follower.raft.getMembership().stamp(term + 1));
        cluster.run(100);
        cluster.restart(follower);

        assertThat(follower.raft.getLineage().get().conflictsWith(current)).isTrue();
    }

    @Test
    void forceOnAnotherReplicaReleasesAHistoryOfWhichTheReplicaHasOnlyHeard() {
        follower.raft.enableLineage();
        cluster.commit(leader);
        cluster.run(200);
        TestReplica forced = cluster.getOthers(List.of(leader, follower)).getFirst();
        List.of(leader, forced).forEach(cluster::kill);
        long term = follower.raft.getTerm();
        long commitIndex = follower.raft.getCommitIndex();
        Lineage lost = Lineage.fromPoint(new Point(commitIndex + 100, term, Point.UNKNOWN_TIME));
        follower.raft.getLineage().tryAcceptReport(leader.id, new HistoryReport(lost, HistoryReport.State.TRUSTED));
        follower.raft.observeMembership(leader.id, follower.raft.getMembership().stamp(term));
        cluster.run(100);
        cluster.restart(follower);
        cluster.run(100);
        CurrentLineage lineage = follower.raft.getLineage();
        assertThat(lineage.tryAcceptReport(forced.id, createReport(commitIndex + 10, term)))
                .isFalse();

        cluster.hold(packet -> packet.message() instanceof RaftMessage.VoteRequest);
        cluster.restart(forced, cluster.forceVoting(forced, new TestDisk()));
        cluster.run(300);

        assertThat(lineage.tryAcceptReport(forced.id, createReport(follower.raft.getCommitIndex(), term)))
                .as("a history that lacks a committed entry of the log")
                .isFalse();
        assertThat(lineage.tryAcceptReport(forced.id, createReport(commitIndex + 10, term)))
                .isTrue();
    }

    private static HistoryReport createReport(long firstIndex, long previousTerm) {
        TermStart start = new TermStart(
                new Point(firstIndex, previousTerm + 1, Point.UNKNOWN_TIME), previousTerm, /* termId= */ 2);
        return new HistoryReport(Lineage.fromStart(start), HistoryReport.State.COMMITTING);
    }

    @Test
    void restartForgetsAHistoryOfWhichTheReplicaHasOnlyHeard() {
        follower.raft.enableLineage();
        cluster.isolate(List.of(follower));
        long term = follower.raft.getTerm();
        Point start = new Point(follower.raft.getLastIndex() + 10, term + 1, Point.UNKNOWN_TIME);
        Lineage lost = Lineage.fromStart(new TermStart(start, term, /* termId= */ 1));
        follower.raft.getLineage().tryAcceptReport(leader.id, new HistoryReport(lost, HistoryReport.State.TRUSTED));
        cluster.run(100);
        assertThat(RaftMetadata.readLineage(follower.disk.metadata).end()).isEqualTo(start);

        cluster.restart(follower);

        assertThat(follower.raft.getLineage().get().end().index()).isLessThan(start.index());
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
