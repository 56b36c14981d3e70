package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.MARKER_TIMEOUT_NANOS;

import io.cinnabar.cluster.Topology.Stage;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.recovery.LogCatchUp.Mode;
import io.cinnabar.recovery.RecoveryEffect.DiscardState;
import io.cinnabar.recovery.RecoveryEffect.Execute;
import io.cinnabar.recovery.RecoveryEffect.InstallSnapshot;
import io.cinnabar.recovery.RecoveryEffect.LoadCheckpoint;
import io.cinnabar.recovery.RecoveryEffect.StoreCheckpoint;
import io.cinnabar.recovery.StateView.Origin;
import io.cinnabar.recovery.fetch.FetchScheduler;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.plan.PeerProbe;
import io.cinnabar.recovery.plan.Route;
import io.cinnabar.recovery.plan.RoutePlanner;
import io.cinnabar.recovery.plan.SiteTurn;
import io.cinnabar.recovery.replay.LogPuller;
import io.cinnabar.recovery.transfer.SnapshotBounds;
import io.cinnabar.recovery.transfer.Transfer;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One rejoin, from the moment a replica may be behind until it is a complete copy. The log catches up by {@link
 * LogCatchUp}, while the state passes through these phases. Confined to the core thread.
 *
 * <pre>
 * Planning     -> Replaying | Transferring
 * Transferring -> Replaying     the snapshot is the durable checkpoint
 *              -> Planning      the transfer failed
 * Replaying    -> Planning      no peer supplies the next entry, or the log has skipped
 *              -> Complete
 * </pre>
 */
final class Rejoin {
    private static final Logger LOGGER = LoggerFactory.getLogger(Rejoin.class);

    /** After this many failed transfers, a possible replay is preferred whatever it costs. */
    private static final int MAX_TRANSFER_FAILURES = 2;

    private final RecoveryContext context;
    private final List<RecoveryEffect> effects;
    private final RejoinReport report;
    private final RejoinRateMeter rateMeter;
    private final SourceSet sources;
    private final PeerProbe probe;
    private final FetchScheduler scheduler;
    private final LogCatchUp logCatchUp;

    /** Pulls the entries that the state needs and the local log lacks. */
    private final LogPuller statePuller;

    private final ServingCriterion servingCriterion;
    private final EventWait eventWait;
    private Phase phase;
    private CheckpointCondition checkpointCondition;

    /** Whether an I/O error has stopped the state, so that it should come from the peers although the log goes on. */
    private boolean isStateUnreadable;

    /** Whether the latest plan found the missed log on the peers, and no larger than the missing state. */
    private boolean isMissedLogShort;

    /** Whether the latest transfer that failed has left details for the next. */
    private boolean hasSavedDetails;

    private int remainingTransferCount = MAX_TRANSFER_FAILURES;

    /** The entry that the latest replay could not get, or 0. Another is possible only while a peer has it. */
    private long stuckIndex;

    private long transferStartNanos;

    /** See {@link RoutePlanner#computeTransferTimeoutNanos}. */
    private long transferTimeoutNanos;

    private long plannedStateBytes;
    private long nextCheckpointNanos;
    private final long startNanos;

    /** The sum of the received bytes and the synced index, which changes with either. */
    private long progress;

    private long progressNanos;

    private sealed interface Phase {}

    /** @param isReplayStuck whether peers failed to send entries that they claim to have */
    private record Planning(long earliestNanos, boolean isReplayStuck) implements Phase {}

    /** The state executes entries from the local log and from peers, if it lacks any. */
    private record Replaying() implements Phase {}

    private record Transferring(Transfer transfer) implements Phase {}

    private record Complete() implements Phase {}

    enum CheckpointCondition {
        TRUSTED,

        /** A transfer that reused it ended with a wrong hash, which may also have been a peer's fault. */
        SUSPECT,

        /** A read has failed. A transfer reuses the other files; if no peer can serve one, the read is tried again. */
        UNREADABLE,

        /** Only a transfer that reuses nothing can restore the state. */
        DAMAGED
    }

    Rejoin(RecoveryContext context, List<RecoveryEffect> effects, CheckpointCondition checkpointCondition) {
        this.context = context;
        this.effects = effects;
        isStateUnreadable = checkpointCondition == CheckpointCondition.UNREADABLE;
        this.checkpointCondition = isStateUnreadable ? CheckpointCondition.TRUSTED : checkpointCondition;
        startNanos = context.getNanos();
        progressNanos = startNanos;
        report = new RejoinReport(context);
        rateMeter = new RejoinRateMeter(startNanos);
        report.recordEvent("recovery_started");
        sources = new SourceSet(context.topology());
        probe = new PeerProbe(context, sources);
        scheduler = new FetchScheduler(context, sources, report::recordResponse);
        logCatchUp = new LogCatchUp(context, sources, effects);
        statePuller = new LogPuller(context, sources);
        servingCriterion = new ServingCriterion(context, report);
        eventWait = new EventWait(context);

        nextCheckpointNanos = context.getNanos();
        phase = startPlanning(0, false);
    }

    Readiness getReadiness() {
        if (phase instanceof Complete) {
            return Readiness.COMPLETE;
        }
        return servingCriterion.isMet() ? Readiness.SERVING : Readiness.RECOVERING;
    }

    /** A rejoin that is stuck, as on a hung or full disk, must not make the peers of its site wait. */
    Stage getStage() {
        if (context.getNanos() - progressNanos > SiteTurn.MAX_STALL_NANOS) {
            return Stage.SILENT;
        }
        return phase instanceof Planning ? Stage.PLANNING : Stage.FETCHING;
    }

    RejoinReport getReport() {
        return report;
    }

    /** See {@link Recovery#describeSlowLink}. */
    @Nullable
    String describeSlowLink() {
        return rateMeter.describeSlowLink();
    }

    boolean isRepairing() {
        return checkpointCondition == CheckpointCondition.DAMAGED;
    }

    /** Returns whether no damage or I/O error is known that keeps the local files from restoring the state. */
    boolean isStorageUsable() {
        return !isRepairing() && !isStateUnreadable;
    }

    /** Returns whether a transfer may replace the stored checkpoint even if it is cancelled. */
    boolean isCommitting() {
        return phase instanceof Transferring(Transfer transfer) && transfer.isCommitting();
    }

    /** See {@link Recovery#isTransferProgressing}. */
    boolean isTransferProgressing() {
        boolean hasUnusedFiles = checkpointCondition != CheckpointCondition.TRUSTED
                && (context.store().getPoint().index() > 0 || context.store().getDamage() != null);
        return !hasUnusedFiles
                && (hasSavedDetails
                        || (phase instanceof Transferring(Transfer transfer) && transfer.isStateVerified()));
    }

    /** Returns whether the state is being replaced, or is known to be older than a peer's. */
    boolean isStateOutdated() {
        return phase instanceof Transferring || logCatchUp.getMode() != Mode.FOLLOWING;
    }

    /** See {@link Recovery#setMaxBytesAfterGap}. */
    void setMaxBytesAfterGap(long byteCount) {
        logCatchUp.setMaxBytesAfterGap(byteCount);
    }

    /** See {@link LogCatchUp#isOverLimit}. */
    boolean isLogOverLimit() {
        return logCatchUp.isOverLimit(context.host().getLogView());
    }

    /** Handles timeouts. */
    void tick() {
        scheduler.expireRequests();
        probe.expireStatuses();
        LogView log = context.host().getLogView();
        StateView state = context.host().getStateView();
        logCatchUp.sampleCommitIndex(log);
        if (progress != report.getReceivedBytes() + log.syncedIndex()) {
            progress = report.getReceivedBytes() + log.syncedIndex();
            progressNanos = context.getNanos();
        }
        rateMeter.sampleRates(
                context.getNanos(), report.getReceivedBytes(), log, logCatchUp.getMode() == Mode.FOLLOWING, sources);
        report.sampleRemainder(
                phase instanceof Transferring(Transfer transfer) ? transfer : null,
                (Math.max(log.commitIndex(), sources.getHighestCommitIndex()) - state.appliedIndex())
                        * sources.getEntryBytes());
        // While the backlog is executed, the requests make a saturated leader leave time for it.
        if (probe.isRequestDue() && (needsPeers(log, state) || !log.hasLeader() || !servingCriterion.isMet())) {
            sendStatusRequests();
        }
        if (phase instanceof Transferring(Transfer transfer)) {
            transfer.tick();
        }
    }

    /** Takes one step. Its effects must be applied before the next, which sees their result in the host's views. */
    void poll() {
        LogView log = context.host().getLogView();
        StateView state = context.host().getStateView();
        report.recordProgress(log, state, needsPeers(log, state));
        if (!isRepairing() && logCatchUp.trySkip(log)) {
            LOGGER.info("the log skips the entries after commitIndex={}", log.commitIndex());
            report.recordEvent("log_skipped");
            // A replay now has to close a gap, so the route is chosen again.
            phase = phase instanceof Transferring ? phase : startPlanning(0, false);
            servingCriterion.reset();
            return;
        }
        if (phase instanceof Replaying
                || phase instanceof Transferring
                || logCatchUp.getMode() == Mode.PULLING
                || log.hasGap()
                || isStateUnreadable) {
            logCatchUp.pull(log);
        }

        phase = switch (phase) {
            case Planning planning -> plan(planning, log, state);
            case Replaying replaying -> replay(replaying, log, state);
            case Transferring transferring -> transfer(transferring, log, state);
            case Complete complete -> complete;
        };
        if (probe.isRoundPending() && effects.isEmpty()) {
            sendStatusRequests();
        }
    }

    /** Call it once no effect is pending, so that no request is for entries that have just been supplied. */
    void sendFetchRequests() {
        scheduler.sendRequests(
                phase instanceof Transferring(Transfer transfer)
                        ? List.of(transfer::pollUrgentFetch, logCatchUp.getPuller(), statePuller, transfer)
                        : List.of(logCatchUp.getPuller(), statePuller));
    }

    /** Ends a rejoin that a repair replaces. A transfer that is committing may still store its checkpoint. */
    void cancel() {
        if (phase instanceof Transferring(Transfer transfer)) {
            transfer.cancel();
        }
        logCatchUp.setMode(Mode.FOLLOWING);
    }

    void handleStatus(int peerId, StatusResponse response) {
        probe.handleResponse(peerId, response);
    }

    FetchScheduler getScheduler() {
        return scheduler;
    }

    /** Returns false if the offered snapshot is not needed. */
    boolean handleOffer(int peerId, LeaseOffer offer) {
        return phase instanceof Transferring(Transfer transfer) && transfer.handleOffer(peerId, offer);
    }

    void handleDenial(int peerId, LeaseDenial denial) {
        if (phase instanceof Transferring(Transfer transfer)) {
            transfer.handleDenial(peerId, denial.sessionId());
        }
    }

    void handleConnection() {
        report.recordEvent("peer_connected");
        sendStatusRequests();
    }

    void handleDisconnection(int peerId) {

        if (phase instanceof Transferring(Transfer transfer)) {
            transfer.handleDisconnection(peerId);
        }
    }

    private Phase startPlanning(long delayNanos, boolean isReplayStuck) {
        statePuller.stop();
        servingCriterion.reset();
        logCatchUp.getPuller().stop();
        logCatchUp.setMode(isRepairing() ? Mode.SUSPENDED : Mode.FOLLOWING);
        probe.startRound();
        return new Planning(context.getNanos() + delayNanos, isReplayStuck);
    }

    private Phase plan(Planning planning, LogView log, StateView state) {
        if (context.getNanos() - planning.earliestNanos() < 0 || !probe.isRoundComplete()) {
            return planning;
        }
        boolean isReusable = checkpointCondition == CheckpointCondition.TRUSTED;
        if (isReusable && !isStateUnreadable && eventWait.isExecutingLog(log, state)) {
            loadCheckpointIfAbsent(state);
            return planning;
        }
        if (isStateUnreadable) {
            if (remainingTransferCount > 0 && canReplaceState(log)) {
                report.recordRoute(Route.TRANSFER);
                return startTransfer(isReusable, Long.MAX_VALUE);
            }
            if (context.getNanos() - startNanos < MARKER_TIMEOUT_NANOS) {
                return planning;
            }
            LOGGER.info("no peer supplies the state, so the local files are read again");
            isStateUnreadable = false;
        }
        long nextIndex = findFirstMissingIndex(log, state);
        boolean isPeerAhead = sources.getHighestCommitIndex() > log.commitIndex()
                && log.leaderId() != context.replicaId()
                && !logCatchUp.isAwaitingElection(log);
        RoutePlanner planner = RoutePlanner.fromStatuses(
                sources,
                context.log().estimateBytes(getNextStateIndex(state), nextIndex - 1),
                state.origin() == Origin.CHECKPOINT);
        if (!isRepairing() && !isPeerAhead && !log.isBehindLeaderTail() && nextIndex > log.commitIndex()) {
            if (isReusable && isTransferFasterThanLocalLog(planner, log)) {
                report.recordRoute(Route.TRANSFER);
                return startTransfer(true, planner.computeTransferTimeoutNanos(context.settings()));
            }
            loadCheckpointIfAbsent(state);
            return new Replaying();
        }
        boolean canReplay = !isRepairing()
                && sources.hasEntry(nextIndex)
                && (logCatchUp.isWithinReach(log) || sources.hasEntry(log.commitIndex() + 1));
        boolean canTransfer = isRepairing() ? canReplaceState(log) : sources.canServeSnapshot(nextIndex);
        Route route = planner.chooseRoute(
                context.settings(),
                canReplay && !(planning.isReplayStuck() && canTransfer),
                canTransfer && (remainingTransferCount > 0 || !canReplay || planning.isReplayStuck()));
        if (route != Route.TRANSFER && !isRepairing()) {
            // Even without a route, since replicas that wait for each other's state would deadlock.
            loadCheckpointIfAbsent(state);
        }
        plannedStateBytes = planner.missingStateBytes();
        if (route == Route.NONE || (route == Route.TRANSFER && shouldWaitForSite(log))) {
            return planning;
        }
        sources.startSchedule(
                route == Route.REPLAY ? planner.missedLogBytes() : planner.missingStateBytes(), context.getNanos());
        LOGGER.info(
                "catching up by route={} from index={}: localLogBytes={} missedLogBytes={} missingStateBytes={}",
                route,
                nextIndex,
                planner.localLogBytes(),
                planner.missedLogBytes(),
                planner.missingStateBytes());
        report.recordRoute(route);

        if (route == Route.REPLAY) {
            if (!log.hasGap()) {
                logCatchUp.startPulling();
            }
            return new Replaying();
        }
        isMissedLogShort = canReplay && planner.missedLogBytes() <= planner.missingStateBytes();
        long timeoutNanos = canReplay && !planning.isReplayStuck()
                ? planner.computeTransferTimeoutNanos(context.settings())
                : Long.MAX_VALUE;
        // A log that lacks little goes on, so the replica votes and stays a complete copy.
        boolean isLogKept = timeoutNanos != Long.MAX_VALUE
                && planner.missedLogBytes() <= context.settings().getMaxUnskippedBytes();
        if (!log.hasGap() && !isLogKept) {
            logCatchUp.setMode(Mode.SUSPENDED);
        }
        return startTransfer(isReusable, timeoutNanos);
    }

    /** Returns whether a replica that has missed nothing should still not execute its log. */
    private boolean isTransferFasterThanLocalLog(RoutePlanner planner, LogView log) {
        return !planner.isStateLoaded()
                && remainingTransferCount > 0
                && log.hasLeader()
                && log.leaderId() != context.replicaId()
                && planner.computeTransferTimeoutNanos(context.settings()) != Long.MAX_VALUE
                && planner.chooseRoute(context.settings(), true, canReplaceState(log)) == Route.TRANSFER;
    }

    private Phase startTransfer(boolean isCheckpointReusable, long timeoutNanos) {
        transferStartNanos = context.getNanos();
        transferTimeoutNanos = timeoutNanos;
        return new Transferring(new Transfer(context, effects, sources, report, isCheckpointReusable));
    }

    /** A majority that cannot commit may need this replica, and a small state is not worth a wait. */
    private boolean shouldWaitForSite(LogView log) {
        return plannedStateBytes > context.settings().getMaxUnskippedBytes()
                && context.getNanos() - startNanos < SiteTurn.MAX_WAIT_NANOS
                && SiteTurn.isPeerFirst(context.topology())
                && !logCatchUp.areCommitsStalled(log);
    }

    private boolean shouldYieldToSite(Transfer transfer, LogView log) {
        return shouldWaitForSite(log)
                && SiteTurn.isTurnTaken(context.topology())
                && context.getNanos() - transferStartNanos < SiteTurn.MAX_YIELD_NANOS
                && !transfer.isCommitting();
    }

    /** Returns whether a peer can supply a snapshot that loses nothing, although it need not be ahead of the log. */
    private boolean canReplaceState(LogView log) {
        SnapshotBounds bounds = SnapshotBounds.fromContext(context);
        return sources.canServeSnapshot(log.hasLeader() ? bounds.minIndex() : bounds.minFallbackIndex());
    }

    private Phase replay(Replaying replaying, LogView log, StateView state) {
        boolean isFollowing = logCatchUp.getMode() == Mode.FOLLOWING;
        pullForState(log, state);
        if (statePuller.isStuck() || logCatchUp.getPuller().isStuck()) {
            stuckIndex = statePuller.isStuck() ? state.nextIndex() : log.commitIndex() + 1;
            return startPlanning(0, true);
        }
        if (!isFollowing) {
            report.recordRoute(Route.REPLAY);
        }
        if (context.store().getPoint().index() < log.gapIndex()) {
            closeGapWhenExecuted(log, state);
        }
        servingCriterion.update(isFollowing, log, state);
        if (!servingCriterion.isMet() || log.syncedIndex() < servingCriterion.getTargetIndex()) {
            return replaying;
        }
        report.recordEvent("sync_done");
        if (log.hasGap() || state.pendingPartitionCount() > 0) {
            return replaying;
        }

        report.recordProgress(log, state, false);
        report.recordEvent("complete");
        return new Complete();
    }

    private Phase transfer(Transferring transferring, LogView log, StateView state) {
        Transfer transfer = transferring.transfer();
        if (shouldYieldToSite(transfer, log)) {
            LOGGER.info("the transfer ends, since a peer of this site is fetching the same state");
            transfer.cancel();
            if (state.origin() == Origin.TRANSFER) {
                effects.add(new DiscardState());
            }
            return startPlanning(0, false);
        }
        if (!transfer.isStateVerified() && context.getNanos() - transferStartNanos > transferTimeoutNanos) {
            LOGGER.info("the transfer is slower than a replay would be");
            remainingTransferCount = 0;
            transfer.cancel();
        }
        if (state.origin() == Origin.TRANSFER) {
            resumeLogIfCommitsStall(log);
        }
        boolean isSuspended = logCatchUp.getMode() == Mode.SUSPENDED;
        if (state.origin() == Origin.TRANSFER && isSuspended) {
            // The log will continue after the checkpoint. Earlier entries would fill the buffer, and the state stop
            // short of it.
            long firstIndex = Math.min(state.nextIndex(), transfer.getMinCheckpointIndex() + 1);
            logCatchUp.getPuller().setRange(firstIndex, Long.MAX_VALUE);
            executePulledEntries(logCatchUp.getPuller(), state);
        } else if (state.origin() == Origin.TRANSFER) {
            pullForState(log, state);
        }
        if (areSalesWaitingForEvents(transfer, log)
                && !eventWait.tryWaiveEvents(
                        log, checkpointCondition == CheckpointCondition.TRUSTED && !isStateUnreadable)) {
            LOGGER.info("the transfer ends, so that the local log is executed for its events");
            transfer.cancel();
        }
        Phase next = switch (transfer.poll(() -> canReplayFromCheckpoint(log))) {
            case Transfer.Fetching _, Transfer.Committing _ -> transferring;
            case Transfer.Committed committed -> {
                effects.add(new InstallSnapshot(sources.getHighestTerm(), committed.point()));
                checkpointCondition = CheckpointCondition.TRUSTED;
                isStateUnreadable = false;
                // A second transfer would discard this state, and could end just as far behind.
                remainingTransferCount = 0;
                if (isSuspended) {
                    logCatchUp.startPulling();
                }
                yield new Replaying();
            }
            case Transfer.Failed failure -> {
                hasSavedDetails = transfer.hasSavedDetails();
                yield handleFailure(failure, state);
            }
        };
        servingCriterion.update(transfer.isStateVerified() && logCatchUp.getMode() == Mode.FOLLOWING, log, state);
        return next;
    }

    /** A log that does not follow the leader counts in no quorum until the transfer is stored. */
    private boolean areSalesWaitingForEvents(Transfer transfer, LogView log) {
        return context.host().getEventStore().isTransferStalled()
                && logCatchUp.getMode() != Mode.FOLLOWING
                && log.hasLeader()
                && logCatchUp.areCommitsStalled(log)
                && !transfer.isCommitting()
                && !canReplayFromCheckpoint(log);
    }

    private boolean canReplayFromCheckpoint(LogView log) {
        if (stuckIndex > context.store().getPoint().index() && !sources.hasEntry(stuckIndex)) {
            return false;
        }
        long unreadableIndex =
                context.log().findLastReadableIndex(context.store().getPoint().index() + 1) + 1;
        boolean hasEarlierEntries = unreadableIndex > getLastUnloggedIndex(log) || sources.hasEntry(unreadableIndex);
        return hasEarlierEntries && (logCatchUp.isWithinReach(log) || sources.hasEntry(log.commitIndex() + 1));
    }

    /** The majority may need a suspended log, which need not wait for the transfer if it can catch up sooner. */
    private void resumeLogIfCommitsStall(LogView log) {
        if (logCatchUp.getMode() == Mode.SUSPENDED
                && !isRepairing()
                && !log.isAwaitingRepair()
                && logCatchUp.areCommitsStalled(log)
                && (isMissedLogShort || logCatchUp.isShortTail(log))) {
            LOGGER.info(
                    "nothing commits, so the log continues after commitIndex={} during the transfer",
                    log.commitIndex());
            logCatchUp.resumeBesideTransfer(log);
        }
    }

    private Phase handleFailure(Transfer.Failed failure, StateView state) {
        LOGGER.warn("the state transfer failed and will be planned again: {}", failure.reason());
        remainingTransferCount = failure.needsReplay() ? 0 : remainingTransferCount - 1;
        if (failure.cause() instanceof DamagedStateException) {
            context.store().dropProgress();
            checkpointCondition = isRepairing() ? checkpointCondition : CheckpointCondition.SUSPECT;
        }
        if (state.origin() == Origin.TRANSFER) {
            effects.add(new DiscardState());
        }
        return startPlanning(failure.cause() == null ? 0 : MARKER_TIMEOUT_NANOS, false);
    }

    private void loadCheckpointIfAbsent(StateView state) {
        if (state.origin() != Origin.CHECKPOINT) {
            effects.add(new LoadCheckpoint());
        }
    }

    private void pullForState(LogView log, StateView state) {
        statePuller.setRange(context.log().findLastReadableIndex(state.nextIndex()) + 1, getLastUnloggedIndex(log));
        executePulledEntries(statePuller, state);
    }

    private void executePulledEntries(LogPuller puller, StateView state) {
        if (state.queuedBytes() < context.settings().getWindowBytes()) {
            List<LogEntry> entries = puller.getEntries(state.nextIndex());
            if (!entries.isEmpty()) {
                effects.add(new Execute(entries));
            }
        }
    }

    /** The request is repeated, because the checkpoint may fail, or an older one may still be running. */
    private void closeGapWhenExecuted(LogView log, StateView state) {
        if (state.appliedIndex() >= log.gapIndex() && context.getNanos() - nextCheckpointNanos >= 0) {
            nextCheckpointNanos = context.getNanos() + MARKER_TIMEOUT_NANOS;
            effects.add(new StoreCheckpoint());
        }
    }

    private boolean needsPeers(LogView log, StateView state) {
        return !(phase instanceof Replaying)
                || logCatchUp.getMode() != Mode.FOLLOWING
                || state.nextIndex() <= getLastUnloggedIndex(log);
    }

    /** Each request also makes the peer keep the entries that this replica may need. */
    private void sendStatusRequests() {
        LogView log = context.host().getLogView();
        StateView state = context.host().getStateView();
        long neededIndex = findFirstMissingIndex(log, state);
        // Until the peers' digests agree, the transfer may have to yield to a replay.
        if (phase instanceof Transferring(Transfer transfer) && transfer.isDigestAgreed()) {
            long afterSnapshotIndex = transfer.getSnapshotIndex() + 1;
            neededIndex = logCatchUp.getMode() == Mode.SUSPENDED
                    ? afterSnapshotIndex
                    : Math.min(
                            state.origin() == Origin.TRANSFER ? state.nextIndex() : afterSnapshotIndex,
                            log.commitIndex() + 1);
        }
        probe.sendRequests(neededIndex, logCatchUp.getMode() != Mode.FOLLOWING, findTransferBase());
    }

    /** Returns the first entry that a replay would pull from the peers. */
    private long findFirstMissingIndex(LogView log, StateView state) {
        long unreadableIndex = context.log().findLastReadableIndex(getNextStateIndex(state)) + 1;
        return unreadableIndex <= getLastUnloggedIndex(log) ? unreadableIndex : log.commitIndex() + 1;
    }

    /** Returns the first entry that a replay would execute. */
    private long getNextStateIndex(StateView state) {
        return state.origin() == Origin.CHECKPOINT
                ? state.nextIndex()
                : context.store().getPoint().index() + 1;
    }

    /** Returns the entry before the local log. The files still show the old log while a skip is being stored. */
    private long getLastUnloggedIndex(LogView log) {
        return Math.max(log.gapIndex(), context.log().getFirstIndex() - 1);
    }

    /** Returns the checkpoint that a transfer would start from, while the route is being chosen. */
    private @Nullable LogPoint findTransferBase() {
        if (!(phase instanceof Planning)) {
            return null;
        }
        return checkpointCondition == CheckpointCondition.TRUSTED
                ? context.store().getPoint()
                : LogPoint.ORIGIN;
    }
}
