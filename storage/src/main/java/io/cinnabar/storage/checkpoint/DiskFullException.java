package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.StorageException;

/** A write to a data file was refused, because it would take the space that is reserved for the log. */
public final class DiskFullException extends StorageException {
    private static final long serialVersionUID = 1;

    DiskFullException(String path, long reservedBytes) {
        super("No space for file=%s beside reservedBytes=%d".formatted(path, reservedBytes));
    }
}
