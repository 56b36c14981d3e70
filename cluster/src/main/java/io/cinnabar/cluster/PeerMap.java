package io.cinnabar.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** A component's state for each peer, which follows the membership. Confined to one thread. */
public final class PeerMap<T> {
    private final CurrentMembership membership;
    private final IntFunction<T> factory;
    private final Map<Integer, T> valuesById = new HashMap<>();
    private ReplicaSet listedMembers = ReplicaSet.EMPTY;
    private List<T> peerValues = List.of();

    /** @param factory creates the state of a replica id at its first use */
    public PeerMap(CurrentMembership membership, IntFunction<T> factory) {
        this.membership = membership;
        this.factory = factory;
    }

    /** Accepts any replica id, since a peer can know of a change of membership before this replica does. */
    public T get(int peerId) {
        T value = valuesById.get(peerId);
        if (value == null) {
            value = factory.apply(peerId);
            valuesById.put(peerId, value);
        }
        return value;
    }

    /** Returns the state of the other members, in the order of their ids. */
    public List<T> listValues() {
        ReplicaSet members = membership.getMembers();
        if (!members.equals(listedMembers)) {
            listedMembers = members;
            peerValues = members.without(membership.getReplicaId()).stream()
                    .mapToObj(this::get)
                    .toList();
        }
        return peerValues;
    }
}
