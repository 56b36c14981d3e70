package io.cinnabar.storage.metadata;

import io.cinnabar.cluster.ClusterConfiguration;
import java.util.UUID;

/** The replica that a data directory belongs to. */
public record DirectoryIdentity(UUID clusterId, int replicaId, int replicaCount) {
    public DirectoryIdentity {
        if (replicaId < 1 || replicaId > replicaCount) {
            throw new IllegalArgumentException("replicaId=%d is outside 1..%d".formatted(replicaId, replicaCount));
        }
    }

    public static DirectoryIdentity of(ClusterConfiguration cluster, int replicaId) {
        return new DirectoryIdentity(cluster.clusterId(), replicaId, cluster.getReplicaCount());
    }
}
