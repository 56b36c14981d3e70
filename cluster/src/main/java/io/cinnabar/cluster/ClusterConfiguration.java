package io.cinnabar.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The identity of a cluster, and the replicas that a settings file lists. For a replica these are only the first
 * addresses to dial: its {@link Membership} decides who votes.
 *
 * @param formattedCount the number of replicas with which the cluster was formatted
 */
public record ClusterConfiguration(
        UUID clusterId, int formattedCount, SortedMap<Integer, ReplicaAddress> addressesById) {
    /** Stands for a replica of the formatted cluster that was removed. */
    private static final String REMOVED_ENTRY = "-";

    public ClusterConfiguration {
        addressesById = Collections.unmodifiableSortedMap(new TreeMap<>(addressesById));
        if (!Set.of(1, 3, 5, 7).contains(formattedCount)) {
            throw new IllegalArgumentException(
                    "expected 1, 3, 5 or 7 replicas, but addresses=" + addressesById.values());
        }
        // The first call of a record's hashCode would delay a start by 30 ms.
        if (addressesById.values().stream()
                        .map(ReplicaAddress::toString)
                        .distinct()
                        .count()
                != addressesById.size()) {
            throw new IllegalArgumentException("expected distinct addresses, but addresses=" + addressesById.values());
        }
    }

    /** Describes a new cluster. Element 0 of {@code addresses} is replica 1. */
    public ClusterConfiguration(UUID clusterId, List<ReplicaAddress> addresses) {
        this(clusterId, addresses.size(), mapToIds(addresses));
    }

    private static SortedMap<Integer, ReplicaAddress> mapToIds(List<ReplicaAddress> addresses) {
        SortedMap<Integer, ReplicaAddress> addressesById = new TreeMap<>();
        for (ReplicaAddress address : addresses) {
            addressesById.put(addressesById.size() + 1, address);
        }
        return addressesById;
    }

    /** Parses the elements of {@link #formatReplicas}. */
    public static ClusterConfiguration parse(UUID clusterId, List<String> entries) {
        SortedMap<Integer, ReplicaAddress> addressesById = new TreeMap<>();
        int formattedCount = 0;
        int lastId = 0;
        for (String entry : entries) {
            int separatorIndex = entry.indexOf('=');
            int replicaId = separatorIndex < 0
                    ? ++formattedCount
                    : parseId(entry.substring(0, separatorIndex).strip());
            if (replicaId <= lastId || replicaId > ReplicaSet.MAX_ID) {
                throw new IllegalArgumentException(
                        "expected ascending ids up to %d, with ID=HOST:PORT last, but replicas=%s"
                                .formatted(ReplicaSet.MAX_ID, entries));
            }
            lastId = replicaId;
            if (!entry.strip().equals(REMOVED_ENTRY)) {
                addressesById.put(replicaId, ReplicaAddress.parse(entry.substring(separatorIndex + 1)));
            }
        }
        return new ClusterConfiguration(clusterId, formattedCount, addressesById);
    }

    private static int parseId(String text) {
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException invalid) {
            throw new IllegalArgumentException("expected ID=HOST:PORT, but id='%s'".formatted(text), invalid);
        }
    }

    /** Refuses replicas that could not all listen. Only new addresses are checked, so a running cluster still starts. */
    public void requireDisjointPorts() {
        List<ReplicaAddress> addresses = addresses();
        for (int index = 0; index < addresses.size(); index++) {
            addresses.subList(0, index).forEach(addresses.get(index)::requireDisjointPorts);
        }
    }

    public ReplicaSet getReplicaIds() {
        return ReplicaSet.copyOf(addressesById.keySet());
    }

    /** Returns the addresses in the order of the ids. */
    public List<ReplicaAddress> addresses() {
        return List.copyOf(addressesById.values());
    }

    /** Moves the replica, or adds it. */
    public ClusterConfiguration withAddress(int replicaId, ReplicaAddress address) {
        SortedMap<Integer, ReplicaAddress> newAddresses = new TreeMap<>(addressesById);
        newAddresses.put(replicaId, address);
        return new ClusterConfiguration(clusterId, formattedCount, newAddresses);
    }

    /** Drops every replica that is not among {@code replicaIds}. */
    public ClusterConfiguration retainReplicas(ReplicaSet replicaIds) {
        SortedMap<Integer, ReplicaAddress> newAddresses = new TreeMap<>(addressesById);
        newAddresses.keySet().removeIf(replicaId -> !replicaIds.contains(replicaId));
        return new ClusterConfiguration(clusterId, formattedCount, newAddresses);
    }

    /** Returns the addresses separated by commas, as a client's settings list them. */
    public String formatAddresses() {
        return addressesById.values().stream().map(ReplicaAddress::toString).collect(Collectors.joining(","));
    }

    /** Returns HOST:PORT or {@code -} for each replica of the formatted cluster, then ID=HOST:PORT for each added one. */
    public String formatReplicas() {
        List<String> entries = new ArrayList<>();
        for (int replicaId = 1; replicaId <= formattedCount; replicaId++) {
            ReplicaAddress address = addressesById.get(replicaId);
            entries.add(address == null ? REMOVED_ENTRY : address.toString());
        }
        addressesById
                .tailMap(formattedCount + 1)
                .forEach((replicaId, address) -> entries.add(replicaId + "=" + address));
        return String.join(",", entries);
    }

    public ReplicaAddress getAddress(int replicaId) {
        ReplicaAddress address = addressesById.get(replicaId);
        if (address == null) {
            throw new IllegalArgumentException(
                    "replicaId=%d is not among replicaIds=%s".formatted(replicaId, getReplicaIds()));
        }
        return address;
    }
}
