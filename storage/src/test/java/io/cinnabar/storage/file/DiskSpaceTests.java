package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DiskSpaceTests {
    @Test
    void onlyEnospcBecomesADiskFullException(@TempDir Path directory) {
        IOException noSpace = catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));
        IOException isDirectory = catchIOException(() -> Files.write(directory, new byte[1]));

        assertThat(DiskFileSystem.createWriteFailure("write", directory, noSpace))
                .isInstanceOf(DiskFullException.class);
        assertThat(DiskFileSystem.createWriteFailure("write", directory, isDirectory))
                .isNotInstanceOf(DiskFullException.class);
    }

    @Test
    void freeBytesAreWithinTheFileSystem(@TempDir Path directory) {
        assertThat(DiskSpace.measureFreeBytes(directory))
                .isBetween(1L, directory.toFile().getTotalSpace());
    }
}
