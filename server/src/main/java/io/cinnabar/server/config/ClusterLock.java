package io.cinnabar.server.config;

import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Serializes the commands that change a cluster directory, each of which rewrites files from what it has read. */
public final class ClusterLock {
    private static final String FILE_NAME = "cluster.lock";

    private ClusterLock() {}

    /** Reads and writes files of the cluster directory. */
    @FunctionalInterface
    public interface Change {
        void apply() throws IOException;
    }

    /** Waits for other processes, and as a file lock belongs to a whole process, for other threads. Not reentrant. Refuses a directory that has a successor. */
    public static synchronized void runLocked(Path clusterDirectory, Change change) throws IOException {
        // Leaves no lock file in a directory that is not a cluster's.
        ClusterFile.read(clusterDirectory);
        Path file = clusterDirectory.resolve(FILE_NAME);
        try (FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            PrivateFiles.inheritDirectoryOwner(file);
            channel.lock();
            ClusterSuccession.requireNoSuccessor(clusterDirectory);
            change.apply();
        }
    }
}
