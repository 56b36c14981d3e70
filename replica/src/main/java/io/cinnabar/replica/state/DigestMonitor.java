package io.cinnabar.replica.state;

import static io.cinnabar.replica.state.CopyMarkers.NO_ORIGIN;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.PeerMessageRouter;
import io.cinnabar.replica.ReplicaEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the state's digests with the voters', and acts on their {@link DigestVotes}. A voter {@linkplain #register
 * exchanges} them with its peers, and a reader {@linkplain #setVotes is given} them. Core thread only, unless stated.
 */
public final class DigestMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DigestMonitor.class);
    private static final int HISTORY_LENGTH = 8;
    private static final long BROADCAST_NANOS = 1_000_000_000;
    private static final long REPORT_TIMEOUT_NANOS = 3 * BROADCAST_NANOS;

    /** Fewer independent executions cannot form a majority against one of them. */
    private static final int MIN_DECIDING_COUNT = 3;

    private final CurrentMembership membership;
    private final PeerTransport transport;
    private final CopyMarkers copyMarkers;
    private final Consumer<String> divergenceListener;
    private final List<StateDigest> digests = new ArrayList<>();
    private final Map<Integer, DigestReport> reportsByPeerId = new TreeMap<>();
    private final Map<Integer, Long> reportNanosByPeerId = new TreeMap<>();
    private volatile boolean isExchanging;
    private @Nullable DigestVotes readerVotes;
    private long broadcastNanos;
    private long nowNanos;

    /** That of a checkpoint which may not be stored yet. The peers get it, but not the status. */
    private @Nullable StateDigest announcedDigest;

    /** A digest of all bytes that differs from the one that the writes have maintained. */
    private @Nullable StateDigest damagedDigest;

    /** As of the last comparison. */
    private List<StateDigest> disputedDigests = List.of();

    /** The origin of the state while it is an unconfirmed copy. */
    private int copiedOriginId = NO_ORIGIN;

    /** Outlasts the history: a checkpoint's digest misses a flipped bit, so a later one that agrees proves nothing. */
    private @Nullable StateDigest contradictedDigest;

    private boolean isLoadedStateUncompared;
    private boolean isConfirmationRequestDue;

    /** Lists the data directory, with blocking I/O. */
    public DigestMonitor(ReplicaEnvironment environment, Consumer<String> divergenceListener) {
        membership = environment.membership();
        transport = environment.transport();
        copyMarkers = new CopyMarkers(
                environment.fileSystem(), environment.executors().background());
        this.divergenceListener = divergenceListener;
    }

    /** A peer that starts gets the digests ahead of the answers that it needs to serve. */
    public void register(PeerMessageRouter router) {
        isExchanging = true;
        router.registerDecoder(PeerMessageType.DIGESTS, (peerId, body) -> {
            DigestReport report = DigestReport.decode(peerId, body);
            return () -> {
                reportsByPeerId.put(peerId, report);
                reportNanosByPeerId.put(peerId, nowNanos);
                compareDigests();
            };
        });
        router.addConnectionListener(peerId -> transport.sendControl(peerId, encodeReport()));
    }

    /** Passes the voters' reports to the monitor of a reader. */
    public void setVotes(DigestVotes votes) {
        readerVotes = votes;
        compareDigests();
    }

    public List<StateDigest> getLocalDigests() {
        return List.copyOf(digests);
    }

    /** Returns the digests for readers, which cannot tell a copy from its source. */
    public List<StateDigest> listIndependentDigests() {
        return getOriginId() == membership.getReplicaId() ? getLocalDigests() : List.of();
    }

    /** Returns the replica whose execution the state counts as, or 0 on a reader. */
    public int getOriginId() {
        return isExchanging && copiedOriginId == NO_ORIGIN ? membership.getReplicaId() : copiedOriginId;
    }

    /** Returns whether the state is probably wrong and must not answer, although too few voters agree for a repair. */
    public boolean isContradicted() {
        return contradictedDigest != null || damagedDigest != null;
    }

    /** Returns a sentence for the status while other replicas contradict the state, or null. */
    public @Nullable String describeContradiction() {
        return contradictedDigest == null
                ? null
                : ("It refuses requests, since other replicas agree on another digest at log entry %d. It is repaired"
                                + " once a majority does: start the replicas that are down.")
                        .formatted(contradictedDigest.index());
    }

    /**
     * Returns true once for a loaded checkpoint, if no peer has reported a digest to compare its state with. Returns true
     * once for a copy too, when the voters could confirm it: until then, a further fault would end in a tie.
     */
    boolean pollDigestRequest() {
        if (isConfirmationRequestDue && copiedOriginId != NO_ORIGIN && canVotersConfirmCopy()) {
            isConfirmationRequestDue = false;
            return true;
        }
        if (!isLoadedStateUncompared || reportsByPeerId.isEmpty()) {
            return false;
        }
        isLoadedStateUncompared = false;
        return reportsByPeerId.values().stream()
                .flatMap(report -> report.digests().stream())
                .noneMatch(other -> digests.stream().anyMatch(local -> local.index() == other.index()));
    }

    /** Returns whether too few independent voters keep up with this one's digests to decide a difference. */
    boolean mayTie() {
        long recentIndex =
                digests.size() < 2 ? 0 : digests.get(digests.size() - 2).index();
        long originCount = membership.get().getVoters().stream()
                .filter(id -> id == membership.getReplicaId() || hasReportedSince(id, recentIndex))
                .map(collectVotes()::getOriginId)
                .distinct()
                .count();
        return isExchanging && originCount > 1 && originCount < MIN_DECIDING_COUNT;
    }

    private boolean canVotersConfirmCopy() {
        DigestVotes votes = collectVotes();
        ReplicaSet peerIds = votes.voterIds().without(membership.getReplicaId());
        ReplicaSet reportingIds = peerIds.filter(id -> hasReportedSince(id, 0));
        return reportingIds.equals(peerIds)
                || reportingIds.stream().anyMatch(id -> votes.getOriginId(id) != copiedOriginId);
    }

    private boolean hasReportedSince(int peerId, long minIndex) {
        DigestReport report = reportsByPeerId.get(peerId);
        return report != null
                && nowNanos - reportNanosByPeerId.getOrDefault(peerId, nowNanos) < REPORT_TIMEOUT_NANOS
                && (minIndex == 0 || report.digests().stream().anyMatch(digest -> digest.index() >= minIndex));
    }

    void setAnnouncedDigest(StateDigest digest) {
        announcedDigest = digest;
        broadcastDigests();
        compareDigests();
    }

    void reportDamagedMemory(StateDigest digest) {
        LOGGER.error(
                "requests are refused: the memory at index={} differs from what was written to it", digest.index());
        damagedDigest = digest;
    }

    @Nullable
    StateDigest getDamagedDigest() {
        return damagedDigest;
    }

    /** See {@link DigestVotes#isDisputed}. */
    @Nullable
    StateDigest findDisputedDigestAfter(long index) {
        for (StateDigest disputed : disputedDigests) {
            if (disputed.index() > index) {
                return disputed;
            }
        }
        return null;
    }

    /** See {@link DigestVotes#hasIndependentSupport}. */
    boolean isSupported(StateDigest digest) {
        return collectVotes().hasIndependentSupport(digest);
    }

    boolean hasSupportedDigestAfter(long index) {
        return digests.stream().anyMatch(digest -> digest.index() > index && isSupported(digest));
    }

    /** Durably records the only execution behind the transfer that is about to be stored. Thread-safe; blocks. */
    public void markCopy(long index, int originId) {
        if (isExchanging) {
            copyMarkers.addMarker(index, originId);
        }
    }

    /** Reports that the state continues the stored checkpoint, which this process has loaded. */
    void onCheckpointLoaded(long index) {
        copiedOriginId = copyMarkers.selectOrigin(index);
        isLoadedStateUncompared = index > 0;
        isConfirmationRequestDue = true;
    }

    /** Reports that a transfer has become the stored checkpoint. It has either its own marker or none. */
    void onTransferStored(long index) {
        isConfirmationRequestDue = true;
        copyMarkers.removeMarkersThrough(index - 1);
        copiedOriginId = copyMarkers.selectOrigin(index);
    }

    void addLocalDigest(StateDigest digest) {
        digests.add(digest);
        digests.sort(Comparator.comparingLong(StateDigest::index));
        if (digests.size() > HISTORY_LENGTH) {
            digests.removeFirst();
        }
        broadcastDigests();
        compareDigests();
    }

    /** Forgets the digests of a state that has been discarded. */
    void clearLocalDigests() {
        digests.clear();
        announcedDigest = null;
        damagedDigest = null;
        disputedDigests = List.of();
        contradictedDigest = null;
        isLoadedStateUncompared = false;
    }

    void tick(long newNowNanos) {
        nowNanos = newNowNanos;
        if (Math.abs(nowNanos - broadcastNanos) >= BROADCAST_NANOS) {
            broadcastNanos = nowNanos;
            broadcastDigests();
        }
    }

    private void broadcastDigests() {
        if (isExchanging) {
            transport.broadcastControl(membership, encodeReport());
        }
    }

    private DigestReport createReport() {
        return new DigestReport(
                getOriginId(),
                Stream.concat(digests.stream(), Stream.ofNullable(announcedDigest))
                        .distinct()
                        .toList());
    }

    private byte[] encodeReport() {
        return createReport().encodeMessage(membership.getReplicaId());
    }

    private DigestVotes collectVotes() {
        if (readerVotes != null) {
            return readerVotes;
        }
        Map<Integer, DigestReport> reports = new TreeMap<>(reportsByPeerId);
        if (isExchanging) {
            reports.put(membership.getReplicaId(), createReport());
        }
        Membership current = membership.get();
        return new DigestVotes(current.getVoters(), current::isQuorum, reports);
    }

    private void compareDigests() {
        DigestVotes votes = collectVotes();
        for (StateDigest local : digests) {
            Optional<StateDigest> overriding = votes.findOverridingDigest(local);
            if (overriding.isPresent()) {
                divergenceListener.accept("digest=%016x at index=%d differs from the majority's digest=%016x"
                        .formatted(
                                local.digest(), local.index(), overriding.get().digest()));
                return;
            }
        }
        updateContradiction(votes);
        if (readerVotes != null && isContradicted()) {
            // A reader has no vote that a repair would cost.
            divergenceListener.accept("its digest differs from that of two voters, or from what it has written");
            return;
        }
        disputedDigests =
                createReport().digests().stream().filter(votes::isDisputed).toList();
        if (copiedOriginId != NO_ORIGIN) {
            digests.stream()
                    .filter(local -> votes.isConfirmed(local, copiedOriginId))
                    .findFirst()
                    .ifPresent(this::confirmCopy);
        }
    }

    private void updateContradiction(DigestVotes votes) {
        StateDigest contradicted =
                digests.stream().filter(votes::isContradicted).findFirst().orElse(null);
        if (contradictedDigest == null && contradicted != null) {
            LOGGER.error(
                    "requests are refused: independent replicas agree on another digest than digest={} at index={}",
                    "%016x".formatted(contradicted.digest()),
                    contradicted.index());
            contradictedDigest = contradicted;
        } else if (contradictedDigest != null && votes.hasIndependentSupport(contradictedDigest)) {
            contradictedDigest = contradicted;
        }
    }

    /** The earlier digests are dropped, since their error may have been overwritten. */
    private void confirmCopy(StateDigest confirmed) {
        LOGGER.info(
                "the state that was copied from replicaId={} is confirmed at index={}",
                copiedOriginId,
                confirmed.index());
        copiedOriginId = NO_ORIGIN;
        copyMarkers.removeMarkersThrough(confirmed.index());
        digests.removeIf(local -> local.index() < confirmed.index());
        broadcastDigests();
    }
}
