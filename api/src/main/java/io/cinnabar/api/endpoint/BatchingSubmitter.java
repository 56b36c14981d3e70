package io.cinnabar.api.endpoint;

import io.cinnabar.api.connection.RequestValidator;
import io.cinnabar.api.connection.ResultQueue;
import io.cinnabar.api.connection.RetailReads;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.replica.request.RefusalTimer;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Merges the operations that one event loop receives in one iteration into a batch of commands and a batch of reads, as
 * a binary client would. Futures complete on that event loop, to which this object is confined.
 */
final class BatchingSubmitter {
    /** The replica's request timeout, and a margin for the age of the log time from which the deadline is computed. */
    private static final long DEADLINE_MILLIS = Duration.ofSeconds(30).toMillis();

    /** A repeat starts within ten minutes, and can execute until its own deadline. */
    private static final long KEYED_RETENTION_MILLIS = Duration.ofMinutes(10).toMillis() + DEADLINE_MILLIS;

    private static final UUID NO_REQUEST_ID = new UUID(0, 0);

    /** A call with a {@code memoryRefusal} is only a lookup, and fails with that detail unless it finds an answer. */
    private record Call<R>(
            Operation<R> operation,
            CompletableFuture<R> future,
            String tokenName,
            @Nullable String memoryRefusal) {
        void complete(ByteReader result) {
            R value;
            try {
                ResultCode code = ResultCode.read(result);
                if (memoryRefusal != null && code == ResultCode.DEADLINE_EXCEEDED) {
                    throw new ProblemException(ProblemType.MEMORY_FULL, memoryRefusal);
                }
                if (code == ResultCode.ID_EXPIRED && operation instanceof DerivedIdSubmitter.Attempt<?> attempt) {
                    attempt.decodeExpiry(result);
                }
                checkExecuted(code);
                value = operation.decodeResult(result);
            } catch (ProblemException problem) {
                future.completeExceptionally(problem);
                return;
            } catch (RuntimeException defect) {
                // An IllegalArgumentException would blame the request, and report an executed command as not applied.
                future.completeExceptionally(new IllegalStateException("cannot decode a result", defect));
                return;
            }
            future.complete(value);
        }
    }

    private final RequestHandler handler;
    private final RequestValidator validator;
    private final Executor eventLoop;
    private final ResultQueue resultQueue;
    private final ByteWriter encoder = new ByteWriter();
    private final RefusalTimer refusals = new RefusalTimer(System::nanoTime);
    private final Map<String, Batch> commandsByTokenName = new LinkedHashMap<>();
    private Batch reads = new Batch(false);

    /** A batch is answered whole, and details may still be in transit, so no other read shares a batch with these. */
    private Batch detailsReads = new Batch(false);

    private boolean isFlushScheduled;

    BatchingSubmitter(RequestHandler handler, RequestValidator validator, Executor eventLoop) {
        this.handler = handler;
        this.validator = validator;
        this.eventLoop = eventLoop;
        this.resultQueue = new ResultQueue(eventLoop);
    }

    /** Is {@link #submit(Operation, UUID, String)} without a token. */
    <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
        return submit(operation, requestId, "");
    }

    /** The future fails with {@link ProblemException}. The caller has checked the role against the route. */
    <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId, String tokenName) {
        if (CallerNames.isRetailer(tokenName) && !validator.servesRetailers()) {
            return CompletableFuture.failedFuture(
                    new ProblemException(ProblemType.FORBIDDEN, RequestValidator.RETAIL_VERSION_MESSAGE));
        }
        if (!operation.isCommand()) {
            return submitAttempt(operation, NO_REQUEST_ID, 0, tokenName);
        }
        long deadline = handler.getLogTime() + DEADLINE_MILLIS;
        // A replica that returns from a pause or a partition learns the log time only while the first attempt runs.
        return submitCommand(operation, requestId, deadline, tokenName)
                .exceptionallyCompose(failure -> ProblemException.hasType(failure, ProblemType.DEADLINE_EXCEEDED)
                                && handler.getLogTime() > deadline
                        ? submitCommand(operation, requestId, handler.getLogTime() + DEADLINE_MILLIS, tokenName)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Executes valid reads with small results as one batch, and so at one log position. */
    <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> operations) {
        Batch batch = new Batch(false);
        batch.isIndivisible = true;
        List<CompletableFuture<R>> futures = new ArrayList<>();
        for (Operation<R> operation : operations) {
            Call<R> call = new Call<>(operation, new CompletableFuture<>(), "", null);
            batch.add(call, encodeEnvelope(operation, NO_REQUEST_ID, 0));
            futures.add(call.future());
        }
        batch.submit();
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    private byte[] encodeEnvelope(Operation<?> operation, UUID requestId, long deadline) {
        encoder.truncate(0);
        operation.encode(encoder, requestId.getMostSignificantBits(), requestId.getLeastSignificantBits(), deadline);
        return encoder.toByteArray();
    }

    private <R> CompletableFuture<R> submitCommand(
            Operation<R> command, @Nullable UUID requestId, long deadline, String tokenName) {
        return requestId == null
                ? submitAttempt(command, UUID.randomUUID(), deadline, tokenName)
                : submitAttempt(command, requestId, Deadlines.pack(deadline, KEYED_RETENTION_MILLIS), tokenName);
    }

    private <R> CompletableFuture<R> submitAttempt(
            Operation<R> operation, UUID requestId, long deadlineField, String tokenName) {
        Call<R> call = new Call<>(operation, new CompletableFuture<>(), tokenName, null);
        enqueue(call, requestId, deadlineField);
        return call.future();
    }

    private <R> void enqueue(Call<R> call, UUID requestId, long deadline) {
        boolean isCommand = call.operation().isCommand();
        byte[] encoded = encodeEnvelope(call.operation(), requestId, deadline);
        byte[] envelope = isCommand ? encoded : RetailReads.restrictReads(encoded, call.tokenName());
        InvalidRequest invalid = validator.checkOwnRequest(envelope, isCommand, call.tokenName());
        String memoryRefusal = invalid != null && invalid.refusal() == Refusal.MEMORY_FULL ? invalid.message() : null;
        if (memoryRefusal != null) {
            // A repeated command still gets its answer.
            Envelope.setDeadline(envelope, 0, Deadlines.toLookup(deadline));
        } else if (invalid != null) {
            call.future()
                    .completeExceptionally(
                            invalid.refusal() == Refusal.MALFORMED
                                    ? new IllegalArgumentException(invalid.message())
                                    : new ProblemException(ProblemType.from(invalid.refusal())));
            return;
        }
        Call<R> checkedCall = new Call<>(call.operation(), call.future(), call.tokenName(), memoryRefusal);
        if (isCommand ? validator.lacksDiskSpace(envelope) : call.operation() instanceof EventRead) {
            // Alone, so that the cancellations of other callers are not refused with it, nor their reads delayed.
            Batch batch = new Batch(isCommand);
            batch.add(checkedCall, envelope);
            batch.submit();
            return;
        }
        boolean readsDetails = !isCommand && validator.readsDetails(envelope);
        if (selectBatch(call, readsDetails).isFull()) {
            flush();
        }
        selectBatch(call, readsDetails).add(checkedCall, envelope);
        if (!isFlushScheduled) {
            // Tasks run after the loop has read every ready socket.
            isFlushScheduled = true;
            eventLoop.execute(() -> {
                isFlushScheduled = false;
                flush();
            });
        }
    }

    private Batch selectBatch(Call<?> call, boolean readsDetails) {
        if (call.operation().isCommand()) {
            return commandsByTokenName.computeIfAbsent(call.tokenName(), _ -> new Batch(true));
        }
        return readsDetails ? detailsReads : reads;
    }

    private void flush() {
        commandsByTokenName.values().forEach(Batch::submit);
        commandsByTokenName.clear();
        reads = reads.submit();
        detailsReads = detailsReads.submit();
    }

    private static void checkExecuted(ResultCode code) {
        switch (code) {
            case EXECUTED -> {}
            case DEADLINE_EXCEEDED, DEADLINE_TOO_FAR -> throw new ProblemException(ProblemType.DEADLINE_EXCEEDED);
            case REQUEST_ID_REUSED -> throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_REUSED);
            case ID_EXPIRED -> throw new ProblemException(ProblemType.KEY_EXPIRED);
            case RESULT_STORE_FULL -> throw new ProblemException(ProblemType.RESULT_STORE_FULL);
        }
    }

    private final class Batch implements RequestBatch.Callback {
        private final boolean isCommand;
        private final ByteWriter envelopes = new ByteWriter();

        /** A call leaves when it completes: its future holds the decoded result, which can be 1,000 times its bytes. */
        private final Queue<Call<?>> calls = new ArrayDeque<>();

        /** Whether a skipped read repeats the whole batch. */
        private boolean isIndivisible;

        Batch(boolean isCommand) {
            this.isCommand = isCommand;
        }

        boolean isFull() {
            return calls.size() == Frame.MAX_READ_COUNT
                    || envelopes.getLength() > RequestBatch.MAX_BYTES - Envelope.MAX_LENGTH;
        }

        void add(Call<?> call, byte[] envelope) {
            calls.add(call);
            envelopes.writeBytes(envelope);
        }

        /** Returns the batch to fill next. */
        Batch submit() {
            if (calls.isEmpty()) {
                return this;
            }
            handler.submit(new RequestBatch(
                    isCommand,
                    isIndivisible ? envelopes.toByteArray() : envelopes.finish(),
                    calls.size(),
                    calls.element().tokenName(),
                    this));
            return new Batch(isCommand);
        }

        @Override
        public long getClientWaitMillis() {
            return refusals.getWaitMillis(isCommand);
        }

        @Override
        public void onResults(RequestBatch.Results results) {
            refusals.recordResults(isCommand);
            resultQueue.postResults(
                    isCommand,
                    calls.size(),
                    results,
                    new ByteWriter(),
                    copy -> completeCalls(new ByteReader(copy.getArray(), 0, copy.getLength())));
        }

        @Override
        public void onRefused(Refusal refusal) {
            refusals.recordRefusal(isCommand, refusal);
            Transport.tryExecute(eventLoop, () -> {
                ProblemException problem = new ProblemException(ProblemType.from(refusal));
                calls.forEach(call -> call.future().completeExceptionally(problem));
            });
        }

        private static boolean hasSkippedRead(ByteReader results) {
            ByteReader reader = new ByteReader(results.getArray(), results.getOffset(), results.getRemaining());
            while (reader.getRemaining() > 0) {
                int length = reader.readInt();
                if (length == 0) {
                    return true;
                }
                reader.skip(length);
            }
            return false;
        }

        private void completeCalls(ByteReader results) {
            if (isIndivisible && hasSkippedRead(results)) {
                submit();
                return;
            }
            while (!calls.isEmpty()) {
                Call<?> call = calls.remove();
                int length = results.readInt();
                if (length == 0) {
                    // This read was skipped to bound the memory of results.
                    enqueue(call, NO_REQUEST_ID, 0);
                } else {
                    call.complete(new ByteReader(results.getArray(), results.skip(length), length));
                }
            }
        }
    }
}
