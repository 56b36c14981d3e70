package io.cinnabar.server.config;

import io.cinnabar.server.replica.ReplicaSettings;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;

/**
 * All that one replica's process is told.
 *
 * @param dialAddresses by replica id, where to reach a peer instead of at its own peer port, as through a proxy
 * @param stateMemoryBytes the memory at which the state stops growing, or {@link #DERIVED_FROM_MACHINE}
 */
public record ServerConfiguration(
        ClusterConfiguration cluster,
        int replicaId,
        Path dataDirectory,
        Path securityDirectory,
        Map<Integer, InetSocketAddress> dialAddresses,
        ReplicaSettings settings,
        long stateMemoryBytes) {
    public static final long DERIVED_FROM_MACHINE = 0;

    public ServerConfiguration {
        if (stateMemoryBytes < 0) {
            throw new IllegalArgumentException("stateMemoryBytes=%d is negative".formatted(stateMemoryBytes));
        }
    }

    public DirectoryIdentity getIdentity() {
        return cluster.getIdentity(replicaId);
    }
}
