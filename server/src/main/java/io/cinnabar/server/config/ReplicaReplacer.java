package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.server.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/**
 * Prepares the successor of a lost replica. Its directory has no data, so it recovers from its peers before it votes,
 * and they learn its address and its generation, which fences the lost machine, from its handshake.
 */
public final class ReplicaReplacer {
    /** The key of a successor's generation in its configuration file. */
    private static final String GENERATION_KEY = "generation";

    /** Holds the last generation that was issued from a cluster directory. */
    private static final String GENERATION_FILE = "generation.properties";

    private ReplicaReplacer() {}

    /** Creates {@code outputDirectory}, and records {@code address} in the settings in {@code clusterDirectory}. */
    public static void replace(Path clusterDirectory, int replicaId, ReplicaAddress address, Path outputDirectory)
            throws IOException {
        ClusterConfiguration cluster =
                CredentialIssuer.open(clusterDirectory).getConfiguration().withAddress(replicaId, address);
        CredentialIssuer issuer = new CredentialIssuer(clusterDirectory, cluster);
        if (!issuer.hasAuthority() && !ServerSecurity.isLoopback(address.host())) {
            throw new IllegalArgumentException("address=%s needs a certificate, but directory=%s has no authority/"
                    .formatted(address, clusterDirectory));
        }
        ClusterFormatter.requireAbsent(outputDirectory);

        if (issuer.hasAuthority()) {
            Path securityDirectory = outputDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY);
            for (Path file : findFiles(issuer.issueCertificate(replicaId), ".*")) {
                PrivateFiles.writeFile(securityDirectory.resolve(file.getFileName()), Files.readString(file));
            }
        }
        ClusterFormatter.writeConfiguration(outputDirectory, cluster, replicaId, issueGeneration(clusterDirectory));
        for (Path file : findFiles(clusterDirectory, "(cinnabar|client(-.+)?)\\.properties")) {
            String content = SettingsFiles.readText(file);
            // A predecessor keeps its address, or it could take the ports of its successor.
            String fileReplicaId = SettingsFiles.readProperties(file).getProperty("replica-id", "");
            if (content.contains(cluster.clusterId().toString())
                    && !fileReplicaId.strip().equals(String.valueOf(replicaId))) {
                String addresses = Matcher.quoteReplacement(cluster.formatAddresses());
                PrivateFiles.writeFile(
                        file, content.replaceAll("(?m)^\\h*(addresses|replicas)\\h*[=:].*$", "$1=" + addresses));
            }
        }
    }

    /** Returns the generation of the machine whose directory this is. */
    public static long readGeneration(Path replicaDirectory) throws IOException {
        return readGenerationFile(replicaDirectory.resolve(ClusterFormatter.CONFIGURATION_FILE));
    }

    /**
     * Returns the configuration line of a new generation. The clock orders those from different copies of the cluster
     * directory, and the file orders those from one copy even if the clock is set back.
     */
    private static String issueGeneration(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(GENERATION_FILE);
        long lastGeneration = Files.exists(file) ? readGenerationFile(file) : 0;
        String line = "%s=%s\n".formatted(GENERATION_KEY, Math.max(lastGeneration + 1, System.currentTimeMillis()));
        PrivateFiles.writeFile(file, line);
        return line;
    }

    private static long readGenerationFile(Path file) throws IOException {
        return Long.parseLong(SettingsFiles.readProperties(file)
                .getProperty(GENERATION_KEY, "0")
                .strip());
    }

    private static List<Path> findFiles(Path directory, String namePattern) throws IOException {
        try (Stream<Path> files = Files.find(
                directory,
                2,
                (path, attributes) -> attributes.isRegularFile()
                        && path.getFileName().toString().matches(namePattern))) {
            return files.toList();
        }
    }
}
