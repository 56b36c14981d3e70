package io.cinnabar.cli.server;

import io.cinnabar.cli.support.UuidConverter;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.security.TlsMarker;
import io.cinnabar.transport.security.FormerTokensMarker;
import io.cinnabar.transport.security.SecurityFiles;
import io.cinnabar.transport.security.ServerSecurity;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Identifies one replica and its files. {@link ConfigurationDefaults} supplies what no flag sets. */
final class ReplicaOptions {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The replica's directory, which format created.")
    Path directory;

    @Option(names = "--cluster-id", converter = UuidConverter.class, description = "The cluster's id.")
    @Nullable
    UUID clusterId;

    @Option(names = "--replica-id", description = "This replica's position in --replicas, from 1, or its ID there.")
    int replicaId;

    @Option(
            names = "--replicas",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "All replicas' addresses: - for a removed one, and ID=HOST:PORT for an added one.")
    List<String> addresses = List.of();

    @Option(names = "--data-directory", description = "The log and checkpoint, relative to DIRECTORY.")
    Path dataDirectory = Path.of(ClusterFormatter.DATA_DIRECTORY);

    ClusterConfiguration getCluster() {
        if (clusterId == null) {
            throw new IllegalArgumentException("cluster-id is set neither by a flag nor in " + directory);
        }
        return ClusterConfiguration.parse(clusterId, addresses);
    }

    /** Returns whether the cluster is known to have had neither TLS nor tokens. */
    boolean isUnauthenticated() {
        return !SecurityFiles.hasCredentials(resolveSecurityDirectory())
                && !FormerTokensMarker.isPresent(resolveSecurityDirectory())
                && !TlsMarker.isPresent(resolveDataDirectory())
                && getCluster().addresses().stream().map(ReplicaAddress::host).allMatch(ServerSecurity::isLoopback);
    }

    Path resolveSecurityDirectory() {
        return directory.resolve(ClusterFormatter.SECURITY_DIRECTORY);
    }

    Path resolveDataDirectory() {
        // An unset variable in a template leaves an empty value, which would abandon the data in the default directory.
        String value = dataDirectory.toString();
        if (value.isEmpty() || !value.equals(value.strip())) {
            throw new IllegalArgumentException(
                    "data-directory='%s' is empty or has surrounding whitespace; '.' selects directory=%s itself"
                            .formatted(value, directory));
        }
        return directory.resolve(dataDirectory);
    }
}
