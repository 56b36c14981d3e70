package io.cinnabar.storage.log;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives a stopped directory the log that belongs to an installed checkpoint. */
public final class LogReset {
    private LogReset() {}

    /** Durably makes the log an empty one after {@code point}, which also shows a start that a checkpoint must exist. */
    public static void resetLog(FileSystem files, LogPoint point) {
        AtomicBoolean isSynced = new AtomicBoolean();
        try (Log opened = Log.open(files, LogSettings.DEFAULT, point).log()) {
            opened.reset(1, point.index(), point.term());
            opened.start(Runnable::run, Runnable::run, _ -> isSynced.set(true));
        }
        if (!isSynced.get()) {
            throw new StorageException(
                    "directory=%s has no space for a new log file".formatted(files.getDirectoryPath()));
        }
    }
}
