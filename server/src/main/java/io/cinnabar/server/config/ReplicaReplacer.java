package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.FormerTokensMarker;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the successor of a lost replica. Its directory has no data, so it recovers from its peers before it votes,
 * and they learn its address and its generation, which fences the lost machine, from its handshake.
 */
public final class ReplicaReplacer {
    private ReplicaReplacer() {}

    /** Creates {@code outputDirectory}, and records {@code address} in the settings in {@code clusterDirectory}. */
    public static void replace(Path clusterDirectory, int replicaId, ReplicaAddress address, Path outputDirectory)
            throws IOException {
        replace(clusterDirectory, replicaId, address, null, outputDirectory);
    }

    /** May also move the replica to another site.
     *
     * @param siteName that of the successor, or null for the site of its predecessor */
    public static void replace(
            Path clusterDirectory,
            int replicaId,
            ReplicaAddress address,
            @Nullable String siteName,
            Path outputDirectory)
            throws IOException {
        ClusterLock.runLocked(
                clusterDirectory,
                () -> createSuccessor(clusterDirectory, replicaId, address, siteName, outputDirectory));
    }

    private static void createSuccessor(
            Path clusterDirectory,
            int replicaId,
            ReplicaAddress address,
            @Nullable String siteName,
            Path outputDirectory)
            throws IOException {
        ClusterConfiguration former = ClusterFile.read(clusterDirectory);
        if (!former.getReplicaIds().contains(replicaId)) {
            throw new IllegalArgumentException(
                    "replicaId=%d is not among replicaIds=%s".formatted(replicaId, former.getReplicaIds()));
        }
        ClusterConfiguration cluster = former.withAddress(replicaId, address);
        cluster.requireDisjointPorts();
        SiteLayout sites =
                SiteFile.read(clusterDirectory, cluster.getReplicaIds().getHighestId());
        if (siteName != null && sites.isEmpty()) {
            throw new IllegalArgumentException("site=%s needs the sites of all replicas in file=%s"
                    .formatted(siteName, clusterDirectory.resolve(SiteFile.NAME)));
        }
        sites = siteName == null ? sites : sites.withSite(replicaId, siteName);
        new CredentialIssuer(clusterDirectory, cluster).requireAuthorityFor(address);
        ClusterFormatter.requireAbsent(outputDirectory);

        writeMachineDirectory(clusterDirectory, cluster, sites, replicaId, outputDirectory);
        SiteFile.write(clusterDirectory, sites);
        // A predecessor keeps its address, or it could take the ports of its successor.
        recordAddresses(clusterDirectory, cluster, ReplicaSet.of(replicaId));
    }

    /** Writes the credentials and the settings of a new machine, which has a new generation and no data. */
    static void writeMachineDirectory(
            Path clusterDirectory, ClusterConfiguration cluster, SiteLayout sites, int replicaId, Path outputDirectory)
            throws IOException {
        CredentialIssuer issuer = new CredentialIssuer(clusterDirectory, cluster);

        String generationLine = Generations.issueNext(clusterDirectory, replicaId);
        if (issuer.hasAuthority()) {
            Path securityDirectory = outputDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY);
            for (Path file : findFiles(issuer.issueCertificate(replicaId), ".*")) {
                PrivateFiles.writeFile(securityDirectory.resolve(file.getFileName()), Files.readString(file));
            }
        }
        if (FormerTokensMarker.isPresent(clusterDirectory)) {
            FormerTokensMarker.create(outputDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY));
        }
        ClusterFormatter.writeConfiguration(
                outputDirectory, cluster, replicaId, generationLine + SiteFile.formatReplicaSettings(sites, replicaId));
    }

    /** Writes the addresses to the cluster's record, and to all settings but those of {@code unchangedIds} and of removed replicas. */
    static void recordAddresses(Path clusterDirectory, ClusterConfiguration cluster, ReplicaSet unchangedIds)
            throws IOException {
        List<String> changedIds = cluster.getReplicaIds().subtract(unchangedIds).stream()
                .mapToObj(String::valueOf)
                .toList();
        ClusterFile.write(clusterDirectory, cluster);
        for (Path file : findFiles(clusterDirectory, "(cinnabar|client(-.+)?)\\.properties")) {
            String content = SettingsFiles.readText(file);
            String fileReplicaId = SettingsFiles.readProperties(file).getProperty("replica-id", "");
            if (content.contains(cluster.clusterId().toString())
                    && (fileReplicaId.isBlank() || changedIds.contains(fileReplicaId.strip()))) {
                content = replaceValue(content, "addresses", cluster.formatAddresses());
                PrivateFiles.writeFile(file.toRealPath(), replaceValue(content, "replicas", cluster.formatReplicas()));
            }
        }
    }

    private static String replaceValue(String content, String key, String value) {
        return content.replaceAll("(?m)^\\h*" + key + "\\h*[=:].*$", Matcher.quoteReplacement(key + "=" + value));
    }

    /** Searches two levels, through symbolic links. {@link Files#find} would fail on a link to its own directory. */
    private static List<Path> findFiles(Path directory, String namePattern) throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Path path : listDirectory(directory)) {
            paths.addAll(Files.isDirectory(path) ? listDirectory(path) : List.of(path));
        }
        paths.removeIf(path ->
                !Files.isRegularFile(path) || !path.getFileName().toString().matches(namePattern));
        return paths;
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
