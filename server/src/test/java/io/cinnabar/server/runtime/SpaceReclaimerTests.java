package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.PinnedFileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SpaceReclaimerTests {
    private static final byte[] CONTENT = new byte[5 << 20];

    @TempDir
    Path directory;

    @Test
    @Timeout(60)
    void truncatesAndClosesTheFile() throws IOException, InterruptedException {
        Path path = Files.write(directory.resolve("data"), CONTENT);
        FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE);
        assertThat(new SpaceReclaimer().tryReclaim(file)).isTrue();
        while (file.isOpen()) {
            Thread.sleep(5);
        }
        assertThat(Files.size(path)).isEqualTo(1 << 20);
    }

    @Test
    void purgeClosesTheFilesOfAPausedReclaimer() throws IOException {
        Files.write(directory.resolve("data"), CONTENT);
        SpaceReclaimer reclaimer = new SpaceReclaimer();
        reclaimer.pauseWhile(() -> true);
        List<FileChannel> files = new ArrayList<>();
        DiskFileSystem fileSystem =
                new DiskFileSystem(directory, file -> files.add(file) && reclaimer.tryReclaim(file));
        fileSystem.deleteUnused("data");

        fileSystem.closeUnusedFiles();

        assertThat(files).noneMatch(FileChannel::isOpen);
    }

    @Test
    void pinnedFileIsOnlyUnlinkedAndStaysReadable() throws IOException {
        Files.write(directory.resolve("data"), CONTENT);
        DiskFileSystem fileSystem = new DiskFileSystem(directory, _ -> {
            throw new AssertionError("a pinned file reached the reclaimer");
        });
        try (PinnedFileSystem pinned = new PinnedFileSystem(directory)) {
            assertThat(pinned.tryPinFile("data")).isTrue();
            assertThat(pinned.tryPinFile("absent")).isFalse();
            try (PinnedFileSystem second = new PinnedFileSystem(directory)) {
                assertThat(second.tryPinFile("data")).isTrue();
                second.open("data").close();
            }

            fileSystem.deleteUnused("data");

            assertThat(fileSystem.listFiles()).isEmpty();
            assertThat(pinned.readFile("data")).isEqualTo(CONTENT);
        }
    }

    @Test
    void fileWithAnotherHardLinkIsOnlyUnlinked() throws IOException {
        Files.createLink(directory.resolve("backup"), Files.write(directory.resolve("data"), CONTENT));
        DiskFileSystem fileSystem = new DiskFileSystem(directory, _ -> {
            throw new AssertionError("a file with another link reached the reclaimer");
        });
        fileSystem.deleteUnused("data");
        fileSystem.deleteUnused("absent");
        assertThat(fileSystem.listFiles()).containsExactly("backup");
    }
}
