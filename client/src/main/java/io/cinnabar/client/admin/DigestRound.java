package io.cinnabar.client.admin;

import io.cinnabar.client.admin.ClusterAdministrator.DigestComparison;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects what the replicas report after a request for a digest, since a repair erases it from their next statuses. */
final class DigestRound {
    private final long earlierIndex;
    private final Map<Long, Map<Integer, StateDigest>> digestsByIndex = new TreeMap<>();
    private final Set<Long> checkpointIndexes = new HashSet<>();
    private final Map<Integer, ReplicaStatus> firstStatusesById = new HashMap<>();
    private final Set<Integer> repairedIds = new TreeSet<>();
    private List<MemberStatus> members = List.of();

    /** @param earlierIndex the commit index before the request, like {@code earlierMembers} */
    DigestRound(long earlierIndex, List<MemberStatus> earlierMembers) {
        this.earlierIndex = earlierIndex;
        addStatuses(earlierMembers);
    }

    DigestRound addStatuses(List<MemberStatus> newMembers) {
        members = newMembers;
        for (MemberStatus member : members) {
            ReplicaStatus status = member.status();
            if (status != null) {
                addStatus(status);
            }
        }
        return this;
    }

    private void addStatus(ReplicaStatus status) {
        ReplicaStatus first = firstStatusesById.computeIfAbsent(status.replicaId(), id -> status);
        // A restart resets the count.
        if (status.repairCount() > (status.startMillis() == first.startMillis() ? first.repairCount() : 0)) {
            repairedIds.add(status.replicaId());
        }
        checkpointIndexes.add(status.checkpointIndex());
        status.digests().stream()
                .filter(digest -> digest.index() > earlierIndex)
                .forEach(digest -> digestsByIndex
                        .computeIfAbsent(digest.index(), index -> new TreeMap<>())
                        .putIfAbsent(status.replicaId(), digest));
    }

    /** Returns whether each replica that answers has reported the digest, or begun a repair. */
    boolean isFinished() {
        return findComparison()
                .filter(comparison -> members.stream()
                        .filter(member -> member.status() != null)
                        .map(MemberStatus::replicaId)
                        .noneMatch(comparison.missingReplicaIds()::contains))
                .isPresent();
    }

    /**
     * Returns the first digests that differ, or else the first that the most replicas report. Equal digests of a checkpoint
     * do not count, since they miss a flipped bit.
     */
    Optional<DigestComparison> findComparison() {
        return digestsByIndex.values().stream()
                .map(this::createComparison)
                .filter(comparison -> comparison.hasMismatch() || !checkpointIndexes.contains(comparison.index()))
                .max(Comparator.comparing(DigestComparison::hasMismatch)
                        .thenComparingInt(comparison -> comparison.digests().size())
                        .thenComparingLong(comparison -> -comparison.index()));
    }

    private DigestComparison createComparison(Map<Integer, StateDigest> digestsByReplicaId) {
        StateDigest first = digestsByReplicaId.values().iterator().next();
        Map<Integer, String> texts = new TreeMap<>();
        digestsByReplicaId.forEach(
                (replicaId, digest) -> texts.put(replicaId, HexFormat.of().toHexDigits(digest.digest())));
        List<Integer> missingIds = members.stream()
                .map(MemberStatus::replicaId)
                .filter(id -> !texts.containsKey(id) && !repairedIds.contains(id))
                .toList();
        return new DigestComparison(first.index(), first.position(), texts, missingIds, List.copyOf(repairedIds));
    }
}
