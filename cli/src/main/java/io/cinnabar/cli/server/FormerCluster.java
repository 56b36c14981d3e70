package io.cinnabar.cli.server;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ClusterSuccession;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.server.security.ReplicaProbe;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.Predecessors;
import io.cinnabar.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The directory of a cluster whose CA and tokens a restored one keeps, so that HTTP clients accept both. */
record FormerCluster(Path directory) {
    private static final Pattern AUTHORITY_SUBJECT = Pattern.compile("O=([0-9a-f-]{36})");

    /** Refuses the directory unless it has a CA, and is that of {@code clusterId} or of a descendant. */
    void requireCredentials(UUID clusterId) throws IOException {
        if (!CredentialIssuer.open(directory).hasAuthority()
                || !listClusterIds().contains(clusterId)) {
            throw new IllegalArgumentException(
                    "directory=%s does not have the CA of clusterId=%s, or of a cluster that was restored from it"
                            .formatted(directory, clusterId));
        }
    }

    /** Returns the cluster's id and those of its ancestors. Release 0.3 recorded none, but the CA names the first. */
    List<UUID> listClusterIds() throws IOException {
        List<UUID> clusterIds = new ArrayList<>(ClusterSuccession.readAncestors(directory));
        clusterIds.add(ClusterFile.read(directory).clusterId());
        Path file = directory.resolve(SecurityFiles.CA_CERTIFICATE);
        try {
            Matcher subject = AUTHORITY_SUBJECT.matcher(Credential.parseCertificate(SettingsFiles.readText(file))
                    .getSubjectX500Principal()
                    .getName());
            if (subject.find()) {
                clusterIds.add(UUID.fromString(subject.group(1)));
            }
        } catch (GeneralSecurityException invalid) {
            throw new IOException("cannot load file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
        return clusterIds;
    }

    /**
     * Refuses a cluster of which any replica or reader answers, or has data in the directory. The directory does not
     * show which of them are a quorum. Other disks are out of reach.
     */
    void requireErasedDisks() throws IOException {
        List<Path> dataDirectories = new ArrayList<>();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.sorted().toList()) {
                Path dataDirectory = resolveDataDirectory(path);
                if (hasFiles(dataDirectory)) {
                    dataDirectories.add(dataDirectory);
                }
            }
        }
        List<ReplicaAddress> answeringAddresses = new ReplicaProbe(directory).listAnsweringAddresses(listAddresses());
        if (!answeringAddresses.isEmpty() || !dataDirectories.isEmpty()) {
            throw new IllegalStateException(
                    "former replicas still answer at addresses=%s, or have data in directories=%s, and could sell the same seats: stop them and erase their data"
                            .formatted(answeringAddresses, dataDirectories));
        }
    }

    /** Returns a new set with the addresses of the replicas and readers, and of the clusters whose credentials this one kept. */
    Set<ReplicaAddress> listAddresses() throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(directory);
        Set<ReplicaAddress> addresses = new LinkedHashSet<>(cluster.addresses());
        addresses.addAll(ReaderDirectories.listReaders(directory).values());
        addresses.addAll(Predecessors.readAddresses(directory));
        return addresses;
    }

    private static Path resolveDataDirectory(Path replicaDirectory) throws IOException {
        Path file = replicaDirectory.resolve(ClusterFormatter.CONFIGURATION_FILE);
        return replicaDirectory.resolve(
                Files.isRegularFile(file)
                        ? SettingsFiles.readProperties(file)
                                .getProperty("data-directory", ClusterFormatter.DATA_DIRECTORY)
                        : ClusterFormatter.DATA_DIRECTORY);
    }

    private static boolean hasFiles(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            return false;
        }
        try (Stream<Path> files = Files.list(dataDirectory)) {
            return files.anyMatch(
                    file -> Files.isRegularFile(file) && !file.endsWith(ClusterFormatter.CONFIGURATION_FILE));
        }
    }
}
