package io.cinnabar.storage.file;

/** A failed file operation or an unusable data directory. The message names the file or directory. */
public class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
