package io.cinnabar.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Touches the Java heap's pages in the background. A collection that copies into untouched pages takes their faults
 * during its pause, which on a virtual machine lasts 100 ms instead of 5. {@code -XX:+AlwaysPreTouch} avoids that too,
 * but delays every restart. This needs Linux 5.14, and does nothing elsewhere.
 */
public final class JavaHeapPrefaulter {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final int MADV_POPULATE_WRITE = 23;

    /** One call holds the lock of the address space, so it is short. */
    private static final long STEP_BYTES = 2L << 20;

    /** Compressed references put the heap below 4 GiB, where the JVM maps nothing else of this size. */
    private static final Pattern LOW_WRITABLE_MAPPING = Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}+) rw-p .*");

    private static final long MIN_HEAP_BYTES = 128L << 20;

    record AddressRange(long start, long end) {}

    private JavaHeapPrefaulter() {}

    /** Begins once {@code isServing}, because a rejoin needs the processors more. */
    public static void start(BooleanSupplier isServing) {
        Thread.ofPlatform().name("prefault-heap").daemon().start(() -> {
            try {
                do {
                    Thread.sleep(POLL_INTERVAL);
                } while (!isServing.getAsBoolean());
                for (AddressRange range : findHeapRanges(Files.readAllLines(Path.of("/proc/self/maps")))) {
                    populatePages(range);
                }
            } catch (Throwable failure) {
                LoggerFactory.getLogger(JavaHeapPrefaulter.class)
                        .info("the heap is not prefaulted: {}", failure.toString());
            }
        });
    }

    static List<AddressRange> findHeapRanges(List<String> mappings) {
        return mappings.stream()
                .map(LOW_WRITABLE_MAPPING::matcher)
                .filter(Matcher::matches)
                .map(match -> new AddressRange(Long.parseLong(match.group(1), 16), Long.parseLong(match.group(2), 16)))
                .filter(range -> range.end() - range.start() >= MIN_HEAP_BYTES)
                .toList();
    }

    /** The call faults pages in as a write would, but changes no byte, so it is safe beside running threads. */
    @SuppressWarnings("restricted")
    private static void populatePages(AddressRange range) throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (long address = range.start(); address < range.end(); address += STEP_BYTES) {
            long length = Math.min(STEP_BYTES, range.end() - address);
            if ((int) madvise.invokeExact(address, length, MADV_POPULATE_WRITE) != 0) {
                throw new IOException("madvise failed at address=0x%x".formatted(address));
            }
        }
    }
}
