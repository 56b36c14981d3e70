package io.cinnabar.recovery;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.recovery.fetch.FetchScheduler;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.plan.Gap;
import io.cinnabar.recovery.plan.PeerProbe;
import io.cinnabar.recovery.plan.Route;
import io.cinnabar.recovery.plan.RoutePlanner;
import io.cinnabar.recovery.replay.EntrySpool;
import io.cinnabar.recovery.replay.LogPuller;
import io.cinnabar.recovery.transfer.Transfer;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.StorageException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where the replica's state comes from. Confined to the core thread.
 *
 * <pre>
 * FOLLOWING    -> PLANNING                   the leader's tail is out of reach, a peer is ahead, or a repair is needed
 * PLANNING     -> FOLLOWING | REPLAYING | TRANSFERRING
 * TRANSFERRING -> REPLAYING | PLANNING       committed, or failed
 * REPLAYING    -> FOLLOWING | PLANNING       caught up, or no peer supplies the next entry
 * </pre>
 */
final class CatchUp implements Transfer.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatchUp.class);

    /** After this many consecutive failed transfers, a possible replay is preferred whatever it costs. */
    private static final int MAX_TRANSFER_FAILURES = 2;

    /** The backlog, in chunks, that a replay leaves to the leader. */
    private static final int MAX_HANDOVER_CHUNKS = 8;

    private final RecoveryContext context;
    private final RecoveryHost host;
    private final LocalState.Factory stateFactory;
    private final SourceSet sources;
    private final PeerProbe probe;
    private final FetchScheduler scheduler;
    private final RejoinReport report;
    private final RoutePlanner planner;
    private final Runnable stateLossListener;
    private Mode mode = Mode.PLANNING;
    private @Nullable LocalState state;
    private @Nullable LogPuller puller;
    private @Nullable Transfer transfer;

    /** Whether {@link #state} is complete without help from peers, or will be once it has loaded. */
    private boolean isStateUsable;

    private boolean isRepairNeeded;
    private boolean isRepairDeferred;
    private boolean isCheckpointTrusted = true;
    private boolean isReplayStalled;
    private int transferFailureCount;
    private long nextSessionId;
    private long earliestPlanNanos;
    private long lastLeaderNanos;
    private long routeStartNanos;
    private long lastOutOfReachNanos;
    private @Nullable Gap routeGap;
    private double entryBytes;
    private long expectedStateBytes;

    private enum Mode {
        FOLLOWING,
        PLANNING,
        REPLAYING,
        TRANSFERRING
    }

    /** @param stateLossListener runs when the current state may no longer be served to peers */
    CatchUp(
            LocalState.Factory stateFactory,
            SourceSet sources,
            PeerProbe probe,
            FetchScheduler scheduler,
            RejoinReport report,
            Runnable stateLossListener) {
        this.context = stateFactory.context();
        this.host = context.host();
        this.stateFactory = stateFactory;
        this.sources = sources;
        this.probe = probe;
        this.scheduler = scheduler;
        this.report = report;
        this.stateLossListener = stateLossListener;
        planner = new RoutePlanner(context.settings().route());
        nextSessionId = context.nonce();
    }

    void start() {
        try (Checkpoint checkpoint = stateFactory.store().acquire()) {
            expectedStateBytes = checkpoint.getStateBytes();
        }
        if (stateFactory.store().getDamage() != null) {
            requestRepair();
        } else {
            startPlanning(0);
        }
    }

    /** Returns the engine's state, which may be incomplete or abandoned unless {@link #isStateUsable}. */
    @Nullable
    LocalState getState() {
        return state;
    }

    long getExpectedStateBytes() {
        return expectedStateBytes;
    }

    boolean isStateUsable() {
        return isStateUsable;
    }

    boolean isRepairNeeded() {
        return isRepairNeeded;
    }

    @Nullable
    Transfer getTransfer() {
        return transfer;
    }

    boolean needsPeers() {
        return mode != Mode.FOLLOWING;
    }

    /** Returns whether a heads-first transfer has started the state, and the local log has not reached it yet. */
    boolean isExecutingAheadOfLog() {
        return puller != null && puller.hasSpool();
    }

    /** Returns whether the state is verified and executes new entries, although the replica still needs its peers. */
    boolean isStateLive() {
        return isExecutingAheadOfLog()
                && !isRepairNeeded
                && !isRepairDeferred
                && (transfer == null || transfer.isStateVerified());
    }

    boolean isPulling() {
        return mode == Mode.REPLAYING || mode == Mode.TRANSFERRING;
    }

    /** Returns the first entry that peers should keep for this replica. */
    long getNeededIndex() {
        if (transfer != null && !isRepairNeeded && !transfer.isDigestAgreed()) {
            return host.getCommitIndex() + 1; // Only a replay can decide between peers that disagree.
        }
        if (puller != null) {
            return puller.getNextIndex();
        }
        return 1 + (transfer != null ? sources.getHighestCommitIndex() : host.getCommitIndex());
    }

    void requestRepair() {
        if (transfer != null && !transfer.cancel()) {
            isRepairDeferred = true;
            return;
        }
        isRepairNeeded = true;
        isCheckpointTrusted = false;
        abandonState();
        host.setCatchingUp(true);
        startPlanning(0);
    }

    void tick() {
        long nowNanos = context.getNanos();
        if (mode != Mode.FOLLOWING || host.getLeaderId() != RecoveryHost.NO_LEADER) {
            lastLeaderNanos = nowNanos;
        }
        // An ordinary election is over before the probe starts, and so is not disturbed by a short replay.
        boolean isLeaderless = nowNanos - lastLeaderNanos > context.settings().planTimeoutNanos();
        if (mode != Mode.FOLLOWING || isLeaderless) {
            probe.tick(getNeededIndex());
        }
        if (isStateLive() && host.getLeaderCommitIndex() > sources.getHighestCommitIndex()) {
            probe.sendRequests(getNeededIndex()); // Clients wait for entries that no source is known to have.
        }
        StorageException spoolFailure = puller == null ? null : puller.getSpoolFailure();
        if (mode == Mode.FOLLOWING && (host.isBehindLeaderTail() || (isLeaderless && isPeerAhead()))) {
            startPlanning(0);
        } else if (spoolFailure != null) {
            handleSpoolFailure(spoolFailure);
        } else if (transfer != null) {
            transfer.tick();
            reviewTransfer();
        } else if (puller != null && puller.isStalled()) {
            isReplayStalled = true;
            startPlanning(0);
        }
    }

    void poll() {
        if (mode == Mode.PLANNING && context.getNanos() - earliestPlanNanos >= 0 && probe.isRoundComplete()) {
            plan();
        }
        if (transfer != null) {
            transfer.commitIfComplete();
        }
        if (mode == Mode.REPLAYING && puller != null) {
            continueReplay(puller);
        } else if (puller != null) {
            puller.appendEntries();
        }
    }

    @Override
    public void onStateStarted(LocalState newState) {
        setState(newState);
        LogPuller newPuller = startPuller(newState, newState.getFeed().getNextIndex());
        if (transfer != null && transfer.isHeadsFirst()) {
            newPuller.enableSpool(
                    new EntrySpool(context, report.getTimeline(), stateFactory.store()::createScratchFile));
        }
    }

    @Override
    public void onTransferCommitted(LogPoint point) {
        if (state == null || puller == null || transfer == null) {
            throw new IllegalStateException("a transfer committed without a state, at point=" + point);
        }
        report.addChangedBytes(transfer.getChangedBytes());

        host.installSnapshot(sources.getHighestTerm(), point);
        transfer = null;
        mode = Mode.REPLAYING;
        isStateUsable = true;
        isRepairNeeded = false;
        isCheckpointTrusted = true;
        transferFailureCount = 0;
        routeGap = null;
        state.getFeed().enableLocalLog();
        puller.enableAppend();
        scheduler.setSuppliers(List.of(puller));
        if (isRepairDeferred) {
            // The snapshot has just cleared the host's record of the damage, which this state still has.
            isRepairDeferred = false;
            stateFactory
                    .damageHandler()
                    .accept(new DamagedSegmentException(
                            "the state at index=%d was found damaged while it was committed".formatted(point.index())));
        }
    }

    @Override
    public void onTransferFailed(String reason, @Nullable RuntimeException cause) {
        LOGGER.warn("the state transfer failed and will be planned again: {}", reason);
        transferFailureCount += transfer != null && transfer.isDisputed() ? MAX_TRANSFER_FAILURES : 1;
        // A hash mismatch may come from a wrong prefix in the local checkpoint as well as from a peer.
        isCheckpointTrusted &= !(cause instanceof DamagedSegmentException) && !isRepairDeferred;
        isRepairNeeded |= isRepairDeferred;
        isRepairDeferred = false;
        if (!isStateUsable || isRepairNeeded) {
            abandonState();
        }
        startPlanning(cause == null ? 0 : context.settings().markerTimeoutNanos());
    }

    private void startPlanning(long delayNanos) {
        stopFetching();
        mode = Mode.PLANNING;
        earliestPlanNanos = context.getNanos() + delayNanos;
        probe.startRound(getNeededIndex());
    }

    private void plan() {
        boolean isBehind = isPeerAhead() && host.getLeaderId() != context.replicaId();
        if (!isBehind && !isRepairNeeded) {
            ensureLocalState();
            if (!host.isBehindLeaderTail()) {
                startFollowing();
            }
            return;
        }
        boolean canReplay = !isRepairNeeded && sources.hasEntry(host.getCommitIndex() + 1);
        boolean canTransfer = sources.canServeSnapshot(isRepairNeeded ? 0 : host.getCommitIndex() + 1);
        Gap gap = measureGap();
        // A second transfer would discard the first one's state, and could end just as far behind.
        boolean isTransferExhausted =
                transferFailureCount >= MAX_TRANSFER_FAILURES || (isStateUsable && report.isTransferOpen());
        Route route = planner.chooseRoute(
                gap,
                canReplay && !(isReplayStalled && canTransfer),
                canTransfer && !(canReplay && !isReplayStalled && isTransferExhausted));
        if (route == Route.NONE) {
            if (!isRepairNeeded) {
                ensureLocalState();
            }
            return;
        }
        // A record's first toString takes 50 ms, so the gap is logged by its fields.
        LOGGER.info(
                "catching up by route={} from commitIndex={}: replayCommandCount={} missedLogBytes={} transferBytes={}",
                route,
                host.getCommitIndex(),
                gap.replayCommandCount(),
                gap.missedLogBytes(),
                gap.getTransferBytes());
        boolean isFirstTransfer = transferFailureCount == 0 && !report.isTransferOpen();
        report.recordPlan(route);
        host.setCatchingUp(true);
        isReplayStalled = false;
        routeStartNanos = context.getNanos();
        lastOutOfReachNanos = routeStartNanos;
        routeGap = gap;
        expectedStateBytes = gap.stateBytes();
        entryBytes = sources.estimateEntryBytes(host.getCommitIndex() + 1);
        if (route == Route.REPLAY) {
            mode = Mode.REPLAYING;
            startPuller(ensureLocalState(), host.getCommitIndex() + 1).enableAppend();
        } else {
            mode = Mode.TRANSFERRING;
            long expectedBytes = isCheckpointTrusted ? gap.getTransferBytes() : gap.stateBytes();
            boolean isHeadsFirst = planner.shouldMoveHeadsFirst(gap, isCheckpointTrusted, isFirstTransfer);
            Transfer.Plan plan = new Transfer.Plan(
                    nextSessionId++,
                    isCheckpointTrusted,
                    RoutePlanner.shouldUseDeltas(gap, host.arePeersOnThisMachine()),
                    isHeadsFirst,
                    isHeadsFirst ? Math.min(expectedBytes, gap.storedHeadBytes()) : expectedBytes);
            transfer = new Transfer(stateFactory, sources, report.getTimeline(), plan, this);
            scheduler.setSuppliers(List.of(transfer));
        }
    }

    /** The network's rate is unknown until a transfer has run for a while. */
    private void reviewTransfer() {
        Transfer running = transfer;
        if (running == null || routeGap == null) {
            return;
        }
        boolean isReplayFaster = planner.reviewTransfer(
                routeGap, running.getChangedBytes(), running.getInstalledShare(), running.getDownloadNanos());
        if (isReplayFaster
                && transferFailureCount < MAX_TRANSFER_FAILURES
                && !isRepairNeeded
                && sources.hasEntry(host.getCommitIndex() + 1)
                && running.cancel()) {
            LOGGER.info("the transfer yields to a replay, after changedBytes={}", running.getChangedBytes());
            transferFailureCount = MAX_TRANSFER_FAILURES;
            abandonState();
            startPlanning(0);
        }
    }

    private void handleSpoolFailure(StorageException failure) {
        if (transfer == null) {
            LOGGER.warn("spooled entries are lost and will be pulled again: {}", failure.getMessage());
            startPlanning(0);
        } else if (transfer.cancel()) {
            onTransferFailed(String.valueOf(failure.getMessage()), failure);
        }
    }

    private Gap measureGap() {
        try (Checkpoint checkpoint = stateFactory.store().acquire()) {
            LogPoint applied = state != null && isStateUsable ? state.getAppliedPoint() : null;
            return Gap.measure(sources, stateFactory.log(), checkpoint, applied, host.getCommitIndex());
        }
    }

    private void continueReplay(LogPuller activePuller) {
        activePuller.appendEntries();
        boolean isWithinReach =
                host.getLeaderId() == RecoveryHost.NO_LEADER ? !isPeerAhead() : !host.isBehindLeaderTail();
        long nextIndex = activePuller.getNextIndex();
        if (!isWithinReach) {
            lastOutOfReachNanos = context.getNanos();
        }
        if (isWithinReach && !activePuller.hasUnappendedEntries() && isHandoverDue(activePuller)) {
            if (routeGap != null) {
                planner.recordReplay(routeGap, context.getNanos() - routeStartNanos);
            }
            report.getTimeline().recordEvent("log_pulled");
            startFollowing();
        } else if (nextIndex <= sources.getHighestCommitIndex() && !sources.hasEntry(nextIndex)) {
            startPlanning(0);
        }
    }

    /**
     * Heartbeats queue behind the pulled log, so the tail that they report may have moved on. All peers together are also
     * faster than the leader. The timeout ends a replay whose round trip alone keeps it further behind.
     */
    private boolean isHandoverDue(LogPuller activePuller) {
        RecoverySettings settings = context.settings();
        return activePuller.estimateMissingBytes() <= (long) MAX_HANDOVER_CHUNKS * settings.chunkBytes()
                || context.getNanos() - lastOutOfReachNanos > settings.planTimeoutNanos();
    }

    private void startFollowing() {
        stopFetching();
        mode = Mode.FOLLOWING;
        transferFailureCount = 0;
        sources.clearStatuses();
        host.setCatchingUp(false);
    }

    private LogPuller startPuller(LocalState target, long firstIndex) {
        LogPuller newPuller =
                new LogPuller(context, sources, target.getFeed(), report.getTimeline(), firstIndex, entryBytes);
        puller = newPuller;
        scheduler.setSuppliers(
                transfer == null ? List.of(newPuller) : List.of(transfer::pollStarvedFetch, newPuller, transfer));
        return newPuller;
    }

    private void stopFetching() {
        if (puller != null) {
            puller.close();
            puller = null;
        }
        transfer = null;
        scheduler.setSuppliers(List.of());
    }

    private boolean isPeerAhead() {
        return sources.getHighestCommitIndex() > host.getCommitIndex();
    }

    private LocalState ensureLocalState() {
        LocalState current = state;
        if (current == null || !isStateUsable) {
            current = stateFactory.startFromCheckpoint();
            setState(current);
            isStateUsable = true;
            report.getTimeline().recordEvent("engine_started");
        }
        return current;
    }

    /** The host has closed the previous engine by now. */
    private void setState(LocalState newState) {
        abandonState();
        if (state != null) {
            state.close();
        }
        state = newState;
    }

    private void abandonState() {
        isStateUsable = false;
        stateLossListener.run();
        if (state != null) {
            state.stopFeed();
        }
    }
}
