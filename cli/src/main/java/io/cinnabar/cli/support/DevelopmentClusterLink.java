package io.cinnabar.cli.support;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A file in the user's state directory by which commands find the cluster of the latest {@code cinnabar dev}. */
public final class DevelopmentClusterLink {
    private DevelopmentClusterLink() {}

    /** The link is never deleted: it dangles once a temporary cluster is gone, and the next cluster replaces it. */
    public static void create(Path clientFile) throws IOException {
        Path link = resolveLink();
        Files.createDirectories(link.getParent());
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, clientFile.toAbsolutePath());
    }

    static Optional<Path> findClientFile() throws IOException {
        Path link = resolveLink();
        return Files.exists(link) ? Optional.of(link.toRealPath()) : Optional.empty();
    }

    private static Path resolveLink() {
        String stateHome = System.getenv("XDG_STATE_HOME");
        Path directory = stateHome == null || stateHome.isEmpty()
                ? Path.of(requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home")), ".local", "state")
                : Path.of(stateHome);
        return directory.resolve("cinnabar").resolve("dev-client.properties");
    }
}
