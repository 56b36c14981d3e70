package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.storage.file.DiskFileSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObsoleteDirectoriesTests {
    @Test
    void removesTheLinksOfAnEarlierRelease(@TempDir Path directory) throws IOException {
        Path links = Files.createDirectory(directory.resolve("backup-links"));
        Files.createFile(links.resolve("checkpoint-1.data"));

        new ObsoleteDirectories(directory, Runnable::run).onFilesPurged();

        assertThat(links).doesNotExist();
    }

    @Test
    void keepsMarkedDataInASubdirectoryUntilTheNextPurge(@TempDir Path directory) throws IOException {
        for (String name : List.of("log-1", "members", "tls-required", "cinnabar.properties")) {
            Files.createFile(directory.resolve(name));
        }
        ObsoleteDirectories obsolete = new ObsoleteDirectories(directory, Runnable::run);
        obsolete.moveAbandonedData();
        assertThat(directory.resolve("log-1")).exists();

        AbandonedData.createMarker(new DiskFileSystem(directory));
        obsolete.moveAbandonedData();

        assertThat(new DiskFileSystem(directory).listFiles())
                .containsExactly("cinnabar.properties", "lock", "tls-required");
        File subdirectory = directory.toFile().listFiles(File::isDirectory)[0];
        assertThat(subdirectory.list()).containsExactlyInAnyOrder("log-1", "members");
        obsolete.onFilesPurged();
        assertThat(subdirectory).doesNotExist();
    }
}
