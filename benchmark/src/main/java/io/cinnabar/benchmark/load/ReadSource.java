package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.client.CinnabarException;
import java.util.function.BiConsumer;

/** Counts, times and checks the results {@code R} of queries {@code Q}. */
abstract class ReadSource<Q, R> extends RequestSource<Q, R> {
    private final BiConsumer<Q, R> checker;

    ReadSource(Session session, Timeline timeline, BiConsumer<Q, R> checker) {
        super(session, timeline);
        this.checker = checker;
    }

    @Override
    final void handleResult(Q query, R result, long intendedNanos, long replyNanos, Interval interval) {
        checker.accept(query, result);
        interval.increment(Counter.READS);
        interval.recordLatency(Latency.READ, replyNanos - intendedNanos);
    }

    @Override
    final void handleFailure(
            Q query, CinnabarException failure, long intendedNanos, long replyNanos, Interval interval) {
        interval.increment(Counter.FAILED_READS);
    }
}
