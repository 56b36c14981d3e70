package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the disk and its simulation share. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class FileSystemTests {
    @Parameter
    boolean isDisk;

    private FileSystem fileSystem;

    @BeforeEach
    void createFileSystem(@TempDir Path directory) {
        fileSystem = isDisk ? new DiskFileSystem(directory.resolve("parent/data")) : new MemoryFileSystem(1);
    }

    @Test
    void readsReturnWrittenBytesForAnyAlignment() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] expected = new byte[4 << 20];
        int size = 0;
        try (FileHandle file = fileSystem.create("data")) {
            for (int i = 0; i < 100; i++) {
                int position = pickLength(random);
                byte[] bytes = new byte[pickLength(random)];
                random.nextBytes(bytes);
                file.write(
                        position,
                        allocateBuffer(random, bytes.length).put(bytes).flip());
                System.arraycopy(bytes, 0, expected, position, bytes.length);
                size = Math.max(size, position + bytes.length);

                position = pickLength(random) * 2;
                ByteBuffer target = allocateBuffer(random, pickLength(random));
                int expectedCount = Math.clamp(size - position, 0, target.remaining());
                assertThat(file.read(position, target)).isEqualTo(expectedCount);
                assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(expected, position, expectedCount));
            }
            assertThat(file.getSize()).isEqualTo(size);
            file.truncate(5000);
            file.sync();
            assertThatThrownBy(() -> file.readFully(4990, new byte[20], 0, 20))
                    .isInstanceOf(DamagedFileException.class)
                    .hasMessageContaining("offset=5000");
        }
        assertThat(fileSystem.readFile("data")).isEqualTo(Arrays.copyOf(expected, 5000));
    }

    @Test
    void renameKeepsTheIdentityAndReplacesTheTarget() {
        fileSystem.replaceFile("b", new byte[] {1});
        fileSystem.replaceFile("a", new byte[] {2});
        FileIdentity identity = fileSystem.getIdentity("a");
        assertThat(fileSystem.listFiles()).containsExactly("a", "b");
        assertThat(fileSystem.getIdentity("b")).isNotEqualTo(identity);

        fileSystem.rename("a", "b");

        assertThat(fileSystem.getIdentity("b"))
                .usingRecursiveComparison()
                .ignoringFields("changeTimeNanos")
                .isEqualTo(identity);
        assertThat(fileSystem.readFile("b")).containsExactly(2);
        assertThatThrownBy(() -> fileSystem.open("a")).hasMessageContaining(fileSystem.getPath("a"));
        fileSystem.delete("b");
        assertThat(fileSystem.exists("b")).isFalse();
    }

    @Test
    void lockIsExclusiveUntilClosed() {
        try (FileSystem.DirectoryLock _ = fileSystem.lock("lock")) {
            assertThatThrownBy(() -> fileSystem.lock("lock"))
                    .hasMessageContainingAll(fileSystem.getDirectoryPath(), "locked");
        }
        fileSystem.lock("lock").close();
    }

    private static int pickLength(SplittableRandom random) {
        return random.nextBoolean() ? random.nextInt(1, 300) * FileSystem.BLOCK_BYTES : random.nextInt(1, 1_200_000);
    }

    private static ByteBuffer allocateBuffer(SplittableRandom random, int length) {
        return random.nextBoolean()
                ? ByteBuffer.allocate(length)
                : ByteBuffer.allocateDirect(length + 2 * FileSystem.BLOCK_BYTES)
                        .alignedSlice(FileSystem.BLOCK_BYTES)
                        .limit(length);
    }
}
