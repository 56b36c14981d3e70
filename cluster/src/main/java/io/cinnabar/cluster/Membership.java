package io.cinnabar.cluster;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The replicas of a cluster, and which sets of them are quorums. A change passes through every {@link Phase}, and any
 * quorums of two successive memberships intersect. Immutable.
 */
public final class Membership {
    private static final Phase[] PHASES = Phase.values();
    private static final int INITIAL_TAG = 0;

    private final long term;
    private final int version;
    private final Phase phase;
    private final ReplicaSet currentVoters;

    /** The target voters while learning or joint, and the replicas that leave while leaving. */
    private final ReplicaSet otherReplicas;

    /** Every id up to this one is a current voter or is removed. */
    private final int highestSettledId;

    private final int changeCount;
    private final ReplicaSet members;

    private Membership(
            long term,
            int version,
            Phase phase,
            ReplicaSet currentVoters,
            ReplicaSet otherReplicas,
            int highestSettledId,
            int changeCount) {
        this.changeCount = changeCount;
        this.term = term;
        this.version = version;
        this.phase = phase;
        this.currentVoters = currentVoters;
        this.otherReplicas = otherReplicas;
        this.highestSettledId = highestSettledId;
        members = currentVoters.union(otherReplicas);
    }

    /** Returns the membership of a formatted cluster, which precedes every other. */
    public static Membership createInitial(int replicaCount) {
        return new Membership(
                0, 0, Phase.STABLE, ReplicaSet.createRange(replicaCount), ReplicaSet.EMPTY, replicaCount, 0);
    }

    public boolean isInitial() {
        return version == 0;
    }

    /** Returns the term of the leader that created this membership. */
    public long getTerm() {
        return term;
    }

    public int getVersion() {
        return version;
    }

    /** Returns the number of changes that have ended. Unlike the version, no leader can take it back. */
    public int getChangeCount() {
        return changeCount;
    }

    public Phase getPhase() {
        return phase;
    }

    public boolean isNewerThan(Membership other) {
        return term != other.term ? term > other.term : version > other.version;
    }

    /** Returns every replica that receives the log. */
    public ReplicaSet getMembers() {
        return members;
    }

    /** Returns the replicas that can count in a quorum. */
    public ReplicaSet getVoters() {
        return phase == Phase.JOINT ? members : currentVoters;
    }

    /** Returns the voters, without those that a joint membership adds. */
    public ReplicaSet getCurrentVoters() {
        return currentVoters;
    }

    /** Returns the voters at the end of the change in progress, if there is one. */
    public ReplicaSet getTargetVoters() {
        return phase == Phase.LEARNING || phase == Phase.JOINT ? otherReplicas : currentVoters;
    }

    /** Returns whether the replica has lost its vote, and will be removed. */
    public boolean isLeaving(int replicaId) {
        return phase == Phase.LEAVING && otherReplicas.contains(replicaId);
    }

    /** Returns the ids that no later membership includes, even if this one is never established. */
    public ReplicaSet getRemovedIds() {
        return ReplicaSet.createRange(highestSettledId).subtract(members);
    }

    /** Returns the id that a new replica's must exceed. */
    public int getHighestId() {
        return Math.max(highestSettledId, members.getHighestId());
    }

    /** Returns whether the replicas that pass {@code isCounted} intersect every other quorum. */
    public boolean isQuorum(IntPredicate isCounted) {
        return currentVoters.hasMajority(isCounted) && (phase != Phase.JOINT || otherReplicas.hasMajority(isCounted));
    }

    /** Returns the highest value that a quorum has reached. */
    public long getQuorumValue(IntToLongFunction valueById) {
        long value = currentVoters.getMajorityValue(valueById);
        return phase == Phase.JOINT ? Math.min(value, otherReplicas.getMajorityValue(valueById)) : value;
    }

    /** Returns the same replicas as a membership that supersedes all those of terms below {@code leaderTerm}. */
    public Membership stamp(long leaderTerm) {
        return new Membership(
                leaderTerm, version + 1, phase, currentVoters, otherReplicas, highestSettledId, changeCount);
    }

    /**
     * Returns the membership that begins a change to {@code targetVoters}, or that cancels the change in progress if those
     * are the current voters. It has the quorums of this one.
     *
     * @throws IllegalArgumentException if the change is not possible, with a message for the operator
     */
    public Membership requestVoters(long leaderTerm, ReplicaSet targetVoters) {
        if (phase == Phase.LEARNING && targetVoters.equals(currentVoters)) {
            return createSuccessor(leaderTerm, Phase.LEAVING, currentVoters, otherReplicas.subtract(currentVoters));
        }
        if (phase != Phase.STABLE) {
            throw new IllegalArgumentException("a change to voters=%s is in progress".formatted(getTargetVoters()));
        }
        if (currentVoters.size() == 1) {
            // An old image of that disk would be a quorum by itself.
            throw new IllegalArgumentException(
                    "a single replica cannot change its membership; restore a backup into a new cluster");
        }
        int voterCount = targetVoters.size();
        if (voterCount != 3 && voterCount != 5 && voterCount != 7) {
            throw new IllegalArgumentException(
                    "expected 3, 5 or 7 voters, but the change leaves voters=" + targetVoters);
        }
        ReplicaSet usedIds = targetVoters.subtract(currentVoters).filter(id -> id <= highestSettledId);
        if (!usedIds.isEmpty()) {
            throw new IllegalArgumentException(
                    "replicaIds=%s were removed, and no id is used twice".formatted(usedIds));
        }
        if (targetVoters.equals(currentVoters)) {
            throw new IllegalArgumentException("the cluster has voters=%s already".formatted(currentVoters));
        }
        return createSuccessor(leaderTerm, Phase.LEARNING, currentVoters, targetVoters);
    }

    /** Returns the next phase of the change. Only the leader that stamped and established this one may call it. */
    public Membership advance() {
        return switch (phase) {
            case STABLE -> throw new IllegalStateException("membership=%s has no change in progress".formatted(this));
            case LEARNING -> createSuccessor(term, Phase.JOINT, currentVoters, otherReplicas);
            case JOINT -> createSuccessor(term, Phase.LEAVING, otherReplicas, currentVoters.subtract(otherReplicas));
            case LEAVING ->
                new Membership(
                        term,
                        version + 1,
                        Phase.STABLE,
                        currentVoters,
                        ReplicaSet.EMPTY,
                        getHighestId(),
                        changeCount + 1);
        };
    }

    private Membership createSuccessor(long leaderTerm, Phase newPhase, ReplicaSet voters, ReplicaSet others) {
        return new Membership(leaderTerm, version + 1, newPhase, voters, others, highestSettledId, changeCount);
    }

    public MembershipStatus toStatus() {
        return new MembershipStatus(
                term, version, phase, currentVoters.toList(), otherReplicas.toList(), highestSettledId, changeCount);
    }

    public static Membership fromStatus(MembershipStatus status) {
        return new Membership(
                status.term(),
                status.version(),
                status.phase(),
                ReplicaSet.copyOf(status.voterIds()),
                ReplicaSet.copyOf(status.otherIds()),
                status.highestSettledId(),
                status.changeCount());
    }

    /**
     * Writes {@code u8 0, u8 replicaCount} for the initial membership. Any other is {@code u8 phase + 1, i64 term, i32 version},
     * both sets, and {@code u8 highestSettledId, i32 changeCount}.
     */
    public ByteWriter encode(ByteWriter writer) {
        if (isInitial()) {
            return writer.writeByte(INITIAL_TAG).writeByte(highestSettledId);
        }
        currentVoters.encode(
                writer.writeByte(phase.ordinal() + 1).writeLong(term).writeInt(version));
        return otherReplicas.encode(writer).writeByte(highestSettledId).writeInt(changeCount);
    }

    public static Membership decode(ByteReader reader) {
        int tag = reader.readUnsignedByte();
        if (tag > PHASES.length) {
            throw new MalformedMessageException("a membership has the unknown tag=" + tag);
        }
        Membership membership = tag == INITIAL_TAG
                ? createInitial(ReplicaSet.readId(reader))
                : new Membership(
                        reader.readLong(),
                        reader.readInt(),
                        PHASES[tag - 1],
                        ReplicaSet.decode(reader),
                        ReplicaSet.decode(reader),
                        ReplicaSet.readId(reader),
                        reader.readInt());
        if (membership.currentVoters.isEmpty() || membership.getTargetVoters().isEmpty()) {
            throw new MalformedMessageException("membership=%s lacks voters".formatted(membership));
        }
        return membership;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Membership membership
                && term == membership.term
                && version == membership.version
                && phase == membership.phase
                && currentVoters.equals(membership.currentVoters)
                && otherReplicas.equals(membership.otherReplicas)
                && highestSettledId == membership.highestSettledId
                && changeCount == membership.changeCount;
    }

    @Override
    public int hashCode() {
        return Objects.hash(term, version);
    }

    @Override
    public String toString() {
        return "(term=%d version=%d phase=%s voters=%s others=%s)"
                .formatted(term, version, phase, currentVoters, otherReplicas);
    }
}
