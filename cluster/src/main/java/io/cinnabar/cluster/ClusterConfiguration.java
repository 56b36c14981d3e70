package io.cinnabar.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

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
        // The first call of a record's hashCode would delay a start by 30 ms.
        if (addresses.stream().map(ReplicaAddress::toString).distinct().count() != addresses.size()) {
            throw new IllegalArgumentException("expected distinct addresses, but addresses=" + addresses);
        }
    }

    /** Refuses replicas that could not all listen. Only new addresses are checked, so a running cluster still starts. */
    public void requireDisjointPorts() {
        for (int index = 0; index < addresses.size(); index++) {
            addresses.subList(0, index).forEach(addresses.get(index)::requireDisjointPorts);
        }
    }

    public int getReplicaCount() {
        return addresses.size();
    }

    public ClusterConfiguration withAddress(int replicaId, ReplicaAddress address) {
        List<ReplicaAddress> newAddresses = new ArrayList<>(addresses);
        newAddresses.set(addresses.indexOf(getAddress(replicaId)), address);
        return new ClusterConfiguration(clusterId, newAddresses);
    }

    /** Returns the addresses separated by commas, as flags and settings files list them. */
    public String formatAddresses() {
        return addresses.stream().map(ReplicaAddress::toString).collect(Collectors.joining(","));
    }

    public ReplicaAddress getAddress(int replicaId) {
        if (replicaId < 1 || replicaId > addresses.size()) {
            throw new IllegalArgumentException("replicaId=%d is outside 1..%d".formatted(replicaId, addresses.size()));
        }
        return addresses.get(replicaId - 1);
    }
}
