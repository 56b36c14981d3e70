package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.replica.PeerMessageRouter;
import io.cinnabar.verification.simulation.check.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * The links between replicas. It promises less than TCP: it reorders and duplicates messages, and a message may reach
 * a later process than the one it was sent to. Links join endpoints, whose ids are the replica ids, except that of a
 * duplicate machine. A message to a replica id goes to every endpoint that has it.
 */
public final class SimulatedNetwork {
    /** What one direction of a link does with messages. */
    public enum LinkState {
        OPEN,
        DROPPING,
        /** Keeps the messages, and delivers them when the link opens. */
        HOLDING
    }

    /** The probabilities for each message. */
    public record Noise(double lossProbability, double duplicationProbability, double delayProbability) {
        public static final Noise NONE = new Noise(0, 0, 0);
    }

    private static final int MAX_HELD_MESSAGES = 1024;
    private static final long MAX_DELAY_NANOS = 2 * EventQueue.SECOND;

    private static final class Link {
        final List<Runnable> heldDeliveries = new ArrayList<>();
        LinkState state = LinkState.OPEN;
        boolean isConnected;
        long lastArrivalNanos;
        long bytesPerSecond = Long.MAX_VALUE;
        long freeNanos;
        long distanceNanos;
        long sentBytes;
    }

    private final SimulationContext context;
    private final List<SimulatedMachine> machines;
    private final Link[][] links;
    private final long[] bulkFreeNanos;
    private final long latencyNanos;
    private long bulkBytesPerSecond = Long.MAX_VALUE;
    private long detailsDelayNanos;
    private long extraLatencyNanos;
    private boolean isBulkBlocked;
    private boolean areForksAllowed;
    private Noise noise = Noise.NONE;
    private SiteLayout sites = SiteLayout.NONE;

    /** @param machines by endpoint id minus 1; the caller may fill the list afterwards */
    SimulatedNetwork(SimulationContext context, List<SimulatedMachine> machines, int endpointCount) {
        this.context = context;
        this.machines = machines;
        latencyNanos = context.drawLogUniform(EventQueue.MILLISECOND / 20, 4 * EventQueue.MILLISECOND);
        bulkFreeNanos = new long[endpointCount + 1];
        links = new Link[endpointCount + 1][endpointCount + 1];
        for (Link[] row : links) {
            Arrays.setAll(row, _ -> new Link());
        }
    }

    /** Applies to the processes that start later. Each site is {@code distanceNanos} of its name from a common router. */
    public void setSites(SiteLayout layout, ToLongFunction<String> distanceNanos) {
        context.trace("network: %s", layout);
        sites = layout;
        for (int fromId = 1; fromId < links.length; fromId++) {
            for (int toId = 1; toId < links.length; toId++) {
                String from = getSite(fromId).name();
                String to = getSite(toId).name();
                links[fromId][toId].distanceNanos =
                        from.equals(to) ? 0 : distanceNanos.applyAsLong(from) + distanceNanos.applyAsLong(to);
            }
        }
    }

    public boolean hasSites() {
        return !sites.isEmpty();
    }

    public Site getSite(int replicaId) {
        // An added replica has the site of a formatted one.
        return hasSites() ? sites.getSite((replicaId - 1) % sites.names().size() + 1) : Site.NONE;
    }

    /** Returns the bytes of control messages and payloads on one direction of a link. */
    public long getSentBytes(int fromId, int toId) {
        return links[fromId][toId].sentBytes;
    }

    public void setNoise(Noise noise) {
        context.trace("network: %s", noise);
        this.noise = noise;
    }

    /** Limits the control messages and payloads on one direction of a link, which then share one queue. */
    public void setPathBytesPerSecond(int fromId, int toId, long bytesPerSecond) {
        links[fromId][toId].bytesPerSecond = bytesPerSecond;
    }

    /** Limits the recovery data that each replica receives. */
    public void setBulkBytesPerSecond(long bytesPerSecond) {
        bulkBytesPerSecond = bytesPerSecond;
    }

    /** Drops all recovery data, so that gaps stay open while Raft works as usual. */
    public void setBulkBlocked(boolean isBlocked) {
        context.trace("network: isBulkBlocked=%b", isBlocked);
        isBulkBlocked = isBlocked;
    }

    /** Delays each request for details, so that a small state's transfer lasts long enough for clients. */
    public void setDetailsDelayNanos(long delayNanos) {
        detailsDelayNanos = delayNanos;
    }

    /** Permits disks of several histories. Otherwise a hello that is refused for its history is a violation. */
    public void allowForks() {
        areForksAllowed = true;
    }

    boolean areForksAllowed() {
        return areForksAllowed;
    }

    /** Delays every message in each direction. */
    public void setExtraLatencyNanos(long nanos) {
        context.trace("network: extraLatencyNanos=%d", nanos);
        extraLatencyNanos = nanos;
    }

    public void setLinkState(int fromId, int toId, LinkState state) {
        Link link = links[fromId][toId];
        link.state = state;
        if (state == LinkState.OPEN) {
            link.heldDeliveries.forEach(delivery -> scheduleInOrder(link, delivery));
            scheduleConnection(fromId, toId);
        }
        if (state != LinkState.HOLDING) {
            link.heldDeliveries.clear();
        }
    }

    /** Sets the links from {@code side} to all other replicas, and unless {@code isOneWay} those back too. */
    public void partition(List<SimulatedMachine> side, LinkState state, boolean isOneWay) {
        context.trace(
                "network: side=%s state=%s isOneWay=%b",
                side.stream().map(SimulatedMachine::getEndpointId).toList(), state, isOneWay);
        for (SimulatedMachine inside : side) {
            for (SimulatedMachine outside : machines) {
                if (!side.contains(outside)) {
                    setLinkState(inside.getEndpointId(), outside.getEndpointId(), state);
                    if (!isOneWay) {
                        setLinkState(outside.getEndpointId(), inside.getEndpointId(), state);
                    }
                }
            }
        }
    }

    /** Drops all messages between {@code side} and the other replicas. */
    public void isolate(List<SimulatedMachine> side) {
        partition(side, LinkState.DROPPING, false);
    }

    /** Opens every link. */
    public void heal() {
        context.trace("network: heal");
        for (int fromId = 1; fromId <= machines.size(); fromId++) {
            for (int toId = 1; toId <= machines.size(); toId++) {
                if (links[fromId][toId].state != LinkState.OPEN) {
                    setLinkState(fromId, toId, LinkState.OPEN);
                }
            }
        }
    }

    /** Closes the connection, if there is one. It is established again as soon as both directions are open. */
    public void resetConnection(int firstId, int secondId) {
        if (links[firstId][secondId].isConnected) {
            setConnected(firstId, secondId, false);
            scheduleConnection(firstId, secondId);
        }
    }

    PeerTransport createTransport(int fromId, SimulatedFence fence) {
        int replicaId = getMachine(fromId).getId();
        return new PeerTransport() {
            @Override
            public void setLineage(CurrentLineage lineage) {
                fence.setLineage(lineage);
            }

            @Override
            public void claimReplicaId(ClaimKind kind) {
                fence.claimReplicaId(kind);
            }

            @Override
            public void storeClaims() {
                fence.storeClaims();
            }

            @Override
            public void removeReplicas(ReplicaSet replicaIds) {
                fence.removeReplicas(replicaIds);
            }

            @Override
            public void sendControl(int peerId, byte[] message) {
                sendToEndpoints(peerId, (toId, hello) -> sendOnPath(fromId, toId, 0, hello, message));
            }

            @Override
            public void sendPayloadParts(int peerId, byte[]... parts) {
                byte[] message = Bytes.concatenate(parts);
                sendToEndpoints(
                        peerId,
                        (toId, hello) -> sendOnPath(fromId, toId, context.drawDelay(latencyNanos), hello, message));
            }

            @Override
            public void sendBulk(int peerId, int streamIndex, byte[] message) {
                sendToEndpoints(peerId, (toId, hello) -> {
                    if (isBulkBlocked) {
                        return;
                    }
                    long nowNanos = context.events().getNanos();
                    bulkFreeNanos[toId] = Math.max(nowNanos, bulkFreeNanos[toId])
                            + message.length * EventQueue.SECOND / bulkBytesPerSecond;
                    long delayNanos = bulkFreeNanos[toId]
                            - nowNanos
                            + context.drawDelay(latencyNanos)
                            + (isDetailsRequest(message) ? detailsDelayNanos : 0);
                    send(fromId, toId, delayNanos, hello, listener -> listener.onBulkMessage(replicaId, message));
                });
            }

            private void sendToEndpoints(int peerId, BiConsumer<Integer, PeerHello> sender) {
                fence.sendWhenDurable(peerId, hello -> {
                    for (SimulatedMachine machine : machines) {
                        if (machine.getId() == peerId) {
                            sender.accept(machine.getEndpointId(), hello);
                        }
                    }
                });
            }
        };
    }

    void onProcessStarted(int endpointId) {
        machines.forEach(peer -> scheduleConnection(endpointId, peer.getEndpointId()));
    }

    void onProcessEnded(int endpointId) {
        machines.forEach(peer -> resetConnection(endpointId, peer.getEndpointId()));
    }

    /** Returns the machines that are connected to {@code endpointId} and have the tombstone of its replica id. */
    List<SimulatedMachine> listPeersWithTombstone(int endpointId) {
        int replicaId = getMachine(endpointId).getId();
        return machines.stream()
                .filter(peer -> links[endpointId][peer.getEndpointId()].isConnected && peer.hasTombstone(replicaId))
                .toList();
    }

    /** Sends a hello alone, as a dial does, or as the answer to one that was refused. */
    void sendHello(int fromId, int toId, PeerHello hello) {
        send(fromId, toId, 0, hello, _ -> {});
    }

    /** {@code delayNanos} applies unless the path is limited. */
    private void sendOnPath(int fromId, int toId, long delayNanos, PeerHello hello, byte[] message) {
        Link link = links[fromId][toId];
        long nowNanos = context.events().getNanos();
        link.freeNanos = Math.max(nowNanos, link.freeNanos) + message.length * EventQueue.SECOND / link.bytesPerSecond;
        link.sentBytes += message.length;
        long queueNanos = link.freeNanos - nowNanos;
        send(
                fromId,
                toId,
                queueNanos > 0 ? queueNanos + latencyNanos : delayNanos,
                hello,
                listener -> listener.onControlMessage(hello.senderId(), message));
    }

    /** A message with a delay of its own may be overtaken. */
    private void send(int fromId, int toId, long delayNanos, PeerHello hello, Consumer<PeerListener> receiver) {
        Link link = links[fromId][toId];
        if (!link.isConnected || link.state == LinkState.DROPPING) {
            return;
        }
        Runnable delivery = () -> getMachine(toId).receiveMessage(fromId, hello, receiver);
        if (context.drawChance(noise.duplicationProbability())) {
            context.counters().increment(Counter.DUPLICATED_MESSAGES);
            scheduleLate(delivery);
        }
        if (context.drawChance(noise.lossProbability())) {
            context.counters().increment(Counter.LOST_MESSAGES);
        } else if (context.drawChance(noise.delayProbability())) {
            context.counters().increment(Counter.DELAYED_MESSAGES);
            scheduleLate(delivery);
        } else if (link.state == LinkState.HOLDING) {
            if (link.heldDeliveries.size() < MAX_HELD_MESSAGES) {
                link.heldDeliveries.add(delivery);
            }
        } else if (delayNanos > 0) {
            context.events().schedule(delayNanos + extraLatencyNanos + link.distanceNanos, delivery);
        } else {
            scheduleInOrder(link, delivery);
        }
    }

    private static boolean isDetailsRequest(byte[] bulkMessage) {
        return bulkMessage[0] != PeerMessageRouter.ROUTED_BULK_MARKER
                && !FetchResponse.isFetchResponse(bulkMessage)
                && MessageCodec.decode(bulkMessage) instanceof FetchRequest request
                && request.query() instanceof DetailsQuery;
    }

    private void scheduleLate(Runnable delivery) {
        context.events().schedule(context.drawLogUniform(latencyNanos, MAX_DELAY_NANOS), delivery);
    }

    private void scheduleInOrder(Link link, Runnable delivery) {
        long nowNanos = context.events().getNanos();
        link.lastArrivalNanos = Math.max(
                link.lastArrivalNanos,
                nowNanos + extraLatencyNanos + link.distanceNanos + context.drawDelay(latencyNanos));
        context.events().schedule(link.lastArrivalNanos - nowNanos, delivery);
    }

    private void scheduleConnection(int firstId, int secondId) {
        context.events().schedule(context.drawDelay(3 * latencyNanos), () -> {
            if (getMachine(firstId).getId() != getMachine(secondId).getId()
                    && !links[firstId][secondId].isConnected
                    && canConnect(firstId, secondId)
                    && canConnect(secondId, firstId)) {
                setConnected(firstId, secondId, true);
            }
        });
    }

    private boolean canConnect(int fromId, int toId) {
        return getMachine(fromId).isRunning() && links[fromId][toId].state == LinkState.OPEN;
    }

    private void setConnected(int firstId, int secondId, boolean isConnected) {
        setDirectionConnected(firstId, secondId, isConnected);
        setDirectionConnected(secondId, firstId, isConnected);
    }

    private void setDirectionConnected(int fromId, int toId, boolean isConnected) {
        Link link = links[fromId][toId];
        link.isConnected = isConnected;
        int replicaId = getMachine(fromId).getId();
        if (isConnected) {
            scheduleInOrder(link, () -> getMachine(toId).notifyListener(listener -> listener.onConnected(replicaId)));
        } else if (link.state == LinkState.OPEN
                && machines.stream()
                        .noneMatch(other ->
                                other.getId() == replicaId && links[other.getEndpointId()][toId].isConnected)) {
            scheduleInOrder(
                    link, () -> getMachine(toId).notifyListener(listener -> listener.onDisconnected(replicaId)));
        }
    }

    private SimulatedMachine getMachine(int endpointId) {
        return machines.get(endpointId - 1);
    }
}
