package io.cinnabar.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ByteProgressBarTests {
    /** Runs in a JVM of its own, since the library detects the terminal only once. */
    static final class Program {
        public static void main(String[] arguments) {
            try (ByteProgressBar bar = new ByteProgressBar("Copy")) {
                bar.onProgress(3_000_000, 3_000_000);
            }
        }
    }

    @Test
    void barIsDrawnWithoutProgramsFromThePath(@TempDir Path directory) throws IOException, InterruptedException {
        Path marker = directory.resolve("executed");
        for (String name : List.of("test", "tty", "stty", "infocmp")) {
            Path mock = Files.writeString(directory.resolve(name), "#!/bin/sh%n: > '%s'%n".formatted(marker));
            Files.setPosixFilePermissions(mock, PosixFilePermissions.fromString("rwx------"));
        }
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Program.class.getName())
                .redirectErrorStream(true);
        builder.environment().put("PATH", directory.toString());

        Process process = builder.start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("Copy 100%", "3/3 MB");
        assertThat(process.waitFor()).isZero();
        assertThat(marker).doesNotExist();
    }
}
