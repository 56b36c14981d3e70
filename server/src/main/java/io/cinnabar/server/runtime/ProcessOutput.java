package io.cinnabar.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.transport.Libc;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Keeps a replica's process running, and able to end, while nothing reads its output. */
public final class ProcessOutput {
    private static final int CAPACITY_BYTES = 1024 * 1024;
    private static final Duration BLOCKED_TIMEOUT = Duration.ofMillis(500);
    private static final int STANDARD_OUTPUT_DESCRIPTOR = 1;
    private static final int STANDARD_ERROR_DESCRIPTOR = 2;
    private static final Path STANDARD_OUTPUT_PATH = Path.of("/proc/self/fd/1");
    private static final Path STANDARD_ERROR_PATH = Path.of("/proc/self/fd/2");
    private static final int O_WRONLY = 0x1;
    private static final int O_NONBLOCK = 0x800;
    private static final int S_IFMT = 0xF000;
    private static final int S_IFIFO = 0x1000;

    private static final StandardErrorStream STANDARD_ERROR = new StandardErrorStream();
    private static final NonBlockingOutput OUTPUT = new NonBlockingOutput(
            STANDARD_ERROR,
            CAPACITY_BYTES,
            count -> LoggerFactory.getLogger(ProcessOutput.class)
                    .warn("droppedCount={} log events, because standard error did not take them", count));

    private ProcessOutput() {}

    /** Replaces {@code System.err} and {@code System.out}, which covers libraries and uncaught exceptions too. */
    public static void install() {
        PrintStream stream = new PrintStream(OUTPUT, false, UTF_8);
        System.setErr(stream);
        System.setOut(stream);
        if (isPipe(STANDARD_OUTPUT_PATH)) {
            reopenNonBlocking(STANDARD_OUTPUT_PATH, STANDARD_OUTPUT_DESCRIPTOR);
            if (isOutputShared()) {
                STANDARD_ERROR.enableLineBreakAfterThreadDumps();
            }
            // The JVM reports a failed write of its log on descriptor 2, and holds a lock that a thread dump needs.
            if (isPipe(STANDARD_ERROR_PATH) && STANDARD_ERROR.tryReopenPipe(STANDARD_ERROR_PATH)) {
                reopenNonBlocking(STANDARD_ERROR_PATH, STANDARD_ERROR_DESCRIPTOR);
            }
        }
        OUTPUT.start();
        Thread.ofPlatform().name("log-watchdog").daemon().start(ProcessOutput::discardJvmOutputWhileBlocked);
    }

    public static long getDroppedCount() {
        return OUTPUT.getDroppedCount();
    }

    /**
     * Gives the queued output a short time to be written, before the caller ends the process. If that fails, ends it
     * with {@code exitCode} at once, because a regular exit waits for the JVM's own log.
     */
    public static void flushOrExit(int exitCode) {
        try {
            if (!OUTPUT.waitUntilDrained(BLOCKED_TIMEOUT)) {
                Libc.callFunction("_exit", exitCode);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isOutputShared() {
        try {
            return Files.isSameFile(STANDARD_OUTPUT_PATH, STANDARD_ERROR_PATH);
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isPipe(Path path) {
        try {
            return ((int) Files.getAttribute(path, "unix:mode") & S_IFMT) == S_IFIFO;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /**
     * Makes the JVM's writes to a full pipe fail instead of block. Other processes share the flags of the inherited
     * descriptor, so the pipe is opened again. That fails if it belongs to another user.
     */
    private static void reopenNonBlocking(Path path, int standardDescriptor) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = Libc.callFunction("open", arena.allocateFrom(path.toString()), O_WRONLY | O_NONBLOCK);
            if (descriptor >= 0) {
                Libc.callFunction("dup2", descriptor, standardDescriptor);
                Libc.callFunction("close", descriptor);
            }
        }
    }

    /**
     * The JVM writes thread dumps and its message on an exhausted heap to descriptor 1, which is often the same pipe as
     * standard error. A blocked write of those would suspend every thread, and keep the process from ending.
     * This also covers what cannot be opened again, such as a socket, but only after a delay.
     */
    private static void discardJvmOutputWhileBlocked() {
        waitUntilBlockedIs(true);
        int originalDescriptor = Libc.callFunction("dup", STANDARD_OUTPUT_DESCRIPTOR);
        // The JDK closes a standard descriptor by pointing it at /dev/null.
        new PrintStream(new FileOutputStream(FileDescriptor.out), false, UTF_8).close();
        int nullDescriptor = Libc.callFunction("dup", STANDARD_OUTPUT_DESCRIPTOR);
        while (true) {
            waitUntilBlockedIs(false);
            Libc.callFunction("dup2", originalDescriptor, STANDARD_OUTPUT_DESCRIPTOR);
            waitUntilBlockedIs(true);
            Libc.callFunction("dup2", nullDescriptor, STANDARD_OUTPUT_DESCRIPTOR);
        }
    }

    private static void waitUntilBlockedIs(boolean expected) {
        while (OUTPUT.isBlocked(BLOCKED_TIMEOUT) != expected) {
            LockSupport.parkNanos(BLOCKED_TIMEOUT.toNanos());
        }
    }
}
