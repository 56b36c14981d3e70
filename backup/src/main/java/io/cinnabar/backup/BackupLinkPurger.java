package io.cinnabar.backup;

import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Completes each purge: a killed backup of release 0.1 left hard links to a checkpoint, with its erased details. */
public record BackupLinkPurger(Path dataDirectory, Executor background) implements ReplicaObserver {
    @Override
    public void onFilesPurged() {
        background.execute(this::removeLinks);
    }

    private void removeLinks() {
        Path directory = dataDirectory.resolve("backup-links");
        if (!Files.isDirectory(directory)) {
            return;
        }
        try {
            FileSystem links = new DiskFileSystem(directory);
            links.listFiles().forEach(links::delete);
            Files.delete(directory);
        } catch (StorageException | IOException e) {
            LoggerFactory.getLogger(BackupLinkPurger.class)
                    .warn("delete directory={}, which may hold erased details: {}", directory, e.getMessage());
        }
    }
}
