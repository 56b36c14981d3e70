package io.cinnabar.server.config;

import io.cinnabar.server.replica.ReplicaStorage;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** Creates a new cluster: a directory for each replica, to be moved to its machine, and the clients' settings. */
public final class ClusterFormatter {
    public static final String CONFIGURATION_FILE = "cinnabar.properties";
    public static final String DATA_DIRECTORY = "data";
    public static final String SECURITY_DIRECTORY = "security";

    private ClusterFormatter() {}

    /** Uses TLS if {@code forceTls} or if any address is not on loopback. */
    public static ClusterConfiguration format(Path directory, List<ReplicaAddress> addresses, boolean forceTls)
            throws IOException {
        ClusterConfiguration cluster = new ClusterConfiguration(UUID.randomUUID(), addresses);
        for (int replicaId = 1; replicaId <= cluster.getReplicaCount(); replicaId++) {
            requireAbsent(resolveReplicaDirectory(directory, replicaId));
        }
        requireAbsent(directory.resolve(CredentialIssuer.CLIENT_PROPERTIES));
        Files.createDirectories(directory);
        CredentialIssuer.format(directory, cluster, forceTls);
        for (int replicaId = 1; replicaId <= cluster.getReplicaCount(); replicaId++) {
            Path replicaDirectory = resolveReplicaDirectory(directory, replicaId);
            ReplicaStorage.format(
                    new DiskFileSystem(replicaDirectory.resolve(DATA_DIRECTORY)),
                    new DirectoryIdentity(cluster.clusterId(), replicaId, cluster.getReplicaCount()));
            writeConfiguration(replicaDirectory, cluster, replicaId);
        }
        return cluster;
    }

    public static Path resolveReplicaDirectory(Path clusterDirectory, int replicaId) {
        return clusterDirectory.resolve("replica-" + replicaId);
    }

    private static void requireAbsent(Path path) {
        if (Files.exists(path)) {
            throw new IllegalArgumentException("path=%s exists, and format never overwrites a cluster".formatted(path));
        }
    }

    private static void writeConfiguration(Path replicaDirectory, ClusterConfiguration cluster, int replicaId)
            throws IOException {
        String addresses =
                cluster.addresses().stream().map(ReplicaAddress::toString).collect(Collectors.joining(","));
        Files.writeString(
                replicaDirectory.resolve(CONFIGURATION_FILE), """
                # Every option of `cinnabar start` can be set here, without its leading dashes.
                cluster-id=%s
                replica-id=%d
                replicas=%s
                """.formatted(cluster.clusterId(), replicaId, addresses));
    }
}
