package io.cinnabar.localcluster;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to create a {@link LocalCluster}.
 *
 * @param directory an absent or empty directory, which is kept; or null for a temporary one, which is deleted
 * @param startArguments appended to every {@code cinnabar start}
 * @param basePort the first replica's client port, or 0 to choose free ports
 * @param hasPeerProxies whether the replicas reach each other through a {@link PeerNetwork}
 * @param diskBytes the size of each replica's {@link LimitedDisk}, or 0 to share the disk of {@code directory}
 * @param sites the delays and limits of the proxies, or null for a cluster without sites
 */
public record LocalClusterOptions(
        int replicaCount,
        @Nullable Path directory,
        boolean isTlsEnabled,
        List<String> startArguments,
        int basePort,
        boolean hasPeerProxies,
        long diskBytes,
        @Nullable SiteNetwork sites) {
    public LocalClusterOptions {
        startArguments = List.copyOf(startArguments);
        hasPeerProxies |= sites != null;
    }

    public static LocalClusterOptions ofReplicaCount(int replicaCount) {
        return new LocalClusterOptions(replicaCount, null, false, List.of(), 0, false, 0, null);
    }

    public LocalClusterOptions withDirectory(@Nullable Path newDirectory) {
        return new LocalClusterOptions(
                replicaCount, newDirectory, isTlsEnabled, startArguments, basePort, hasPeerProxies, diskBytes, sites);
    }

    public LocalClusterOptions withTls(boolean isEnabled) {
        return new LocalClusterOptions(
                replicaCount, directory, isEnabled, startArguments, basePort, hasPeerProxies, diskBytes, sites);
    }

    public LocalClusterOptions withStartArguments(List<String> arguments) {
        return new LocalClusterOptions(
                replicaCount, directory, isTlsEnabled, arguments, basePort, hasPeerProxies, diskBytes, sites);
    }

    public LocalClusterOptions withBasePort(int port) {
        return new LocalClusterOptions(
                replicaCount, directory, isTlsEnabled, startArguments, port, hasPeerProxies, diskBytes, sites);
    }

    public LocalClusterOptions withPeerProxies(boolean isEnabled) {
        return new LocalClusterOptions(
                replicaCount, directory, isTlsEnabled, startArguments, basePort, isEnabled, diskBytes, sites);
    }

    public LocalClusterOptions withDiskBytes(long byteCount) {
        return new LocalClusterOptions(
                replicaCount, directory, isTlsEnabled, startArguments, basePort, hasPeerProxies, byteCount, sites);
    }

    public LocalClusterOptions withSites(@Nullable SiteNetwork newSites) {
        return new LocalClusterOptions(
                replicaCount, directory, isTlsEnabled, startArguments, basePort, hasPeerProxies, diskBytes, newSites);
    }
}
