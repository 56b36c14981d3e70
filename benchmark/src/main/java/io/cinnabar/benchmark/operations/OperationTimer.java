package io.cinnabar.benchmark.operations;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Times operations one at a time, from before their encoding to their decoded result. Not thread-safe. */
final class OperationTimer {
    private static final int SIGNIFICANT_DIGIT_COUNT = 3;

    private record Row(String operation, String input) {}

    private final Session session;
    private final Map<Row, Histogram> histograms = new LinkedHashMap<>();

    OperationTimer(Session session) {
        this.session = session;
    }

    /** Returns the value of {@code operation}, which must be accepted, without timing it. */
    <T> T execute(Operation<Result<T>> operation) {
        return fetchResult(operation).getValue();
    }

    <T> Result<T> fetchResult(Operation<Result<T>> operation) {
        return session.submit(operation).join();
    }

    <T> T timeOperation(String name, String input, Operation<Result<T>> operation) {
        return timeAction(name, input, () -> execute(operation));
    }

    <T> T timeAction(String name, String input, Supplier<T> action) {
        long startNanos = System.nanoTime();
        T value = action.get();
        long durationNanos = System.nanoTime() - startNanos;
        histograms
                .computeIfAbsent(new Row(name, input), _ -> new Histogram(SIGNIFICANT_DIGIT_COUNT))
                .recordValue(durationNanos);
        return value;
    }

    void discardSamples() {
        histograms.clear();
    }

    List<Report> describeRows() {
        return histograms.entrySet().stream()
                .map(entry -> new Report()
                        .putValue("operation", entry.getKey().operation())
                        .putValue("input", entry.getKey().input())
                        .put("p50_ms", EpochClock.toMillis(entry.getValue().getValueAtPercentile(50)))
                        .put("p99_ms", EpochClock.toMillis(entry.getValue().getValueAtPercentile(99))))
                .toList();
    }
}
