package io.cinnabar.verification.faults.injection;

import io.cinnabar.localcluster.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** How an old copy of a data directory comes back. */
public enum RestoreMethod {
    REPLACING_DIRECTORY {
        @Override
        void restoreDirectory(Path copy, Path dataDirectory) {
            Directories.clear(dataDirectory);
            Directories.copy(copy, dataDirectory);
        }
    },

    /** Like {@code rsync --inplace --delete}: a file that exists keeps its inode and birth time. */
    OVERWRITING_FILES {
        @Override
        void restoreDirectory(Path copy, Path dataDirectory) {
            try (Stream<Path> currentFiles = Files.list(dataDirectory);
                    Stream<Path> copiedFiles = Files.list(copy)) {
                for (Path file : currentFiles.toList()) {
                    if (!Files.exists(copy.resolve(file.getFileName()))) {
                        Files.delete(file);
                    }
                }
                for (Path file : copiedFiles.toList()) {
                    try (OutputStream output = Files.newOutputStream(dataDirectory.resolve(file.getFileName()))) {
                        Files.copy(file, output);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    abstract void restoreDirectory(Path copy, Path dataDirectory);
}
