package io.cinnabar.benchmark.verify;

import io.cinnabar.benchmark.system.CinnabarSystem;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.List;
import java.util.Objects;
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
                () -> findCommonDigests(
                        observer.fetchStatuses().stream()
                                .flatMap(status -> status.digests().stream())
                                .toList(),
                        replicaCount,
                        minIndex));
        requireEqual(digests, violations);
        // A replica that repaired itself agrees by now, but it had diverged or was damaged.
        observer.fetchStatuses().stream()
                .filter(status -> status.repairCount() > 0)
                .forEach(status -> violations.add(
                        "replicaId=%d has repairCount=%d".formatted(status.replicaId(), status.repairCount())));
        return digests;
    }

    /** Adds a violation for each reader that has repaired its state, or whose digest differs from {@code expected}. */
    public static void compareReaderDigests(
            ClusterObserver observer, CinnabarSystem system, StateDigest expected, Violations violations) {
        List<ReplicaStatus> readers = observer.waitForValue(
                "every reader has a digest at index=" + expected.index(),
                ClusterObserver.RECOVERY_TIMEOUT,
                () -> Optional.of(system.waitForReaders().stream()
                                .map(reader -> Objects.requireNonNull(reader.status()))
                                .toList())
                        .filter(statuses -> statuses.stream()
                                .allMatch(status -> status.digests().stream()
                                        .anyMatch(digest -> digest.index() >= expected.index()))));
        for (ReplicaStatus reader : readers) {
            if (reader.repairCount() > 0
                    || reader.digests().stream()
                            .anyMatch(digest -> digest.index() == expected.index() && !digest.equals(expected))) {
                violations.add("%s has repairCount=%d and digests=%s, but expected %s"
                        .formatted(
                                ReaderIds.formatName(reader.replicaId()),
                                reader.repairCount(),
                                reader.digests(),
                                expected));
            }
        }
    }

    static void requireEqual(List<StateDigest> digests, Violations violations) {
        if (digests.stream().distinct().count() > 1) {
            violations.add("the replicas' digests differ: " + digests);
        }
    }

    /** Searches {@code all}, the digests of all replicas together, for an index that each of them has. */
    static Optional<List<StateDigest>> findCommonDigests(List<StateDigest> all, int replicaCount, long minIndex) {
        return all.stream()
                .filter(candidate -> candidate.index() >= minIndex)
                .map(candidate -> all.stream()
                        .filter(digest -> digest.index() == candidate.index())
                        .toList())
                .filter(sameIndex -> sameIndex.size() == replicaCount)
                .findFirst();
    }
}
