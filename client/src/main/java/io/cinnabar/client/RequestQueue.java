package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.ReaderList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes requests on the callers' threads, and bounds those in flight. A batch is whatever has accumulated when the
 * I/O thread next calls {@link #drain}, so batches grow with load. Thread-safe.
 */
final class RequestQueue {
    /** A batch is sealed at this size; with one more envelope of the largest size it still fits in a frame. */
    private static final int TARGET_BATCH_BYTES = 128 * 1024;

    private final ClientSettings settings;
    private final Runnable drainScheduler;
    private final CinnabarException backpressure;
    private final OpenBatch commands = new OpenBatch(FrameType.COMMANDS);
    private final OpenBatch reads = new OpenBatch(FrameType.READS);
    private final long requestIdHigh;
    private long nextRequestIdLow;
    private List<Batch> sealed = new ArrayList<>();
    private int maxInFlightCount;
    private int inFlightCount;
    private long inFlightBytes;
    private boolean isDrainScheduled;
    private boolean isClosed;

    /** {@code drainScheduler} arranges one call of {@link #drain}. */
    RequestQueue(ClientSettings settings, Runnable drainScheduler) {
        this.settings = settings;
        this.drainScheduler = drainScheduler;
        this.maxInFlightCount = settings.maxInFlightRequests();
        this.backpressure = new CinnabarException(
                Reason.BACKPRESSURE,
                false,
                null,
                "reached maxInFlightRequests=%d, maxInFlightBytes=%d, or the limit for an overloaded cluster"
                        .formatted(settings.maxInFlightRequests(), settings.maxInFlightBytes()));
        UUID firstRequestId = UUID.randomUUID();
        requestIdHigh = firstRequestId.getMostSignificantBits();
        nextRequestIdLow = firstRequestId.getLeastSignificantBits();
    }

    /** {@code relativeDeadline} is a {@link io.cinnabar.protocol.Deadlines deadline field} that counts from this call. */
    <R> void add(
            Operation<R> operation,
            @Nullable UUID requestId,
            long relativeDeadline,
            int replicaId,
            ResultCallback<R> callback) {
        CinnabarException failure;
        boolean needsDrain;
        synchronized (this) {
            failure = checkAdmission();
            if (failure == null) {
                failure = append(operation, requestId, relativeDeadline, replicaId, callback);
            }
            needsDrain = failure == null && claimDrain();
        }
        finishAdd(failure, needsDrain, callback);
    }

    /** Adds one frame that is never split. {@code callback} gets the outcome of each read, or one failure for all. */
    <R> void addIndivisibleReads(List<? extends Operation<R>> operations, ResultCallback<R> callback) {
        ByteWriter envelopes = new ByteWriter();
        try {
            ClientSettings.requireInRange("readCount", operations.size(), Frame.MAX_READ_COUNT);
            for (Operation<R> operation : operations) {
                if (operation.isCommand()) {
                    throw new IllegalArgumentException("reads contains a command");
                }
                encodeEnvelope(operation, envelopes, 0, 0, 0);
            }
            ClientSettings.requireInRange("requestBytes", envelopes.getLength(), Frame.MAX_REQUEST_BYTES);
        } catch (RuntimeException invalid) {
            callback.onFailure(createMalformedFailure(invalid));
            return;
        }
        Batch batch = new Batch(
                FrameType.READS,
                false,
                Batch.ANY_REPLICA,
                envelopes.finish(),
                operations.toArray(new Operation<?>[0]),
                Collections.nCopies(operations.size(), callback).toArray(new ResultCallback<?>[0]));
        batch.isIndivisible = true;
        addSealed(batch, callback);
    }

    void addAdminRequest(AdminRequest request, int replicaId, ResultCallback<ReplicaStatus> callback) {
        ByteWriter payload = new ByteWriter();
        request.encode(payload);
        boolean changesState = request.action() != AdminRequest.Action.GET_STATUS;
        addSealed(new Batch(FrameType.ADMIN, changesState, replicaId, payload.finish(), callback), callback);
    }

    void addReadersRequest(ResultCallback<ReaderList> callback) {
        addSealed(new Batch(FrameType.READERS, false, Batch.ANY_REPLICA, new byte[0], callback), callback);
    }

    /** Adds a request that the handshake of any replica answers. */
    void addMembersRequest(ResultCallback<SortedMap<Integer, String>> callback) {
        addSealed(new Batch(FrameType.HELLO, false, Batch.ANY_REPLICA, new byte[0], callback), callback);
    }

    /**
     * Returns everything added since the last call.
     *
     * @param repeats whether the caller will call again by itself, if the result is not empty
     * @param repeatsIfEmpty the same, if it is
     */
    synchronized List<Batch> drain(boolean repeats, boolean repeatsIfEmpty) {
        seal(commands, Batch.ANY_REPLICA);
        seal(reads, Batch.ANY_REPLICA);
        List<Batch> batches = sealed;
        sealed = new ArrayList<>();
        isDrainScheduled = batches.isEmpty() ? repeatsIfEmpty : repeats;
        return batches;
    }

    /** Makes room for as many new requests as have ended. */
    synchronized void release(int requestCount, int byteCount) {
        inFlightCount -= requestCount;
        inFlightBytes -= byteCount;
    }

    synchronized void setMaxInFlightCount(int count) {
        maxInFlightCount = count;
    }

    /** Refuses all further requests. */
    synchronized void close() {
        isClosed = true;
    }

    private void addSealed(Batch batch, ResultCallback<?> callback) {
        CinnabarException failure;
        boolean needsDrain;
        synchronized (this) {
            failure = checkAdmission();
            if (failure == null) {
                sealed.add(batch);
                inFlightCount += batch.getCount();
                inFlightBytes += batch.payload.length;
            }
            needsDrain = failure == null && claimDrain();
        }
        finishAdd(failure, needsDrain, callback);
    }

    /** Runs outside the lock: waking the I/O thread is a system call, and a callback is foreign code. */
    private void finishAdd(@Nullable CinnabarException failure, boolean needsDrain, ResultCallback<?> callback) {
        if (failure != null) {
            callback.onFailure(failure);
        } else if (needsDrain) {
            drainScheduler.run();
        }
    }

    private @Nullable CinnabarException checkAdmission() {
        if (isClosed) {
            return new CinnabarException(Reason.CLOSED, false, null, "the client is closed");
        }
        boolean isFull = inFlightCount >= maxInFlightCount || inFlightBytes >= settings.maxInFlightBytes();
        return isFull ? backpressure : null;
    }

    private boolean claimDrain() {
        boolean wasScheduled = isDrainScheduled;
        isDrainScheduled = true;
        return !wasScheduled;
    }

    private @Nullable CinnabarException append(
            Operation<?> operation,
            @Nullable UUID requestId,
            long relativeDeadline,
            int replicaId,
            ResultCallback<?> callback) {
        OpenBatch batch = operation.isCommand() ? commands : reads;
        boolean isPinned = replicaId != Batch.ANY_REPLICA;
        if (isPinned) {
            seal(batch, Batch.ANY_REPLICA);
        }
        int offset = batch.envelopes.getLength();
        long idHigh = requestId == null ? requestIdHigh : requestId.getMostSignificantBits();
        long idLow = requestId == null ? nextRequestIdLow++ : requestId.getLeastSignificantBits();
        try {
            // The deadline is relative until the batch is first sent, because log time may not be known yet.
            encodeEnvelope(operation, batch.envelopes, idHigh, idLow, relativeDeadline);
        } catch (RuntimeException invalid) {
            batch.envelopes.truncate(offset);
            return createMalformedFailure(invalid);
        }
        batch.operations.add(operation);
        batch.callbacks.add(callback);
        inFlightCount++;
        inFlightBytes += batch.envelopes.getLength() - offset;
        int maxCount =
                Math.min(settings.maxBatchCount(), batch == reads ? Frame.MAX_READ_COUNT : Frame.MAX_COMMAND_COUNT);
        if (isPinned || batch.callbacks.size() >= maxCount || batch.envelopes.getLength() >= TARGET_BATCH_BYTES) {
            seal(batch, replicaId);
        }
        return null;
    }

    private static void encodeEnvelope(
            Operation<?> operation, ByteWriter envelopes, long idHigh, long idLow, long relativeDeadline) {
        int offset = envelopes.getLength();
        operation.encode(envelopes, idHigh, idLow, relativeDeadline);
        int end = envelopes.getLength();
        int length = Envelope.validate(envelopes.getArray(), offset, end, operation.isCommand());
        if (offset + length != end) {
            throw new MalformedMessageException(
                    "envelope length=%d, but wrote %d bytes".formatted(length, end - offset));
        }
    }

    private static CinnabarException createMalformedFailure(RuntimeException cause) {
        return new CinnabarException(Reason.MALFORMED, false, null, String.valueOf(cause.getMessage()));
    }

    private void seal(OpenBatch batch, int replicaId) {
        if (batch.callbacks.isEmpty()) {
            return;
        }
        sealed.add(new Batch(
                batch.type,
                batch == commands,
                replicaId,
                batch.envelopes.toByteArray(),
                batch.operations.toArray(new Operation<?>[0]),
                batch.callbacks.toArray(new ResultCallback<?>[0])));
        batch.envelopes.truncate(0);
        batch.operations.clear();
        batch.callbacks.clear();
    }

    /** Reusable buffers for the requests of the next batch. */
    private static final class OpenBatch {
        final FrameType type;
        final ByteWriter envelopes = new ByteWriter();
        final List<Operation<?>> operations = new ArrayList<>();
        final List<ResultCallback<?>> callbacks = new ArrayList<>();

        OpenBatch(FrameType type) {
            this.type = type;
        }
    }
}
