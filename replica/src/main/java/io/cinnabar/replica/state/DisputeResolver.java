package io.cinnabar.replica.state;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.Readiness;
import io.cinnabar.recovery.Recovery;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes a voter's log again from its stored checkpoint, if its digest is disputed and no majority decides. A fault of
 * the memory or the processor does not repeat, so the wrong replica corrects itself, and keeps its log and its vote.
 * Confined to the core thread.
 */
public final class DisputeResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(DisputeResolver.class);

    /** The time that further voters get to decide a dispute. */
    private static final long DECISION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_ATTEMPT_COUNT = 3;

    private sealed interface Phase {}

    private record Idle() implements Phase {}

    /** Checkpoints pause, since the disputed state would replace the stored one. */
    private record Waiting(Engine engine, StateDigest disputed, long deadlineNanos) implements Phase {}

    /** @param disputed null once it is known whether the former state was wrong */
    private record Executing(Engine formerEngine, @Nullable StateDigest disputed, long endIndex) implements Phase {}

    private final CurrentMembership membership;
    private final StateApplier applier;
    private final StateHolder state;
    private final DigestMonitor monitor;
    private final Recovery recovery;
    private final Runnable refusalListener;
    private Phase phase = new Idle();
    private int correctionCount;
    private int attemptCount;

    /** The last dispute that a second execution has left, until a later digest is confirmed; otherwise 0. */
    private long undecidedIndex;

    /** Runs {@code refusalListener} just before the state is replaced, so that the requests in progress end. */
    public DisputeResolver(
            CurrentMembership membership, StateApplier applier, Recovery recovery, Runnable refusalListener) {
        this.membership = membership;
        this.applier = applier;
        this.recovery = recovery;
        this.refusalListener = refusalListener;
        state = applier.getState();
        monitor = state.getDigestMonitor();
    }

    /** Returns whether the state is being rebuilt, and must not answer. */
    public boolean isExecuting() {
        return phase instanceof Executing;
    }

    /** Returns how often the state has turned out to be wrong. */
    public int getCorrectionCount() {
        return correctionCount + (monitor.getDamagedDigest() != null && !isExecuting() ? 1 : 0);
    }

    public void tick(long nowNanos) {
        // A rejoin or a repair owns the state.
        phase = recovery.getReadiness() != Readiness.COMPLETE
                ? new Idle()
                : switch (phase) {
                    case Idle idle -> findDispute(idle, nowNanos);
                    case Waiting waiting -> awaitDecision(waiting, nowNanos);
                    case Executing executing -> awaitExecution(executing);
                };
        state.setCheckpointsSuspended(
                phase instanceof Waiting || (phase instanceof Executing executing && executing.disputed() != null));
    }

    private Phase findDispute(Idle idle, long nowNanos) {
        if (undecidedIndex > 0 && monitor.hasSupportedDigestAfter(undecidedIndex)) {
            undecidedIndex = 0;
        }
        StateDigest disputed = monitor.getDamagedDigest();
        if (disputed == null && undecidedIndex == 0) {
            disputed = monitor.findDisputedDigestAfter(state.getCheckpointIndex());
        }
        return disputed == null
                ? idle
                : new Waiting(state.getEngine(), disputed, nowNanos + (hasPeers() ? DECISION_TIMEOUT_NANOS : 0));
    }

    private Phase awaitDecision(Waiting waiting, long nowNanos) {
        StateDigest disputed = waiting.disputed();
        boolean isDamaged = monitor.getDamagedDigest() != null;
        if (state.getEngine() != waiting.engine()
                || (!isDamaged && (monitor.isSupported(disputed) || state.getCheckpointIndex() >= disputed.index()))) {
            return new Idle();
        }
        // A checkpoint that is being committed would be stored after its state has been replaced.
        if (nowNanos - waiting.deadlineNanos() < 0 || state.isWritingCheckpoint()) {
            return waiting;
        }
        if (isDamaged) {
            return replaceWrongState(disputed);
        }
        LOGGER.warn(
                "no majority decides between the digests at index={}, so the log is executed again after index={}",
                disputed.index(),
                state.getCheckpointIndex());
        undecidedIndex = disputed.index();
        attemptCount = 1;
        return startExecution(disputed.index(), disputed);
    }

    private Phase awaitExecution(Executing executing) {
        if (state.getEngine() == executing.formerEngine()) {
            return executing;
        }
        StateDigest disputed = executing.disputed();
        StateDigest recomputed = monitor.getLocalDigests().stream()
                .filter(digest -> disputed != null && digest.index() == disputed.index())
                .findAny()
                .orElse(null);
        if (disputed != null && recomputed != null) {
            if (!recomputed.equals(disputed)) {
                return state.isWritingCheckpoint() ? executing : replaceWrongState(disputed);
            }
            // Later digests may displace this one before the execution ends.
            return new Executing(executing.formerEngine(), null, executing.endIndex());
        }
        if (applier.getDispatchedIndex() < executing.endIndex()
                || state.isComputingDigest()
                || (disputed != null && state.isWritingCheckpoint())) {
            return executing;
        }
        // Without its result, which a shortage of memory can cancel, the former events may be wrong.
        if (disputed != null && state.getCheckpointIndex() < disputed.index() && attemptCount < MAX_ATTEMPT_COUNT) {
            attemptCount++;
            return startExecution(disputed.index(), disputed);
        }
        return new Idle();
    }

    /** The events of the wrong state are deleted, which takes a new engine. A single replica has no other copy of them. */
    private Phase replaceWrongState(StateDigest wrong) {
        LOGGER.error(
                "the state was wrong at index={}, and is rebuilt from the checkpoint at index={}: check the memory",
                wrong.index(),
                state.getCheckpointIndex());
        correctionCount++;
        if (hasPeers()) {
            state.getEventStore().discardEvents();
        }
        return startExecution(wrong.index(), null);
    }

    private Phase startExecution(long digestIndex, @Nullable StateDigest disputed) {
        applier.requireDigestAt(digestIndex);
        long endIndex = phase instanceof Executing executing ? executing.endIndex() : applier.getDispatchedIndex();
        refusalListener.run();
        recovery.reloadCheckpoint();
        return new Executing(state.getEngine(), disputed, endIndex);
    }

    private boolean hasPeers() {
        return membership.getMembers().size() > 1;
    }
}
