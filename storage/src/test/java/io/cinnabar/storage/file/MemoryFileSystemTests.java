package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryFileSystemTests {
    @Test
    void powerLossKeepsAnySubsetOfUnsyncedSectors() {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 100; seed++) {
            MemoryFileSystem fileSystem = new MemoryFileSystem(seed);
            fileSystem.replaceFile("data", createBytes(1024, 1));
            fileSystem.open("data").write(0, createBytes(1024, 2), 0, 1024);
            fileSystem.losePower();
            byte[] content = fileSystem.readFile("data");
            outcomes.add("" + content[0] + content[511] + content[512] + content[1023]);
        }
        assertThat(outcomes).containsExactlyInAnyOrder("1111", "1122", "2211", "2222");
    }

    @Test
    void powerLossKeepsAnySubsetOfUnsyncedDirectoryOperations() {
        Set<List<String>> outcomes = new HashSet<>();
        for (long seed = 0; seed < 100; seed++) {
            MemoryFileSystem fileSystem = new MemoryFileSystem(seed);
            fileSystem.replaceFile("a", new byte[1]);
            fileSystem.rename("a", "b");
            fileSystem.create("c").sync();
            fileSystem.losePower();
            outcomes.add(fileSystem.listFiles());
        }
        assertThat(outcomes)
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"), List.of("a", "c"), List.of("b", "c"));
    }

    @Test
    void crashFailsEveryCallUntilRestartAndInvalidatesHandles() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        fileSystem.crashAfter(2);
        FileHandle file = fileSystem.create("data");
        file.write(0, new byte[] {7}, 0, 1);

        assertThatThrownBy(file::sync).isInstanceOf(SimulatedCrashException.class);
        assertThatThrownBy(fileSystem::listFiles).isInstanceOf(SimulatedCrashException.class);

        fileSystem.restart();
        assertThatThrownBy(file::sync).isInstanceOf(StorageException.class);
        assertThat(fileSystem.readFile("data")).containsExactly(7);
    }

    @Test
    void capacityLimitsGrowthButNotOverwrites() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        fileSystem.setCapacityBytes(100);
        FileHandle file = fileSystem.create("data");
        file.write(0, new byte[100], 0, 100);
        file.write(50, new byte[50], 0, 50);

        assertThatThrownBy(() -> file.write(100, new byte[1], 0, 1)).hasMessageContaining("No space left on device");
    }

    private static byte[] createBytes(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return bytes;
    }
}
