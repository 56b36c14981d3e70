package io.cinnabar.server.config;

import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The identity and members of a cluster.
 *
 * @param addresses one for each replica; element 0 is replica 1
 */
public record ClusterConfiguration(UUID clusterId, List<ReplicaAddress> addresses) {
    public ClusterConfiguration {
        addresses = List.copyOf(addresses);
        if (!Set.of(1, 3, 5, 7).contains(addresses.size())) {
            throw new IllegalArgumentException("expected 1, 3, 5 or 7 replicas, but addresses=" + addresses);
        }
        if (Set.copyOf(addresses).size() != addresses.size()) {
            throw new IllegalArgumentException("expected distinct addresses, but addresses=" + addresses);
        }
    }

    public int getReplicaCount() {
        return addresses.size();
    }

    public ReplicaAddress getAddress(int replicaId) {
        if (replicaId < 1 || replicaId > addresses.size()) {
            throw new IllegalArgumentException("replicaId=%d is outside 1..%d".formatted(replicaId, addresses.size()));
        }
        return addresses.get(replicaId - 1);
    }
}
