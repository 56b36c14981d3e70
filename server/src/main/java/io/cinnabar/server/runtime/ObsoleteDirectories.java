package io.cinnabar.server.runtime;

import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.ReplicaRegistry.WarningSource;
import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subdirectories of a data directory, which no replica reads: the data of abandoned histories, and the hard links that a
 * killed backup of release 0.1 left. They hold erased details, so each purge deletes them.
 */
public record ObsoleteDirectories(Path dataDirectory, Executor background) implements ReplicaObserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObsoleteDirectories.class);
    private static final String ABANDONED_GLOB = AbandonedData.DIRECTORY_PREFIX + "[0-9]*";

    /** Returns a warning on the abandoned data that is present now, for as long as it remains. It blocks. */
    public WarningSource createWarningSource() throws IOException {
        List<Path> abandoned = listDirectories(ABANDONED_GLOB);
        return () -> abandoned.stream()
                .filter(Files::exists)
                .findFirst()
                .map(("It has moved the data of an abandoned history to directory=%s, which the next purge deletes."
                        + " Copy it if its sales are needed, and delete it.")::formatted)
                .orElse(null);
    }

    private List<Path> listDirectories(String glob) throws IOException {
        List<Path> directories = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(dataDirectory, glob)) {
            paths.forEach(directories::add);
        }
        return directories;
    }

    @Override
    public void onFilesPurged() {
        background.execute(this::deleteDirectories);
    }

    private void deleteDirectories() {
        try {
            for (Path directory : listDirectories("{backup-links," + ABANDONED_GLOB + "}")) {
                FileSystem files = new DiskFileSystem(directory);
                files.listFiles().forEach(files::delete);
                Files.delete(directory);
            }
        } catch (StorageException | IOException e) {
            LOGGER.warn(
                    "delete the subdirectories of directory={}, which may hold erased details: {}",
                    dataDirectory,
                    e.getMessage());
        }
    }
}
