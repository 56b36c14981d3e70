package io.cinnabar.replica.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.Raft;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.EntryType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The distributor under test is that of replica 1 of 4. */
class PayloadDistributorTests implements PeerTransport {
    private static final int REPLICA_COUNT = 4;
    private static final Proposal PROPOSAL =
            new Proposal(1, 1, 7, 1, EntryType.COMMANDS, new CommandBatch.Builder().build(7, 1));
    private static final long CLOCK_OFFSET_NANOS = -123_456_789_000L;
    private static final long QUEUE_NANOS = 3 * PathWindow.TARGET_QUEUE_NANOS;
    private static final List<PathLoad> IDLE_LOADS = Collections.nCopies(REPLICA_COUNT, PathLoad.IDLE);

    private record Hop(int peerId, SharedProposal message) {}

    private final List<Hop> hops = new ArrayList<>();
    private final List<PathReport> reports = new ArrayList<>();
    private long nowNanos;
    private final PayloadDistributor distributor =
            new PayloadDistributor(new Topology(1, REPLICA_COUNT, Site.NONE), this, () -> nowNanos);

    @Test
    void proposalGoesDirectlyWhileNoPathHasAQueue() {
        reportDelays(0, 0, 0);
        reportDelays(0, 0, 0);

        assertThat(distribute()).isEqualTo(Map.of(2, 0, 3, 0, 4, 0));
        assertThat(distribute()).isEqualTo(Map.of(2, 0, 3, 0, 4, 0));
    }

    @Test
    void relayEndsAmongIdsThatShareABitOfTheMask() {
        Membership membership = Membership.createInitial(3).requestVoters(1, ReplicaSet.copyOf(List.of(1, 33, 65)));
        Topology topology = new Topology(new CurrentMembership(1, membership), new Site("a", 0));
        for (int peerId : List.of(33, 65)) {
            topology.setSite(peerId, new Site("b", 0));
            topology.setStage(peerId, Topology.Stage.COMPLETE);
        }

        new PayloadDistributor(topology, this, () -> nowNanos)
                .receive(33, new SharedProposal(1, 0, 1 << 1, PROPOSAL), 0);

        assertThat(hops).extracting(Hop::peerId).containsExactly(33, 65);
        assertThat(hops).allMatch(hop -> hop.message().relayMask() == 0);
    }

    @Test
    void peerBehindAQueueIsServedByTheRelayWithTheLeastBacklog() {
        closePathToSecondReplica();
        distributor.recordReport(3, new PathReport(0, 0, CLOCK_OFFSET_NANOS, createLoads(2, new PathLoad(1, 0))));

        assertThat(distribute()).isEqualTo(Map.of(3, 0, 4, 1 << 2));
        assertThat(distribute()).isEqualTo(Map.of(3, 1 << 2, 4, 0));
    }

    @Test
    void peerThatNoRelayReachesIsServedDirectly() {
        closePathToSecondReplica();
        for (int peerId : List.of(3, 4)) {
            distributor.recordReport(
                    peerId,
                    new PathReport(0, 0, CLOCK_OFFSET_NANOS, createLoads(2, new PathLoad(PayloadPath.UNREACHABLE, 0))));
        }

        assertThat(distribute()).isEqualTo(Map.of(2, 0, 3, 0, 4, 0));
    }

    @Test
    void peerWithAQueueOnEveryPathIsServedDirectly() {
        closePathToSecondReplica();
        for (int peerId : List.of(3, 4)) {
            distributor.recordReport(
                    peerId, new PathReport(0, 0, CLOCK_OFFSET_NANOS, createLoads(2, new PathLoad(0, QUEUE_NANOS))));
        }

        assertThat(distribute()).isEqualTo(Map.of(2, 0, 3, 0, 4, 0));
    }

    @Test
    void oneCopyLeavesWhenEveryPathHasAQueue() {
        reportDelays(0, 0, 0);
        reportDelays(QUEUE_NANOS, QUEUE_NANOS, QUEUE_NANOS);
        distribute();

        assertThat(distribute()).isEqualTo(Map.of(2, 1 << 3 | 1 << 4));
        assertThat(distribute()).isEqualTo(Map.of(3, 1 << 2 | 1 << 4));
    }

    @Test
    void disconnectedRelayIsBypassed() {
        closePathToSecondReplica();
        assertThat(distribute()).isEqualTo(Map.of(3, 1 << 2, 4, 0));
        hops.clear();

        distributor.onPeerDisconnected(3);

        assertThat(hops).extracting(Hop::peerId).containsExactly(2);
    }

    @Test
    void silentRelayIsBypassedOnceAtTheTimeout() {
        closePathToSecondReplica();
        distribute();
        hops.clear();
        distributor.tick(PayloadPath.MIN_TIMEOUT_NANOS);
        assertThat(hops).isEmpty();

        distributor.tick(PayloadPath.MIN_TIMEOUT_NANOS + 2 * PayloadPath.INITIAL_ROUND_TRIP_NANOS);
        distributor.tick(10 * PayloadPath.MIN_TIMEOUT_NANOS);

        assertThat(hops).extracting(Hop::peerId).containsExactly(2);
    }

    @Test
    void pathWithoutTrafficIsOfferedForRelayingAgainAfterATimeout() {
        distributor.onPeerDisconnected(4);
        for (long tickNanos : List.of(PayloadPath.RETRY_DELAY_NANOS, PayloadPath.RETRY_DELAY_NANOS + 1)) {
            distributor.receive(2, new SharedProposal(30, 0, 0, PROPOSAL), nowNanos);
            distributor.tick(tickNanos);
        }

        assertThat(reports)
                .extracting(report -> report.loads().get(3).backlogBytes())
                .containsExactly(PayloadPath.UNREACHABLE, 0);
    }

    @Test
    void longerRouteStopsCountingAsAQueue() {
        reportDelays(0, 0, 0);
        for (int period = 0; period < 3; period++) {
            nowNanos += PathWindow.BASE_PERIOD_NANOS + 1;
            reportDelays(QUEUE_NANOS, 0, 0);
        }
        for (int roundTrip = 0; roundTrip < 4; roundTrip++) {
            reportDelays(QUEUE_NANOS, 0, 0);
        }

        distribute();
        assertThat(distribute()).isEqualTo(Map.of(2, 0, 3, 0, 4, 0));
    }

    @Test
    void relayForwardsAtOnceAndReportsTheLeastDelayOfATick() {
        nowNanos = 100;
        distributor.receive(2, new SharedProposal(30, 95, 1 << 4, PROPOSAL), nowNanos);
        nowNanos = 200;
        distributor.receive(2, new SharedProposal(60, 150, 0, PROPOSAL), nowNanos);
        distributor.tick(nowNanos);
        distributor.tick(nowNanos);

        assertThat(hops).extracting(Hop::peerId).containsExactly(4);
        assertThat(hops.getFirst().message().relayMask()).isZero();
        assertThat(reports)
                .extracting(PathReport::endOffset, PathReport::minDelayNanos)
                .containsExactly(tuple(60L, 5L));
    }

    @Override
    public void sendPayloadParts(int peerId, byte[]... parts) {
        hops.add(new Hop(peerId, SharedProposal.decode(openBody(Bytes.concatenate(parts)))));
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        reports.add(PathReport.decode(openBody(message)));
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        throw new AssertionError("unexpected bulk message");
    }

    private static List<PathLoad> createLoads(int replicaId, PathLoad load) {
        List<PathLoad> loads = new ArrayList<>(IDLE_LOADS);
        loads.set(replicaId - 1, load);
        return loads;
    }

    private void closePathToSecondReplica() {
        reportDelays(0, 0, 0);
        reportDelays(QUEUE_NANOS, 0, 0);
        distribute();
    }

    /** Distributes a proposal, and acknowledges each hop with the delay of its peer, from replica 2 on. */
    private void reportDelays(long... delayNanos) {
        distribute();
        for (Hop hop : hops) {
            distributor.recordReport(
                    hop.peerId(),
                    new PathReport(
                            hop.message().endOffset(),
                            nowNanos,
                            CLOCK_OFFSET_NANOS + delayNanos[hop.peerId() - 2],
                            IDLE_LOADS));
        }
    }

    /** Returns the relay mask of each direct recipient. */
    private Map<Integer, Integer> distribute() {
        hops.clear();
        distributor.distribute(PROPOSAL, Raft.NO_REPLICA, _ -> true);
        return hops.stream()
                .collect(Collectors.toMap(Hop::peerId, hop -> hop.message().relayMask()));
    }

    private static ByteReader openBody(byte[] message) {
        return new ByteReader(message, 1, message.length - 1);
    }
}
