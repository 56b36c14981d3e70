package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Topology.Stage;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.recovery.RecoveryEffect.DiscardState;
import io.cinnabar.recovery.RecoveryEffect.LoadCheckpoint;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.RecoveryEffect.ObserveTerm;
import io.cinnabar.recovery.Rejoin.CheckpointCondition;
import io.cinnabar.recovery.fetch.FetchScheduler;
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
import io.cinnabar.recovery.repair.DetailsRepair;
import io.cinnabar.recovery.source.FetchServer;
import io.cinnabar.recovery.source.SnapshotLeases;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a {@link Rejoin} whenever one replica is behind its peers, and a {@link DetailsRepair} when its details are
 * damaged, and serves the peers that are behind it. Confined to the core thread, except {@link #receive}.
 */
public final class Recovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

    private final RecoveryContext context;
    private final List<RecoveryEffect> effects = new ArrayList<>();
    private final SnapshotLeases snapshotLeases;
    private final FetchServer server;
    private @Nullable ReaderSource readerSource;
    private @Nullable Rejoin rejoin;
    private @Nullable DetailsRepair detailsRepair;
    private @Nullable LagReporter lagReporter;
    private RecoveryStatus lastStatus = RecoveryStatus.NONE;
    private long nextLeaderlessProbeNanos;
    private boolean hasReadFailed;

    /** Begins with a rejoin, which creates the first state once it has asked the peers what they have. */
    public Recovery(RecoveryContext context) {
        this.context = context;
        snapshotLeases = new SnapshotLeases(
                context, () -> canServeState() ? context.host().openLeasedSnapshot() : null);
        server = new FetchServer(context, snapshotLeases);
        boolean isDamaged = context.store().getDamage() != null;
        rejoin = new Rejoin(context, effects, isDamaged ? CheckpointCondition.DAMAGED : CheckpointCondition.TRUSTED);
    }

    /**
     * Handles timeouts and pacing. Call it every few milliseconds.
     *
     * @param latencyRatio the recent commit latency divided by the normal one: 1 if undisturbed, idle or unknown
     */
    public void tick(double latencyRatio) {
        snapshotLeases.tick();
        server.tick(latencyRatio);
        if (rejoin != null) {
            rejoin.tick();
        } else if (lagReporter != null) {
            lagReporter.tick();
        }
        tickDetailsRepair();
        probeIfLeaderless();
    }

    /** Returns the next changes to the replica. After each batch of core tasks, apply them and poll until none is left. */
    public List<RecoveryEffect> poll() {
        if (hasReadFailed && effects.isEmpty() && (rejoin == null || !rejoin.isCommitting())) {
            effects.add(new DiscardState());
            replaceRejoin(isRepairing() ? CheckpointCondition.DAMAGED : CheckpointCondition.UNREADABLE);
        }
        if (rejoin == null && context.host().getLogView().isBehindLeaderTail()) {
            rejoin = new Rejoin(context, effects, CheckpointCondition.TRUSTED);
        }
        if (rejoin != null && effects.isEmpty()) {
            pollRejoin(rejoin);
        }
        List<RecoveryEffect> dueEffects = List.copyOf(effects);
        effects.clear();
        for (RecoveryEffect effect : dueEffects) {
            if (effect instanceof LoadSnapshot) {
                releaseLeases();
            }
            if (effect instanceof LoadSnapshot || effect instanceof LoadCheckpoint) {
                closeDetailsRepair();
            }
        }
        return dueEffects;
    }

    /** Accepts a control or bulk message on any thread. Only a reference to a bulk message passes through core. */
    public void receive(int peerId, byte[] frame) {
        try {
            if (FetchResponse.isFetchResponse(frame)) {
                FetchResponse response = new FetchResponse(frame);
                context.core().execute(() -> forEachScheduler(scheduler -> scheduler.handleResponse(peerId, response)));
            } else {
                Message message = MessageCodec.decode(frame);
                context.core().execute(() -> handleMessage(peerId, message));
            }
        } catch (MalformedMessageException e) {
            LOGGER.warn("dropped a message from peerId={}: {}", peerId, e.getMessage());
        }
    }

    public void onPeerConnected() {
        if (rejoin != null) {
            rejoin.handleConnection();
        }
    }

    public void onPeerDisconnected(int peerId) {
        server.handleDisconnection(peerId);
        forEachScheduler(scheduler -> scheduler.handleDisconnection(peerId));
        if (rejoin != null) {
            rejoin.handleDisconnection(peerId);
        }
    }

    /** Holds the state for the marker's requester. Call it right after the engine has been given the entry. */
    public void onSnapshotMarker(LogEntry entry) {
        snapshotLeases.handleMarker(entry, id -> id != context.replicaId() && id >= 1 && id <= ReplicaSet.MAX_ID);
        if (readerSource != null) {
            readerSource.onSnapshotMarker(entry);
        }
    }

    /** Replaces the state, which the caller has discarded, by the peers' without reusing the local checkpoint. */
    public void startRepair() {
        replaceRejoin(CheckpointCondition.DAMAGED);
    }

    /**
     * Has the next polls discard a state that an I/O error has stopped, and restore it from the peers or else from the
     * local files. The log is kept, and goes on.
     */
    public void replaceUnreadableState() {
        hasReadFailed = true;
    }

    /** Restarts the state from the stored checkpoint and the local log, without the peers. No rejoin may be running. */
    public void reloadCheckpoint() {
        releaseLeases();
        effects.add(new LoadCheckpoint());
    }

    /** Returns whether only a transfer that reuses nothing can restore the state. */
    public boolean isRepairing() {
        return rejoin != null && rejoin.isRepairing();
    }

    /** Creates the one source for readers. The host of {@code readerContext} sends to them. */
    public ReaderSource createReaderSource(RecoveryContext readerContext) {
        readerSource = new ReaderSource(readerContext, this);
        return readerSource;
    }

    private void releaseLeases() {
        snapshotLeases.releaseAll();
        if (readerSource != null) {
            readerSource.releaseLeases();
        }
    }

    private void replaceRejoin(CheckpointCondition condition) {
        hasReadFailed = false;
        releaseLeases();
        if (rejoin != null) {
            rejoin.cancel();
        }
        rejoin = new Rejoin(context, effects, condition);
    }

    /** Returns what the peers of this site are told, so that only one of them fetches from other sites. */
    public Stage getStage() {
        if (rejoin == null) {
            return Stage.COMPLETE;
        }
        return rejoin.getStage();
    }

    public Readiness getReadiness() {
        return rejoin == null ? Readiness.COMPLETE : rejoin.getReadiness();
    }

    /** Returns the progress of the running rejoin, or else the result of the latest. */
    public RecoveryStatus getStatus() {
        return rejoin != null && isReported(rejoin)
                ? rejoin.getReport().toStatus(context.host().getStateView().pendingPartitionCount())
                : lastStatus;
    }

    /** Returns why the running rejoin cannot end, or null. */
    public @Nullable String describeSlowLink() {
        return rejoin == null ? null : rejoin.describeSlowLink();
    }

    /** Ends the oldest leases, from the next {@link #tick} on, while the undo logs exceed {@code byteCount}. */
    public void setMaxUndoBytes(long byteCount) {
        snapshotLeases.setMaxUndoBytes(byteCount);
        if (readerSource != null) {
            readerSource.setMaxUndoBytes(byteCount);
        }
    }

    /**
     * Makes the running rejoin skip again once its log has more than {@code byteCount} after a gap, unless the majority
     * needs this replica. {@code Long.MAX_VALUE} is no limit.
     */
    public void setMaxBytesAfterGap(long byteCount) {
        if (rejoin != null) {
            rejoin.setMaxBytesAfterGap(byteCount);
        }
    }

    /** Returns whether the log exceeds {@link #setMaxBytesAfterGap}. A leader cannot skip, so it must hand over. */
    public boolean isLogOverLimit() {
        return rejoin != null && rejoin.isLogOverLimit();
    }

    /** Returns the first entry that a recovering peer needs, or {@code Long.MAX_VALUE}. */
    public long getRetainIndex() {
        return server.getRetainIndex();
    }

    /** Returns whether a peer that makes progress holds a lease on this replica's log or state. */
    public boolean isPeerRecovering() {
        return server.getRetainIndex() != Long.MAX_VALUE;
    }

    /** Returns whether the peer has told the leader to send it no entries. */
    public boolean isPeerCatchingUp(int peerId) {
        return server.isPeerCatchingUp(peerId);
    }

    /** Returns whether a peer is fetching the state of this replica. */
    public boolean isServingTransfer() {
        return server.isServingState();
    }

    /** Returns whether the transfer can go on after a full disk without the deletion of its base. */
    public boolean isTransferProgressing() {
        return rejoin != null && rejoin.isTransferProgressing();
    }

    private void pollRejoin(Rejoin running) {
        running.poll();
        if (running.getReadiness() == Readiness.COMPLETE) {
            if (isReported(running)) {
                running.getReport().logSummary();
                lastStatus = running.getReport().toStatus(0);
            }
            lagReporter = running.getReport().hasRoute() ? new LagReporter(context) : lagReporter;
            rejoin = null;
        } else if (effects.isEmpty()) {
            running.sendFetchRequests();
        }
    }

    /** A transfer leaves out the damaged files itself. */
    private void tickDetailsRepair() {
        StateView state = context.host().getStateView();
        if (!state.hasDamagedDetails() || state.origin() != StateView.Origin.CHECKPOINT) {
            closeDetailsRepair();
            return;
        }
        if (detailsRepair == null) {
            detailsRepair = new DetailsRepair(context, effects);
        }
        detailsRepair.tick();
    }

    private void closeDetailsRepair() {
        if (detailsRepair != null) {
            detailsRepair.close();
            detailsRepair = null;
        }
    }

    /** A scheduler ignores the answers to the requests of another. */
    private void forEachScheduler(Consumer<FetchScheduler> action) {
        if (rejoin != null) {
            action.accept(rejoin.getScheduler());
        }
        if (detailsRepair != null) {
            action.accept(detailsRepair.getScheduler());
        }
    }

    /** A later rejoin that turns out to need nothing from the peers does not hide the last one that did. */
    private boolean isReported(Rejoin running) {
        return running.getReport().hasRoute() || lastStatus.timeline().isEmpty();
    }

    /** Without a leader, only the peers can tell that this replica is behind. An ordinary election ends before this. */
    private void probeIfLeaderless() {
        long nowNanos = context.getNanos();
        LogView log = context.host().getLogView();
        if (rejoin != null || log.hasLeader()) {
            nextLeaderlessProbeNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
        } else if (nowNanos - nextLeaderlessProbeNanos >= 0) {
            nextLeaderlessProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
            StatusRequest request = new StatusRequest(context.createId(), log.commitIndex() + 1, false, null);
            context.topology().streamPeerIds().forEach(peerId -> context.sendMessage(peerId, request));
        }
    }

    private void handleMessage(int peerId, Message message) {
        switch (message) {
            case StatusRequest request -> {
                // A peer that is behind does not campaign, so it must not wait for a log that may be damaged.
                boolean canServeLog = rejoin == null || !rejoin.isRepairing();
                server.handleStatusRequest(peerId, request, canServeLog, isCompleteCopy(), canServeState());
            }
            case FetchRequest request -> server.handleRequest(peerId, request);
            case LeaseRenewal renewal -> snapshotLeases.renew(peerId, renewal);
            case LeaseRelease release -> snapshotLeases.release(peerId, release.sessionId());
            case StatusResponse response -> handleStatus(peerId, response);
            case FetchRefusal refusal -> forEachScheduler(scheduler -> scheduler.handleRefusal(peerId, refusal));
            case LeaseOffer offer -> {
                if (rejoin == null || !rejoin.handleOffer(peerId, offer)) {
                    context.sendMessage(peerId, new LeaseRelease(offer.sessionId()));
                }
            }
            case LeaseDenial denial -> {
                if (rejoin != null) {
                    rejoin.handleDenial(peerId, denial);
                }
            }
        }
    }

    private void handleStatus(int peerId, StatusResponse response) {
        effects.add(new ObserveTerm(response.term()));
        if (detailsRepair != null) {
            detailsRepair.handleStatus(peerId, response);
        }
        LogView log = context.host().getLogView();
        if (rejoin != null) {
            rejoin.handleStatus(peerId, response);
        } else if (!log.hasLeader() && response.commitIndex() > log.commitIndex()) {
            rejoin = new Rejoin(context, effects, CheckpointCondition.TRUSTED);
        }
    }

    boolean isCompleteCopy() {
        return !context.host().getLogView().hasGap()
                && !context.host().getStateView().hasDamagedDetails()
                && (rejoin == null || rejoin.isStorageUsable());
    }

    /** A replica with a large backlog serves no state, since the markers that it passes are old. */
    boolean canServeState() {
        StateView state = context.host().getStateView();
        return state.origin() == StateView.Origin.CHECKPOINT
                && !state.hasLargeBacklog()
                && !context.host().isStateContradicted()
                && !context.host().getLogView().hasGap()
                && (rejoin == null || !rejoin.isStateOutdated());
    }
}
