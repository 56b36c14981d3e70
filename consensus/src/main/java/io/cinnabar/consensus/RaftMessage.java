package io.cinnabar.consensus;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;

/** An immutable message between replicas. {@link RaftMessageCodec} defines the encoding. */
public sealed interface RaftMessage {
    /** Returns the sender's current term, which is durable. A pre-vote does not increment it. */
    long term();

    /**
     * Entries, a heartbeat or a new commit index.
     *
     * @param round increases within a term; the follower answers every new value
     * @param baseIndex the leader can send only entries above this index
     * @param joinIncarnation the follower incarnation to which {@code joinIndex} applies
     * @param joinIndex a committed index that covers all that earlier incarnations acknowledged, or 0
     * @param skipPoint the highest that the leader knows
     */
    record AppendRequest(
            long term,
            long round,
            long previousIndex,
            long previousTerm,
            long commitIndex,
            long baseIndex,
            long joinIncarnation,
            long joinIndex,
            SkipPoint skipPoint,
            List<LogEntry> entries)
            implements RaftMessage {
        public AppendRequest withEntries(List<LogEntry> newEntries) {
            return new AppendRequest(
                    term,
                    round,
                    previousIndex,
                    previousTerm,
                    commitIndex,
                    baseIndex,
                    joinIncarnation,
                    joinIndex,
                    skipPoint,
                    newEntries);
        }
    }

    /**
     * A follower's cumulative state.
     *
     * @param round the highest round received
     * @param matchIndex the follower's log is durable and equal to the leader's through this index
     * @param resumeIndex the index after which the leader should continue, or {@link #NOT_REJECTED}
     * @param hasGap whether the follower has skipped entries that its checkpoint does not cover yet
     */
    record AppendResponse(
            long term,
            long incarnation,
            long round,
            long matchIndex,
            long resumeIndex,
            VotingState votingState,
            boolean hasGap,
            boolean isCatchingUp,
            long wallMillis)
            implements RaftMessage {
        public static final long NOT_REJECTED = -1;
    }

    /** The phase of an election. Ordinals are sent. */
    enum VotePhase {
        PRE_VOTE,
        /** A pre-vote that the leader asked for, so followers grant it although they have a leader. */
        TRANSFER_PRE_VOTE,
        VOTE
    }

    /** Asks for a vote. {@code ballotId} is unique for each phase of each election, also across restarts. */
    record VoteRequest(long term, VotePhase phase, long ballotId, long lastIndex, long lastTerm, long commitIndex)
            implements RaftMessage {}

    /**
     * Answers a {@link VoteRequest}.
     *
     * @param restartEpoch changes whenever the sender restarts or learns that a peer has restarted
     */
    record VoteResponse(
            long term, long ballotId, boolean isGranted, VotingState votingState, long restartEpoch, long wallMillis)
            implements RaftMessage {}

    /** Entries of a voter whose log is more recent than that of the ballot's request. They need not be committed. */
    record LogSuffix(long term, long ballotId, long previousIndex, long previousTerm, List<LogEntry> entries)
            implements RaftMessage {}

    /** Tells the target of a leadership transfer to campaign. */
    record TimeoutNow(long term) implements RaftMessage {}

    /** Asks for a read index for all reads that this incarnation had received when it assigned {@code sequence}. */
    record ReadIndexRequest(long term, long incarnation, long sequence) implements RaftMessage {}

    /** Answers the {@link ReadIndexRequest} with the same {@code incarnation} and {@code sequence}. */
    record ReadIndexResponse(long term, long incarnation, long sequence, long index) implements RaftMessage {}

    /** Asks for the highest rollback counter that the receiver has seen from the sender. */
    record ProbeRequest(long term, long nonce, ForceRecords forceRecords) implements RaftMessage {}

    /**
     * Answers the {@link ProbeRequest} with the same {@code nonce}.
     *
     * @param witnessedMillis the wall time that came with {@code witnessedCounter}
     */
    record ProbeResponse(long term, long nonce, long witnessedCounter, long witnessedMillis, ForceRecords forceRecords)
            implements RaftMessage {}

    /** Asks for the receiver's clocks. The response repeats both values, which bounds its age. */
    record ClockRequest(long term, long incarnation, long requestMillis) implements RaftMessage {}

    /**
     * Answers the {@link ClockRequest} with the same {@code incarnation} and {@code requestMillis}.
     *
     * @param minLogTime the last entry's log time, extrapolated with the sender's monotonic clock
     * @param maxLogTime an upper bound on the correct log time, or {@link Long#MAX_VALUE} from a process that has known none
     */
    record ClockResponse(
            long term,
            long incarnation,
            long requestMillis,
            long wallMillis,
            long minLogTime,
            long maxLogTime,
            ClockState state)
            implements RaftMessage {}

    /** Tells the leader that the sender is ready for the phase after the membership that it stamped with {@code version}. */
    record PromotionConsent(long term, int version) implements RaftMessage {}

    /** Announces the sender's durable rollback counter, and the wall time that is stored with it. */
    record CounterUpdate(long term, long counter, long counterMillis, ForceRecords forceRecords)
            implements RaftMessage {}
}
