package io.cinnabar.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchDirectoryTests {
    @TempDir
    Path parent;

    @Test
    void deletesOnlyTheDirectoriesOfEndedProcesses() throws IOException {
        // No process id of Linux is this high.
        Files.createDirectories(parent.resolve("cinnabar-scratch-999999999-1/replica-1"));
        // In a container, each process may have the same id.
        Files.createFile(Files.createDirectory(parent.resolve("cinnabar-scratch-%d-1"
                        .formatted(ProcessHandle.current().pid())))
                .resolve("scratch.lock"));
        Path other = Files.createDirectory(parent.resolve("cinnabar-999999999"));

        try (ScratchDirectory first = new ScratchDirectory(parent);
                ScratchDirectory second = new ScratchDirectory(parent)) {
            assertThat(parent.toFile().listFiles())
                    .extracting(File::toPath)
                    .containsOnly(other, first.getPath(), second.getPath());
        }

        assertThat(parent.toFile().listFiles()).containsOnly(other.toFile());
    }
}
