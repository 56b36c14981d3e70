package io.cinnabar.storage.file;

import java.nio.file.Path;

/** Another process holds the lock of a data directory. */
public final class DirectoryLockedException extends StorageException {
    private static final long serialVersionUID = 1;

    DirectoryLockedException(Path directory) {
        this(directory, "");
    }

    DirectoryLockedException(Path directory, String messageSuffix) {
        super("directory=%s is locked by another process%s".formatted(directory, messageSuffix));
    }
}
