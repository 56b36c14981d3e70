package io.cinnabar.server.runtime;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Blocking writes to standard error, whose pipe the JVM may share. Configured before its one writing thread starts. */
final class StandardErrorStream extends OutputStream {
    /** The kernel truncates the name "Signal Dispatcher". */
    private static final String SIGNAL_THREAD_NAME = "Signal Dispatch";

    private OutputStream target = new FileOutputStream(FileDescriptor.err);
    private @Nullable Path signalThreadStatistics;
    private long signalThreadWriteCount;

    /** Writes to a blocking descriptor of its own for {@code pipe}, instead of descriptor 2. Returns whether it opened. */
    boolean tryReopenPipe(Path pipe) {
        // Opening a named pipe for writing blocks unless it has a reader.
        try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
            target = new FileOutputStream(pipe.toFile(), true);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Writes a line break before the first write after a thread dump, which ends inside a line if the pipe was full. The
     * JVM's signal thread writes the end of each dump and nothing else, and the kernel counts its failed writes too.
     */
    void enableLineBreakAfterThreadDumps() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isSignalThread(thread)) {
                    signalThreadStatistics = thread.resolve("io");
                    return;
                }
            }
        } catch (IOException _) {
            // Dumps stay undetected.
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        long writeCount = readSignalThreadWriteCount();
        if (writeCount != signalThreadWriteCount) {
            target.write('\n');
            signalThreadWriteCount = writeCount;
        }
        target.write(bytes, offset, length);
    }

    private static boolean isSignalThread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).strip().equals(SIGNAL_THREAD_NAME);
        } catch (IOException threadHasEnded) {
            return false;
        }
    }

    /** Returns the previous count if the kernel does not report one. */
    private long readSignalThreadWriteCount() {
        if (signalThreadStatistics == null) {
            return signalThreadWriteCount;
        }
        try {
            for (String line : Files.readAllLines(signalThreadStatistics)) {
                if (line.startsWith("syscw: ")) {
                    return Long.parseLong(line.substring("syscw: ".length()));
                }
            }
        } catch (IOException _) {
            // The event is written without a line break before it.
        }
        return signalThreadWriteCount;
    }
}
