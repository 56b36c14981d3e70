package io.cinnabar.server.runtime;

import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subdirectories of a data directory, which no replica reads: the data of abandoned histories, and the hard links that a
 * killed backup of release 0.1 left. They hold erased details, so each purge deletes them.
 */
public record ObsoleteDirectories(Path dataDirectory, Executor background) implements ReplicaObserver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObsoleteDirectories.class);
    private static final String ABANDONED_PREFIX = "abandoned-";

    /** Moves data that is marked as abandoned to a subdirectory, which {@code salvage} can read. It blocks. */
    public void moveAbandonedData() throws IOException {
        Path marker = dataDirectory.resolve(AbandonedData.MARKER_NAME);
        if (!Files.exists(marker)) {
            return;
        }
        // An interrupted move continues in the same subdirectory.
        Path target = dataDirectory.resolve(
                ABANDONED_PREFIX + Files.getLastModifiedTime(marker).toMillis());
        LOGGER.warn("moving the data of an abandoned history to directory={}, until the next purge", target);
        AbandonedData.removeFiles(new DiskFileSystem(dataDirectory), AbandonedData.MARKER_NAME, name -> {
            try {
                Files.move(
                        dataDirectory.resolve(name),
                        Files.createDirectories(target).resolve(name),
                        StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void onFilesPurged() {
        background.execute(this::deleteDirectories);
    }

    private void deleteDirectories() {
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(dataDirectory, "{backup-links," + ABANDONED_PREFIX + "[0-9]*}")) {
            for (Path directory : directories) {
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
