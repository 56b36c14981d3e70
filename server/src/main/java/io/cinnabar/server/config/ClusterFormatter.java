package io.cinnabar.server.config;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.replica.TimeConfirmation;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.server.security.TlsMarker;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import io.cinnabar.transport.security.PrivateFiles;
import io.cinnabar.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Creates a new cluster: a directory for each replica, to be moved to its machine, and the clients' settings. */
public final class ClusterFormatter {
    public static final String CONFIGURATION_FILE = "cinnabar.properties";
    public static final String DATA_DIRECTORY = "data";
    public static final String SECURITY_DIRECTORY = "security";

    private ClusterFormatter() {}

    /** Fills the data directory of each new replica, as from a backup. */
    @FunctionalInterface
    public interface InitialState {
        void write(int replicaId, FileSystem dataDirectory) throws IOException;
    }

    /** Creates a cluster with an empty state. */
    public static ClusterConfiguration format(Path directory, List<ReplicaAddress> addresses, boolean forceTls)
            throws IOException {
        return format(directory, addresses, forceTls, null);
    }

    /** Uses TLS if {@code forceTls} or if any address is not on loopback. A null {@code initialState} is empty. */
    public static ClusterConfiguration format(
            Path directory, List<ReplicaAddress> addresses, boolean forceTls, @Nullable InitialState initialState)
            throws IOException {
        return format(directory, addresses, SiteLayout.NONE, forceTls, initialState);
    }

    /** Also gives each replica its site. */
    public static ClusterConfiguration format(
            Path directory,
            List<ReplicaAddress> addresses,
            SiteLayout sites,
            boolean forceTls,
            @Nullable InitialState initialState)
            throws IOException {
        ClusterConfiguration cluster = new ClusterConfiguration(UUID.randomUUID(), addresses);
        sites.requireReplicaCount(addresses.size());
        sites.requireKnownPreferredNames();
        cluster.requireDisjointPorts();
        for (int replicaId : cluster.getReplicaIds().toArray()) {
            requireAbsent(resolveReplicaDirectory(directory, replicaId));
        }
        requireAbsent(directory.resolve(CredentialIssuer.CLIENT_PROPERTIES));

        CredentialIssuer.format(directory, cluster, forceTls, /* isRestored= */ initialState != null);
        for (int replicaId : cluster.getReplicaIds().toArray()) {
            FileSystem dataDirectory = PrivateFiles.openDirectory(
                    resolveReplicaDirectory(directory, replicaId).resolve(DATA_DIRECTORY));
            ReplicaStorage.format(dataDirectory, DirectoryIdentity.of(cluster, replicaId));
            if (SecurityFiles.hasCredentials(CredentialIssuer.resolveSecurityDirectory(directory, replicaId))) {
                TlsMarker.createIfAbsent(dataDirectory);
            }
            if (initialState != null) {
                initialState.write(replicaId, dataDirectory);
                TimeConfirmation.writeFile(dataDirectory, System.currentTimeMillis());
            }
        }
        SiteFile.write(directory, sites);
        // These come last, so that no replica of an interrupted restore can start without its state.
        for (int replicaId : cluster.getReplicaIds().toArray()) {
            writeConfiguration(
                    resolveReplicaDirectory(directory, replicaId),
                    cluster,
                    replicaId,
                    SiteFile.formatReplicaSettings(sites, replicaId));
        }
        return cluster;
    }

    public static Path resolveReplicaDirectory(Path clusterDirectory, int replicaId) {
        return clusterDirectory.resolve("replica-" + replicaId);
    }

    static void requireAbsent(Path path) {
        if (Files.exists(path)) {
            throw new IllegalArgumentException("path=%s exists and will not be overwritten".formatted(path));
        }
    }

    static void writeConfiguration(
            Path replicaDirectory, ClusterConfiguration cluster, int replicaId, String extraLines) throws IOException {

        PrivateFiles.writeFile(
                replicaDirectory.resolve(CONFIGURATION_FILE),
                """
                # Every option of `cinnabar start` can be set here, without its leading dashes.
                cluster-id=%s
                replica-id=%s
                replicas=%s
                """.formatted(cluster.clusterId(), replicaId, cluster.formatReplicas()) + extraLines);
    }
}
