package io.cinnabar.replica.status;

import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.VotingState;
import io.cinnabar.replica.ReplicaObserver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows and logs changes of leader and voting state, and chooses a successor. Confined to the core thread. */
public final class LeadershipMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipMonitor.class);

    private final Raft raft;
    private final SuccessorChoice successors;
    private final ReplicaObserver observer;
    private final long leaderlessNanos;
    private long leaderTerm;
    private long leaderSeenNanos;
    private int leaderChangeCount;
    private @Nullable VotingState votingState;

    public LeadershipMonitor(Raft raft, Topology topology, ReplicaObserver observer, long leaderlessNanos) {
        successors = new SuccessorChoice(raft, topology);
        this.observer = observer;
        this.raft = raft;
        this.leaderlessNanos = leaderlessNanos;
    }

    /** Returns whether a leader is known that was not at the previous call. */
    public boolean pollNewLeader(long nowNanos) {
        successors.advanceTime(nowNanos);
        if (votingState != raft.getVotingState()) {
            votingState = raft.getVotingState();
            observer.onVotingStateChanged(votingState);
            LOGGER.info("votingState={} term={} lastIndex={}", votingState, raft.getTerm(), raft.getLastIndex());
        }
        if (raft.getLeaderId() == Raft.NO_REPLICA) {
            if (leaderTerm != 0) {
                LOGGER.info("the leader of term={} is lost: lastIndex={}", leaderTerm, raft.getLastIndex());
            }
            leaderTerm = 0;
            return false;
        }
        leaderSeenNanos = nowNanos;
        if (leaderTerm == raft.getTerm()) {
            return false;
        }
        leaderTerm = raft.getTerm();
        leaderChangeCount++;
        observer.onLeaderKnown(leaderTerm, raft.getLeaderId());
        LOGGER.info("leaderId={} term={} commitIndex={}", raft.getLeaderId(), leaderTerm, raft.getCommitIndex());
        return true;
    }

    /** Returns whether there is a leader, or was one so recently that an election may be about to end. */
    public boolean hasRecentLeader(long nowNanos) {
        return leaderChangeCount > 0 && nowNanos - leaderSeenNanos <= leaderlessNanos;
    }

    public int getLeaderChangeCount() {
        return leaderChangeCount;
    }

    /** Starts a transfer to {@code targetId}, or if that is 0 to the {@link SuccessorChoice}. Returns whether one is running. */
    public boolean transferLeadership(int targetId) {
        return targetId == Raft.NO_REPLICA ? successors.transferToBestFollower() : raft.transferLeadership(targetId);
    }
}
