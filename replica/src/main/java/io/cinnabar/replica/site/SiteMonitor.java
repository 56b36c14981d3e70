package io.cinnabar.replica.site;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerMap;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Topology;
import io.cinnabar.cluster.Topology.Stage;
import io.cinnabar.consensus.Raft;
import io.cinnabar.replica.PeerMessageRouter;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;

/**
 * Keeps the {@link Topology} current, and gives Raft the campaign order and the round trips. A replica without a site
 * only answers. Confined to the core thread.
 */
public final class SiteMonitor {
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A peer that has never answered this process may be on another continent. */
    private static final int UNMEASURED_ROUND_TRIP_MILLIS = 100;

    private static final class Peer {
        final RoundTripMeter roundTrip = new RoundTripMeter();
        int reportedRoundTripMillis;
        long reportNanos;
    }

    private final Topology topology;
    private final Raft raft;
    private final PeerTransport transport;
    private final LongSupplier nanoClock;

    /** Also holds the report of this replica. */
    private final PeerMap<Peer> peers;

    private Stage stage = Stage.PLANNING;
    private long requestNanos;

    public SiteMonitor(Topology topology, Raft raft, PeerTransport transport, LongSupplier nanoClock) {
        this.topology = topology;
        this.raft = raft;
        this.transport = transport;
        this.nanoClock = nanoClock;
        peers = new PeerMap<>(topology.getMembership(), _ -> new Peer());
        requestNanos = nanoClock.getAsLong();
        updateRaft();
    }

    /** Call it before other components register, so that a new connection carries the site first. */
    public void register(PeerMessageRouter router) {
        router.registerDecoder(PeerMessageType.SITE_REPORT, (peerId, body) -> {
            SiteReport report = SiteReport.decode(body);
            return () -> handleReport(peerId, report);
        });
        router.addConnectionListener(this::sendRequest);
        router.addDisconnectionListener(peerId -> topology.setStage(peerId, Stage.SILENT));
    }

    /** Only for a replica with a site.
     *
     * @param isFit whether this replica, once it is complete and reaches a majority, would keep the leadership */
    public void tick(long nowNanos, Stage rejoinStage, boolean isFit) {
        topology.streamPeerIds()
                .filter(peerId -> nowNanos - peers.get(peerId).reportNanos > SILENCE_NANOS)
                .forEach(peerId -> topology.setStage(peerId, Stage.SILENT));
        Stage newStage = rejoinStage == Stage.COMPLETE && isFit && hasLiveMajority() ? Stage.ELIGIBLE : rejoinStage;
        if (newStage != stage || nowNanos - requestNanos >= REQUEST_INTERVAL_NANOS) {
            stage = newStage;
            requestNanos = nowNanos;
            topology.streamPeerIds().forEach(this::sendRequest);
            updateRaft();
        }
    }

    private boolean hasLiveMajority() {
        return topology.getMembership()
                .get()
                .isQuorum(id -> id == topology.getReplicaId() || topology.getStage(id) != Stage.SILENT);
    }

    private void sendRequest(int peerId) {
        if (topology.getOwnSite().isNamed()) {
            sendReport(peerId, /* isResponse= */ false, nanoClock.getAsLong());
        }
    }

    private void sendReport(int peerId, boolean isResponse, long startNanos) {
        SiteReport report =
                new SiteReport(isResponse, startNanos, topology.getOwnSite(), stage, findLongestRoundTripMillis());
        transport.sendControl(peerId, report.encode());
    }

    private void handleReport(int peerId, SiteReport report) {
        Peer peer = peers.get(peerId);
        peer.reportNanos = nanoClock.getAsLong();
        peer.reportedRoundTripMillis = Math.min(report.roundTripMillis(), RoundTripMeter.MAX_MILLIS);
        topology.setSite(peerId, report.site());
        topology.setStage(peerId, report.stage());
        if (report.isResponse()) {
            peer.roundTrip.recordSample(peer.reportNanos - report.requestNanos());
            topology.setRoundTripMillis(peerId, peer.roundTrip.getMillis());
        } else {
            sendReport(peerId, /* isResponse= */ true, report.requestNanos());
        }
        if (!topology.getOwnSite().isNamed()) {
            updateRaft();
        }
    }

    private int findLongestRoundTripMillis() {
        return peers.listValues().stream()
                .mapToInt(peer -> peer.roundTrip.getMillis())
                .max()
                .orElse(0);
    }

    /**
     * A first sample can include the start of a process, so the timeouts follow the distance that a majority reports,
     * which also makes them equal on all replicas. The wait for a witness follows the longest.
     */
    private void updateRaft() {
        peers.get(topology.getReplicaId()).reportedRoundTripMillis = findLongestRoundTripMillis();
        Membership membership = topology.getMembership().get();
        IntUnaryOperator reportedMillis = id -> peers.get(id).reportedRoundTripMillis;
        boolean hasUnmeasuredPeer = topology.getOwnSite().isNamed()
                && topology.streamPeerIds()
                        .anyMatch(peerId -> !peers.get(peerId).roundTrip.hasSample());
        raft.setRoundTrips(
                (int) membership.getQuorumValue(reportedMillis::applyAsInt),
                Math.max(
                        membership.getMembers().stream()
                                .map(reportedMillis)
                                .max()
                                .orElse(0),
                        hasUnmeasuredPeer ? UNMEASURED_ROUND_TRIP_MILLIS : 0));
        raft.setCampaignOrder(topology.listCampaignOrder());
    }
}
