package io.cinnabar.cli.server;

import com.sun.security.auth.module.UnixSystem;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Locked, read-only views of the data of several stopped replicas of one cluster. */
final class DataDirectories implements AutoCloseable {
    static final String DESCRIPTION = "A stopped replica's directory, or its data directory, or a copy of either.";

    private final List<ReadOnlyFileSystem> views = new ArrayList<>();
    private final List<Path> paths = new ArrayList<>();
    private final Map<Path, DirectoryIdentity> identitiesByPath = new LinkedHashMap<>();
    private boolean isUnauthenticated = true;

    DataDirectories(List<Path> arguments) throws IOException {
        try {
            for (Path argument : arguments) {
                addArgument(argument);
            }
            if (identitiesByPath.isEmpty()) {
                throw new IOException("none of directories=%s has the file %s, or an intact file identity"
                        .formatted(arguments, ClusterFormatter.CONFIGURATION_FILE));
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    List<FileSystem> getViews() {
        return List.copyOf(views);
    }

    List<Path> getPaths() {
        return List.copyOf(paths);
    }

    DirectoryIdentity getIdentity(Path path) throws IOException {
        DirectoryIdentity identity = identitiesByPath.get(path);
        if (identity == null) {
            throw new IOException(
                    "directory=%s has no intact file identity; name its replica's directory".formatted(path));
        }
        return identity;
    }

    /** The replica could not open the private files that another user, such as root, would write. */
    static void requireOwner(Path directory) throws IOException {
        int ownerId = (Integer) Files.getAttribute(directory, "unix:uid");
        if (new UnixSystem().getUid() == 0 && ownerId != 0) {
            throw new IOException("run this command as user=%s, who owns directory=%s"
                    .formatted(Files.getOwner(directory).getName(), directory));
        }
    }

    UUID getClusterId() {
        return identitiesByPath.values().iterator().next().clusterId();
    }

    /** Returns whether all settings show that the cluster had neither TLS nor tokens. A data directory alone does not. */
    boolean isUnauthenticated() {
        return isUnauthenticated;
    }

    @Override
    public void close() {
        views.forEach(ReadOnlyFileSystem::close);
    }

    private void addArgument(Path argument) throws IOException {
        if (Files.exists(argument.resolve(ClusterFormatter.CONFIGURATION_FILE))) {
            ReplicaOptions replica = new ReplicaOptions();
            new CommandLine(replica)
                    .setDefaultValueProvider(new ConfigurationDefaults())
                    .parseArgs(argument.toAbsolutePath().toString());
            isUnauthenticated &= replica.isUnauthenticated();
            // A reader's configuration has no replica id, so only its data directory identifies it.
            addDirectory(
                    replica.resolveDataDirectory().toRealPath(),
                    replica.replicaId == 0 ? null : DirectoryIdentity.of(replica.getCluster(), replica.replicaId));
        } else {
            isUnauthenticated = false;
            addDirectory(argument.toRealPath(), null);
        }
    }

    private void addDirectory(Path path, @Nullable DirectoryIdentity configuredIdentity) throws IOException {
        if (paths.contains(path)) {
            throw new IOException("directory=%s is given twice".formatted(path));
        }
        ReadOnlyFileSystem view = ReadOnlyFileSystem.openLocked(path);
        paths.add(path);
        views.add(view);
        // A mistyped path must not pass as a disk that has lost everything.
        if (view.listFiles().stream().noneMatch(name -> name.matches("log-\\d+|checkpoint[.-].+"))) {
            throw new IOException(
                    "directory=%s has neither a log nor a checkpoint; omit it if its disk is lost".formatted(path));
        }
        DirectoryIdentity storedIdentity = DataDirectory.readIdentity(view);
        DirectoryIdentity identity = storedIdentity == null ? configuredIdentity : storedIdentity;
        if (identity != null) {
            identitiesByPath.put(path, identity);
            if (!identity.clusterId().equals(getClusterId())) {
                throw new IOException("directory=%s belongs to clusterId=%s, but the previous ones to clusterId=%s"
                        .formatted(path, identity.clusterId(), getClusterId()));
            }
        }
    }
}
