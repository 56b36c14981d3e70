package io.cinnabar.storage.metadata;

import io.cinnabar.cluster.ClusterConfiguration;
import java.util.UUID;

/** The replica that a data directory belongs to. {@code replicaCount} is that of the formatted cluster. */
public record DirectoryIdentity(UUID clusterId, int replicaId, int replicaCount) {
    public DirectoryIdentity {
        if (replicaId < 1 || replicaCount < 1) {
            throw new IllegalArgumentException(
                    "expected a positive replicaId=%d and replicaCount=%d".formatted(replicaId, replicaCount));
        }
    }

    public static DirectoryIdentity of(ClusterConfiguration cluster, int replicaId) {
        if (!cluster.getReplicaIds().contains(replicaId)) {
            throw new IllegalArgumentException(
                    "replicaId=%d is not among replicaIds=%s".formatted(replicaId, cluster.getReplicaIds()));
        }
        return new DirectoryIdentity(cluster.clusterId(), replicaId, cluster.formattedCount());
    }
}
