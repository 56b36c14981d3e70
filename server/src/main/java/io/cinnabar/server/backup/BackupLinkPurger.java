package io.cinnabar.server.backup;

import io.cinnabar.server.replica.ReplicaObserver;
import io.cinnabar.storage.file.StorageException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Completes each purge: the hard links of a killed backup would keep the old checkpoint, with its erased details. */
public record BackupLinkPurger(Path dataDirectory, Executor background) implements ReplicaObserver {
    @Override
    public void onFilesPurged() {
        background.execute(() -> {
            try {
                LinkedCheckpoint.removeAbandonedLinks(dataDirectory);
            } catch (StorageException e) {
                LoggerFactory.getLogger(BackupLinkPurger.class)
                        .warn("the purge skips a backup's links: {}", e.getMessage());
            }
        });
    }
}
