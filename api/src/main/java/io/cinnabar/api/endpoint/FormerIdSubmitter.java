package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.KeyedCommand;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits the attempts of one request under an id that its key had in another scope or spelling. Until the state shows a
 * record of that request, they are {@link KeyedCommand#SHARED_ID_LOOKUP lookups}, which execute and store nothing.
 */
final class FormerIdSubmitter implements OperationSubmitter {
    /** The result is empty if {@code attempt}, which is a keyed command or its probe, must be submitted itself. */
    private record Lookup<R>(Operation<R> attempt) implements Operation<Optional<R>> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = writer.getLength();
            attempt.encode(writer, requestIdHigh, requestIdLow, Deadlines.toLookup(deadline));
            byte[] array = writer.getArray();
            array[Envelope.getCommandBodyOffset(array, offset) + KeyedCommand.MODE_OFFSET] =
                    KeyedCommand.SHARED_ID_LOOKUP;
        }

        @Override
        public Optional<R> decodeResult(ByteReader reader) {
            return reader.getRemaining() == 0 ? Optional.empty() : Optional.of(attempt.decodeResult(reader));
        }
    }

    private final OperationSubmitter delegate;
    private final UUID formerId;
    private volatile boolean isAbsent;
    private volatile boolean isRecorded;

    /** Whether an attempt other than a lookup was refused under {@link #formerId}. Only its fence can follow. */
    private volatile boolean isRefused;

    FormerIdSubmitter(OperationSubmitter delegate, UUID formerId) {
        this.delegate = delegate;
        this.formerId = formerId;
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
        // Once its first item is found, a request with several commands continues under the ids that it began with.
        if (requestId == null || isRefused || (!requestId.equals(formerId) && !isAbsent)) {
            return delegate.submit(operation, requestId);
        }
        return delegate.submit(new Lookup<>(operation), requestId)
                .exceptionallyCompose(failure -> {
                    if (StoredKeys.isLookupMiss(failure)) {
                        isAbsent = true;
                    }
                    return CompletableFuture.failedFuture(failure);
                })
                .thenCompose(result -> {
                    if (result.isPresent()) {
                        return CompletableFuture.completedFuture(result.get());
                    }
                    isRecorded = true;
                    return delegate.submit(operation, requestId)
                            .whenComplete((_, failure) -> isRefused = failure != null
                                    && requestId.equals(formerId)
                                    && ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED));
                });
    }

    @Override
    public boolean isRequestIdReused(Throwable failure) {
        return isRefused;
    }

    @Override
    public Throwable markOutcomeUnknown(Throwable failure) {
        return delegate.markOutcomeUnknown(failure);
    }

    /** Returns whether a lookup found no record of its command. */
    boolean isAbsent() {
        return isAbsent;
    }

    /** Returns whether {@code failure} of the request shows that another request has used the former id. */
    boolean isUsedByOtherRequest(@Nullable Throwable failure) {
        return failure != null && !isRecorded && ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED);
    }
}
