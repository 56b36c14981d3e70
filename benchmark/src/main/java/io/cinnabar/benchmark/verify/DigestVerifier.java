package io.cinnabar.benchmark.verify;

import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.List;
import java.util.Optional;

/** Compares the digests of all replicas at one log position. */
public final class DigestVerifier {
    private DigestVerifier() {}

    /** Returns each replica's digest at one index after all earlier commands, and adds a violation if they differ. */
    public static List<StateDigest> compareDigests(ClusterObserver observer, int replicaCount, Violations violations) {
        long minIndex = observer.fetchLeaderStatus().commitIndex();
        observer.sendToLeader(AdminRequest.COMPUTE_DIGEST);
        List<StateDigest> digests = observer.waitForValue(
                "every replica has a digest at one index",
                ClusterObserver.RECOVERY_TIMEOUT,
                () -> findCommonDigests(observer.fetchStatuses(), replicaCount, minIndex));
        if (digests.stream().distinct().count() > 1) {
            violations.add("the replicas' digests differ: " + digests);
        }
        // A replica that repaired itself agrees by now, but it had diverged or was damaged.
        observer.fetchStatuses().stream()
                .filter(status -> status.repairCount() > 0)
                .forEach(status -> violations.add(
                        "replicaId=%d has repairCount=%d".formatted(status.replicaId(), status.repairCount())));
        return digests;
    }

    private static Optional<List<StateDigest>> findCommonDigests(
            List<ReplicaStatus> statuses, int replicaCount, long minIndex) {
        List<StateDigest> all = statuses.stream()
                .flatMap(status -> status.digests().stream())
                .filter(digest -> digest.index() >= minIndex)
                .toList();
        return all.stream()
                .map(candidate -> all.stream()
                        .filter(digest -> digest.index() == candidate.index())
                        .toList())
                .filter(sameIndex -> sameIndex.size() == replicaCount)
                .findFirst();
    }
}
