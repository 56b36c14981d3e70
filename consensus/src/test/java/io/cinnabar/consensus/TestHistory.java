package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Membership;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the cluster has committed and who has led, with Raft's safety properties as checks. */
final class TestHistory {
    private record EntryId(long index, long term) {}

    private final List<LogEntry> committed = new ArrayList<>();
    private final Map<Long, Raft> leaderByTerm = new HashMap<>();
    private final Map<EntryId, Integer> syncedReplicaMasks = new HashMap<>();
    private long commitTerm;
    private SkipPoint highestSkipPoint = SkipPoint.NONE;

    int repeatedSkipCount;
    int concurrentGapCount;
    int leaderWithGapCount;

    long getCommitIndex() {
        return committed.size();
    }

    LogEntry getEntry(long index) {
        return committed.get((int) index - 1);
    }

    List<LogEntry> getEntries(long afterIndex, long throughIndex) {
        return List.copyOf(committed.subList((int) afterIndex, (int) throughIndex));
    }

    int getElectionCount() {
        return leaderByTerm.size();
    }

    void recordSync(int replicaId, LogEntry entry) {
        syncedReplicaMasks.merge(new EntryId(entry.index(), entry.term()), 1 << replicaId, (a, b) -> a | b);
    }

    /** Checks that a term has one leader, and that it holds all entries committed in earlier terms. */
    void checkLeader(TestReplica replica) {
        Raft raft = replica.raft;
        if (raft.getRole() != Role.LEADER || leaderByTerm.get(raft.getTerm()) == raft) {
            return;
        }
        assertThat(leaderByTerm.put(raft.getTerm(), raft))
                .as("another leader of term=%d", raft.getTerm())
                .isNull();
        if (raft.hasGap()) {
            leaderWithGapCount++;
            assertThat(raft.getVotingState()).isIn(VotingState.UNCONFIRMED, VotingState.UNCONFIRMED_COPY);
            assertThat(raft.getSkipPoint().index()).isGreaterThanOrEqualTo(raft.getGapIndex());
        } else if (raft.getSyncedIndex() >= raft.getLastIndex() - 1) {
            assertThat(raft.getVotingState()).isEqualTo(VotingState.CONFIRMED);
        }
        if (raft.getTerm() > commitTerm && getCommitIndex() >= raft.getFirstCachedIndex()) {
            assertThat(isSameEntry(raft.getEntry(getCommitIndex()), committed.getLast()))
                    .as("leader %d holds the committed index=%d", replica.id, getCommitIndex())
                    .isTrue();
        }
    }

    /** Checks that all replicas commit the same entry, and only after a majority has synced it. */
    void checkCommitted(LogEntry entry, Raft raft) {
        if (entry.index() <= getCommitIndex()) {
            assertThat(isSameEntry(entry, getEntry(entry.index())))
                    .as("replicas agree on index=%d", entry.index())
                    .isTrue();
            return;
        }
        int syncedMask = syncedReplicaMasks.getOrDefault(new EntryId(entry.index(), entry.term()), 0);
        assertThat(raft.getMembership().isQuorum(id -> (syncedMask & 1 << id) != 0))
                .as("a quorum of %s has synced index=%d", raft.getMembership(), entry.index())
                .isTrue();
        committed.add(entry);
        commitTerm = Math.max(commitTerm, raft.getTerm());
    }

    void recordSkip(TestReplica replica, List<TestReplica> replicas) {
        assertThat(replica.raft.getVotingState()).isIn(VotingState.PROBING, VotingState.STALE, VotingState.UNCONFIRMED);
        repeatedSkipCount += replica.disk.hasGap() ? 1 : 0;
        concurrentGapCount += replicas.stream().anyMatch(peer -> peer != replica && peer.disk.hasGap()) ? 1 : 0;
    }

    /** Checks that a new skip point is a committed entry of the term of the leader that sets it. */
    void checkSkipPoint(Raft raft) {
        SkipPoint point = raft.getSkipPoint();
        if (point.index() > highestSkipPoint.index()) {
            LogEntry entry = getEntry(point.index());
            assertThat(point).isEqualTo(new SkipPoint(entry.index(), entry.term(), entry.logTime()));
            assertThat(point.term()).isEqualTo(raft.getTerm());
            highestSkipPoint = point;
        }
    }

    /** Checks that those of {@code intactReplicas} that lack an entry through the highest skip point can elect no leader. */
    void checkPrefixHolders(List<TestReplica> intactReplicas) {
        Map<Integer, Membership> lacking = new HashMap<>();
        intactReplicas.stream()
                .filter(replica -> !replica.disk.holdsPrefix(highestSkipPoint))
                .forEach(replica -> lacking.put(replica.id, replica.readStoredMembership()));
        for (Membership newest : lacking.values()) {
            if (newest.isQuorum(
                    id -> lacking.containsKey(id) && !lacking.get(id).isNewerThan(newest))) {
                throw new AssertionError("the quorum %s lacks the prefix of %s".formatted(lacking, highestSkipPoint));
            }
        }
    }

    private static boolean isSameEntry(LogEntry actual, LogEntry expected) {
        return actual != null
                && actual.term() == expected.term()
                && actual.logTime() == expected.logTime()
                && Arrays.equals(actual.payload(), expected.payload());
    }
}
