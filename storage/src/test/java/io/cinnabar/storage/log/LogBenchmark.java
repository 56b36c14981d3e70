package io.cinnabar.storage.log;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Measures the log in the directory {@code args[0]}; run it again on that directory to time a cold open. */
public final class LogBenchmark {
    private static final int MAX_ENTRY_COUNT = 2_000_000;

    private final long[] latencyNanos = new long[MAX_ENTRY_COUNT];
    private final Log log;
    private long lastIndex;
    private volatile long syncedIndex;

    private LogBenchmark(Log log) {
        this.log = log;
    }

    public static void main(String[] args) {
        FileSystem fileSystem = new DiskFileSystem(Path.of(args[0]));
        if (!fileSystem.listFiles().isEmpty()) {
            LogPoint checkpoint = new LogPoint(Long.parseLong(args[1]), 1, 0, 0);
            measureOpen(fileSystem, checkpoint).close();
            try (Log log = measureOpen(fileSystem, checkpoint)) {
                measureReads(log);
            }
            return;
        }
        Log.format(fileSystem);
        try (Log log = Log.open(fileSystem, LogSettings.DEFAULT, LogPoint.ORIGIN)
                        .log();
                ExecutorService writer = Executors.newSingleThreadExecutor();
                ExecutorService background = Executors.newSingleThreadExecutor()) {
            LogBenchmark benchmark = new LogBenchmark(log);
            log.start(writer, background, benchmark::recordSync);
            for (String phase : List.of("new files", "recycled files")) {
                System.out.println(phase);
                benchmark.measureLatency(5000, 4000);
                benchmark.measureLatency(5000, 4000);
                benchmark.measureLatency(20_000, 1000);
                benchmark.measureLatency(5000, 32_000);
                benchmark.measureThroughput(3L << 30);
                benchmark.measureThroughput(3L << 29);
            }
            measureReads(log);
            measureMetadata(fileSystem);
            System.out.println("checkpoint index for the second run: " + benchmark.lastIndex);
        }
    }

    private void recordSync(long index) {
        long nowNanos = System.nanoTime();
        for (long i = syncedIndex + 1; i <= index; i++) {
            latencyNanos[(int) i] += nowNanos;
        }
        syncedIndex = index;
    }

    private void appendEntry(byte[] payload) {
        lastIndex++;
        latencyNanos[(int) lastIndex] = -System.nanoTime();
        log.append(lastIndex, List.of(new LogEntry(lastIndex, 1, 0, EntryType.COMMANDS, payload)), lastIndex);
        if (lastIndex % 1000 == 0) {
            log.discardBefore(lastIndex, Long.MAX_VALUE);
        }
    }

    private void waitUntilSynced() {
        while (syncedIndex < lastIndex) {
            LockSupport.parkNanos(100_000);
        }
    }

    private void measureLatency(int entriesPerSecond, int payloadLength) {
        byte[] payload = createPayload(payloadLength);
        int firstIndex = (int) lastIndex + 1;
        long startNanos = System.nanoTime();
        for (long i = 0; i < 2L * entriesPerSecond; i++) {
            while (System.nanoTime() - startNanos < i * 1_000_000_000 / entriesPerSecond) {
                Thread.onSpinWait();
            }
            appendEntry(payload);
        }
        waitUntilSynced();
        printLatency(
                "%d/s x %d B, stored/payload=%.2f"
                        .formatted(
                                entriesPerSecond,
                                payloadLength,
                                log.estimateBytes(firstIndex, lastIndex)
                                        * 512.0
                                        / 496
                                        / (2.0 * entriesPerSecond * payloadLength)),
                Arrays.copyOfRange(latencyNanos, firstIndex, (int) lastIndex + 1));
    }

    private void measureThroughput(long totalBytes) {
        byte[] payload = createPayload(16_000);
        long startNanos = System.nanoTime();
        for (long byteCount = 0; byteCount < totalBytes; byteCount += payload.length) {
            while (log.getQueuedBytes() > 32 << 20) {
                LockSupport.parkNanos(200_000);
            }
            appendEntry(payload);
        }
        waitUntilSynced();
        System.out.printf(
                "bulk append of %d MiB: %.2f GB/s%n",
                totalBytes >> 20, (double) totalBytes / (System.nanoTime() - startNanos));
    }

    private static Log measureOpen(FileSystem fileSystem, LogPoint checkpoint) {
        long startNanos = System.nanoTime();
        Log log = Log.open(fileSystem, LogSettings.DEFAULT, checkpoint).log();
        long durationNanos = System.nanoTime() - startNanos;
        System.out.printf("open of %d MiB: %.1f ms%n", log.getDiskBytes() >> 20, durationNanos / 1e6);
        return log;
    }

    private static void measureReads(Log log) {
        long index = log.getFirstIndex();
        for (int maxBytes : new int[] {1 << 20, 1 << 18, 1 << 22}) {
            long startNanos = System.nanoTime();
            long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            long byteCount = 0;
            while (byteCount < 1 << 30) {
                EncodedEntries entries = log.read(index, Long.MAX_VALUE, maxBytes);
                index += entries.entryCount();
                byteCount += entries.bytes().length;
            }
            System.out.printf(
                    "reads of %d KiB: %.2f GB/s, %.2f CPU s/GB%n",
                    maxBytes >> 10,
                    (double) byteCount / (System.nanoTime() - startNanos),
                    (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos)
                            / byteCount);
        }
    }

    private static void measureMetadata(FileSystem fileSystem) {
        DataDirectory directory = DataDirectory.open(fileSystem, new DirectoryIdentity(new UUID(0, 0), 1, 1));
        long[] durationNanos = new long[200];
        for (int i = 0; i < durationNanos.length; i++) {
            long startNanos = System.nanoTime();
            directory.writeMetadata(new byte[200], 0);
            durationNanos[i] = System.nanoTime() - startNanos;
        }
        directory.close();
        printLatency("metadata write", durationNanos);
    }

    private static void printLatency(String label, long[] nanos) {
        Arrays.sort(nanos);
        System.out.printf(
                "%s: p50=%.2f p99=%.2f max=%.2f ms%n",
                label,
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6);
    }

    private static byte[] createPayload(int length) {
        byte[] payload = new byte[length];
        new SplittableRandom(length).nextBytes(payload);
        return payload;
    }
}
