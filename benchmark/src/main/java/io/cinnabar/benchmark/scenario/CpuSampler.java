package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Samples the processor time of one replica, through restarts, so that it is known for an instant that is found later. */
final class CpuSampler implements AutoCloseable {
    private static final long INTERVAL_MILLIS = 10;

    private final Supplier<Duration> cpuTimeReader;
    private final ConcurrentNavigableMap<Long, Long> usedNanosByTime = new ConcurrentSkipListMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cpu-sampler").daemon().factory());
    private long lastReadingNanos;
    private long usedNanos;

    /** @param cpuTimeReader returns the time of the current process, or zero while there is none */
    CpuSampler(Supplier<Duration> cpuTimeReader) {
        this.cpuTimeReader = cpuTimeReader;
        lastReadingNanos = cpuTimeReader.get().toNanos();
        var _ = executor.scheduleWithFixedDelay(this::takeSample, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the processor time from this object's creation until the first sample at or after {@code nanos}. */
    double getSecondsUntil(long nanos) {
        Map.Entry<Long, Long> sample = usedNanosByTime.ceilingEntry(nanos);
        return EpochClock.toSeconds((sample == null ? usedNanosByTime.lastEntry() : sample).getValue());
    }

    @Override
    public void close() {
        executor.close();
    }

    private void takeSample() {
        long readingNanos = cpuTimeReader.get().toNanos();
        usedNanos += readingNanos < lastReadingNanos ? readingNanos : readingNanos - lastReadingNanos;
        lastReadingNanos = readingNanos;
        usedNanosByTime.put(EpochClock.getNanos(), usedNanos);
    }
}
