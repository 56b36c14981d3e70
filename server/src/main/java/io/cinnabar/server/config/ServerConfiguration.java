package io.cinnabar.server.config;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.feed.FeedSettings;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one replica's process is told.
 *
 * @param generation 0 for a machine of the formatted cluster, and higher for each successor
 * @param listenAddress where to listen, if not at the address in {@code cluster}
 * @param dialAddresses by replica id, where to reach a peer instead of at its own peer port, as through a proxy
 * @param stateMemoryBytes the memory at which the state stops growing, or {@link #DERIVED_FROM_MACHINE}
 */
public record ServerConfiguration(
        ClusterConfiguration cluster,
        int replicaId,
        long generation,
        @Nullable ReplicaAddress listenAddress,
        Path dataDirectory,
        Path securityDirectory,
        Map<Integer, InetSocketAddress> dialAddresses,
        ReplicaSettings settings,
        long stateMemoryBytes,
        FeedSettings feed,
        RollbackSettings rollback,
        Site site) {
    public static final long DERIVED_FROM_MACHINE = 0;

    public ServerConfiguration {
        if (generation < 0) {
            throw new IllegalArgumentException("generation=%d is negative".formatted(generation));
        }
        if (stateMemoryBytes < 0) {
            throw new IllegalArgumentException("stateMemoryBytes=%d is negative".formatted(stateMemoryBytes));
        }
    }

    /** Configures a machine of the formatted cluster, which listens at its own address. */
    public ServerConfiguration(
            ClusterConfiguration cluster,
            int replicaId,
            Path dataDirectory,
            Path securityDirectory,
            Map<Integer, InetSocketAddress> dialAddresses,
            ReplicaSettings settings,
            long stateMemoryBytes) {
        this(
                cluster,
                replicaId,
                0,
                null,
                dataDirectory,
                securityDirectory,
                dialAddresses,
                settings,
                stateMemoryBytes,
                FeedSettings.DEFAULT,
                RollbackSettings.DEFAULT,
                Site.NONE);
    }

    public DirectoryIdentity getIdentity() {
        return DirectoryIdentity.of(cluster, replicaId);
    }
}
