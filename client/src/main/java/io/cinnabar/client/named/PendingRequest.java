package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive attempts of one call, which share a request id and a fingerprint. Every result comes from the log, so
 * a retry on any replica finds it.
 */
final class PendingRequest<T> {
    private final OperationSubmitter submitter;
    private final KeyedCommand.Request<T> request;
    private final UUID requestId;

    /** Whether the cluster has stored the result of the last attempt. */
    private volatile boolean isResultStored;

    /** A result that is not stored does not stop a delayed copy of its attempt. */
    private volatile boolean hasUnstoredResult;

    PendingRequest(OperationSubmitter submitter, KeyedCommand.Request<T> request, @Nullable UUID requestId) {
        this.submitter = submitter;
        this.request = request;
        this.requestId = requestId == null ? UUID.randomUUID() : requestId;
    }

    CompletableFuture<NamedResult<T>> execute(Command<?> command) {
        Command<?> withoutDetails =
                request.isLongLived() ? CommandDetails.replaceDetails(command, unused -> new byte[0]) : command;
        if (withoutDetails.equals(command)) {
            return submit(request.createExecution(command));
        }
        // A retry must not write details to the log again, since they may have been erased.
        return submitter
                .submit(request.createProbe(withoutDetails), requestId)
                .thenCompose(outcome -> outcome.isPresent()
                        ? completedFuture(recordOutcome(outcome.get()))
                        : submit(request.createExecution(command)));
    }

    /** Returns the request's result, or fails with {@code failure} if it has none. It never executes {@code command}. */
    CompletableFuture<NamedResult<T>> findResultOrFail(Command<?> command, Throwable failure) {
        if (!request.isLongLived()) {
            return CompletableFuture.failedFuture(failure);
        }
        return submitter
                .submit(request.createProbe(command), requestId)
                .thenCompose(outcome -> outcome.filter(PendingRequest::isStored)
                        .map(stored -> completedFuture(recordOutcome(stored)))
                        .orElseGet(() -> CompletableFuture.failedFuture(failure)));
    }

    /**
     * Returns the result of {@code attempts} if it is stored. Otherwise stores that rejection, unless an earlier call has a
     * result. A transient rejection is a failure instead.
     */
    CompletableFuture<NamedResult<T>> finish(CompletableFuture<NamedResult<T>> attempts) {
        return attempts.thenCompose(this::storeRejection).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            if (hasUnstoredResult && submitter.isRequestIdReused(cause)) {
                return failAfterFence(cause);
            }
            return CompletableFuture.failedFuture(hasUnstoredResult ? submitter.markOutcomeUnknown(cause) : cause);
        });
    }

    /**
     * Every repeat ends with {@code refusal}, so an unknown outcome would never resolve. A short-lived result with another
     * fingerprint makes it known, since it refuses the delayed copies of earlier attempts. No caller sees that result.
     */
    private CompletableFuture<NamedResult<T>> failAfterFence(Throwable refusal) {
        KeyedCommand<?> fence = KeyedCommand.Request.forDeparture(~request.fingerprint(), false)
                .createRejection(new Rejection(Rejection.Cause.DEPARTURE_NOT_FOUND, Rejection.NO_LINE, null, 0), "");
        return submitter
                .submit(fence, requestId)
                .handle((outcome, failure) -> failure == null ? refusal : submitter.markOutcomeUnknown(refusal))
                .thenCompose(CompletableFuture::failedFuture);
    }

    private CompletableFuture<NamedResult<T>> storeRejection(NamedResult<T> result) {
        NamedRejection rejection = isResultStored ? null : result.requireFinal().rejection();
        return rejection == null
                ? completedFuture(result)
                : submit(request.createRejection(rejection.toRejection(), rejection.message()));
    }

    boolean isResultStored() {
        return isResultStored;
    }

    private CompletableFuture<NamedResult<T>> submit(KeyedCommand<T> attempt) {
        return submitter.submit(attempt, requestId).thenApply(this::recordOutcome);
    }

    private NamedResult<T> recordOutcome(KeyedCommand.Outcome<T> outcome) {
        if (outcome.message().equals(KeyedCommand.UNSTORED_REJECTION_MESSAGE)) {
            hasUnstoredResult = true;
            throw new CinnabarException(CinnabarException.Reason.MEMORY_FULL, false, null, outcome.message());
        }
        Result<T> result = outcome.result();
        isResultStored = isStored(outcome);
        if (!isResultStored) {
            hasUnstoredResult = true;
        }
        return outcome.message().isEmpty()
                ? NamedResult.convert(result, value -> value)
                : NamedResult.reject(NamedRejection.from(result.getRejection()).withMessage(outcome.message()));
    }

    private static boolean isStored(KeyedCommand.Outcome<?> outcome) {
        // A rejection that a front end has stored has a message.
        return outcome.result().isAccepted()
                || !outcome.message().isEmpty()
                || !outcome.result().getRejection().cause().isResolvedByCaller();
    }
}
