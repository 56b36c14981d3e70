package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.storage.LogEntry;
import java.util.List;

/** The leader's replication pipeline to one follower. Everything that it has learned belongs to one incarnation. */
final class FollowerProgress {
    /** The header of a request is under 1% of this many entry bytes, so they never wait for more. */
    private static final int FULL_BATCH_BYTES = 16 * 1024;

    private final RaftContext context;
    private final LogTail log;
    private final int replicaId;

    private boolean hasIncarnation;
    private long incarnation;
    /** The first round sent after {@link #incarnation} became known. No earlier incarnation can have received it. */
    private long incarnationRound;

    private long joinIndex;
    private boolean isVoting;
    private boolean isCatchingUp;
    private boolean hasGap;

    /** It has reported a log that ends before the tail, and does not pull. It needs what arrives until it has skipped. */
    private boolean isAboutToSkip;

    private long matchIndex;
    /** The highest match index of a response that was both voting and without a gap. */
    private long gapFreeMatchIndex;

    /** The end of its log by the last response, synced or not. */
    private long receivedIndex;

    private long votingRound;
    private long responseMillis;
    private long votingResponseMillis;

    private long sentIndex;
    private long sentCommitIndex;
    private long sentMillis;

    /** When it was last seen to reconnect, restart or recover. */
    private long rejoinMillis;

    /** A client of the follower waits for the commit of this index, so that is never batched. */
    private long expeditedIndex;

    /** The follower is told at once of each commit up to this index. Later ones can wait for the next entries. */
    private long awaitedIndex;
    /** Rejections of earlier rounds refer to messages that the last rewind has already replaced. */
    private long rewindRound;
    /** Permits one message outside the window, whose response shows where the window starts. */
    private boolean isProbeAllowed = true;

    private boolean isHeartbeatDue;

    FollowerProgress(RaftContext context, int replicaId) {
        this.context = context;
        this.replicaId = replicaId;
        log = context.log;
        sentIndex = log.getLastIndex();
        responseMillis = context.getNowMillis();
        votingResponseMillis = responseMillis;
    }

    int getReplicaId() {
        return replicaId;
    }

    boolean isKnownIncarnation(AppendResponse response) {
        return hasIncarnation && response.incarnation() == incarnation;
    }

    /** Returns whether a response of an unknown incarnation is from a later one. */
    boolean isLaterIncarnation(AppendResponse response) {
        return response.round() >= incarnationRound;
    }

    /** Forgets all acknowledgements: the follower has restarted, possibly with a shorter log. */
    void startIncarnation(long newIncarnation, long newJoinIndex, long nextRound) {
        hasIncarnation = true;
        incarnation = newIncarnation;
        incarnationRound = nextRound;
        joinIndex = newJoinIndex;
        isVoting = false;
        matchIndex = 0;
        gapFreeMatchIndex = 0;
        votingRound = 0;
        rewindRound = 0;
        rejoinMillis = context.getNowMillis();
        isHeartbeatDue = true;
    }

    /** Applies a response of the known incarnation, and returns whether a rewind needs {@code nextRound} to start. */
    boolean update(AppendResponse response, long nextRound) {
        if (response.matchIndex() > log.getLastIndex()) {
            throw new IllegalStateException("replica %d acknowledged matchIndex=%d above lastIndex=%d"
                    .formatted(replicaId, response.matchIndex(), log.getLastIndex()));
        }
        if (!isActive() || !isVoting || isCatchingUp || hasGap) {
            rejoinMillis = context.getNowMillis();
        }
        responseMillis = context.getNowMillis();
        isCatchingUp = response.isCatchingUp();
        hasGap = response.hasGap();
        isAboutToSkip = !isCatchingUp
                && response.resumeIndex() != AppendResponse.NOT_REJECTED
                && response.resumeIndex() < log.getBaseIndex();
        matchIndex = Math.max(matchIndex, response.matchIndex());
        sentIndex = Math.max(sentIndex, matchIndex);
        receivedIndex = Math.max(matchIndex, response.resumeIndex());
        if (response.votingState().isVoting()) {
            isVoting = true;
            votingRound = Math.max(votingRound, response.round());
            votingResponseMillis = responseMillis;
            if (!response.hasGap()) {
                gapFreeMatchIndex = Math.max(gapFreeMatchIndex, response.matchIndex());
            }
        }
        if (response.resumeIndex() == AppendResponse.NOT_REJECTED || response.round() < rewindRound) {
            return false;
        }
        sentIndex = Math.clamp(response.resumeIndex(), matchIndex, log.getLastIndex());
        if (!isReplicating()) {
            return false;
        }
        sentCommitIndex = 0;
        isProbeAllowed = true;
        rewindRound = nextRound;
        return true;
    }

    void awaitCommit(long index) {
        awaitedIndex = Math.max(awaitedIndex, index);
    }

    void expediteCommit(long index) {
        expeditedIndex = Math.max(expeditedIndex, index);
        awaitCommit(index);
    }

    void onConnected() {
        rejoinMillis = context.getNowMillis();
        isHeartbeatDue = true;
    }

    void requestHeartbeat() {
        isHeartbeatDue = true;
    }

    /** Sends the entries that the window allows, or else an empty request if there is something to tell. */
    void flush(long round) {
        if (shouldBatchRequests()) {
            return;
        }
        while (isReplicating() && sentIndex < log.getLastIndex() && (isProbeAllowed || isWindowOpen())) {
            List<LogEntry> entries = log.getEntries(sentIndex + 1, context.settings.maxMessageBytes());
            send(round, sentIndex, entries);
            sentIndex += entries.size();
            isProbeAllowed = false;
        }
        boolean isCommitDue = isReplicating()
                && isActive()
                && sentCommitIndex < Math.min(awaitedIndex, Math.min(log.getCommitIndex(), sentIndex));
        if (isHeartbeatDue || isCommitDue) {
            // A follower that pulls is asked about the last entry, so that its rejection reports its position.
            send(round, isReplicating() ? sentIndex : log.getLastIndex(), List.of());
        }
    }

    /**
     * Returns whether to wait until a heartbeat interval after the last request. On a slow path, a header for each small
     * entry, commit and read round would keep the follower behind. A majority holds the commit index, and never waits.
     */
    private boolean shouldBatchRequests() {
        RaftSettings settings = context.settings;
        long nowMillis = context.getNowMillis();
        return isFarBehindCommitIndex()
                && isReplicating()
                && isActive()
                && !isProbeAllowed
                && nowMillis - rejoinMillis >= settings.electionTimeoutMillis()
                && nowMillis - sentMillis < settings.heartbeatMillis()
                && sentCommitIndex >= Math.min(expeditedIndex, log.getCommitIndex())
                && log.getByteCount(sentIndex, log.getLastIndex())
                        < Math.min(FULL_BATCH_BYTES, settings.maxMessageBytes());
    }

    /** Returns whether an entry that was sent, but not acknowledged, precedes the commit index by over two heartbeats. */
    private boolean isFarBehindCommitIndex() {
        return matchIndex >= log.getBaseIndex()
                && matchIndex < Math.min(sentIndex, log.getCommitIndex())
                && log.getLogTime(log.getCommitIndex()) - log.getLogTime(matchIndex + 1)
                        > 2L * context.settings.heartbeatMillis();
    }

    private void send(long round, long previousIndex, List<LogEntry> entries) {
        isHeartbeatDue = false;
        sentMillis = context.getNowMillis();
        sentCommitIndex = log.getCommitIndex();
        context.send(
                replicaId,
                new AppendRequest(
                        context.metadata.getTerm(),
                        round,
                        previousIndex,
                        log.getTerm(previousIndex),
                        sentCommitIndex,
                        log.getBaseIndex(),
                        incarnation,
                        joinIndex <= sentCommitIndex ? joinIndex : 0,
                        log.getSkipPoint(),
                        entries));
    }

    private boolean isWindowOpen() {
        return matchIndex >= log.getBaseIndex() && log.getByteCount(matchIndex, sentIndex) < context.getWindowBytes();
    }

    private boolean isReplicating() {
        return !isCatchingUp && sentIndex >= log.getBaseIndex();
    }

    private boolean isActive() {
        return context.getNowMillis() - responseMillis < context.settings.electionTimeoutMillis();
    }

    boolean canLead() {
        return isVoting && context.isVoter(replicaId) && isActive() && isReplicating();
    }

    /** Returns the index through which this follower does not need the leader's tail. */
    long getUnneededIndex() {
        if (!isActive() || (sentIndex < log.getBaseIndex() && !isApproachingTail() && !isAboutToSkip)) {
            return Long.MAX_VALUE;
        }
        return isCatchingUp ? sentIndex : matchIndex;
    }

    /**
     * A follower stops pulling at the base index of the last heartbeat, so the base must stand still before it gets
     * there. The bytes of the evicted entries are estimated from those of the tail.
     */
    private boolean isApproachingTail() {
        long lastIndex = log.getLastIndex();
        long tailCount = lastIndex - log.getBaseIndex();
        long entryBytes = log.getByteCount(log.getBaseIndex(), lastIndex) / Math.max(1, tailCount);
        return (lastIndex - sentIndex) * entryBytes <= context.settings.maxCacheBytes() / 2;
    }

    long getVotingMatchIndex() {
        return isVoting ? matchIndex : 0;
    }

    /** Returns a number that grows while this follower receives or syncs the committed entries. */
    long measureCatchUp() {
        return Math.min(receivedIndex, log.getCommitIndex()) + Math.min(matchIndex, log.getCommitIndex());
    }

    /** Returns whether it answers, but acknowledges nothing above the commit index. */
    boolean isLagging() {
        return isActive() && getVotingMatchIndex() <= log.getCommitIndex();
    }

    long getGapFreeMatchIndex() {
        return gapFreeMatchIndex;
    }

    long getVotingRound() {
        return votingRound;
    }

    long getVotingResponseMillis() {
        return votingResponseMillis;
    }

    FollowerStatus getStatus() {
        return new FollowerStatus(
                replicaId, matchIndex, isActive(), isVoting && context.isVoter(replicaId), hasGap, isReplicating());
    }
}
