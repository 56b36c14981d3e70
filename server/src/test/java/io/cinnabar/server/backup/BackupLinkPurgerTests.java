package io.cinnabar.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLinkPurgerTests {
    @Test
    void removesLinksOnlyWhenNoBackupHoldsTheLock(@TempDir Path directory) throws IOException {
        Path links = Files.createDirectory(directory.resolve("backup-links"));
        Path link = Files.createFile(links.resolve("checkpoint-1.data"));
        BackupLinkPurger purger = new BackupLinkPurger(directory, Runnable::run);
        try (FileSystem.DirectoryLock _ = new DiskFileSystem(links).lock("lock")) {
            purger.onFilesPurged();
            assertThat(link).exists();
        }

        purger.onFilesPurged();

        assertThat(link).doesNotExist();
    }
}
