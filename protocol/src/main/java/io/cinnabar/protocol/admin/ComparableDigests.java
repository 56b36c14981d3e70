package io.cinnabar.protocol.admin;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The replicas' digests at one log entry. Their latest ones are not comparable, even at equal positions: a position
 * counts commands, but a sweep changes the state too.
 */
public record ComparableDigests(Map<Integer, StateDigest> digestsByReplicaId) {
    /** Is {@link #select} for the digests of {@code statuses}. */
    public static ComparableDigests selectFromStatuses(Collection<ReplicaStatus> statuses) {
        return select(statuses.stream()
                .collect(Collectors.toMap(ReplicaStatus::replicaId, ReplicaStatus::digests, (first, second) -> first)));
    }

    /** Selects an entry at which digests differ if there is one, then that with the most replicas, then the latest. */
    static ComparableDigests select(Map<Integer, List<StateDigest>> historiesByReplicaId) {
        Map<Long, Map<Integer, StateDigest>> digestsByIndex = new HashMap<>();
        historiesByReplicaId.forEach((replicaId, history) -> history.forEach(digest -> digestsByIndex
                .computeIfAbsent(digest.index(), index -> new HashMap<>())
                .put(replicaId, digest)));
        return digestsByIndex.values().stream()
                .map(ComparableDigests::new)
                .max(Comparator.comparing(ComparableDigests::hasDifference)
                        .thenComparingInt(
                                digests -> digests.digestsByReplicaId().size())
                        .thenComparingLong(ComparableDigests::getIndex))
                .orElse(new ComparableDigests(Map.of()));
    }

    public boolean hasDifference() {
        return Set.copyOf(digestsByReplicaId.values()).size() > 1;
    }

    /** Requires at least one digest. */
    public long getIndex() {
        return digestsByReplicaId.values().iterator().next().index();
    }
}
