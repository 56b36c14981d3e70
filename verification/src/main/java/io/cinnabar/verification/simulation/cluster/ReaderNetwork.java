package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The links of readers, to voters and to each other. They are independent of those between voters, so a reader can reach
 * a voter that is cut off from the majority. They lose, delay and duplicate messages as {@link SimulatedNetwork} does.
 */
public final class ReaderNetwork {
    private static final long MAX_DELAY_NANOS = 2 * EventQueue.SECOND;

    private final SimulationContext context;
    private final long latencyNanos;

    /** Each runs an action on the listener of a member's current process. */
    private final Map<Integer, Consumer<Consumer<PeerListener>>> receiversByMemberId = new TreeMap<>();

    private final Map<List<Integer>, Long> lastArrivalNanosByLink = new HashMap<>();
    private final Set<List<Integer>> blockedLinks = new HashSet<>();
    private final Map<Integer, Long> entryCountsByMemberId = new HashMap<>();
    private SimulatedNetwork.Noise noise = SimulatedNetwork.Noise.NONE;

    ReaderNetwork(SimulationContext context) {
        this.context = context;
        latencyNanos = context.drawLogUniform(EventQueue.MILLISECOND / 20, 4 * EventQueue.MILLISECOND);
    }

    static ReplicaAddress getAddress(int memberId) {
        return new ReplicaAddress("member-" + memberId, 7000);
    }

    public void setNoise(SimulatedNetwork.Noise newNoise) {
        context.trace("readers' network: %s", newNoise);
        noise = newNoise;
    }

    /** Drops the messages from {@code fromId} to {@code toId} until {@link #heal}. */
    public void blockLink(int fromId, int toId) {
        blockedLinks.add(List.of(fromId, toId));
    }

    public void heal() {
        context.trace("readers' network: heal");
        blockedLinks.clear();
        noise = SimulatedNetwork.Noise.NONE;
    }

    /** Returns the log entries that the member has published. */
    public long getSentEntryCount(int memberId) {
        return entryCountsByMemberId.getOrDefault(memberId, 0L);
    }

    ReaderTransport createTransport(int memberId, Consumer<Consumer<PeerListener>> receiver) {
        receiversByMemberId.put(memberId, receiver);
        return new ReaderTransport() {
            @Override
            public void sendControl(int peerId, byte[] message) {
                send(memberId, peerId, listener -> listener.onControlMessage(memberId, message));
            }

            /** Each entry adds two parts to a message: its header and its payload. */
            @Override
            public void sendControlParts(int peerId, byte[]... parts) {
                entryCountsByMemberId.merge(memberId, parts.length / 2L, Long::sum);
                sendControl(peerId, Bytes.concatenate(parts));
            }

            @Override
            public void sendBulk(int peerId, int streamIndex, byte[] message) {
                context.events()
                        .schedule(
                                context.drawDelay(latencyNanos),
                                () -> send(memberId, peerId, listener -> listener.onBulkMessage(memberId, message)));
            }
        };
    }

    void onProcessEnded(int memberId) {
        receiversByMemberId.remove(memberId);
        for (int peerId : receiversByMemberId.keySet()) {
            if (ReaderIds.isReader(memberId) || ReaderIds.isReader(peerId)) {
                send(memberId, peerId, listener -> listener.onDisconnected(memberId));
            }
        }
    }

    private void send(int fromId, int toId, Consumer<PeerListener> action) {
        List<Integer> link = List.of(fromId, toId);

        if (blockedLinks.contains(link) || context.drawChance(noise.lossProbability())) {
            return;
        }
        Runnable delivery =
                () -> receiversByMemberId.getOrDefault(toId, _ -> {}).accept(action);
        boolean isDelayed = context.drawChance(noise.delayProbability());
        if (isDelayed || context.drawChance(noise.duplicationProbability())) {
            context.events().schedule(context.drawLogUniform(latencyNanos, MAX_DELAY_NANOS), delivery);
        }
        if (!isDelayed) {
            long nowNanos = context.events().getNanos();
            context.events()
                    .schedule(
                            lastArrivalNanosByLink.merge(link, nowNanos + context.drawDelay(latencyNanos), Math::max)
                                    - nowNanos,
                            delivery);
        }
    }
}
