package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The record of a cluster's id and of all its replicas, in the cluster directory. A client's file is no such record: it
 * may list only some addresses, and it is deleted with its token.
 */
public final class ClusterFile {
    public static final String NAME = "cluster.properties";

    private static final String CLUSTER_ID_KEY = "cluster-id";
    private static final String REPLICAS_KEY = "replicas";

    private ClusterFile() {}

    public static void write(Path clusterDirectory, ClusterConfiguration cluster) throws IOException {
        Path file = clusterDirectory.resolve(NAME);
        PrivateFiles.writeFile(file, """
                # Every replica's address, in the order of the ids, for `cinnabar token`, `certificate` and `replace`.
                cluster-id=%s
                replicas=%s
                """.formatted(cluster.clusterId(), cluster.formatReplicas()));
        PrivateFiles.inheritDirectoryOwner(file);
    }

    public static void writeIfAbsent(Path clusterDirectory, ClusterConfiguration cluster) throws IOException {
        if (Files.notExists(clusterDirectory.resolve(NAME))) {
            write(clusterDirectory, cluster);
        }
    }

    /** Releases before 0.2 wrote no record, so without one it takes the longest list in the directory's settings. */
    public static ClusterConfiguration read(Path clusterDirectory) throws IOException {
        Path record = clusterDirectory.resolve(NAME);
        List<Path> files = Files.notExists(record) ? listSettingsFiles(clusterDirectory) : List.of(record);
        String clusterId = "";
        List<String> addresses = List.of();
        Path source = record;
        for (Path file : files) {
            Properties properties = SettingsFiles.readProperties(file);
            String fileClusterId = properties.getProperty(CLUSTER_ID_KEY, "").strip();
            List<String> fileAddresses = Arrays.stream(properties
                            .getProperty(REPLICAS_KEY, properties.getProperty("addresses", ""))
                            .split(","))
                    .map(String::strip)
                    .filter(address -> !address.isEmpty())
                    .toList();
            // A client may list the addresses in any order, but a replica's order is that of the ids.
            boolean isPreferred = fileAddresses.size() > addresses.size()
                    || (properties.containsKey(REPLICAS_KEY) && fileAddresses.containsAll(addresses));
            if (clusterId.isEmpty() || (clusterId.equalsIgnoreCase(fileClusterId) && isPreferred)) {
                clusterId = fileClusterId;
                addresses = fileAddresses;
                source = file;
            }
        }
        if (clusterId.isEmpty()) {
            throw new IllegalArgumentException(
                    "expected cluster-id and replicas in file=%s, which `cinnabar format` writes".formatted(record));
        }
        try {
            return ClusterConfiguration.parse(UUID.fromString(clusterId), addresses);
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException("file=%s: %s".formatted(source, invalid.getMessage()), invalid);
        }
    }

    /** Lists client.properties first, and the replicas' settings last, since a replaced one keeps its former address. */
    private static List<Path> listSettingsFiles(Path clusterDirectory) throws IOException {
        List<Path> clientFiles = new ArrayList<>();
        List<Path> replicaFiles = new ArrayList<>();
        try (Stream<Path> paths = Files.list(clusterDirectory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                String name = path.getFileName().toString();
                if (name.matches("client(-.+)?\\.properties")) {
                    clientFiles.add(path);
                } else if (name.matches("replica-\\d")) {
                    replicaFiles.add(path.resolve(ClusterFormatter.CONFIGURATION_FILE));
                }
            }
        }
        return Stream.concat(clientFiles.stream(), replicaFiles.stream())
                .filter(Files::isReadable)
                .toList();
    }
}
