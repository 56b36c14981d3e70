package io.cinnabar.replica.status;

import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.FollowerStatus;
import io.cinnabar.consensus.Raft;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the follower to which a leader hands over: by its progress, and only then by its site. A follower whose disk
 * hangs still answers, so one that misses the timeout of a transfer goes last. Confined to the core thread.
 */
final class SuccessorChoice {
    /** A transfer needs one sync and two round trips. The leader refuses proposals meanwhile. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A follower is current if it has stored what was committed one to two such intervals ago. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Raft raft;
    private final Topology topology;
    private final Set<Integer> triedIds = new HashSet<>();
    private long nowNanos;
    private long sampleNanos;
    private long sampledCommitIndex;
    private long earlierCommitIndex;
    private long transferNanos;

    /** The term of {@link #triedIds} and {@link #transferNanos}. */
    private long transferTerm = -1;

    SuccessorChoice(Raft raft, Topology topology) {
        this.raft = raft;
        this.topology = topology;
    }

    void advanceTime(long newNanos) {
        nowNanos = newNanos;
        if (Math.abs(nowNanos - sampleNanos) >= SAMPLE_INTERVAL_NANOS) {
            sampleNanos = nowNanos;
            earlierCommitIndex = sampledCommitIndex;
            sampledCommitIndex = raft.getCommitIndex();
        }
    }

    /** Returns whether a transfer or its election, which may need this vote, is running. A repeated call does not extend its timeout. */
    boolean transferToBestFollower() {
        boolean hasSuccessor = raft.getLeaderId() != Raft.NO_REPLICA && raft.getTerm() != transferTerm;
        if (transferTerm >= 0 && !hasSuccessor && nowNanos - transferNanos < TIMEOUT_NANOS) {
            return true;
        }
        if (transferTerm != raft.getTerm()) {
            triedIds.clear();
        }
        FollowerStatus best = raft.getFollowerStatuses().stream()
                .filter(follower -> follower.isActive() && follower.isVoting() && follower.isReplicating())
                .max(Comparator.comparing((FollowerStatus follower) -> follower.matchIndex() >= earlierCommitIndex)
                        .thenComparing(follower -> !triedIds.contains(follower.replicaId()))
                        .thenComparing(follower -> !follower.hasGap())
                        .thenComparingInt(follower ->
                                -topology.getSite(follower.replicaId()).leaderRank())
                        .thenComparingLong(FollowerStatus::matchIndex))
                .orElse(null);
        if (best == null || !raft.transferLeadership(best.replicaId())) {
            return false;
        }
        if (!triedIds.add(best.replicaId())) {
            triedIds.retainAll(Set.of(best.replicaId()));
        }
        transferTerm = raft.getTerm();
        transferNanos = nowNanos;
        return true;
    }
}
