package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.InvalidRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one frame, which are sent, retried and timed out together. Every attempt sends the same bytes, and so
 * the same request ids and deadlines. Confined to the client's I/O thread.
 */
final class Batch implements Comparable<Batch> {
    static final int ANY_REPLICA = 0;

    private static final Operation<?>[] NO_OPERATIONS = {};

    /** A smaller change in the estimate of log time does not explain a missed deadline. */
    private static final long MIN_CORRECTION_MILLIS = 100;

    private static final String EXPIRED_ID_DETAIL =
            "the timed id has expired in log time, or expires over 48 hours later; if it is new, check this machine's clock";

    final FrameType type;
    final int pinnedReplicaId;
    final byte[] payload;
    private final boolean changesState;
    private final Operation<?>[] operations;
    private final ResultCallback<?>[] callbacks;

    /** Numbers batches in the order of submission, which is also the order of {@link #expiryNanos}. */
    long sequence;

    long expiryNanos;
    long lastSendNanos;

    /** Has the bit of each endpoint that holds an unanswered attempt. */
    long attemptMask;

    boolean isFinished;

    /** Whether its reads must execute at one log position, so that a skipped read repeats all of them. */
    boolean isIndivisible;

    /** Attempts that were sent and not refused: any of them may be applied. */
    private int unresolvedAttemptCount;

    private boolean hasAbsoluteDeadlines;
    private boolean isCorrected;

    /** The log time from which the deadlines in {@link #payload} count. */
    private long startLogTime;

    private @Nullable Refusal lastRefusal;
    private @Nullable BitSet growingRequests;
    private @Nullable Boolean canUseReader;

    /** Orders the parts of a batch that was split, which have the same sequence. */
    long partNumber;

    Batch(
            FrameType type,
            boolean changesState,
            int pinnedReplicaId,
            byte[] payload,
            Operation<?>[] operations,
            ResultCallback<?>[] callbacks) {
        this.type = type;
        this.changesState = changesState;
        this.pinnedReplicaId = pinnedReplicaId;
        this.payload = payload;
        this.operations = operations;
        this.callbacks = callbacks;
    }

    /** Creates a batch of one request that is not an operation, and ends with {@link #completeWithValue}. */
    Batch(FrameType type, boolean changesState, int pinnedReplicaId, byte[] payload, ResultCallback<?> callback) {
        this(type, changesState, pinnedReplicaId, payload, NO_OPERATIONS, new ResultCallback<?>[] {callback});
    }

    int getCount() {
        return callbacks.length;
    }

    boolean isPinned() {
        return pinnedReplicaId != ANY_REPLICA;
    }

    /** A reader has no change feed, and a snapshot scan stays on the voter that answers its first read. */
    boolean canUseReader() {
        if (canUseReader == null) {
            boolean isPermitted = type == FrameType.READS && !isPinned();
            for (int index = 0; isPermitted && index < operations.length; index++) {
                isPermitted = !(operations[index] instanceof EventRead) && !(callbacks[index] instanceof VoterCallback);
            }
            canUseReader = isPermitted;
        }
        return canUseReader;
    }

    boolean needsDeadlines() {
        return type == FrameType.COMMANDS && !hasAbsoluteDeadlines;
    }

    /**
     * Makes the deadlines count from {@code logTime}. A retry with a later deadline could arrive after the cluster has
     * dropped the first result, and be applied again, so only {@link #findResentRequests} decides to repeat this.
     */
    void setDeadlines(long logTime) {
        hasAbsoluteDeadlines = true;
        for (int offset = 0; offset < payload.length; offset += Envelope.getLength(payload, offset)) {
            Envelope.setDeadline(payload, offset, Envelope.getDeadline(payload, offset) - startLogTime + logTime);
        }
        startLogTime = logTime;
    }

    void recordAttempt(long nowNanos) {
        lastSendNanos = nowNanos;
        unresolvedAttemptCount++;
    }

    void recordRefusal(Refusal refusal) {
        lastRefusal = refusal;
        if (refusal.isNotApplied()) {
            unresolvedAttemptCount--;
        }
    }

    /**
     * Returns the requests to send again: reads that the replica skipped to bound the size of its response, and commands
     * that missed a deadline that counted from another time than {@code correctedStartLogTime}.
     */
    BitSet findResentRequests(ByteReader results, long correctedStartLogTime) {
        long errorMillis = correctedStartLogTime - startLogTime;
        boolean isRead = type == FrameType.READS;
        boolean canCorrect = !isRead && !isPinned() && Math.abs(errorMillis) >= MIN_CORRECTION_MILLIS;
        ResultCode correctedCode = errorMillis > 0 ? ResultCode.DEADLINE_EXCEEDED : ResultCode.DEADLINE_TOO_FAR;
        BitSet resent = new BitSet(0);
        ByteReader reader = new ByteReader(results.getArray(), results.getOffset(), results.getRemaining());
        for (int index = 0, offset = 0; (isRead || canCorrect) && index < callbacks.length; index++) {
            int length = reader.readInt();
            ByteReader result = new ByteReader(reader.getArray(), reader.skip(length), length);
            resent.set(
                    index,
                    isRead
                            ? length == 0
                            : ResultCode.read(result) == correctedCode && canMoveDeadline(offset, errorMillis));
            offset += Envelope.getLength(payload, offset);
        }
        if (isIndivisible && !resent.isEmpty()) {
            resent.set(0, callbacks.length);
        }
        return resent;
    }

    /** If another attempt may have executed the command, its result must be kept until the new deadline. */
    private boolean canMoveDeadline(int offset, long shiftMillis) {
        long extraMillis = Deadlines.getExtraRetentionMillis(Envelope.getDeadline(payload, offset));
        return unresolvedAttemptCount == 1 || (!isCorrected && shiftMillis > 0 && shiftMillis <= extraMillis);
    }

    /** Returns a batch of the requests that {@link #findResentRequests} found. Commands get new deadlines. */
    Batch selectResentRequests(BitSet indexes) {
        Batch remainder = selectRequests(indexes);
        remainder.unresolvedAttemptCount--;
        remainder.hasAbsoluteDeadlines = false;
        remainder.isCorrected = true;
        return remainder;
    }

    /** Passes each request, except those at {@code resentIndexes}, the result that {@code results} holds for it. */
    void completeWithResults(ByteReader results, BitSet resentIndexes) {
        ByteReader result = new ByteReader(results.getArray());
        for (int index = 0; index < callbacks.length; index++) {
            Object value;
            try {
                int length = results.readInt();
                result.wrap(results.getArray(), results.skip(length), length);
                if (resentIndexes.get(index)) {
                    continue;
                }
                ResultCode code = ResultCode.read(result);
                value = code == ResultCode.EXECUTED ? operations[index].decodeResult(result) : createFailure(code);
            } catch (Throwable malformed) {
                // An Operation is the caller's code too.
                value = createFailure(Reason.PROTOCOL_ERROR, "cannot decode the result: " + malformed.getMessage());
            }
            deliver(index, value);
        }
    }

    void completeWithValue(Object value) {
        deliver(0, value);
    }

    void fail(Reason reason, String detail) {
        CinnabarException failure = createFailure(reason, detail);
        for (int index = 0; index < callbacks.length; index++) {
            deliver(index, failure);
        }
    }

    /** Returns whether a replica with a full disk would refuse this batch. */
    boolean needsDiskSpace() {
        return !getGrowingRequests().isEmpty() || (lastRefusal == Refusal.DISK_FULL && type == FrameType.COMMANDS);
    }

    /** Returns the commands that a full disk permits and the others, or an empty list unless there are both. */
    List<Batch> splitByGrowth() {
        BitSet growing = getGrowingRequests();
        if (growing.isEmpty() || growing.cardinality() == getCount()) {
            return List.of();
        }
        BitSet others = (BitSet) growing.clone();
        others.flip(0, getCount());
        Batch firstPart = selectRequests(growing);
        firstPart.lastRefusal = lastRefusal;
        return List.of(firstPart, selectRequests(others));
    }

    /** Returns consecutive parts of at most {@code maxCount} requests. */
    List<Batch> splitByCount(int maxCount) {
        List<Batch> parts = new ArrayList<>();
        for (int index = 0; index < getCount(); index += maxCount) {
            Batch part = selectRange(index, Math.min(index + maxCount, getCount()));
            part.lastRefusal = lastRefusal;
            parts.add(part);
        }
        return parts;
    }

    private BitSet getGrowingRequests() {
        if (growingRequests == null) {
            growingRequests = new BitSet();
            for (int index = 0; index < operations.length; index++) {
                growingRequests.set(index, operations[index].canGrowState());
            }
        }
        return growingRequests;
    }

    /** Returns a batch of the requests at {@code indexes}, with this one's deadlines and history. */
    Batch selectRequests(BitSet indexes) {
        ByteWriter envelopes = new ByteWriter();
        List<Operation<?>> keptOperations = new ArrayList<>();
        List<ResultCallback<?>> keptCallbacks = new ArrayList<>();
        for (int index = 0, offset = 0; index < operations.length; index++) {
            int length = Envelope.getLength(payload, offset);
            if (indexes.get(index)) {
                envelopes.writeBytes(payload, offset, length);
                keptOperations.add(operations[index]);
                keptCallbacks.add(callbacks[index]);
            }
            offset += length;
        }
        Batch remainder = new Batch(
                type,
                changesState,
                pinnedReplicaId,
                envelopes.finish(),
                keptOperations.toArray(NO_OPERATIONS),
                keptCallbacks.toArray(new ResultCallback<?>[0]));
        remainder.sequence = sequence;
        remainder.partNumber = partNumber;
        remainder.isIndivisible = isIndivisible;
        remainder.expiryNanos = expiryNanos;
        remainder.unresolvedAttemptCount = unresolvedAttemptCount;
        remainder.hasAbsoluteDeadlines = hasAbsoluteDeadlines;
        remainder.isCorrected = isCorrected;
        remainder.startLogTime = startLogTime;
        return remainder;
    }

    Batch selectRange(int fromIndex, int toIndex) {
        BitSet indexes = new BitSet();
        indexes.set(fromIndex, toIndex);
        return selectRequests(indexes);
    }

    void failRequest(InvalidRequest request) {
        lastRefusal = request.refusal();
        Reason reason = switch (request.refusal()) {
            case FORBIDDEN -> Reason.FORBIDDEN;
            case MEMORY_FULL -> Reason.MEMORY_FULL;
            default -> Reason.MALFORMED;
        };
        deliver(request.index(), createFailure(reason, request.message()));
    }

    @Override
    public int compareTo(Batch other) {
        return sequence == other.sequence
                ? Long.compare(partNumber, other.partNumber)
                : Long.compare(sequence, other.sequence);
    }

    private CinnabarException createFailure(Reason reason, String detail) {
        String suffix = lastRefusal == null ? "" : "; lastRefusal=" + lastRefusal;
        return new CinnabarException(reason, changesState && unresolvedAttemptCount > 0, lastRefusal, detail + suffix);
    }

    /** The attempt that brought {@code code} was not applied, but that says nothing about the other attempts. */
    private CinnabarException createFailure(ResultCode code) {
        if (code == ResultCode.ID_EXPIRED) {
            return new CinnabarException(Reason.ID_EXPIRED, true, lastRefusal, EXPIRED_ID_DETAIL);
        }
        Reason reason = switch (code) {
            case DEADLINE_EXCEEDED -> Reason.DEADLINE_EXCEEDED;
            case DEADLINE_TOO_FAR -> Reason.DEADLINE_TOO_FAR;
            case REQUEST_ID_REUSED -> Reason.REQUEST_ID_REUSED;
            case RESULT_STORE_FULL -> Reason.RESULT_STORE_FULL;
            case EXECUTED, ID_EXPIRED -> throw new IllegalArgumentException("unexpected code=" + code);
        };
        return new CinnabarException(
                reason, changesState && unresolvedAttemptCount > 1, lastRefusal, "the cluster refused the command");
    }

    @SuppressWarnings("unchecked") // RequestQueue pairs each callback with a request of its result type.
    private void deliver(int index, Object outcome) {
        ResultCallback<Object> callback = (ResultCallback<Object>) callbacks[index];
        try {
            if (outcome instanceof CinnabarException failure) {
                callback.onFailure(failure);
            } else {
                callback.onResult(outcome);
            }
        } catch (Throwable thrown) {
            // The other requests of the batch still get their outcomes.
            System.getLogger(Batch.class.getName()).log(System.Logger.Level.ERROR, "a ResultCallback threw", thrown);
        }
    }
}
