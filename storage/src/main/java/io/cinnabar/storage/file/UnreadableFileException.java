package io.cinnabar.storage.file;

import java.util.function.IntSupplier;

/**
 * A read that has failed twice with an I/O error. The data may be intact, and the error may affect all replicas at
 * once, so it justifies neither deleting data nor a durable mark.
 */
public final class UnreadableFileException extends DamagedFileException {
    private static final long serialVersionUID = 1;

    private UnreadableFileException(String path, long offset, StorageException cause) {
        super("file=%s is unreadable at offset=%d: %s".formatted(path, offset, cause.getMessage()), path, offset);
        initCause(cause);
    }

    /** Returns the result of {@code read}, which is repeated once if it fails, and must start over each time. */
    public static int readWithRetry(FileHandle file, long offset, IntSupplier read) {
        try {
            return read.getAsInt();
        } catch (StorageException _) {
            try {
                return read.getAsInt();
            } catch (StorageException e) {
                throw new UnreadableFileException(file.getPath(), offset, e);
            }
        }
    }
}
