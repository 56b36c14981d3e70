package io.cinnabar.benchmark.metrics;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Writes a timeline as CSV, one row for each 100 ms, with events and a replica's lag. Thread-safe. */
public final class Series {
    private final Timeline timeline;
    private final Map<Long, Long> lagNanosByInterval = new ConcurrentHashMap<>();
    private final Map<Long, String> eventsByInterval = new ConcurrentHashMap<>();

    public Series(Timeline timeline) {
        this.timeline = timeline;
    }

    public void recordLag(long nanos, long lagNanos) {
        lagNanosByInterval.merge(Timeline.getIntervalStart(nanos), lagNanos, Math::max);
    }

    public void recordEvent(long nanos, String name) {
        eventsByInterval.merge(Timeline.getIntervalStart(nanos), name, (first, second) -> first + " " + second);
    }

    public void writeCsv(Path file, long startNanos, long endNanos) {
        List<String> rows = new ArrayList<>(List.of("seconds,commands_per_second,p99_ms,failed_commands,lag_ms,event"));
        long firstNanos = Timeline.getIntervalStart(startNanos);
        for (long nanos = firstNanos; nanos < endNanos; nanos += Timeline.INTERVAL_NANOS) {
            Window window = new Window(nanos, nanos + Timeline.INTERVAL_NANOS, 0);
            Interval interval = timeline.summarize(window);
            Long lagNanos = lagNanosByInterval.get(nanos);
            rows.add(String.format(
                    Locale.ROOT,
                    "%.1f,%.0f,%.2f,%d,%s,%s",
                    EpochClock.toSeconds(nanos - firstNanos),
                    window.toRate(interval.getThroughputCount()),
                    interval.getPercentileMillis(Latency.COMMAND, 99),
                    interval.getFailedCount(),
                    lagNanos == null ? "" : Long.toString(lagNanos / EpochClock.NANOS_PER_MILLI),
                    eventsByInterval.getOrDefault(nanos, "")));
        }
        try {
            Files.write(file, rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
