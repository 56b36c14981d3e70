package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cinnabar.storage.file.FileSystem.DirectoryLock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class GuardedFileSystemTests {
    private final Path directory;
    private final FileSystem fileSystem;
    private final DirectoryLock lock;
    private final byte[] content = new byte[2 * FileSystem.BACKGROUND_WRITE_BYTES + 7];

    GuardedFileSystemTests(@TempDir Path parent) throws IOException {
        new SplittableRandom(1).nextBytes(content);
        directory = Files.createDirectory(parent.resolve("data"));
        Files.write(directory.resolve("unread"), content);
        Files.write(directory.resolve("foreign"), content);
        fileSystem = new GuardedFileSystem(new DiskFileSystem(directory), RuntimeDirectory.DEFAULT, "unread"::equals);
        lock = fileSystem.lock("lock");
    }

    @AfterEach
    void unlockDirectory() {
        lock.close();
    }

    @Test
    void directoryStaysLockedWithoutItsLockFile() throws IOException {
        Files.delete(directory.resolve("lock"));
        // This process knows its locks by path, and another process does not.
        Path movedDirectory = Files.move(directory, directory.resolveSibling("moved"));

        assertThatThrownBy(() -> new DiskFileSystem(movedDirectory).lock("lock"))
                .hasMessageContaining("is locked by another process");
        assertThat(movedDirectory.resolve("lock")).doesNotExist();
    }

    @Test
    void lockingCompletesAnInterruptedDeletion(@TempDir Path otherDirectory) throws IOException {
        Path leftover = Files.write(otherDirectory.resolve("unused.tmp"), content);

        try (DirectoryLock _ = new GuardedFileSystem(
                        new DiskFileSystem(otherDirectory), RuntimeDirectory.DEFAULT, _ -> false)
                .lock("lock")) {
            assertThat(leftover).doesNotExist();
        }
    }

    @Test
    void metadataIsNotWrittenToAnotherDirectoryAtThePath() throws IOException {
        fileSystem.create("metadata-1").close();
        Files.move(directory, directory.resolveSibling("moved"));
        assertThatThrownBy(() -> fileSystem.create("metadata-2")).hasMessageContaining("was moved");

        Files.createDirectory(directory);

        assertThatThrownBy(() -> fileSystem.create("metadata-2")).hasMessageContaining("was moved");
        assertThatThrownBy(() -> fileSystem.restoreLostFiles(_ -> true)).hasMessageContaining("was moved");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void deletedAndReplacedFilesAreWrittenAgain() throws IOException {
        fileSystem.replaceFile("closed", content);
        Files.delete(directory.resolve("unread"));
        Files.move(directory.resolve("foreign"), directory.resolve("closed"), StandardCopyOption.REPLACE_EXISTING);
        Files.write(directory.resolve("closed"), new byte[1]);

        assertThat(fileSystem.restoreLostFiles(_ -> true)).isEqualTo(2);

        assertThat(fileSystem.listFiles()).containsExactly("closed", "lock", "unread");
        assertThat(directory.resolve("closed")).hasBinaryContent(content);
        assertThat(directory.resolve("unread")).hasBinaryContent(content);
    }

    @Test
    void deletionBetweenTheStepsOfAMetadataWriteFailsNoStep() throws IOException {
        fileSystem.replaceFile("metadata", content);
        Files.delete(directory.resolve("metadata"));

        assertThat(fileSystem.getIdentity("metadata")).isEqualTo(new DiskFileSystem(directory).getIdentity("metadata"));
        assertThat(directory.resolve("metadata")).hasBinaryContent(content);
    }

    /** A rename takes the monitor between its check of the file and the system call. */
    @Test
    @Timeout(60)
    void renameIsRepeatedIfItsFileIsDeletedAfterTheCheck() throws Exception {
        fileSystem.replaceFile("first", content);
        FutureTask<Void> renaming = new FutureTask<>(() -> fileSystem.rename("first", "second"), null);
        Thread thread = new Thread(renaming);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        synchronized (fileSystem) {
            thread.start();
            while (threads.getThreadInfo(thread.threadId()).getLockOwnerId()
                    != Thread.currentThread().threadId()) {
                Thread.sleep(1);
            }
            Files.delete(directory.resolve("first"));
        }
        renaming.get();

        assertThat(directory.resolve("second")).hasBinaryContent(content);
        assertThat(directory.resolve("first")).doesNotExist();
    }

    @Test
    void ownDeletionsAndRenamesAreNotUndone() throws IOException {
        fileSystem.replaceFile("first", content);
        Files.delete(directory.resolve("first"));
        fileSystem.rename("first", "second");
        fileSystem.deleteUnused("unread");
        fileSystem.restoreLostFiles(_ -> true);

        assertThat(fileSystem.listFiles()).containsExactly("foreign", "lock", "second");
        assertThat(directory.resolve("second")).hasBinaryContent(content);
    }

    @Test
    void noWriteIsLostWhileItsFileIsRestored() throws IOException {
        try (FileHandle file = fileSystem.create("log")) {
            CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
                for (int offset = 0; offset < content.length; offset += 100) {
                    file.write(offset, content, offset, Math.min(100, content.length - offset));
                }
            });
            do {
                Files.delete(directory.resolve("log"));
                fileSystem.restoreLostFiles(_ -> true);
            } while (!writing.isDone());
            writing.join();
        }
        assertThat(directory.resolve("log")).hasBinaryContent(content);
    }
}
