package io.cinnabar.storage.file;

/**
 * A creation, write or rename found no space, no inode, or only reserved space. It may be repeated, and a write may be
 * partly applied. A sync never throws it, because a failed sync may have lost earlier writes.
 */
public final class DiskFullException extends StorageException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
        super(message);
    }

    DiskFullException(String message, Throwable cause) {
        super(message, cause);
    }
}
