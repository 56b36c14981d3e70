package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * What restores leave in cluster directories, so that one set of credentials has one current directory.
 *
 * <pre>
 * ancestors      the ids of the clusters whose state or credentials this one has received, one on each line
 * successor.txt  the id and directory of the cluster that has adopted the credentials of this one
 * </pre>
 */
public final class ClusterSuccession {
    private static final String ANCESTORS_NAME = "ancestors";
    private static final String SUCCESSOR_NAME = "successor.txt";

    private ClusterSuccession() {}

    public static List<UUID> readAncestors(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(ANCESTORS_NAME);
        try {
            return Files.notExists(file)
                    ? List.of()
                    : SettingsFiles.readText(file)
                            .lines()
                            .map(String::strip)
                            .filter(line -> !line.isEmpty())
                            .map(UUID::fromString)
                            .toList();
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException("file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
    }

    public static void writeAncestors(Path clusterDirectory, Collection<UUID> clusterIds) throws IOException {
        PrivateFiles.writeFile(
                clusterDirectory.resolve(ANCESTORS_NAME),
                clusterIds.stream().distinct().map(id -> id + "\n").collect(Collectors.joining()));
    }

    public static void writeSuccessor(Path clusterDirectory, Path successorDirectory) throws IOException {
        PrivateFiles.writeFile(
                clusterDirectory.resolve(SUCCESSOR_NAME),
                "clusterId=%s in directory=%s\n"
                        .formatted(
                                ClusterFile.read(successorDirectory).clusterId(), successorDirectory.toAbsolutePath()));
    }

    /** Refuses a directory whose tokens may since have been revoked in another. */
    static void requireNoSuccessor(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(SUCCESSOR_NAME);
        if (!Files.notExists(file)) {
            throw new IllegalStateException(
                    ("the credentials of directory=%s were adopted by %s, which knows the later revocations: use that"
                                    + " directory. Only if that cluster has never run, delete it and file=%s")
                            .formatted(
                                    clusterDirectory,
                                    SettingsFiles.readText(file).strip(),
                                    file));
        }
    }
}
