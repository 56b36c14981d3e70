package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.workload.LedgerSnapshot;

/** What a replica misses of this shard's commands while it is down, by the generator's own record. */
final class Outage {
    /** The serialized size of a stored result: the request id, its fingerprint and deadline, and a short receipt. */
    private static final int RESULT_BYTES = 40;

    private final BenchmarkRun run;
    private final long startNanos;
    private final LedgerSnapshot startBookings;
    private long changedBookingBytes;

    /** Create it just after the replica went down at {@code startNanos}. */
    Outage(BenchmarkRun run, long startNanos) {
        this.run = run;
        this.startNanos = startNanos;
        startBookings = new LedgerSnapshot(run.getWorkload());
    }

    /** Returns the bytes of the bookings and seat matrices that have changed so far, and keeps them for the report. */
    long measureChangedBookings() {
        changedBookingBytes = startBookings.measureChangedBytes();
        return changedBookingBytes;
    }

    /** Describes an outage that ended at {@code endNanos}, close to which {@link #measureChangedBookings} was called. */
    Report describe(long endNanos) {
        Window window = run.waitForWindow(startNanos, endNanos);
        Interval sum = run.getTimeline().summarize(window);
        double seconds = EpochClock.toSeconds(endNanos - startNanos);
        double bytesPerCommand =
                (double) sum.getCount(Counter.SIZE_SAMPLE_BYTES) / Math.max(1, sum.getCount(Counter.SIZE_SAMPLES));
        long retentionNanos = InProcessInventory.RESULT_RETENTION_MILLIS * EpochClock.NANOS_PER_MILLI;
        Window unexpired = new Window(Math.max(startNanos, endNanos - retentionNanos), endNanos, 0);
        long resultCount = run.getTimeline().summarize(unexpired).getResultCount();
        return new Report()
                .put("outage_seconds", seconds)
                .put(ShardResult.CHANGED_BYTES, changedBookingBytes + resultCount * RESULT_BYTES)
                .put(
                        ShardResult.MISSED_LOG_BYTES,
                        Math.round(window.toRate(sum.getResultCount()) * seconds * bytesPerCommand));
    }
}
