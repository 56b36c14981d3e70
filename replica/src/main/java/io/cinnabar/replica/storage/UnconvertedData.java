package io.cinnabar.replica.storage;

import io.cinnabar.engine.EntryFormats;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.ScannedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import java.util.Optional;

/** Recognizes the directories that need {@code cinnabar migrate}. */
public final class UnconvertedData {
    /** An empty file, present until every directory of a migration has the converted checkpoint. */
    public static final String MARKER_NAME = "migration.pending";

    public static final String OLD_MANIFEST_NAME = "checkpoint.manifest";

    private UnconvertedData() {}

    /** Release 0.2 raised a directory's version before it converted the state, so the version alone does not tell. */
    public static boolean isPresent(FileSystem files, DataDirectory directory) {
        return directory.needsConversion()
                || files.exists(MARKER_NAME)
                || hasOldCheckpoint(files)
                || (directory.isOutdated() && hasOnlyOldLog(files));
    }

    static void requireAbsent(FileSystem files, DataDirectory directory) {
        if (isPresent(files, directory)) {
            throw new StorageException(
                    "directory=%s has data of release 0.1: stop all replicas, and convert their directories with `cinnabar migrate`"
                            .formatted(files.getDirectoryPath()));
        }
    }

    public static boolean hasOldCheckpoint(FileSystem files) {
        for (String name : files.listFiles()) {
            if (isOldCheckpointFile(name)) {
                return true;
            }
        }
        return false;
    }

    public static boolean isOldCheckpointFile(String name) {
        return name.equals(OLD_MANIFEST_NAME) || (name.startsWith("checkpoint-") && name.endsWith(".data"));
    }

    public static boolean hasOnlyOldLog(FileSystem files) {
        if (files.exists(CheckpointStore.MANIFEST_NAME)) {
            return false;
        }
        try (ScannedLog log = ScannedLog.scan(files)) {
            return findChangeAfter(log, 0).filter(EntryFormats::needsConversion).isPresent();
        }
    }

    /** Returns the first intact entry after {@code index} that changes the state. */
    public static Optional<LogEntry> findChangeAfter(ScannedLog log, long index) {
        return log.streamRuns()
                .filter(run -> run.getLastIndex() > index)
                .flatMap(run -> run.readEntries().stream())
                .filter(entry -> entry.index() > index && EntryFormats.getVersion(entry) != EntryFormats.NO_VERSION)
                .findFirst();
    }
}
