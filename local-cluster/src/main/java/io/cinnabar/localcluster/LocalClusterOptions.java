package io.cinnabar.localcluster;

import io.cinnabar.protocol.wire.ReaderIds;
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
 * @param readerCount the readers, whose links bypass the proxies, and which share the disk of {@code directory}
 * @param spareCount the addresses that are reserved for voters that {@code cinnabar member add} creates
 */
public record LocalClusterOptions(
        int replicaCount,
        @Nullable Path directory,
        boolean isTlsEnabled,
        List<String> startArguments,
        int basePort,
        boolean hasPeerProxies,
        long diskBytes,
        @Nullable SiteNetwork sites,
        int readerCount,
        int spareCount) {
    public LocalClusterOptions {
        if (readerCount < 0 || readerCount > ReaderIds.MAX_READER_COUNT) {
            throw new IllegalArgumentException(
                    "readerCount=%d is outside 0..%d".formatted(readerCount, ReaderIds.MAX_READER_COUNT));
        }
        startArguments = List.copyOf(startArguments);
        hasPeerProxies |= sites != null;
        if (spareCount > 0 && (sites != null || diskBytes != 0)) {
            throw new IllegalArgumentException(
                    "a cluster whose membership changes has neither sites nor limited disks");
        }
    }

    public LocalClusterOptions withSpareCount(int count) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                sites,
                readerCount,
                count);
    }

    public static LocalClusterOptions ofReplicaCount(int replicaCount) {
        return new LocalClusterOptions(replicaCount, null, false, List.of(), 0, false, 0, null, 0, 0);
    }

    public LocalClusterOptions withDirectory(@Nullable Path newDirectory) {
        return new LocalClusterOptions(
                replicaCount,
                newDirectory,
                isTlsEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withTls(boolean isEnabled) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withStartArguments(List<String> arguments) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                arguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withBasePort(int port) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                port,
                hasPeerProxies,
                diskBytes,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withPeerProxies(boolean isEnabled) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                basePort,
                isEnabled,
                diskBytes,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withDiskBytes(long byteCount) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                byteCount,
                sites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withSites(@Nullable SiteNetwork newSites) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                newSites,
                readerCount,
                spareCount);
    }

    public LocalClusterOptions withReaderCount(int count) {
        return new LocalClusterOptions(
                replicaCount,
                directory,
                isTlsEnabled,
                startArguments,
                basePort,
                hasPeerProxies,
                diskBytes,
                sites,
                count,
                spareCount);
    }
}
