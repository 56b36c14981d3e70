package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlGroupsTests {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0::/pod/replica            | /     | cgroup2 cgroup2 rw      | pod/replica/memory.max
            0::/pod/replica            | /     | cgroup2 cgroup2 rw      | pod/replica/memory.high
            0::/pod/replica            | /     | cgroup2 cgroup2 rw      | pod/memory.max
            0::/                       | /     | cgroup2 cgroup2 rw      | memory.max
            0::/node/pod/replica       | /node | cgroup2 cgroup2 rw      | memory.max
            4:memory:/node/pod/replica | /node | cgroup cgroup rw,memory | pod/memory.limit_in_bytes
            """)
    void lowestLimitOfTheGroupAndItsAncestorsApplies(
            String membership, String mountedGroup, String type, String limitFile) throws IOException {
        Files.createDirectories(directory.resolve("pod/replica"));
        Files.createDirectories(directory.resolve("pod/sibling"));
        Files.writeString(directory.resolve("pod/sibling/memory.max"), "1\n");
        Files.writeString(directory.resolve("pod/replica/memory.max"), "8192\n");
        Files.writeString(directory.resolve("pod/memory.max"), "max\n");
        Files.writeString(directory.resolve(limitFile), "4096\n");
        Files.writeString(directory.resolve("cgroup"), "1:cpu:/pod/sibling\n" + membership + "\n");
        Files.writeString(
                directory.resolve("mountinfo"),
                "30 20 0:26 %s %s rw shared:1 - %s%n".formatted(mountedGroup, directory, type));

        assertThat(ControlGroups.readMemoryLimitBytes(directory)).isEqualTo(4096);
    }

    @Test
    void systemWithoutControlGroupsHasNoLimit() throws IOException {
        assertThat(ControlGroups.readMemoryLimitBytes(directory)).isEqualTo(Long.MAX_VALUE);
    }
}
