package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The membership that one replica has stored.
 *
 * @param term that of the leader that created it, or 0 for the membership of the formatted cluster
 * @param version rises with each membership
 * @param voterIds the voters, without those that a {@link Phase#JOINT} membership adds
 * @param otherIds the target voters while learning or joint, and the replicas that leave while leaving
 * @param highestSettledId every id up to this one is in one of the lists or is removed
 * @param changeCount the changes that have ended, cancelled ones included
 */
public record MembershipStatus(
        long term,
        int version,
        Phase phase,
        List<Integer> voterIds,
        List<Integer> otherIds,
        int highestSettledId,
        int changeCount) {
    /** Orders memberships from the oldest to the newest. */
    private static final Comparator<MembershipStatus> AGE_ORDER =
            Comparator.comparingLong(MembershipStatus::term).thenComparingInt(MembershipStatus::version);

    /** The steps of a change, in order. Ordinals are sent and stored. */
    public enum Phase {
        STABLE,
        /** The new replicas receive the log, and count in no quorum. */
        LEARNING,
        /** A quorum needs a majority of the old voters and one of the new. */
        JOINT,
        /** Only the new voters count. The others receive the log until their clients have moved. */
        LEAVING
    }

    public MembershipStatus {
        voterIds = List.copyOf(voterIds);
        otherIds = List.copyOf(otherIds);
    }

    public static MembershipStatus createInitial(int replicaCount) {
        List<Integer> voterIds = IntStream.rangeClosed(1, replicaCount).boxed().toList();
        return new MembershipStatus(0, 0, Phase.STABLE, voterIds, List.of(), replicaCount, 0);
    }

    /** Returns the newest that {@code statuses} report. Release 0.2.0 reports none, and has {@code replicaCount} voters. */
    public static MembershipStatus findNewest(Collection<ReplicaStatus> statuses, int replicaCount) {
        return statuses.stream()
                .map(status -> status.health().membership())
                .filter(Objects::nonNull)
                .max(AGE_ORDER)
                .orElseGet(() -> createInitial(replicaCount));
    }

    /** Returns how many of the replicas that pass {@code isCounted} a quorum can spare, or minus how many it lacks. */
    public int countSpareVoters(IntPredicate isCounted) {
        return listSides().stream()
                .mapToInt(side -> (int) side.stream().filter(isCounted::test).count() - (side.size() / 2 + 1))
                .min()
                .orElseThrow();
    }

    public boolean isQuorum(IntPredicate isCounted) {
        return countSpareVoters(isCounted) >= 0;
    }

    /** Returns the ids of all replicas that receive the log, in ascending order. */
    public List<Integer> listMemberIds() {
        return Stream.concat(voterIds.stream(), otherIds.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the voters at the end of the change in progress, if there is one. */
    public List<Integer> listTargetIds() {
        return phase == Phase.LEARNING || phase == Phase.JOINT ? otherIds : voterIds;
    }

    /** Returns the one or two sets of which a quorum needs a majority each. */
    private List<List<Integer>> listSides() {
        return phase == Phase.JOINT ? List.of(voterIds, otherIds) : List.of(voterIds);
    }

    public boolean isVoter(int replicaId) {
        return listSides().stream().anyMatch(side -> side.contains(replicaId));
    }

    public static MembershipStatus decode(ByteReader reader) {
        return new MembershipStatus(
                reader.readLong(),
                reader.readInt(),
                reader.readEnum(Phase.values()),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readList(ByteReader::readUnsignedByte),
                reader.readUnsignedByte(),
                reader.readInt());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(term).writeInt(version).writeEnum(phase);
        writer.writeList(voterIds, (id, output) -> output.writeByte(id));
        writer.writeList(otherIds, (id, output) -> output.writeByte(id))
                .writeByte(highestSettledId)
                .writeInt(changeCount);
    }
}
