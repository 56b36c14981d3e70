package io.cinnabar.recovery;

import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.source.FetchServer;
import io.cinnabar.recovery.source.SnapshotLeases;
import io.cinnabar.storage.LogEntry;
import java.util.HashMap;
import java.util.Map;

/**
 * Serves the log and the state to readers that rejoin. Unlike a voter, a reader makes its source retain no log, defer no
 * checkpoint and admit no fewer commands, and it gets only the pacer's floor while a voter fetches the state from this source. Confined to the core thread.
 */
public final class ReaderSource {
    /** Further readers get only the digest of their snapshot, and fetch from other sources or wait. */
    private static final int MAX_LEASE_COUNT = 3;

    /** A reader's lease ends well before its undo logs would end a voter's lease, a digest or a checkpoint. */
    private static final int UNDO_DIVISOR = 4;

    private final RecoveryContext context;
    private final Recovery recovery;
    private final SnapshotLeases leases;
    private final FetchServer server;

    /** A marker concerns only the sources that its reader is asking. */
    private final Map<Integer, Long> requestNanosByReaderId = new HashMap<>();

    ReaderSource(RecoveryContext context, Recovery recovery) {
        this.context = context;
        this.recovery = recovery;
        leases = new SnapshotLeases(
                context, () -> recovery.canServeState() ? context.host().openLeasedSnapshot() : null);
        leases.setMaxLeaseCount(MAX_LEASE_COUNT);
        server = new FetchServer(context, leases);
    }

    /** Handles a reader's request, and ignores any other message. */
    public void handleMessage(int readerId, Message message) {
        requestNanosByReaderId.put(readerId, context.getNanos());
        switch (message) {
            case StatusRequest request ->
                server.handleStatusRequest(
                        readerId,
                        request,
                        !recovery.isRepairing(),
                        recovery.isCompleteCopy(),
                        recovery.canServeState() && leases.canHoldFor(readerId));
            case FetchRequest request -> server.handleRequest(readerId, request);
            case LeaseRenewal renewal -> leases.renew(readerId, renewal);
            case LeaseRelease release -> leases.release(readerId, release.sessionId());
            default -> {}
        }
    }

    /** Call it right after the engine has been given a {@code SNAPSHOT} entry. */
    public void onSnapshotMarker(LogEntry entry) {
        leases.handleMarker(entry, requestNanosByReaderId::containsKey);
    }

    public void onDisconnected(int readerId) {
        server.handleDisconnection(readerId);
    }

    /** See {@link Recovery#tick}. */
    public void tick(double latencyRatio) {
        long nowNanos = context.getNanos();
        requestNanosByReaderId.values().removeIf(nanos -> nowNanos - nanos > RecoverySettings.RESPONSE_TIMEOUT_NANOS);
        leases.tick();
        server.tick(recovery.isServingTransfer() ? Double.POSITIVE_INFINITY : latencyRatio);
    }

    void setMaxUndoBytes(long byteCount) {
        leases.setMaxUndoBytes(byteCount / UNDO_DIVISOR);
    }

    void releaseLeases() {
        leases.releaseAll();
    }
}
