package io.cinnabar.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The file of a backup in progress, readable only by its owner. It holds personal data, so it must not outlive its
 * process for long. A lock tells it from the file of a process that was killed.
 */
record PartialFile(Path path, FileChannel channel) implements AutoCloseable {
    private static final String SUFFIX = ".cinnabar.partial";
    private static final int MAX_ATTEMPT_COUNT = 10;

    /** Creates an empty file with a new name. */
    interface Factory {
        Path createFile() throws IOException;
    }

    static PartialFile create(Path directory, String backupName) throws IOException {
        return create(() -> Files.createTempFile(directory, backupName + ".", SUFFIX));
    }

    /** Until a new file is locked, another backup takes it for abandoned, and may delete it. */
    static PartialFile create(Factory factory) throws IOException {
        for (int attempt = 1; ; attempt++) {
            Path path = factory.createFile();
            path.toFile().deleteOnExit();
            try {
                return lockFile(path);
            } catch (NoSuchFileException e) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static PartialFile lockFile(Path path) throws IOException {
        PartialFile file = new PartialFile(path, FileChannel.open(path, StandardOpenOption.WRITE));
        try {
            file.channel().lock();
            if (!Files.exists(path)) {
                throw new NoSuchFileException(path.toString());
            }
        } catch (IOException e) {
            file.close();
            throw e;
        }
        return file;
    }

    /** Covers every backup name, because that usually contains a date. */
    static void deleteAbandonedFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path path : paths) {
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    if (channel.tryLock() != null) {
                        Files.delete(path);
                    }
                } catch (OverlappingFileLockException | NoSuchFileException | AccessDeniedException e) {
                    // This process is writing the file, its backup has just ended, or it is another user's.
                }
            }
        }
    }

    /** Deletes the file, unless it has been renamed. */
    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(path);
        }
    }
}
