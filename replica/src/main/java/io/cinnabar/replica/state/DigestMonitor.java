package io.cinnabar.replica.state;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.PeerMessageRouter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Exchanges state digests with the peers, and reports when a majority agrees on another one. Core thread only. */
public final class DigestMonitor {
    private static final int HISTORY_LENGTH = 8;
    private static final long BROADCAST_NANOS = 1_000_000_000;

    private final CurrentMembership membership;
    private final PeerTransport transport;
    private final Consumer<String> divergenceListener;
    private final List<StateDigest> digests = new ArrayList<>();
    private final Map<Integer, List<StateDigest>> digestsByPeerId = new HashMap<>();
    private long broadcastNanos;

    public DigestMonitor(CurrentMembership membership, PeerTransport transport, Consumer<String> divergenceListener) {
        this.membership = membership;
        this.transport = transport;
        this.divergenceListener = divergenceListener;
    }

    public void register(PeerMessageRouter router) {
        router.registerDecoder(PeerMessageType.DIGESTS, (peerId, body) -> {
            List<StateDigest> peerDigests = body.readList(StateDigest::decode);
            return () -> setPeerDigests(peerId, peerDigests);
        });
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

    private void setPeerDigests(int peerId, List<StateDigest> peerDigests) {
        digestsByPeerId.put(peerId, peerDigests);
        compareDigests();
    }

    /** Forgets the digests of a state that has been discarded. */
    void clearLocalDigests() {
        digests.clear();
    }

    public List<StateDigest> getLocalDigests() {
        return List.copyOf(digests);
    }

    void tick(long nowNanos) {
        if (Math.abs(nowNanos - broadcastNanos) >= BROADCAST_NANOS) {
            broadcastNanos = nowNanos;
            broadcastDigests();
        }
    }

    private void broadcastDigests() {
        byte[] message = new ByteWriter()
                .writeEnum(PeerMessageType.DIGESTS)
                .writeList(digests, StateDigest::encode)
                .finish();
        transport.broadcastControl(membership, message);
    }

    private void compareDigests() {
        String divergence = findDivergence(
                digests, digestsByPeerId, peerIds -> membership.get().isQuorum(peerIds::contains));
        if (divergence != null) {
            divergenceListener.accept(divergence);
        }
    }

    /** Describes a digest that differs from one of {@code localDigests} and whose reporters pass {@code isQuorum}, or returns null. */
    public static @Nullable String findDivergence(
            List<StateDigest> localDigests,
            Map<Integer, List<StateDigest>> digestsByPeerId,
            Predicate<Set<Integer>> isQuorum) {
        for (StateDigest local : localDigests) {
            Map<StateDigest, Set<Integer>> peerIdsByDigest = new HashMap<>();
            for (Map.Entry<Integer, List<StateDigest>> peer : digestsByPeerId.entrySet()) {
                for (StateDigest other : peer.getValue()) {
                    if (other.index() == local.index() && !other.equals(local)) {
                        Set<Integer> peerIds = peerIdsByDigest.computeIfAbsent(other, _ -> new HashSet<>());
                        peerIds.add(peer.getKey());
                        if (isQuorum.test(peerIds)) {
                            return "digest=%016x at index=%d differs from the majority's digest=%016x"
                                    .formatted(local.digest(), local.index(), other.digest());
                        }
                    }
                }
            }
        }
        return null;
    }
}
