package io.cinnabar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitedDiskTests {
    private static final int MIB = 1 << 20;

    @TempDir
    Path directory;

    @Test
    void diskRefusesWritesBeyondItsSizeAndLeavesNothingBehind() throws IOException {
        assumeThat(Path.of("/dev/loop-control")).isWritable();
        Path mountPoint = Files.createDirectory(directory.resolve("data"));
        Path file = mountPoint.resolve("file");
        try (LimitedDisk disk = new LimitedDisk(mountPoint, 32 * MIB)) {
            assertThatIOException().isThrownBy(() -> Files.write(file, new byte[33 * MIB]));
            Files.delete(file);
            disk.takeSpace(MIB);
            assertThatIOException().isThrownBy(() -> Files.write(file, new byte[2 * MIB]));
            disk.releaseSpace();
            Files.write(file, new byte[8 * MIB]);
            assertThat(disk.getUsedBytes()).isBetween(8L * MIB, 9L * MIB);
        }
        assertThat(Directories.listTree(directory)).containsExactly(directory, mountPoint);
    }

    @Test
    void failedMountNamesItsCause() {
        assertThatIllegalStateException()
                .isThrownBy(() -> new LimitedDisk(directory.resolve("absent"), 32 * MIB).close())
                .withMessageContaining("needs root");
        assertThat(directory).isEmptyDirectory();
    }
}
