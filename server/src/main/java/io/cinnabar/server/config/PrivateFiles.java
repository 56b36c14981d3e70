package io.cinnabar.server.config;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/** Writes settings and credentials. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Replaces {@code file} atomically and durably, with any missing directories, readable by its owner alone. */
    public static void writeFile(Path file, String content) throws IOException {
        try {
            new DiskFileSystem(Objects.requireNonNull(file.toAbsolutePath().getParent()))
                    .replaceFile(file.getFileName().toString(), content.getBytes(StandardCharsets.UTF_8));
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
