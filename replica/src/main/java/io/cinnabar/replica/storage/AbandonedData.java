package io.cinnabar.replica.storage;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import java.util.Set;
import java.util.function.Consumer;

/** Empties a data directory whose history the cluster has abandoned. Its methods block. */
public final class AbandonedData {
    /** An empty file, present from a voter's decision until no other file of its history remains. */
    public static final String MARKER_NAME = "abandoned.pending";

    private AbandonedData() {}

    /** Durably records the decision of a running voter. */
    public static void createMarker(FileSystem fileSystem) {
        fileSystem.create(MARKER_NAME).close();
        fileSystem.syncDirectory();
    }

    /**
     * Passes each data file of a directory that is not open to {@code remover}, and then deletes {@code markerName}. A start
     * that finds that file repeats the call, so it never opens a part of the data.
     */
    public static void removeFiles(FileSystem fileSystem, String markerName, Consumer<String> remover) {
        try (FileSystem.DirectoryLock _ = fileSystem.lock(DataDirectory.LOCK_NAME)) {
            if (!fileSystem.exists(markerName)) {
                return;
            }
            Set<String> keptNames = Set.of(markerName, DataDirectory.LOCK_NAME, DataDirectory.TLS_MARKER_NAME);
            // With the setting data-directory=. the configuration is among the files.
            fileSystem.listFiles().stream()
                    .filter(name -> !keptNames.contains(name) && !name.endsWith(".properties"))
                    .forEach(remover);
            fileSystem.syncDirectory();
            fileSystem.delete(markerName);
            fileSystem.syncDirectory();
        }
    }
}
