package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.transport.Backoff;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReplicaLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the client knows about one address, and the attempts that await an answer from it. */
final class Endpoint {
    static final int UNKNOWN_REPLICA = 0;
    static final long NEVER = Long.MAX_VALUE;

    private static final Backoff BACKOFF =
            new Backoff(TimeUnit.MILLISECONDS.toNanos(2), TimeUnit.MILLISECONDS.toNanos(250));

    private static final long FIRST_REDUCED_WINDOW_BYTES = 128 * 1024;
    private static final int WINDOW_GROWTH_DIVISOR = 4;
    private static final int LATENCY_SAMPLE_COUNT = 16;
    private static final int STALL_LATENCY_FACTOR = 4;

    /** A latency this old is measured again, so that a replica that was slow is not avoided for ever. */
    static final long MAX_LATENCY_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** This many requests in flight double a replica's cost, which spreads a heavy load over the slower ones too. */
    private static final double SPREAD_REQUEST_COUNT = 512;

    /** Each state but {@link #SERVING} and {@link #CLOSING} ends at {@link #stateEndNanos} at the latest. */
    enum State {
        DISCONNECTED,
        CONNECTING,
        /** Receives requests. */
        SERVING,
        /** Refused an attempt or stayed silent, and is left alone for a backoff. */
        SUSPENDED,
        /** Has been sent a ping, which it answers once it serves. */
        PINGED,
        CLOSING
    }

    /** A frame that awaits its response. */
    record Attempt(int frameId, Batch batch, long sendNanos, long timerStartNanos) {}

    /** Why a connection ended. Only {@link Reason#UNAVAILABLE} can be expected to pass by itself. */
    record Failure(Reason reason, String detail) {}

    final int index;
    final String address;
    int replicaId = UNKNOWN_REPLICA;

    /** Whether its replica is in the site of the client. */
    boolean isLocal;

    /** Whether a list of readers gave the address, and not the settings. */
    boolean isDiscoveredReader;

    /** Whether the latest list of readers or voters lacks this one, so that it is not dialled again. */
    boolean isRetired;

    State state = State.DISCONNECTED;
    long stateEndNanos;
    int consecutiveFailureCount;

    /** Whether the latest answer was a refusal for overload, and no attempt has timed out since. */
    boolean isOverloaded;

    /** While the replica's disk is full, when it gets commands again; otherwise {@link #NEVER}. Reads continue. */
    long commandPauseEndNanos = NEVER;

    /** When a read last continued a frame without completing it. */
    long partialFrameNanos = Long.MIN_VALUE;

    ReplicaLoad load = ReplicaLoad.IDLE_FOLLOWER;

    /** Null while connected, and until the first connection has failed. */
    @Nullable
    Failure failure;

    /** In the order of {@link Attempt#timerStartNanos}. */
    private final Map<Integer, Attempt> attempts = new LinkedHashMap<>();

    private final RandomGenerator random;
    private int nextFrameId = 1;
    private int commandPauseCount;
    private int inFlightCount;
    private long inFlightBytes;
    private long latencyNanos;
    private long sampleTimeNanos;

    /** The bytes in flight that the replica is expected to admit. Sending more would only be refused and sent again. */
    private long windowBytes = Frame.MAX_IN_FLIGHT_BYTES;

    Endpoint(int index, String address, RandomGenerator random) {
        this.random = random;
        this.index = index;
        this.address = address;
    }

    /** Returns the unresolved form of HOST:PORT. */
    boolean isConnected() {
        return state == State.SERVING || state == State.SUSPENDED || state == State.PINGED;
    }

    long getTimerStartNanos(Attempt attempt) {
        return Math.max(attempt.timerStartNanos(), partialFrameNanos);
    }

    long getInFlightBytes() {
        return inFlightBytes;
    }

    /** Returns whether a replica would read and admit another frame from this connection. */
    boolean hasCapacity() {
        return inFlightCount < Frame.MAX_IN_FLIGHT_COUNT && inFlightBytes < windowBytes;
    }

    /** Follows a refusal for overload, after its attempt has been removed. */
    void shrinkWindow() {
        // Repeated refusals mean that many clients compete, and the window then falls to a single frame.
        long minBytes = 1 + Math.min(FIRST_REDUCED_WINDOW_BYTES, windowBytes / 2);
        windowBytes = Math.min(windowBytes, Math.max(minBytes, inFlightBytes));
    }

    /** Follows silence. A congested network holds requests where the replica cannot refuse them. */
    void halveWindow() {
        windowBytes = Math.min(windowBytes, 1 + inFlightBytes / 2);
    }

    void recordResults(Attempt attempt, long nowNanos) {
        consecutiveFailureCount = 0;
        isOverloaded = false;
        if (attempt.batch().type == FrameType.COMMANDS) {
            commandPauseCount = 0;
        }
        long sampleNanos = nowNanos - attempt.sendNanos();
        // One sample stands for all the time in which the replica was not used.
        latencyNanos += (sampleNanos - latencyNanos) / (hasRecentSample(nowNanos) ? LATENCY_SAMPLE_COUNT : 1);
        sampleTimeNanos = nowNanos;
        int byteCount = attempt.batch().payload.length;
        windowBytes = Math.min(
                Frame.MAX_IN_FLIGHT_BYTES, Math.max(windowBytes, byteCount) + 1 + byteCount / WINDOW_GROWTH_DIVISOR);
    }

    /** Returns whether an attempt has waited for several times the recent latency. */
    boolean isStalled(long nowNanos) {
        Attempt oldest = findOldestAttempt();
        return oldest != null && hasSample() && nowNanos - oldest.sendNanos() > STALL_LATENCY_FACTOR * latencyNanos;
    }

    boolean hasSample() {
        return latencyNanos > 0;
    }

    boolean hasRecentSample(long nowNanos) {
        return hasSample() && nowNanos - sampleTimeNanos < MAX_LATENCY_AGE_NANOS;
    }

    /** Returns how unattractive this replica is for the next batch of a load that is spread over several. */
    double estimateCost(long nowNanos) {
        return estimateLatencyNanos(nowNanos, MAX_LATENCY_AGE_NANOS) * (1 + inFlightCount / SPREAD_REQUEST_COUNT);
    }

    /**
     * An attempt that is overdue counts at once, so a stalled replica gets no more. An idle replica without a sample in
     * {@code maxAgeNanos} gives 0, so that one batch measures it again.
     */
    long estimateLatencyNanos(long nowNanos, long maxAgeNanos) {
        Attempt oldest = findOldestAttempt();
        if (oldest == null) {
            return nowNanos - sampleTimeNanos >= maxAgeNanos ? 0 : latencyNanos;
        }
        return 1 + Math.max(latencyNanos, (nowNanos - oldest.sendNanos()) / 2);
    }

    boolean isReader() {
        return ReaderIds.isReader(replicaId);
    }

    /** Returns whether nothing is connected or scheduled, as for a reader before the first read. */
    boolean isDormant() {
        return state == State.DISCONNECTED && stateEndNanos == NEVER;
    }

    boolean canTake(Batch batch) {
        return state == State.SERVING && hasCapacity() && !hasAttemptOf(batch) && !isPausedFor(batch);
    }

    /** Withholds the commands that need disk space for a time that grows with each pause since the last result of one. */
    void pauseCommands(long nowNanos) {
        if (!isPausingCommands()) {
            commandPauseEndNanos = nowNanos + BACKOFF.drawDelayNanos(++commandPauseCount, random);
        }
    }

    boolean isPausingCommands() {
        return commandPauseEndNanos != NEVER;
    }

    boolean isPausedFor(Batch batch) {
        return isPausingCommands() && batch.needsDiskSpace();
    }

    /** Returns whether the replica serves, even if it has no room for this client now. */
    boolean isWorking() {
        return state == State.SERVING || (state == State.SUSPENDED && isOverloaded);
    }

    /** Returns whether the replica receives requests, or its latest answer was a refusal for overload. */
    boolean isResponsive() {
        return state == State.SERVING || isOverloaded;
    }

    boolean hasAttemptOf(Batch batch) {
        return (batch.attemptMask & (1L << index)) != 0;
    }

    void enterState(State newState, long endNanos) {
        state = newState;
        stateEndNanos = endNanos;
    }

    /** Enters {@code newState} for a time that grows with each failure since the last result. */
    void backOff(State newState, long nowNanos) {
        enterState(newState, nowNanos + BACKOFF.drawDelayNanos(++consecutiveFailureCount, random));
    }

    /** Returns the frame id of the new attempt. */
    int addAttempt(Batch batch, long nowNanos) {
        int frameId = nextFrameId++;
        attempts.put(frameId, new Attempt(frameId, batch, nowNanos, nowNanos));
        batch.attemptMask |= 1L << index;
        inFlightCount += batch.getCount();
        inFlightBytes += batch.payload.length;
        return frameId;
    }

    @Nullable
    Attempt findAttempt(int frameId) {
        return attempts.get(frameId);
    }

    /** Returns the attempt whose timer has run longest. */
    @Nullable
    Attempt findOldestAttempt() {
        return attempts.isEmpty() ? null : attempts.values().iterator().next();
    }

    /** Returns the earliest expiry of an unfinished batch in flight that has {@code minBytes}, or {@link #NEVER}. */
    long findEarliestExpiryNanos(int minBytes) {
        long expiryNanos = NEVER;
        for (Attempt attempt : attempts.values()) {
            if (!attempt.batch().isFinished && attempt.batch().payload.length >= minBytes) {
                expiryNanos = Math.min(expiryNanos, attempt.batch().expiryNanos);
            }
        }
        return expiryNanos;
    }

    void restartTimer(Attempt attempt, long nowNanos) {
        attempts.remove(attempt.frameId());
        attempts.put(attempt.frameId(), new Attempt(attempt.frameId(), attempt.batch(), attempt.sendNanos(), nowNanos));
    }

    void removeAttempt(Attempt attempt) {
        attempts.remove(attempt.frameId());
        attempt.batch().attemptMask &= ~(1L << index);
        inFlightCount -= attempt.batch().getCount();
        inFlightBytes -= attempt.batch().payload.length;
    }

    List<Attempt> removeAllAttempts() {
        List<Attempt> removed = new ArrayList<>(attempts.values());
        removed.forEach(this::removeAttempt);
        return removed;
    }
}
