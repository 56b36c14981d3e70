package io.cinnabar.replica.storage;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Empties a data directory that has files of an abandoned history. Its methods block. */
public final class AbandonedData {
    /** Starts the name of a subdirectory with such files, which {@code salvage} can read. */
    public static final String DIRECTORY_PREFIX = "abandoned-";

    /** An empty file, present from the decision until no other file of that history remains. */
    public static final String MARKER_NAME = "abandoned.pending";

    private static final Logger LOGGER = LoggerFactory.getLogger(AbandonedData.class);

    private AbandonedData() {}

    /** Durably makes the next start move the files to a subdirectory. The caller holds the directory's lock. */
    public static void createMarker(FileSystem fileSystem) {
        fileSystem.create(MARKER_NAME).close();
        fileSystem.syncDirectory();
    }

    /** Moves the files of a directory that is not open, if it has the marker. */
    static void moveMarkedFiles(FileSystem fileSystem) {
        if (!fileSystem.exists(MARKER_NAME)) {
            return;
        }
        // An interrupted move continues in the same subdirectory.
        String directoryName = DIRECTORY_PREFIX
                + TimeUnit.NANOSECONDS.toMillis(
                        fileSystem.getIdentity(MARKER_NAME).changeTimeNanos());
        LOGGER.warn(
                "moving the data of an abandoned history to directory={}, until the next purge",
                fileSystem.getPath(directoryName));
        removeFiles(fileSystem, MARKER_NAME, name -> fileSystem.moveToSubdirectory(name, directoryName));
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
