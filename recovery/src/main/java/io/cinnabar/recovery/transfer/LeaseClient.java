package io.cinnabar.recovery.transfer;

import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.LogPoint;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets the peers to hold one snapshot, and keeps their leases alive. It proposes a marker; if none commits, it asks the
 * most advanced peer for its current state instead. Confined to the core thread.
 */
final class LeaseClient {
    private final RecoveryContext context;
    private final SourceSet sources;
    private final long sessionId;
    private final long minIndex;
    private final long startNanos;
    private final Map<Integer, Long> offerNanosByPeerId = new TreeMap<>();
    private final DigestTally digests = new DigestTally();
    private @Nullable LogPoint point;
    private long proposalNanos;
    private long renewalNanos;
    private long lastHeldNanos;
    private long firstDigestNanos;

    /** @param minIndex a snapshot below this index is useless */
    LeaseClient(RecoveryContext context, SourceSet sources, long sessionId, long minIndex) {
        this.context = context;
        this.sources = sources;
        this.sessionId = sessionId;
        this.minIndex = minIndex;
        startNanos = context.getNanos();
        renewalNanos = startNanos;
        lastHeldNanos = startNanos;
        proposeMarker();
    }

    /** Returns the point of the snapshot, or null before the first offer. */
    @Nullable
    LogPoint getPoint() {
        return point;
    }

    boolean isHeldBy(Source source) {
        return offerNanosByPeerId.containsKey(source.getPeerId()) && !digests.isOutvoted(source.getPeerId());
    }

    /** Returns whether no peer has held the snapshot for so long that a new session should start. */
    boolean isLost() {
        long timeoutNanos = context.settings().markerTimeoutNanos();
        return context.getNanos() - lastHeldNanos > (point == null ? 2 * timeoutNanos : timeoutNanos / 2);
    }

    OptionalLong findAgreedDigest() {
        return digests.findAgreedDigest();
    }

    /** Returns whether the peers' digests differ, and no further report has decided between them. */
    boolean isDisputed() {
        return digests.isTied()
                && (digests.getReportCount() == sources.getAll().size()
                        || isDigestOverdue(context.settings().markerTimeoutNanos()));
    }

    private boolean isDigestOverdue(long timeoutNanos) {
        return digests.getReportCount() > 0 && context.getNanos() - firstDigestNanos > timeoutNanos;
    }

    boolean acceptOffer(int peerId, LeaseOffer offer) {
        if (offer.sessionId() != sessionId) {
            return false;
        }
        if (point == null && offer.point().index() >= minIndex) {
            point = offer.point();
        }
        if (!offer.point().equals(point)) {
            return false;
        }
        sources.observeTerm(offer.term());
        lastHeldNanos = context.getNanos();
        offerNanosByPeerId.put(peerId, lastHeldNanos);
        if (offer.hasDigest()) {
            firstDigestNanos = digests.getReportCount() == 0 ? lastHeldNanos : firstDigestNanos;
            digests.add(peerId, offer.digest());
        }
        return true;
    }

    void handleDenial(int peerId, long deniedSessionId) {
        if (deniedSessionId == sessionId) {
            offerNanosByPeerId.remove(peerId);
        }
    }

    void handleDisconnection(int peerId) {
        offerNanosByPeerId.remove(peerId);
    }

    void tick(long firstNeededKey) {
        RecoverySettings settings = context.settings();
        long nowNanos = context.getNanos();
        offerNanosByPeerId.values().removeIf(offerNanos -> nowNanos - offerNanos > settings.leaseNanos());
        if (!offerNanosByPeerId.isEmpty()) {
            lastHeldNanos = nowNanos;
        }
        if (isDigestOverdue(offerNanosByPeerId.size() > 1 ? settings.leaseNanos() : settings.planTimeoutNanos())) {
            digests.acceptSingleReport();
        }
        if (nowNanos - renewalNanos < settings.probeIntervalNanos()) {
            return;
        }
        renewalNanos = nowNanos;
        // Peers ignore further markers of a session, so repeating the proposal costs only an entry.
        if (point == null && nowNanos - proposalNanos >= 2 * settings.probeIntervalNanos()) {
            proposeMarker();
        }
        boolean isMarkerOverdue = point == null && nowNanos - startNanos > settings.markerTimeoutNanos();
        Source fallback = isMarkerOverdue ? findMostAdvancedSource() : null;
        for (Source source : sources.getAll()) {
            send(source.getPeerId(), new LeaseRenewal(sessionId, firstNeededKey, source == fallback));
        }
    }

    void release() {
        sources.getAll().forEach(source -> send(source.getPeerId(), new LeaseRelease(sessionId)));
    }

    private @Nullable Source findMostAdvancedSource() {
        Source best = null;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null
                    && status.canServeSnapshot()
                    && (best == null || source.getCommitIndex() > best.getCommitIndex())) {
                best = source;
            }
        }
        return best;
    }

    private void proposeMarker() {
        proposalNanos = context.getNanos();
        context.host().proposeSnapshotMarker(new SnapshotMarker(context.replicaId(), sessionId).encode());
    }

    private void send(int peerId, Message message) {
        context.host().sendControl(peerId, MessageCodec.encode(message));
    }
}
