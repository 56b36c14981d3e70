package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.server.replica.PeerListener;
import io.cinnabar.server.replica.PeerTransport;
import io.cinnabar.verification.simulation.check.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The links between replicas. It promises less than TCP: it reorders and duplicates messages, and a message may reach
 * a later process than the one it was sent to.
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
    }

    private final SimulationContext context;
    private final List<SimulatedMachine> machines;
    private final Link[][] links;
    private final long[] bulkFreeNanos;
    private final long latencyNanos;
    private long bulkBytesPerSecond = Long.MAX_VALUE;
    private long detailsDelayNanos;
    private boolean isBulkBlocked;
    private Noise noise = Noise.NONE;

    /** @param machines by replica id minus 1; the caller may fill the list afterwards */
    SimulatedNetwork(SimulationContext context, List<SimulatedMachine> machines, int replicaCount) {
        this.context = context;
        this.machines = machines;
        latencyNanos = context.drawLogUniform(EventQueue.MILLISECOND / 20, 4 * EventQueue.MILLISECOND);
        bulkFreeNanos = new long[replicaCount + 1];
        links = new Link[replicaCount + 1][replicaCount + 1];
        for (Link[] row : links) {
            Arrays.setAll(row, _ -> new Link());
        }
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
                side.stream().map(SimulatedMachine::getId).toList(), state, isOneWay);
        for (SimulatedMachine inside : side) {
            for (SimulatedMachine outside : machines) {
                if (!side.contains(outside)) {
                    setLinkState(inside.getId(), outside.getId(), state);
                    if (!isOneWay) {
                        setLinkState(outside.getId(), inside.getId(), state);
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

    PeerTransport createTransport(int replicaId) {
        return new PeerTransport() {
            @Override
            public void sendControl(int peerId, byte[] message) {
                sendOnPath(replicaId, peerId, 0, message);
            }

            @Override
            public void sendPayloadParts(int peerId, byte[]... parts) {
                sendOnPath(replicaId, peerId, context.drawDelay(latencyNanos), Bytes.concatenate(parts));
            }

            @Override
            public void sendBulk(int peerId, int streamIndex, byte[] message) {
                if (isBulkBlocked) {
                    return;
                }
                long nowNanos = context.events().getNanos();
                bulkFreeNanos[peerId] = Math.max(nowNanos, bulkFreeNanos[peerId])
                        + message.length * EventQueue.SECOND / bulkBytesPerSecond;
                long delayNanos = bulkFreeNanos[peerId]
                        - nowNanos
                        + context.drawDelay(latencyNanos)
                        + (isDetailsRequest(message) ? detailsDelayNanos : 0);
                send(replicaId, peerId, delayNanos, listener -> listener.onBulkMessage(replicaId, message));
            }
        };
    }

    void onProcessStarted(int replicaId) {
        machines.forEach(peer -> scheduleConnection(replicaId, peer.getId()));
    }

    void onProcessEnded(int replicaId) {
        machines.forEach(peer -> resetConnection(replicaId, peer.getId()));
    }

    /** {@code delayNanos} applies unless the path is limited. */
    private void sendOnPath(int fromId, int toId, long delayNanos, byte[] message) {
        Link link = links[fromId][toId];
        long nowNanos = context.events().getNanos();
        link.freeNanos = Math.max(nowNanos, link.freeNanos) + message.length * EventQueue.SECOND / link.bytesPerSecond;
        long queueNanos = link.freeNanos - nowNanos;
        send(
                fromId,
                toId,
                queueNanos > 0 ? queueNanos + latencyNanos : delayNanos,
                listener -> listener.onControlMessage(fromId, message));
    }

    /** A message with a delay of its own may be overtaken. */
    private void send(int fromId, int toId, long delayNanos, Consumer<PeerListener> receiver) {
        Link link = links[fromId][toId];
        if (!link.isConnected || link.state == LinkState.DROPPING) {
            return;
        }
        Runnable delivery = () -> getMachine(toId).notifyListener(receiver);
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
            context.events().schedule(delayNanos, delivery);
        } else {
            scheduleInOrder(link, delivery);
        }
    }

    private static boolean isDetailsRequest(byte[] bulkMessage) {
        return !FetchResponse.isFetchResponse(bulkMessage)
                && MessageCodec.decode(bulkMessage) instanceof FetchRequest request
                && request.query() instanceof DetailsQuery;
    }

    private void scheduleLate(Runnable delivery) {
        context.events().schedule(context.drawLogUniform(latencyNanos, MAX_DELAY_NANOS), delivery);
    }

    private void scheduleInOrder(Link link, Runnable delivery) {
        long nowNanos = context.events().getNanos();
        link.lastArrivalNanos = Math.max(link.lastArrivalNanos, nowNanos + context.drawDelay(latencyNanos));
        context.events().schedule(link.lastArrivalNanos - nowNanos, delivery);
    }

    private void scheduleConnection(int firstId, int secondId) {
        context.events().schedule(context.drawDelay(3 * latencyNanos), () -> {
            if (firstId != secondId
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
        if (isConnected) {
            scheduleInOrder(link, () -> getMachine(toId).notifyListener(listener -> listener.onConnected(fromId)));
        } else if (link.state == LinkState.OPEN) {
            scheduleInOrder(link, () -> getMachine(toId).notifyListener(listener -> listener.onDisconnected(fromId)));
        }
    }

    private SimulatedMachine getMachine(int replicaId) {
        return machines.get(replicaId - 1);
    }
}
