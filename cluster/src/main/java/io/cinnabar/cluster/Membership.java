package io.cinnabar.cluster;

import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The replicas of a cluster, and which sets of them are quorums. Immutable. */
public final class Membership {
    private final ReplicaSet voters;

    private Membership(ReplicaSet voters) {
        this.voters = voters;
    }

    /** Returns the membership of a formatted cluster. */
    public static Membership createInitial(int replicaCount) {
        return new Membership(ReplicaSet.createRange(replicaCount));
    }

    /** Returns every replica that receives the log. */
    public ReplicaSet getMembers() {
        return voters;
    }

    /** Returns the replicas that can count in a quorum. */
    public ReplicaSet getVoters() {
        return voters;
    }

    /** Returns whether the replicas that pass {@code isCounted} intersect every other quorum. */
    public boolean isQuorum(IntPredicate isCounted) {
        return voters.hasMajority(isCounted);
    }

    /** Returns the highest value that a quorum has reached. */
    public long getQuorumValue(IntToLongFunction valueById) {
        return voters.getMajorityValue(valueById);
    }
}
