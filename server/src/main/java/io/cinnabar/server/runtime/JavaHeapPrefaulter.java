package io.cinnabar.server.runtime;

import io.cinnabar.engine.memory.HugePages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Touches the Java heap's pages on several threads while the replica starts. Otherwise a transfer spends its first
 * second in page faults, and a collection that copies into new pages pauses for 100 ms instead of 5.
 * {@code -XX:+AlwaysPreTouch} does the same before the start instead of beside it. This needs Linux 5.14.
 * It first enables huge pages for the heap and the
 * compiled code, which {@code -XX:+UseTransparentHugePages} would make the main thread fault on.
 */
public final class JavaHeapPrefaulter {
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8);

    private static final long HUGE_PAGE_BYTES = HugePages.PAGE_BYTES;

    /** Compressed references put the heap below 4 GiB, where the JVM maps nothing else of this size. */
    private static final Pattern LOW_WRITABLE_MAPPING = Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}+) rw-p .*");

    private static final Pattern CODE_MAPPING = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rwxp .*");

    private static final long MIN_HEAP_BYTES = 128L << 20;

    /** G1 takes its young regions from the end of the heap, and its old ones from the start. */
    private static final long YOUNG_BYTES = 256L << 20;

    private static final long FIRST_OLD_BYTES = 64L << 20;

    /** A rejoin promotes little, so the other old regions wait until it is likely to have ended. */
    private static final Duration OLD_DELAY = Duration.ofSeconds(6);

    record AddressRange(long start, long end) {}

    private JavaHeapPrefaulter() {}

    public static void start() {
        Thread.Builder builder = Thread.ofPlatform().name("prefault-heap").daemon();
        builder.start(() -> {
            try {
                List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"));
                for (AddressRange range : findCodeRanges(mappings)) {
                    HugePages.tryEnable(range.start(), range.end() - range.start());
                }
                for (AddressRange range : findHeapRanges(mappings)) {
                    HugePages.tryEnable(range.start(), range.end() - range.start());
                    AtomicLong untouchedEnd = new AtomicLong(range.end());
                    long youngStart = Math.max(range.start(), range.end() - YOUNG_BYTES);
                    for (int index = 0; index < THREAD_COUNT; index++) {
                        builder.start(() -> touchPages(youngStart, untouchedEnd));
                    }
                    long firstOldEnd = Math.min(youngStart, range.start() + FIRST_OLD_BYTES);
                    touchPages(range.start(), new AtomicLong(firstOldEnd));
                    LockSupport.parkNanos(OLD_DELAY.toNanos());
                    touchPages(firstOldEnd, new AtomicLong(youngStart));
                }
            } catch (IOException failure) {
                LoggerFactory.getLogger(JavaHeapPrefaulter.class)
                        .info("the heap is not prefaulted: {}", failure.toString());
            }
        });
    }

    static List<AddressRange> findHeapRanges(List<String> mappings) {
        return findRanges(mappings, LOW_WRITABLE_MAPPING, MIN_HEAP_BYTES);
    }

    static List<AddressRange> findCodeRanges(List<String> mappings) {
        return findRanges(mappings, CODE_MAPPING, HugePages.PAGE_BYTES);
    }

    private static List<AddressRange> findRanges(List<String> mappings, Pattern pattern, long minBytes) {
        return mappings.stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(match -> new AddressRange(Long.parseLong(match.group(1), 16), Long.parseLong(match.group(2), 16)))
                .filter(range -> range.end() - range.start() >= minBytes)
                .toList();
    }

    /** Descends, as G1's young regions do. The kernel refuses pages that the heap has released, where a write would crash. */
    static void touchPages(long start, AtomicLong untouchedEnd) {
        long end;
        while ((end = untouchedEnd.getAndAdd(-HUGE_PAGE_BYTES)) > start) {
            long address = Math.max(start, end - HUGE_PAGE_BYTES);
            HugePages.tryPopulate(address, end - address);
        }
    }
}
