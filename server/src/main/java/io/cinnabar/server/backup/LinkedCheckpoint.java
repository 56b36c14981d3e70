package io.cinnabar.server.backup;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The stored checkpoint of a replica that may be running. Its files never change, so hard links keep them for as long
 * as a backup takes, at no cost to the replica's memory or latency.
 */
final class LinkedCheckpoint implements AutoCloseable {
    private static final String LINK_DIRECTORY = "backup-links";
    private static final String LOCK_NAME = "lock";
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final Path dataDirectory;
    private final FileSystem links;
    private final FileSystem.DirectoryLock lock;
    private final CheckpointStore store;
    private final Checkpoint checkpoint;

    private LinkedCheckpoint(Path dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory;
        links = new DiskFileSystem(dataDirectory.resolve(LINK_DIRECTORY));
        lock = links.lock(LOCK_NAME);
        try {
            store = openStore();
        } catch (IOException | RuntimeException e) {
            removeLinks(links);
            lock.close();
            throw e;
        }
        checkpoint = store.acquire();
    }

    static LinkedCheckpoint open(Path dataDirectory) throws IOException {
        if (!Files.exists(dataDirectory.resolve(CheckpointStore.MANIFEST_NAME))) {
            throw new NoSuchFileException(dataDirectory.toString(), null, "the data directory has no checkpoint");
        }
        return new LinkedCheckpoint(dataDirectory);
    }

    /** Removes the links of a backup that was killed, with blocking I/O. A running backup holds the lock and keeps its own. */
    static void removeAbandonedLinks(Path dataDirectory) {
        Path directory = dataDirectory.resolve(LINK_DIRECTORY);
        if (Files.isDirectory(directory)) {
            FileSystem abandoned = new DiskFileSystem(directory);
            try (FileSystem.DirectoryLock _ = abandoned.lock(LOCK_NAME)) {
                removeLinks(abandoned);
            }
        }
    }

    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    @Override
    public void close() {
        checkpoint.close();
        store.close();
        removeLinks(links);
        lock.close();
    }

    private CheckpointStore openStore() throws IOException {
        for (int attempt = 1; ; attempt++) {
            removeLinks(links);
            linkFile(CheckpointStore.MANIFEST_NAME);
            for (String name : new DiskFileSystem(dataDirectory).listFiles()) {
                if (CheckpointStore.isDataFile(name)) {
                    linkDataFile(name);
                }
            }
            CheckpointStore linkedStore = CheckpointStore.open(links, StoreSettings.DEFAULT, Runnable::run);
            DamagedFileException damage = linkedStore.getDamage();
            if (damage == null) {
                return linkedStore;
            }
            linkedStore.close();
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw damage;
            }
        }
    }

    private void linkDataFile(String name) throws IOException {
        try {
            linkFile(name);
        } catch (NoSuchFileException deleted) {
            // A newer checkpoint has replaced it. If the linked manifest needs it, the attempt fails.
        }
    }

    private void linkFile(String name) throws IOException {
        Files.createLink(dataDirectory.resolve(LINK_DIRECTORY).resolve(name), dataDirectory.resolve(name));
    }

    private static void removeLinks(FileSystem links) {
        links.listFiles().stream().filter(name -> !name.equals(LOCK_NAME)).forEach(links::delete);
    }
}
