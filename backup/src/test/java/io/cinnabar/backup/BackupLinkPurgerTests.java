package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLinkPurgerTests {
    @Test
    void removesTheLinksOfAnEarlierRelease(@TempDir Path directory) throws IOException {
        Path links = Files.createDirectory(directory.resolve("backup-links"));
        Files.createFile(links.resolve("checkpoint-1.data"));
        BackupLinkPurger purger = new BackupLinkPurger(directory, Runnable::run);

        purger.onFilesPurged();

        assertThat(links).doesNotExist();
    }
}
