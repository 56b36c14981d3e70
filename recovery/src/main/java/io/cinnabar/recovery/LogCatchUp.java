package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.recovery.RecoveryEffect.AppendCommitted;
import io.cinnabar.recovery.RecoveryEffect.SetCatchingUp;
import io.cinnabar.recovery.RecoveryEffect.Skip;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.replay.LogPuller;
import io.cinnabar.storage.LogEntry;
import java.util.List;

/**
 * Stage 1 of a rejoin: brings the log to the leader's in-memory tail, so that the replica votes. It skips the missed
 * log unless that takes only a round trip or two to pull, and never waits for the state. Confined to the core thread.
 */
final class LogCatchUp {
    /** Even an idle cluster commits several entries in this time. */
    private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

    /** The leader sends its tail on the connection of the heartbeats and lease offers, which more would delay on a slow link. */
    private static final long MAX_RESUMED_TAIL_BYTES = 2 << 20;

    private final RecoveryContext context;
    private final SourceSet sources;
    private final List<RecoveryEffect> effects;
    private final LogPuller puller;
    private Mode mode = Mode.FOLLOWING;
    private long lastOutOfReachNanos;

    /** Whether the present pull shares its links with a transfer, and no entries commit meanwhile. */
    private boolean isPullingBesideTransfer;

    /** The first entry that the last {@link #pull} has passed to the log, or 0. */
    private long offeredIndex;

    private long maxBytesAfterGap = Long.MAX_VALUE;
    private long sampleNanos;
    private long sampledCommitIndex = Long.MAX_VALUE;

    /** The peers' commit index one to two sample intervals ago. A peer that lags or hangs has not passed it. */
    private long earlierCommitIndex = Long.MAX_VALUE;

    enum Mode {
        /** The leader sends the entries, if its tail reaches the log. */
        FOLLOWING,

        PULLING,

        /** The log cannot skip, and waits for a transfer to replace it. The puller keeps the entries after that. */
        SUSPENDED
    }

    LogCatchUp(RecoveryContext context, SourceSet sources, List<RecoveryEffect> effects) {
        this.context = context;
        this.sources = sources;
        this.effects = effects;
        puller = new LogPuller(context, sources);
        sampleNanos = context.getNanos();
    }

    Mode getMode() {
        return mode;
    }

    LogPuller getPuller() {
        return puller;
    }

    /** See {@link Recovery#setMaxBytesAfterGap}. */
    void setMaxBytesAfterGap(long byteCount) {
        maxBytesAfterGap = byteCount;
    }

    void sampleCommitIndex(LogView log) {
        if (context.getNanos() - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            sampleNanos = context.getNanos();
            earlierCommitIndex = sampledCommitIndex;
            sampledCommitIndex = Math.max(log.commitIndex(), sources.getHighestCommitIndex());
        }
    }

    /** Returns whether no replica is known to have committed anything for a sample interval or longer. */
    boolean areCommitsStalled(LogView log) {
        return earlierCommitIndex != Long.MAX_VALUE
                && Math.max(log.commitIndex(), sources.getHighestCommitIndex()) <= earlierCommitIndex;
    }

    /** Returns whether the leader can supply the next entry or, without a leader, no peer has committed more. */
    boolean isWithinReach(LogView log) {
        return log.hasLeader() ? !log.isBehindLeaderTail() : sources.getHighestCommitIndex() <= log.commitIndex();
    }

    /** Skips if a peer holds all that the log does and pulling the missed log would take long, and returns whether it did. */
    boolean trySkip(LogView log) {
        // A transfer needs the entries after its snapshot anyway, and skipping them would take a further checkpoint.
        long maxPulledBytes = log.hasGap()
                ? context.settings().shortLogBytes()
                : context.settings().getMaxUnskippedBytes();
        boolean isDiscarded =
                sources.getHighestCommitIndex() > log.commitIndex() && !sources.hasEntry(log.commitIndex() + 1);
        // The majority behind the skip point may have lost its disks. A peer that is strictly ahead never relies on
        // this log in turn.
        boolean isSkipping = log.canSkip()
                && !sources.findCompleteCopiesAfter(log.lastIndex()).isEmpty()
                && (isOverLimit(log)
                        || (log.isBehindLeaderTail()
                                && (mode == Mode.SUSPENDED
                                        || isDiscarded
                                        || estimateMissedBytes(log) > maxPulledBytes)));
        if (isSkipping) {
            effects.add(new Skip());
            setMode(Mode.FOLLOWING);
        }
        return isSkipping;
    }

    /** Pulls and appends entries while the leader cannot supply them. */
    void pull(LogView log) {
        if (mode == Mode.SUSPENDED) {
            return;
        }
        if (isAwaitingElection(log)) {
            setMode(Mode.FOLLOWING);
            return;
        }
        if (isOverLimit(log) && log.leaderId() != context.replicaId()) {
            // Takes no entries, so that the skip point passes this log and it can skip.
            startPulling();
            puller.stop();
            return;
        }
        if (!isWithinReach(log)) {
            startPulling();
        } else if (mode == Mode.FOLLOWING || isHandoverDue(log)) {
            setMode(Mode.FOLLOWING);
            return;
        }
        if (offeredIndex == log.commitIndex() + 1) {
            puller.stop(); // The log has refused these entries, which are of another history.
        }
        puller.setRange(log.commitIndex() + 1, Long.MAX_VALUE);
        List<LogEntry> entries = log.canAppend() ? puller.getEntries(log.commitIndex() + 1) : List.of();
        offeredIndex = entries.isEmpty() ? 0 : entries.getFirst().index();
        if (!entries.isEmpty()) {
            effects.add(new AppendCommitted(sources.getHighestTerm(), entries));
        }
    }

    /** Pulls even if the leader's tail reaches the log, until little is left. */
    void startPulling() {
        lastOutOfReachNanos = context.getNanos();
        setMode(Mode.PULLING);
    }

    /** Returns whether the leader can supply all missed entries without delaying its heartbeats. */
    boolean isShortTail(LogView log) {
        return log.hasLeader() && !log.isBehindLeaderTail() && estimateMissedBytes(log) <= MAX_RESUMED_TAIL_BYTES;
    }

    /** Continues a suspended log. It is pulled on the bulk streams until only a {@linkplain #isShortTail short tail} is left. */
    void resumeBesideTransfer(LogView log) {
        if (log.hasLeader() && !isShortTail(log)) {
            startPulling();
            isPullingBesideTransfer = true;
        } else {
            setMode(Mode.FOLLOWING);
        }
    }

    void setMode(Mode newMode) {
        isPullingBesideTransfer &= newMode == Mode.PULLING;
        if ((mode == Mode.FOLLOWING) != (newMode == Mode.FOLLOWING)) {
            effects.add(new SetCatchingUp(newMode != Mode.FOLLOWING));
        }
        if (newMode != mode && newMode != Mode.PULLING) {
            puller.stop();
        }
        mode = newMode;
    }

    /**
     * Returns whether there is no leader and the log is as long as any peer's committed log. It then lacks only the news
     * of a commit, or loses the election to a peer with a more recent log. A pull would end its campaign.
     */
    boolean isAwaitingElection(LogView log) {
        return !log.hasLeader() && sources.getHighestCommitIndex() <= log.syncedIndex();
    }

    /**
     * Heartbeats queue behind the pulled log, so the tail that they report may have moved on. All peers together are also
     * faster than the leader. The timeout ends a pull whose round trip alone keeps it further behind.
     */
    private boolean isHandoverDue(LogView log) {

        if (isPullingBesideTransfer && areCommitsStalled(log) && log.hasLeader()) {
            return !puller.hasEntries() && isShortTail(log);
        }
        return !puller.hasEntries()
                && (estimateMissedBytes(log) <= context.settings().getWindowBytes()
                        || context.getNanos() - lastOutOfReachNanos > RESPONSE_TIMEOUT_NANOS);
    }

    /** Returns whether the log after a gap, which only a skip discards, is too long, and the peers commit without it. */
    boolean isOverLimit(LogView log) {
        return maxBytesAfterGap != Long.MAX_VALUE
                && log.hasGap()
                && log.hasLeader()
                && context.topology()
                        .getMembership()
                        .get()
                        .isQuorum(sources.findCompleteCopiesAfter(earlierCommitIndex)::contains)
                && context.log().estimateBytes(log.gapIndex() + 1, log.lastIndex()) > maxBytesAfterGap;
    }

    long estimateMissedBytes(LogView log) {
        return (sources.getHighestCommitIndex() - log.commitIndex()) * sources.getEntryBytes();
    }
}
