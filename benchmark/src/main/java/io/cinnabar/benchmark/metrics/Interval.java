package io.cinnabar.benchmark.metrics;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.IntCountsHistogram;

/** The counts, latencies and longest gaps of a period. Not thread-safe. */
public final class Interval {
    private static final double FAILURE_LATENCY_MILLIS = 10_000;
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final int NANOS_PER_MICRO = 1000;

    private final long[] counts = new long[Counter.values().length];
    private final IntCountsHistogram[] latencyMicros = Stream.generate(() -> new IntCountsHistogram(SIGNIFICANT_DIGITS))
            .limit(Latency.values().length)
            .toArray(IntCountsHistogram[]::new);
    private long longestGapNanos;
    private long longestSessionGapNanos;

    /** The form of an interval in a result file. */
    public record Encoded(long[] counts, List<byte[]> histograms, long longestGapNanos, long longestSessionGapNanos) {}

    public void increment(Counter counter) {
        counts[counter.ordinal()]++;
    }

    public void add(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public void recordLatency(Latency latency, long nanos) {
        latencyMicros[latency.ordinal()].recordValue(Math.max(0, nanos / NANOS_PER_MICRO));
    }

    /** Records the time since the previous state-changing reply to any session, and to the same session. */
    public void recordGaps(long gapNanos, long sessionGapNanos) {
        longestGapNanos = Math.max(longestGapNanos, gapNanos);
        longestSessionGapNanos = Math.max(longestSessionGapNanos, sessionGapNanos);
    }

    public void merge(Interval other) {
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
        for (int index = 0; index < latencyMicros.length; index++) {
            latencyMicros[index].add(other.latencyMicros[index]);
        }
        recordGaps(other.longestGapNanos, other.longestSessionGapNanos);
    }

    public long getCount(Counter... counters) {
        return Stream.of(counters)
                .mapToLong(counter -> counts[counter.ordinal()])
                .sum();
    }

    /** Returns the commands that count as throughput. */
    public long getThroughputCount() {
        return getCount(Counter.CHANGED, Counter.SOLD_OUT);
    }

    public long getFailedCount() {
        return getCount(Counter.NOT_APPLIED, Counter.UNKNOWN);
    }

    /** Returns the commands that got a result, and so are in the log. */
    public long getResultCount() {
        return getThroughputCount() + getCount(Counter.REJECTED);
    }

    /** Returns the commands that got a result or failed. */
    public long getCompletedCount() {
        return getResultCount() + getFailedCount();
    }

    /**
     * Returns a percentile of all requests. One that failed ranks above every result, and has the latency of the
     * client's timeout or that of the slowest result, whichever is more.
     */
    public double getPercentileMillis(Latency latency, double percentile) {
        long resultCount = latencyMicros[latency.ordinal()].getTotalCount();
        long failedCount = switch (latency) {
            case COMMAND -> getFailedCount();
            case READ -> getCount(Counter.FAILED_READS);
            case FAILED_COMMAND -> 0;
        };
        if (failedCount == 0) {
            return getRecordedPercentileMillis(latency, percentile);
        }
        double rank = percentile / 100 * (resultCount + failedCount);
        return rank > resultCount
                ? Math.max(FAILURE_LATENCY_MILLIS, getRecordedPercentileMillis(latency, 100))
                : getRecordedPercentileMillis(latency, 100 * rank / resultCount);
    }

    /** Returns a percentile of the recorded latencies alone, which for commands and reads leaves out the failures. */
    public double getRecordedPercentileMillis(Latency latency, double percentile) {
        return EpochClock.toMillis(latencyMicros[latency.ordinal()].getValueAtPercentile(percentile) * NANOS_PER_MICRO);
    }

    /** Returns how many latencies are certainly under {@code limitNanos}. */
    public long countFasterThan(Latency latency, long limitNanos) {
        IntCountsHistogram histogram = latencyMicros[latency.ordinal()];
        return histogram.getCountBetweenValues(0, histogram.lowestEquivalentValue(limitNanos / NANOS_PER_MICRO) - 1);
    }

    public long getLongestGapNanos() {
        return longestGapNanos;
    }

    public long getLongestSessionGapNanos() {
        return longestSessionGapNanos;
    }

    public Encoded encode() {
        List<byte[]> histograms =
                Stream.of(latencyMicros).map(Interval::encodeHistogram).toList();
        return new Encoded(counts.clone(), histograms, longestGapNanos, longestSessionGapNanos);
    }

    public static Interval decode(Encoded encoded) {
        Interval interval = new Interval();
        Arrays.setAll(interval.counts, index -> encoded.counts()[index]);
        for (int index = 0; index < interval.latencyMicros.length; index++) {
            interval.latencyMicros[index].add(
                    decodeHistogram(encoded.histograms().get(index)));
        }
        interval.recordGaps(encoded.longestGapNanos(), encoded.longestSessionGapNanos());
        return interval;
    }

    private static byte[] encodeHistogram(IntCountsHistogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
    }

    private static IntCountsHistogram decodeHistogram(byte[] bytes) {
        try {
            return IntCountsHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("malformed histogram of length=" + bytes.length, e);
        }
    }
}
