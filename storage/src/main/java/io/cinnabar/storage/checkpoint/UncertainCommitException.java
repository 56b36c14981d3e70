package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.StorageException;

/**
 * An I/O error while a manifest was being replaced, after which the disk may hold either one. It must stop the process,
 * so it is not a {@link StorageException}, which writers of checkpoints survive.
 */
public final class UncertainCommitException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    UncertainCommitException(String path, StorageException cause) {
        super("the content of file=" + path + " is uncertain", cause);
    }
}
