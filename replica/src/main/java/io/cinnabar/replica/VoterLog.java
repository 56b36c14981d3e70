package io.cinnabar.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.Role;
import io.cinnabar.consensus.VotingState;
import io.cinnabar.recovery.LogView;
import io.cinnabar.replica.request.ProposalRouter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;

/** The {@link ManagedLog} of a voter. */
final class VoterLog implements ManagedLog {
    private final Raft raft;
    private final ProposalRouter proposals;
    private boolean isCatchingUp;

    VoterLog(Raft raft, ProposalRouter proposals) {
        this.raft = raft;
        this.proposals = proposals;
    }

    /** Returns whether this replica's acknowledgements count for new commits. */
    boolean isVoting() {
        return raft.getVotingState().isVoting()
                && raft.getLeaderId() != Raft.NO_REPLICA
                && !raft.isBehindLeaderTail()
                && !raft.isSkipPending()
                && !isCatchingUp;
    }

    @Override
    public LogView getView() {
        return new LogView(
                raft.getTerm(),
                raft.getLeaderId(),
                raft.getCommitIndex(),
                raft.getSyncedIndex(),
                raft.getLastIndex(),
                raft.getGapIndex(),
                !raft.isSkipPending() && raft.isMetadataDurable(),
                raft.isBehindLeaderTail(),
                isVoting(),
                raft.isAwaitingRepair(),
                raft.getLineage().isStale(),
                raft.canSkip(),
                raft.canAppendCommitted());
    }

    @Override
    public void observeTerm(long term) {
        raft.observeTerm(term);
    }

    @Override
    public void setCatchingUp(boolean isNowCatchingUp) {
        isCatchingUp = isNowCatchingUp;
        raft.setCatchingUp(isCatchingUp);
    }

    @Override
    public void trySkip() {
        raft.trySkip();
    }

    @Override
    public void appendCommitted(long sourceTerm, List<LogEntry> entries) {
        raft.appendCommitted(sourceTerm, entries);
    }

    @Override
    public void installSnapshot(long sourceTerm, LogPoint point) {
        raft.installSnapshot(sourceTerm, point);
    }

    @Override
    public void setStateMissing(boolean isStateMissing) {
        raft.setStateMissing(isStateMissing);
    }

    @Override
    public void proposeMarker(EntryType type, byte[] payload) {
        proposals.propose(type, payload);
    }

    @Override
    public boolean isLeader() {
        return raft.getRole() == Role.LEADER;
    }

    @Override
    public boolean hasQueuedSweep() {
        return proposals.hasQueuedSweep();
    }

    @Override
    public boolean mayBeCopy() {
        VotingState votingState = raft.getVotingState();
        return votingState == VotingState.UNCONFIRMED_COPY || votingState == VotingState.STALE;
    }
}
