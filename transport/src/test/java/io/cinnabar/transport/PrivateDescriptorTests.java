package io.cinnabar.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PrivateDescriptorTests {
    private static final int END_OF_STREAM = -1;

    @Test
    void keepsOnlyItsOwnDescriptorOpenUntilClosed() throws IOException {
        Epoll.ensureAvailability();
        FileDescriptor[] lowerPipe = FileDescriptor.pipe();
        FileDescriptor[] heldPipe = FileDescriptor.pipe();
        FileDescriptor[] higherPipe = FileDescriptor.pipe();

        try (PrivateDescriptor _ = Objects.requireNonNull(PrivateDescriptor.tryCopy(heldPipe[1].intValue()))) {
            lowerPipe[1].close();
            heldPipe[1].close();
            higherPipe[1].close();

            assertThat(readByteCount(lowerPipe[0])).isEqualTo(END_OF_STREAM);
            assertThat(readByteCount(higherPipe[0])).isEqualTo(END_OF_STREAM);
            assertThat(readByteCount(heldPipe[0])).isZero();
        }
        Awaitility.await().until(() -> readByteCount(heldPipe[0]) == END_OF_STREAM);
    }

    /** Closing any descriptor of a file releases the POSIX locks of its table, and the data directory relies on one. */
    @Test
    void keepsTheFileLocksOfTheProcess(@TempDir Path directory) throws IOException {
        Epoll.ensureAvailability();
        Path file = Files.createFile(directory.resolve("lock"));
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.lock();

            Objects.requireNonNull(PrivateDescriptor.tryCopy(FileDescriptor.pipe()[1].intValue()))
                    .close();

            assertThat(Files.readString(Path.of("/proc/locks")))
                    .contains(":" + Files.getAttribute(file, "unix:ino") + " ");
        }
    }

    private static int readByteCount(FileDescriptor descriptor) throws IOException {
        return descriptor.read(ByteBuffer.allocateDirect(1), 0, 1);
    }
}
