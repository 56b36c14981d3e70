package io.cinnabar.replica.state;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the voters' reports say about a digest. Voters with the same {@link DigestReport#originId} count once, since a copy
 * repeats the errors of its source.
 */
public record DigestVotes(
        ReplicaSet voterIds, Predicate<IntPredicate> quorumCheck, Map<Integer, DigestReport> reportsByReplicaId) {
    /**
     * Returns another digest at that index from a majority of the independent executions. Its reporters are also a quorum,
     * because the replicas that are repaired give up their logs and votes. If all voters have one origin, they share
     * every error from before the copies, and a quorum suffices.
     */
    Optional<StateDigest> findOverridingDigest(StateDigest digest) {
        return streamOtherDigests(digest)
                .filter(other -> {
                    ReplicaSet reporterIds = listReporters(other);
                    return quorumCheck.test(reporterIds::contains)
                            && (countOrigins(reporterIds) > countOrigins(voterIds.subtract(reporterIds))
                                    || countOrigins(voterIds) == 1);
                })
                .findFirst();
    }

    /** Returns whether another digest at that index has at least two independent executions, and more than this one. */
    boolean isContradicted(StateDigest digest) {
        long originCount = Math.max(1, countOrigins(listReporters(digest)));
        return streamOtherDigests(digest).anyMatch(other -> countOrigins(listReporters(other)) > originCount);
    }

    /** Returns whether two independent executions report the digest, and no more report another. */
    boolean hasIndependentSupport(StateDigest digest) {
        return countOrigins(listReporters(digest)) > 1 && !isContradicted(digest);
    }

    /** Returns whether a voter reports another digest at that index, and this one has at most one execution. */
    boolean isDisputed(StateDigest digest) {
        return countOrigins(listReporters(digest)) <= 1
                && streamOtherDigests(digest)
                        .anyMatch(other -> !listReporters(other).isEmpty());
    }

    /** Returns whether a voter with another origin than {@code originId} reports the digest, or every voter does. */
    boolean isConfirmed(StateDigest digest, int originId) {
        ReplicaSet reporterIds = listReporters(digest);
        return reporterIds.equals(voterIds) || reporterIds.stream().anyMatch(id -> getOriginId(id) != originId);
    }

    private Stream<StateDigest> streamOtherDigests(StateDigest digest) {
        return reportsByReplicaId.values().stream()
                .flatMap(report -> report.digests().stream())
                .filter(other -> other.index() == digest.index() && !other.equals(digest));
    }

    private ReplicaSet listReporters(StateDigest digest) {
        return voterIds.filter(id -> {
            DigestReport report = reportsByReplicaId.get(id);
            return report != null && report.digests().contains(digest);
        });
    }

    private long countOrigins(ReplicaSet replicaIds) {
        return replicaIds.stream().map(this::getOriginId).distinct().count();
    }

    int getOriginId(int replicaId) {
        DigestReport report = reportsByReplicaId.get(replicaId);
        return report == null ? replicaId : report.originId();
    }
}
