package io.cinnabar.replica.payload;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMap;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.Raft;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a proposal to many peers so that no path has to carry the whole log. A peer gets it directly while the window
 * of that path is open, and otherwise from the direct recipient with the least backlog toward it, if that
 * avoids the queue. Each peer still receives one copy, so a needless relay costs only a hop. A remote site counts as one
 * peer, its {@link SiteGateways gateway}. Confined to the core thread.
 */
public final class PayloadDistributor {
    private final CurrentMembership membership;
    private final PeerTransport transport;
    private final LongSupplier nanoClock;
    private final SiteGateways gateways;

    private final PeerMap<PayloadPath> pathsByPeerId;

    /** What the next tick reports to each peer, without the loads. */
    private final Map<Integer, PathReport> dueReportsByPeerId = new HashMap<>();

    public PayloadDistributor(Topology topology, PeerTransport transport, LongSupplier nanoClock) {
        membership = topology.getMembership();
        gateways = new SiteGateways(topology);
        this.transport = transport;
        this.nanoClock = nanoClock;
        pathsByPeerId = new PeerMap<>(membership, PayloadPath::new);
    }

    public void distribute(Proposal proposal, int leaderId, IntPredicate isRecipient) {
        List<PayloadPath> direct = new ArrayList<>();
        List<PayloadPath> closed = new ArrayList<>();
        int[] relayMasks = createRelayMasks();
        for (PayloadPath path : gateways.selectPaths(pathsByPeerId.listValues(), isRecipient, leaderId, relayMasks)) {
            (path.isOpen() ? direct : closed).add(path);
        }
        // One copy must leave in any case, and takes the shortest queue.
        closed.sort((first, second) -> Integer.compare(first.getBacklogBytes(), second.getBacklogBytes()));
        for (PayloadPath target : closed) {
            PayloadPath relay = chooseRelay(direct, target);
            if (relay == null) {
                direct.add(target);
            } else {
                relayMasks[relay.peerId] |= (1 << target.peerId) | relayMasks[target.peerId];
                relay.addRelayBacklog(target.peerId, proposal.payload().length);
            }
        }
        direct.forEach(path -> send(path, proposal, relayMasks[path.peerId]));
    }

    /** Returns whether a payload that is not distributed crosses to some site more than once. */
    public boolean hasSharedRemoteSite() {
        return gateways.hasSharedRemoteSite();
    }

    /** Relays the proposal as its sender asks, and acknowledges it at the next tick. */
    public void receive(int peerId, SharedProposal message, long arrivalNanos) {
        long delayNanos = arrivalNanos - message.sendNanos();
        PathReport due = dueReportsByPeerId.get(peerId);
        long minDelayNanos = due == null ? delayNanos : Math.min(delayNanos, due.minDelayNanos());
        dueReportsByPeerId.put(
                peerId, new PathReport(message.endOffset(), message.sendNanos(), minDelayNanos, List.of()));
        sendToRelayTargets(message);
    }

    public void recordReport(int peerId, PathReport report) {
        pathsByPeerId.get(peerId).recordReport(report, membership.getMembers(), nanoClock.getAsLong());
    }

    void onPeerConnected(int peerId) {
        pathsByPeerId.get(peerId).resetWindow();
    }

    void onPeerDisconnected(int peerId) {
        dueReportsByPeerId.remove(peerId);
        bypassPeer(pathsByPeerId.get(peerId));
    }

    void tick(long nowNanos) {
        List<PayloadPath> paths = pathsByPeerId.listValues();
        for (PayloadPath path : paths) {
            // While every path is congested, a resend has no faster route, and would make the other paths time out too.
            if (path.tick(nowNanos)
                    && (path.isQueueExcessive(nowNanos)
                            || !paths.stream().allMatch(other -> other.isCongested(nowNanos)))) {
                bypassPeer(path);
            }
        }
        if (!dueReportsByPeerId.isEmpty()) {
            sendReports(nowNanos);
        }
    }

    /**
     * Returns null unless a candidate's path to {@code target} has a smaller backlog and a much shorter queue than the
     * direct one. A busy receiver or a slow interface delays all paths to it alike, and a relay would only add a hop.
     */
    private @Nullable PayloadPath chooseRelay(List<PayloadPath> candidates, PayloadPath target) {
        PayloadPath best = null;
        long leastBacklogBytes = target.getBacklogBytes();
        long maxQueueNanos = target.getLoad(nanoClock.getAsLong()).queueNanos() / 2 - PathWindow.TARGET_QUEUE_NANOS;
        for (PayloadPath candidate : candidates) {
            if (candidate.isResponsive()
                    && candidate.getRelayQueueNanos(target.peerId) < maxQueueNanos
                    && candidate.getRelayBacklogBytes(target.peerId) < leastBacklogBytes) {
                best = candidate;
                leastBacklogBytes = candidate.getRelayBacklogBytes(target.peerId);
            }
        }
        return best;
    }

    /** Sends directly what a peer that no longer answers should have relayed. */
    private void bypassPeer(PayloadPath path) {
        path.abandonProposals(nanoClock.getAsLong()).forEach(this::sendToRelayTargets);
    }

    private void sendToRelayTargets(SharedProposal message) {
        if (message.relayMask() == 0) {
            return;
        }
        int[] relayMasks = createRelayMasks();
        IntPredicate isTarget = peerId -> (message.relayMask() & (1 << peerId)) != 0;
        if (isTarget.test(membership.getReplicaId())) {
            // This replica shares a target's bit, so a further relay could return the proposal without end.
            pathsByPeerId.listValues().stream()
                    .filter(path -> isTarget.test(path.peerId))
                    .forEach(path -> send(path, message.proposal(), /* relayMask= */ 0));
            return;
        }
        for (PayloadPath path :
                gateways.selectPaths(pathsByPeerId.listValues(), isTarget, Raft.NO_REPLICA, relayMasks)) {
            send(path, message.proposal(), relayMasks[path.peerId]);
        }
    }

    private void send(PayloadPath path, Proposal proposal, int relayMask) {
        SharedProposal message = path.addProposal(proposal, relayMask, nanoClock.getAsLong());
        transport.sendPayloadParts(path.peerId, message.encodeHeader(), proposal.payload());
    }

    private void sendReports(long nowNanos) {
        List<PathLoad> loads = membership.getMembers().stream()
                .mapToObj(id -> id == membership.getReplicaId()
                        ? PathLoad.IDLE
                        : pathsByPeerId.get(id).getLoad(nowNanos))
                .toList();
        dueReportsByPeerId.forEach((peerId, due) -> transport.sendControl(
                peerId, new PathReport(due.endOffset(), due.sendNanos(), due.minDelayNanos(), loads).encode()));
        dueReportsByPeerId.clear();
    }

    private int[] createRelayMasks() {
        return new int[membership.getMembers().getHighestId() + 1];
    }
}
