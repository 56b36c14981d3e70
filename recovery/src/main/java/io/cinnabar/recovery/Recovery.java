package io.cinnabar.recovery;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.recovery.fetch.FetchScheduler;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.recovery.plan.PeerProbe;
import io.cinnabar.recovery.source.FetchServer;
import io.cinnabar.recovery.source.SnapshotLeases;
import io.cinnabar.recovery.transfer.Transfer;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.log.Log;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one replica's state follow the committed log, catching up from peers where necessary, and serves peers that
 * catch up. Confined to the core thread, except {@link #receive}. Call {@link #poll} after each batch of core tasks.
 */
public final class Recovery implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

    /** Details that would load in this long at the paced rate are not paced. */
    private static final int UNPACED_DETAILS_SECONDS = 4;

    /** Even an idle leader commits an entry every 100 ms. */
    private static final long MAX_COMMIT_AGE_NANOS = 200_000_000;

    /** Pulled entries share the network with details, so they arrive later than a leader's would. */
    private static final long MAX_LIVE_LAG_NANOS = 200_000_000;

    private final RecoveryContext context;
    private final RecoveryHost host;
    private final Log log;
    private final CheckpointStore store;
    private final SourceSet sources;
    private final PeerProbe probe;
    private final FetchScheduler scheduler;
    private final RejoinReport report;
    private final SnapshotLeases snapshotLeases;
    private final FetchServer server;
    private final CatchUp catchUp;

    /** A commit index from after the replica last needed its peers: the rejoin ends once it is applied and synced. */
    private long rejoinIndex;

    /** The commit index when the replica was last recovering. */
    private long pulledIndex;

    private long rejoinIndexNanos;
    private boolean isExecutionCurrent;
    private boolean isPollScheduled;
    private long observedCommitIndex;
    private long commitNanos;

    public Recovery(RecoveryContext context, Log log, CheckpointStore store, CheckpointSettings checkpointSettings) {
        this.context = context;
        this.host = context.host();
        this.log = log;
        this.store = store;
        observedCommitIndex = host.getLeaderCommitIndex();
        commitNanos = context.getNanos() - MAX_COMMIT_AGE_NANOS;
        sources = new SourceSet(context.replicaId(), context.replicaCount(), context.settings());
        probe = new PeerProbe(context, sources);
        scheduler = new FetchScheduler(context, sources);
        report = new RejoinReport(context, sources);
        snapshotLeases = new SnapshotLeases(context, this::openSnapshot);
        server = new FetchServer(context, log, snapshotLeases, this::handleDamage);
        LocalState.Factory stateFactory =
                new LocalState.Factory(context, log, store, checkpointSettings, this::handleDamage);
        catchUp = new CatchUp(stateFactory, sources, probe, scheduler, report, snapshotLeases::releaseAll);
    }

    /** Asks the peers what they have. The first engine is created once a route is chosen, in a later {@link #poll}. */
    public void start() {
        report.getTimeline().recordEvent("recovery_started");
        catchUp.start();
    }

    /** Handles timeouts and pacing. Call it every few milliseconds. */
    public void tick() {
        if (host.getLeaderCommitIndex() > observedCommitIndex) {
            observedCommitIndex = host.getLeaderCommitIndex();
            commitNanos = context.getNanos();
        }
        scheduler.expireRequests();
        catchUp.tick();
        Transfer transfer = catchUp.getTransfer();
        if (transfer != null) {
            transfer.setExecutingBacklog(!isExecutionCurrent);
        }
        snapshotLeases.tick();
        server.tick();
        LocalState state = catchUp.getState();
        if (state != null) {
            state.getLoader().setDetailsBytesPerSecond(getDetailsBytesPerSecond(state.getLoader()));
            state.getLoader().tick(context.getNanos());
            if (report.isOpen()) {
                updateReport(state);
            }
        }
    }

    /** Dispatches the entries that are available, and sends the requests that are due. */
    public void poll() {
        catchUp.poll();
        LocalState state = catchUp.getState();
        if (state != null && state.dispatchEntries() && !isPollScheduled) {
            // The host polls again after this task.
            isPollScheduled = true;
            context.core().execute(() -> isPollScheduled = false);
        }
        scheduler.sendRequests();
    }

    /** Accepts a control or bulk message on any thread. Only a reference to a bulk message passes through core. */
    public void receive(int peerId, byte[] frame) {
        try {
            if (FetchResponse.isFetchResponse(frame)) {
                FetchResponse response = new FetchResponse(frame);
                context.core().execute(() -> scheduler.handleResponse(peerId, response));
            } else {
                Message message = MessageCodec.decode(frame);
                context.core().execute(() -> handleMessage(peerId, message));
            }
        } catch (MalformedMessageException e) {
            LOGGER.warn("dropped a message from peerId={}: {}", peerId, e.getMessage());
        }
    }

    public void onPeerConnected(int peerId) {
        if (catchUp.needsPeers()) {
            report.getTimeline().recordEvent("peer_connected");
            probe.sendRequest(peerId, catchUp.getNeededIndex());
        }
    }

    public void onPeerDisconnected(int peerId) {
        sources.get(peerId).clearStatus();
        scheduler.handleDisconnection(peerId);
        server.handleDisconnection(peerId);
        Transfer transfer = catchUp.getTransfer();
        if (transfer != null) {
            transfer.handleDisconnection(peerId);
        }
    }

    /** Holds the state for the marker's requester. Call it from {@link RecoveryHost#dispatch}, after the engine. */
    public void onSnapshotMarker(LogEntry entry) {
        try {
            SnapshotMarker marker = SnapshotMarker.decode(entry.payload());
            int requesterId = marker.requesterId();
            if (requesterId != context.replicaId() && requesterId >= 1 && requesterId <= context.replicaCount()) {
                snapshotLeases.open(requesterId, marker.sessionId());
            }
        } catch (MalformedMessageException e) {
            LOGGER.warn("ignored the snapshot marker at index={}: {}", entry.index(), e.getMessage());
        }
    }

    /** Stops feeding the current state, and replaces it by the peers' without reusing the local checkpoint. */
    public void requestRepair() {
        catchUp.requestRepair();
    }

    /** Returns the first entry that a recovering peer needs, or {@code Long.MAX_VALUE}. */
    public long getRetainIndex() {
        return server.getRetainIndex();
    }

    /** Returns whether a peer has recently fetched from this replica, or asked what it has. */
    public boolean isPeerRecovering() {
        return server.getRetainIndex() != Long.MAX_VALUE;
    }

    /** Returns whether the peer is planning or pulling now, so that the leader sends it no entries. */
    public boolean isPeerCatchingUp(int peerId) {
        return server.isPeerCatchingUp(peerId);
    }

    /** Returns the size of the state that a recovery ends with: the peers' if known, or else the local checkpoint's. */
    public long getExpectedStateBytes() {
        return catchUp.getExpectedStateBytes();
    }

    /** Returns whether this replica holds a snapshot for a peer. */
    public boolean isServingTransfer() {
        return !snapshotLeases.isEmpty();
    }

    /** Returns the last entry passed to the current engine, or 0 before the first engine exists. */
    public long getDispatchedIndex() {
        LocalState state = catchUp.getState();
        return state == null ? 0 : state.getDispatchedIndex();
    }

    /** Returns whether the replica needs its peers or has a large backlog. */
    public boolean isRecovering() {
        return catchUp.needsPeers() || hasLargeBacklog();
    }

    /**
     * Returns whether the state is verified, and a client's request would wait for no backlog. After a heads-first
     * transfer has verified its heads, that can hold while the replica {@link #isRecovering}.
     */
    public boolean canServeClients() {
        return isFollowingCommits() && (isExecutionCurrent || !report.isOpen());
    }

    /** Returns whether the entry that was just dispatched is recent, so that a digest or checkpoint there is useful. */
    public boolean isDispatchCurrent() {
        return !isRecovering() && getDispatchedIndex() <= host.getCommitIndex();
    }

    /**
     * Returns whether a checkpoint of the current engine may start. A replica that is behind skips checkpoints, until it
     * has executed {@code maxLogBytes} since the last, which it could otherwise never discard.
     */
    public boolean isCheckpointAllowed(long maxLogBytes) {
        return isDispatchCurrent()
                || (isLogDiscardable()
                        && getDispatchedIndex() <= host.getCommitIndex()
                        && log.estimateBytes(store.getPoint().index() + 1, getDispatchedIndex()) > maxLogBytes);
    }

    /** Returns whether the state continues the stored checkpoint, so that the log before that is not needed here. */
    public boolean isLogDiscardable() {
        return catchUp.isStateUsable() && catchUp.getTransfer() == null;
    }

    public RecoveryStatus getStatus() {
        LocalState state = catchUp.getState();
        Transfer transfer = catchUp.getTransfer();
        return report.toStatus(
                state == null ? 0 : state.getInstaller().getPendingCount(),
                transfer == null ? 0 : transfer.getChangedBytes());
    }

    /** Call it after the executors have stopped, and before the engine and the checkpoint store are closed. */
    @Override
    public void close() {
        LocalState state = catchUp.getState();
        if (state != null) {
            state.close();
        }
    }

    private boolean hasLargeBacklog() {
        return host.getLeaderCommitIndex() - getDispatchedIndex()
                > context.settings().maxBacklogEntries();
    }

    private boolean isFollowingCommits() {
        return (!catchUp.needsPeers() || catchUp.isStateLive()) && !hasLargeBacklog();
    }

    private void handleMessage(int peerId, Message message) {
        Transfer transfer = catchUp.getTransfer();
        switch (message) {
            case StatusRequest request -> answerStatusRequest(peerId, request);
            case StatusResponse response -> {
                probe.handleResponse(peerId, response);
                host.observeTerm(response.term());
            }
            case FetchRequest request -> server.handleRequest(peerId, request);
            case FetchRefusal refusal -> scheduler.handleRefusal(peerId, refusal);
            case LeaseRenewal renewal -> snapshotLeases.renew(peerId, renewal);
            case LeaseRelease release -> snapshotLeases.release(peerId, release.sessionId());
            case LeaseOffer offer -> {
                if (transfer == null || !transfer.handleOffer(peerId, offer)) {
                    host.sendControl(peerId, MessageCodec.encode(new LeaseRelease(offer.sessionId())));
                }
            }
            case LeaseDenial denial -> {
                if (transfer != null) {
                    transfer.handleDenial(peerId, denial.sessionId());
                }
            }
        }
    }

    private void answerStatusRequest(int peerId, StatusRequest request) {
        server.leaseLog(peerId, request.nextIndex());
        LocalState state = getServableState();
        // A peer that is behind does not campaign, so it must not wait for a replica that may be unable to supply it.
        long commitIndex = catchUp.isRepairNeeded() ? 0 : log.getLastReadableIndex();
        StatusResponse response = new StatusResponse(
                request.roundId(),
                host.getTerm(),
                log.getFirstIndex(),
                commitIndex,
                log.estimateBytes(request.nextIndex(), commitIndex),
                state == null ? 0 : state.getStateBytes(),
                state == null ? 0 : state.getAppliedPoint().position(),
                state != null,
                state != null && context.getNanos() - commitNanos < MAX_COMMIT_AGE_NANOS);
        host.sendControl(peerId, MessageCodec.encode(response));
    }

    /**
     * A replica that only waits for a plan still serves, or replicas that wait for each other's state would deadlock.
     * One with a large backlog does not, since the markers that it passes are old.
     */
    private @Nullable LocalState getServableState() {
        boolean isCurrent = host.getCommitIndex() - getDispatchedIndex()
                <= context.settings().maxBacklogEntries();
        return catchUp.isStateUsable() && !catchUp.isPulling() && isCurrent ? catchUp.getState() : null;
    }

    private @Nullable Snapshot openSnapshot() {
        LocalState state = getServableState();
        return state == null ? null : state.openSnapshot();
    }

    private void handleDamage(RuntimeException damage) {
        host.reportDamage(damage);
        requestRepair();
    }

    /**
     * Until details are resident, compactions and reads wait for the disk, so a small state and a replay load them at
     * once. A large state's would take the disk and the processors from a transfer, so they load after it, paced.
     */
    private long getDetailsBytesPerSecond(CheckpointLoader loader) {
        if (catchUp.getTransfer() == null && !catchUp.isStateUsable()) {
            return 0;
        }
        long pacedRate = context.settings().detailsBytesPerSecond();
        if (loader.getProgress().totalDetailsBytes() <= UNPACED_DETAILS_SECONDS * pacedRate) {
            return CheckpointLoader.UNLIMITED;
        }
        if (catchUp.getTransfer() != null || catchUp.isExecutingAheadOfLog()) {
            return 0;
        }
        boolean isReplaying = (report.isOpen() || isRecovering()) && !report.isTransferOpen();
        return isReplaying ? CheckpointLoader.UNLIMITED : pacedRate;
    }

    private void updateReport(LocalState state) {
        Timeline timeline = report.getTimeline();
        boolean areHeadsLoaded = state.getInstaller().getPendingCount() == 0;
        if (state.getLoader().isComplete()) {
            timeline.recordEvent("details_loaded");
        }
        if (areHeadsLoaded) {
            timeline.recordEvent("heads_loaded");
        }
        if (isRecovering()) {
            pulledIndex = host.getCommitIndex();
        }
        if (!isFollowingCommits()) {
            isExecutionCurrent = false;
            advanceRejoinIndex();
            return;
        }
        if (!isExecutionCurrent && state.getAppliedIndex() >= rejoinIndex) {
            // The entries that were committed meanwhile are a new backlog, unless they are few.
            long maxLagNanos = catchUp.isStateLive()
                    ? MAX_LIVE_LAG_NANOS
                    : context.settings().probeIntervalNanos();
            isExecutionCurrent = context.getNanos() - rejoinIndexNanos <= maxLagNanos
                    || state.getAppliedIndex() >= getExecutableIndex();
            if (!isExecutionCurrent) {
                advanceRejoinIndex();
            }
        }
        boolean isSynced = !isRecovering() && host.getSyncedIndex() >= Math.max(rejoinIndex, pulledIndex);
        if (isExecutionCurrent) {
            timeline.recordEvent("execution_done");
        }
        if (isSynced) {
            timeline.recordEvent("sync_done");
        }
        if (areHeadsLoaded && isExecutionCurrent && isSynced) {
            report.finish();
        }
    }

    private long getExecutableIndex() {
        return catchUp.isExecutingAheadOfLog() ? host.getLeaderCommitIndex() : host.getCommitIndex();
    }

    private void advanceRejoinIndex() {
        rejoinIndex = getExecutableIndex();
        rejoinIndexNanos = context.getNanos();
    }
}
