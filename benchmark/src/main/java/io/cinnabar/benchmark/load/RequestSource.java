package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.IntervalRecorder;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.protocol.Operation;
import java.util.ArrayList;
import java.util.List;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one {@link LoadThread}, to which it is confined. The session's threads only timestamp replies and
 * queue them.
 *
 * @param <C> what the source needs to remember about a request
 * @param <R> the result of a request
 */
abstract class RequestSource<C, R> {
    static final int MAX_IN_FLIGHT_COUNT = 1 << 18;

    private static final int GROUP_COUNT = 32;

    private final Session session;
    private final IntervalRecorder recorder;
    private final MpscArrayQueue<Request> replies = new MpscArrayQueue<>(MAX_IN_FLIGHT_COUNT);
    private final List<Request> replyGroup = new ArrayList<>(GROUP_COUNT);
    private int inFlightCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    RequestSource(Session session, Timeline timeline) {
        this.session = session;
        this.recorder = new IntervalRecorder(timeline);
    }

    /** Sends the next request, which was due at {@code intendedNanos}. */
    abstract void sendRequest(long intendedNanos);

    abstract void handleResult(C context, R result, long intendedNanos, long replyNanos, Interval interval);

    abstract void handleFailure(
            C context, CinnabarException failure, long intendedNanos, long replyNanos, Interval interval);

    /** Reads the memory that the handling of a reply will access, and returns a value that depends on it. */
    long loadContext(C context) {
        return 0;
    }

    final int getInFlightCount() {
        return inFlightCount;
    }

    /** Handles up to {@code maxCount} replies, and returns how many there were. */
    int processReplies(long nowNanos, int maxCount) {
        int count = 0;
        while (count < maxCount && replies.drain(replyGroup::add, Math.min(GROUP_COUNT, maxCount - count)) > 0) {
            count += replyGroup.size();
            processGroup();
        }
        inFlightCount -= count;
        if (count < maxCount) {
            recorder.getInterval(nowNanos); // Publishes an interval that has ended, even if no reply followed it.
        }
        return count;
    }

    final void submit(Operation<R> operation, C context, long intendedNanos) {
        session.submit(operation, registerRequest(context, intendedNanos));
    }

    /** Counts a request as in flight, and returns the callback for its outcome. */
    final ResultCallback<R> registerRequest(C context, long intendedNanos) {
        inFlightCount++;
        return new Request(context, intendedNanos);
    }

    final Interval getCurrentInterval() {
        return recorder.getCurrentInterval();
    }

    final void closeSession() {
        session.close();
    }

    /** The cache misses of the first loop overlap. */
    private void processGroup() {
        long sum = 0;
        for (Request request : replyGroup) {
            sum += loadContext(request.context);
        }
        loadedSum += sum;
        replyGroup.forEach(Request::process);
        replyGroup.clear();
    }

    private final class Request implements ResultCallback<R> {
        private final C context;
        private final long intendedNanos;
        private long replyNanos;
        private @Nullable R result;
        private @Nullable CinnabarException failure;

        Request(C context, long intendedNanos) {
            this.context = context;
            this.intendedNanos = intendedNanos;
        }

        @Override
        public void onResult(R value) {
            result = value;
            enqueue();
        }

        @Override
        public void onFailure(CinnabarException cause) {
            failure = cause;
            enqueue();
        }

        private void enqueue() {
            replyNanos = EpochClock.getNanos();
            replies.add(this);
        }

        void process() {
            Interval interval = recorder.getInterval(replyNanos);
            if (result != null) {
                handleResult(context, result, intendedNanos, replyNanos, interval);
            } else if (failure != null) {
                handleFailure(context, failure, intendedNanos, replyNanos, interval);
            }
        }
    }
}
