package io.cinnabar.cluster;

import java.util.stream.IntStream;

/** The membership that one replica's consensus uses, for its other components. Thread-safe. */
public final class CurrentMembership {
    private final int replicaId;
    private volatile Membership membership;

    public CurrentMembership(int replicaId, Membership membership) {
        this.replicaId = replicaId;
        this.membership = membership;
    }

    public static CurrentMembership createInitial(int replicaId, int replicaCount) {
        return new CurrentMembership(replicaId, Membership.createInitial(replicaCount));
    }

    public int getReplicaId() {
        return replicaId;
    }

    /** Returns the same object until the membership changes. */
    public Membership get() {
        return membership;
    }

    public void set(Membership newMembership) {
        membership = newMembership;
    }

    public ReplicaSet getMembers() {
        return membership.getMembers();
    }

    /** Returns the other members, in ascending order. */
    public IntStream streamPeerIds() {
        return getMembers().stream().filter(peerId -> peerId != replicaId);
    }

    /** Returns the number of members with a lower id, by which replicas stagger their periodic work. */
    public int getOwnRank() {
        return getMembers().getRank(replicaId);
    }
}
