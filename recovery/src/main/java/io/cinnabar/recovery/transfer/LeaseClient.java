package io.cinnabar.recovery.transfer;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;
import static io.cinnabar.recovery.RecoverySettings.MARKER_TIMEOUT_NANOS;
import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryEffect;
import io.cinnabar.recovery.StateHistory;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.ImageList;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.LogPoint;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets the peers to hold one snapshot, and keeps their leases alive. It proposes a marker; if none commits, it asks
 * one peer for its current state instead. Confined to the core thread.
 */
final class LeaseClient {
    private final RecoveryContext context;
    private final List<RecoveryEffect> effects;
    private final SourceSet sources;
    private final long sessionId;
    private final SnapshotBounds bounds;
    private final long startNanos;
    private final Map<Integer, Long> offerNanosByPeerId = new TreeMap<>();
    private final Map<Long, ImageList> imagesByDigest = new LinkedHashMap<>();
    private final DigestTally digests = new DigestTally();
    private final Map<Integer, List<LogPoint>> termEndsByPeerId = new TreeMap<>();
    private @Nullable LogPoint point;
    private long proposalNanos;
    private long renewalNanos;
    private long lastHeldNanos;
    private long firstDigestNanos;

    /** From then on, an offer need not be at the marker. */
    private boolean isFallbackRequested;

    /** The peer that was last asked for its current state. */
    private @Nullable Source fallbackSource;

    LeaseClient(RecoveryContext context, List<RecoveryEffect> effects, SourceSet sources) {
        this.context = context;
        this.effects = effects;
        this.sources = sources;
        sessionId = context.createId();
        bounds = SnapshotBounds.fromContext(context);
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

    boolean isHeldBy(Source source, long digest) {
        return offerNanosByPeerId.containsKey(source.getPeerId()) && digests.hasReported(source.getPeerId(), digest);
    }

    /** Returns whether the source has passed the snapshot, and is not known to have had another digest there. */
    boolean hasPassedSnapshot(Source source, long digest) {
        return digests.hasReport(source.getPeerId())
                ? digests.hasReported(source.getPeerId(), digest)
                : point != null && source.getCommitIndex() >= point.index();
    }

    /** Returns whether {@code earlierPoint} is known to be of the same log as the snapshot. */
    boolean isInHistory(LogPoint earlierPoint) {
        return termEndsByPeerId.values().stream()
                .anyMatch(termEnds -> StateHistory.containsPoint(termEnds, earlierPoint));
    }

    /** Returns whether no peer has held the snapshot for so long that a new session should start. */
    boolean isLost() {
        long timeoutNanos = MARKER_TIMEOUT_NANOS;
        return context.getNanos() - lastHeldNanos > (point == null ? 2 * timeoutNanos : timeoutNanos / 2);
    }

    OptionalLong findAgreedDigest() {
        return digests.findAgreedDigest();
    }

    /** See {@link DigestTally#findOnlyOrigin}. */
    OptionalInt findOnlyOrigin(long digest) {
        return digests.findOnlyOrigin(digest);
    }

    /**
     * Returns the images that most peers have at the snapshot. If the other reports are late, it returns those of the
     * only peer so far, which can be fetched meanwhile. Returns null before either.
     */
    @Nullable
    ImageList chooseImages() {
        OptionalLong digest = digests.findAgreedDigest();
        if (digest.isPresent()) {
            return imagesByDigest.get(digest.getAsLong());
        }
        boolean isAlone = digests.countIndependentReports() == 1 && isDigestOverdue(PROBE_INTERVAL_NANOS);
        return isAlone ? imagesByDigest.values().stream().findFirst().orElse(null) : null;
    }

    /** Returns whether the peers' digests differ, and no further report has decided between them. */
    boolean isDisputed() {
        return digests.isTied()
                && (digests.getReportCount() == sources.getAll().size() || isDigestOverdue(MARKER_TIMEOUT_NANOS));
    }

    private boolean isDigestOverdue(long timeoutNanos) {
        return digests.getReportCount() > 0 && context.getNanos() - firstDigestNanos > timeoutNanos;
    }

    boolean acceptOffer(int peerId, LeaseOffer offer) {
        if (offer.sessionId() != sessionId) {
            return false;
        }
        long minIndex = isFallbackRequested ? bounds.minFallbackIndex() : bounds.minIndex();
        if (point == null && offer.point().index() >= minIndex) {
            point = offer.point();
        }
        if (!offer.point().equals(point)) {
            return false;
        }
        sources.observeTerm(offer.term());
        lastHeldNanos = context.getNanos();
        offerNanosByPeerId.put(peerId, lastHeldNanos);
        firstDigestNanos = digests.getReportCount() == 0 ? lastHeldNanos : firstDigestNanos;
        if (offer.images().computeDigest() == offer.digest()) {
            imagesByDigest.put(offer.digest(), offer.images());
            termEndsByPeerId.putIfAbsent(peerId, offer.termEnds());
        }
        digests.add(peerId, offer.originId(), offer.digest());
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

    void tick(BitSet finishedPartitions) {
        long nowNanos = context.getNanos();
        offerNanosByPeerId.values().removeIf(offerNanos -> nowNanos - offerNanos > LEASE_NANOS);
        if (!offerNanosByPeerId.isEmpty()) {
            lastHeldNanos = nowNanos;
        }
        if (isDigestOverdue(offerNanosByPeerId.size() > 1 ? LEASE_NANOS : RESPONSE_TIMEOUT_NANOS)) {
            digests.acceptSingleReport();
        }
        if (nowNanos - renewalNanos < PROBE_INTERVAL_NANOS) {
            return;
        }
        renewalNanos = nowNanos;
        // Peers ignore further markers of a session, so repeating the proposal costs only an entry.
        if (point == null && nowNanos - proposalNanos >= 2 * PROBE_INTERVAL_NANOS) {
            proposeMarker();
        }
        boolean isMarkerOverdue = point == null && nowNanos - startNanos > MARKER_TIMEOUT_NANOS;
        Source fallback = isMarkerOverdue ? chooseFallbackSource() : null;
        fallbackSource = fallback;
        isFallbackRequested |= fallback != null;
        for (Source source : sources.getAll()) {
            context.sendMessage(
                    source.getPeerId(),
                    new LeaseRenewal(sessionId, finishedPartitions, source == fallback, chooseImages() == null));
        }
    }

    void release() {
        if (point == null && fallbackSource != null) {
            fallbackSource.recordFailure(context.getNanos(), PROBE_INTERVAL_NANOS);
        }
        sources.getAll().forEach(source -> context.sendMessage(source.getPeerId(), new LeaseRelease(sessionId)));
    }

    /**
     * A peer whose disk hangs can report the highest commit index for ever, so among the peers that are ahead of the local
     * log, the one with the fewest failures goes first.
     */
    private @Nullable Source chooseFallbackSource() {
        long commitIndex = context.host().getLogView().commitIndex();
        Comparator<Source> preference = Comparator.comparingInt(
                        (Source source) -> Long.signum(source.getCommitIndex() - commitIndex))
                .thenComparingInt(source -> -source.getFailureCount())
                .thenComparingLong(Source::getCommitIndex);
        Source best = null;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null
                    && status.canServeSnapshot()
                    && source.getCommitIndex() >= bounds.minFallbackIndex()
                    && (best == null || preference.compare(source, best) > 0)) {
                best = source;
            }
        }
        return best;
    }

    private void proposeMarker() {
        proposalNanos = context.getNanos();
        effects.add(new RecoveryEffect.ProposeSnapshot(new SnapshotMarker(context.replicaId(), sessionId).encode()));
    }
}
