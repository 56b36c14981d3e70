package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.PlannedCommand;
import io.cinnabar.benchmark.workload.Seller;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import java.util.concurrent.atomic.AtomicLong;

/** Sends a seller's commands and measures their outcomes. */
final class CommandSource extends RequestSource<PlannedCommand, Result<Receipt>> {
    /** A prime, so that the samples do not lock onto a pattern in the commands. */
    private static final int SIZE_SAMPLE_PERIOD = 61;

    /** Replies closer together than this do not update the shared clock of gaps, which overstates a gap by as much. */
    private static final long GAP_RESOLUTION_NANOS = 50_000;

    private static final long PRELOAD_TIMEOUT_NANOS = 30_000_000_000L;

    private final Seller seller;
    private final AtomicLong latestChangeNanos;
    private final ByteWriter sizeWriter = new ByteWriter();
    /** When a preloading command first failed since the last result, or 0. */
    private long firstFailureNanos;

    private long latestOwnChangeNanos;
    private long sentCount;

    /** {@code latestChangeNanos} is shared by all sources: when any of them last had a state-changing reply. */
    CommandSource(Session session, Timeline timeline, Seller seller, AtomicLong latestChangeNanos) {
        super(session, timeline);
        this.seller = seller;
        this.latestChangeNanos = latestChangeNanos;
        this.latestOwnChangeNanos = latestChangeNanos.get();
    }

    @Override
    void sendRequest(long intendedNanos) {
        send(seller.planCommand(intendedNanos), intendedNanos);
    }

    void sendPreloadCommand(long intendedNanos) {
        // All commands of a burst are intended for its start, and a long preload outlasts the lifetime of their ids.
        send(seller.planPreloadCommand(EpochClock.getNanos()), intendedNanos);
    }

    @Override
    int processReplies(long nowNanos, int maxCount) {
        seller.expireHolds(nowNanos);
        return super.processReplies(nowNanos, maxCount);
    }

    @Override
    long loadContext(PlannedCommand planned) {
        return seller.loadBooking(planned);
    }

    @Override
    void handleResult(
            PlannedCommand planned, Result<Receipt> result, long intendedNanos, long replyNanos, Interval interval) {
        Counter outcome = seller.applyResult(planned, result, replyNanos);
        firstFailureNanos = 0;
        interval.increment(outcome);
        interval.recordLatency(Latency.COMMAND, replyNanos - intendedNanos);
        if (outcome == Counter.CHANGED && replyNanos - latestOwnChangeNanos > GAP_RESOLUTION_NANOS) {
            long previousNanos = latestChangeNanos.getAndAccumulate(replyNanos, Math::max);
            interval.recordGaps(replyNanos - previousNanos, replyNanos - latestOwnChangeNanos);
            latestOwnChangeNanos = replyNanos;
        }
    }

    @Override
    void handleFailure(
            PlannedCommand planned, CinnabarException failure, long intendedNanos, long replyNanos, Interval interval) {
        seller.applyFailure(planned, failure.isOutcomeUnknown(), replyNanos);
        interval.increment(failure.isOutcomeUnknown() ? Counter.UNKNOWN : Counter.NOT_APPLIED);
        if (failure.getReason() == CinnabarException.Reason.BACKPRESSURE) {
            interval.increment(Counter.BACKPRESSURE);
        }
        interval.recordLatency(Latency.FAILED_COMMAND, replyNanos - intendedNanos);
        // A burst can overload a replica, and the state would silently stay below its requested size.
        if (planned.kind() == PlannedCommand.Kind.BUY && !failure.isOutcomeUnknown()) {
            if (replyNanos - firstFailureNanos > PRELOAD_TIMEOUT_NANOS && firstFailureNanos != 0) {
                throw new IllegalStateException("the preload makes no progress", failure);
            }
            firstFailureNanos = firstFailureNanos == 0 ? replyNanos : firstFailureNanos;
            sendPreloadCommand(replyNanos);
        }
    }

    private void send(PlannedCommand planned, long intendedNanos) {
        Interval interval = getCurrentInterval();
        interval.increment(
                switch (planned.kind()) {
                    case NAMED_HOLD -> Counter.NAMED_HOLDS_SENT;
                    case BEST_AVAILABLE_HOLD -> Counter.BEST_AVAILABLE_HOLDS_SENT;
                    case PURCHASE, BUY -> Counter.PURCHASES_SENT;
                    case RELEASE -> Counter.RELEASES_SENT;
                    case CANCELLATION -> Counter.CANCELLATIONS_SENT;
                });
        if (planned.command().lines().size() > 1) {
            interval.increment(Counter.MULTI_TRAIN_HOLDS_SENT);
        }
        if (++sentCount % SIZE_SAMPLE_PERIOD == 0) {
            sizeWriter.truncate(0);
            planned.command().encode(sizeWriter, 0, 0, 0);
            interval.increment(Counter.SIZE_SAMPLES);
            interval.add(Counter.SIZE_SAMPLE_BYTES, sizeWriter.getLength());
        }
        submit(planned.command(), planned, intendedNanos);
    }
}
