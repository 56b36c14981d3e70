package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.consensus.RaftMessage.LogSuffix;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A candidate with two entries of term 1 receives a log that has entries of term 2 from index 2 on. */
class LogSuffixTests {
    @ParameterizedTest
    @CsvSource({"1, true, 3", "1, false, 2", "2, true, 2"})
    void candidateReplacesOnlyUncommittedEntriesAndOnlyForItsOwnBallot(
            int commitIndex, boolean isOwnBallot, long expectedLastIndex) {
        TestCluster cluster = new TestCluster(3);
        TestReplica candidate = cluster.replicas.getFirst();
        cluster.replicas.forEach(cluster::kill);
        for (LogEntry entry : List.of(createEntry(1, 1), createEntry(2, 1))) {
            for (TestReplica replica : cluster.replicas) {
                replica.disk.append(entry, 0);
                cluster.history.recordSync(replica.id, entry);
            }
        }
        cluster.hold(packet -> packet.message() instanceof VoteRequest request
                && (request.phase() == VotePhase.VOTE || packet.from() != candidate.id));
        cluster.replicas.forEach(cluster::restart);
        candidate.raft.observeTerm(2);
        cluster.runUntil(() -> candidate.raft.getRole() == Role.CANDIDATE);
        cluster.run(20);
        long term = candidate.raft.getTerm();
        long[] ballotId = {0};
        assertThat(cluster.isHeld(packet -> {
                    if (packet.message() instanceof VoteRequest request && request.phase() == VotePhase.VOTE) {
                        ballotId[0] = request.ballotId();
                        return true;
                    }
                    return false;
                }))
                .isTrue();

        List<LogEntry> entries = List.of(createEntry(2, 2), createEntry(3, 2));
        candidate.raft.receive(2, new LogSuffix(term, ballotId[0] + (isOwnBallot ? 0 : 1), 1, 1, entries));
        candidate.raft.appendCommitted(
                term, List.of(createEntry(1, 1), createEntry(2, 1)).subList(0, commitIndex));
        cluster.runUntil(() -> candidate.raft.getTerm() > term);

        assertThat(candidate.raft.getLastIndex()).isEqualTo(expectedLastIndex);
        assertThat(candidate.raft.getCommitIndex()).isEqualTo(commitIndex);
    }

    private static LogEntry createEntry(long index, long term) {
        return new LogEntry(index, term, 0, EntryType.TIME, new byte[0]);
    }
}
