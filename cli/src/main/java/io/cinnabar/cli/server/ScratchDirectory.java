package io.cinnabar.cli.server;

import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A temporary directory for a training cluster or a restore. It is locked while in use, so the next one deletes what a kill has left. */
final class ScratchDirectory implements AutoCloseable {
    private static final String PREFIX = "cinnabar-scratch-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,9})-\\d+");

    private static final String LOCK_NAME = "scratch.lock";

    private final Path path;
    private final FileSystem.DirectoryLock lock;

    ScratchDirectory(Path parent) throws IOException {
        path = Files.createTempDirectory(
                parent, PREFIX + ProcessHandle.current().pid() + "-");
        lock = new DiskFileSystem(path).lock(LOCK_NAME);
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
            for (Path sibling : siblings) {
                if (isAbandoned(sibling)) {
                    LocalCluster.deleteCluster(sibling);
                }
            }
        }
    }

    Path getPath() {
        return path;
    }

    @Override
    public void close() {
        try (lock) {
            LocalCluster.deleteCluster(path);
        }
    }

    private boolean isAbandoned(Path directory) throws IOException {
        Matcher name = NAME.matcher(directory.getFileName().toString());
        try {
            if (!name.matches()
                    || !Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
                    || !Files.getOwner(directory).equals(Files.getOwner(path))) {
                return false;
            }
            if (Files.notExists(directory.resolve(LOCK_NAME))) {
                // It is being created, or is that of release 0.3.
                return ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty();
            }
            new DiskFileSystem(directory).lock(LOCK_NAME).close();
            return true;
        } catch (NoSuchFileException | StorageException _) {
            return false; // Its process holds the lock, or is deleting it.
        }
    }
}
