package io.cinnabar.recovery.fetch;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;
import static io.cinnabar.recovery.RecoverySettings.MAX_WINDOW;
import static io.cinnabar.recovery.RecoverySettings.STREAM_COUNT;

import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.Query;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a recovering replica knows about one peer: what it has, and how fast it answers. A window of requests in flight
 * clocks itself by the responses, so each source gets work in proportion to its rate. Confined to the core thread.
 */
public final class Source {
    private static final int MIN_WINDOW = 2;
    private static final int INITIAL_WINDOW = MAX_WINDOW / 2;
    private static final int MAX_BACKOFF_SHIFT = 3;

    /** Each repeated request adds a response to the link, so repeats must become rarer than a slow link delivers. */
    private static final int MAX_TIMEOUT_BACKOFF_SHIFT = 8;

    /** The window shrinks while requests queue for longer than this, since queued work cannot move elsewhere. */
    private static final long MAX_QUEUE_DELAY_NANOS = 80_000_000;

    private final int peerId;

    /** Kinds of queries differ in their service time, which is no sign of a queue. */
    private final Map<Class<? extends Query>, Long> minLatencyNanosByKind = new HashMap<>();

    private @Nullable StatusResponse status;
    private long statusNanos;
    private long commitIndex;
    private int window = INITIAL_WINDOW;
    private int inFlightCount;
    private int nextStreamIndex;
    private long receivedBytes;
    private long latencyNanos;

    private int failureCount;
    private long resumeNanos;

    Source(int peerId) {
        this.peerId = peerId;
    }

    public int getPeerId() {
        return peerId;
    }

    /** Returns the peer's latest answer to a status request, or null if there is none since it last connected. */
    public @Nullable StatusResponse getStatus() {
        return status;
    }

    void setStatus(StatusResponse newStatus, long nowNanos) {
        status = newStatus;
        statusNanos = nowNanos;
        commitIndex = newStatus.commitIndex();
    }

    public void clearStatus() {
        status = null;
    }

    /** Forgets what a silent peer has, so that nothing waits for it. */
    public void expireStatus(long nowNanos) {
        if (nowNanos - statusNanos > LEASE_NANOS / 3) {
            clearStatus();
            clearFailures();
        }
    }

    public long getCommitIndex() {
        return status == null ? 0 : commitIndex;
    }

    public boolean hasEntry(long index) {
        return status != null && status.firstIndex() <= index && index <= commitIndex;
    }

    public boolean canServeDetails() {
        return status != null && status.canServeDetails();
    }

    /** Returns the number of failures since the peer last delivered a response or was unreachable. */
    public int getFailureCount() {
        return failureCount;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns the smoothed response time, or 0 before the first response. */
    long getLatencyNanos() {
        return latencyNanos;
    }

    boolean isAvailable(long nowNanos) {
        return status != null && (failureCount == 0 || nowNanos - resumeNanos >= 0);
    }

    /** Returns the used fraction of the window. */
    double getUtilization() {
        return (double) inFlightCount / window;
    }

    /** Counts a request as in flight, and returns the stream for it. */
    int recordRequest() {
        inFlightCount++;
        nextStreamIndex = (nextStreamIndex + 1) % STREAM_COUNT;
        return nextStreamIndex;
    }

    void recordRequestEnd() {
        inFlightCount--;
    }

    void recordResponse(Query query, int byteCount, long peerCommitIndex, long sampleNanos) {
        receivedBytes += byteCount;
        commitIndex = Math.max(commitIndex, peerCommitIndex);
        failureCount = 0;
        latencyNanos = latencyNanos == 0 ? Math.max(1, sampleNanos) : (3 * latencyNanos + sampleNanos) / 4;
        long minLatencyNanos = minLatencyNanosByKind.merge(query.getClass(), sampleNanos, Math::min);
        boolean isQueueing = sampleNanos - minLatencyNanos > MAX_QUEUE_DELAY_NANOS;
        window = Math.min(MAX_WINDOW, isQueueing ? Math.max(MIN_WINDOW, window - 1) : window + 1);
    }

    /** Suspends the source, for longer after each consecutive failure, until it responds. */
    public void recordFailure(long nowNanos, long backoffNanos) {
        suspend(nowNanos, backoffNanos, MAX_BACKOFF_SHIFT);
    }

    /** Is {@link #recordFailure} for a request whose response may still be on its way. */
    void recordTimeout(long nowNanos, long timeoutNanos) {
        suspend(nowNanos, timeoutNanos, MAX_TIMEOUT_BACKOFF_SHIFT);
    }

    /** Ends the suspension of a peer that was unreachable, so that it is used as soon as it is back. */
    void clearFailures() {
        failureCount = 0;
    }

    private void suspend(long nowNanos, long backoffNanos, int maxShift) {
        if (failureCount == 0 || nowNanos - resumeNanos >= 0) {
            resumeNanos = nowNanos + (backoffNanos << Math.min(failureCount, maxShift));
            failureCount++;
            window = Math.max(1, window / 2);
        }
    }
}
