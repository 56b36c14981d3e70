package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.KeyedCommand;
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

    PendingRequest(OperationSubmitter submitter, KeyedCommand.Request<T> request, @Nullable UUID requestId) {
        this.submitter = submitter;
        this.request = request;
        this.requestId = requestId == null ? UUID.randomUUID() : requestId;
    }

    CompletableFuture<NamedResult<T>> execute(Command<?> command) {
        return submit(request.createExecution(command));
    }

    /** Returns {@code result} if it is stored. Otherwise stores that rejection, unless an earlier call has a result. */
    CompletableFuture<NamedResult<T>> finish(NamedResult<T> result) {
        NamedRejection rejection = result.rejection();
        return rejection == null || isResultStored
                ? completedFuture(result)
                : submit(request.createRejection(rejection.toRejection(), rejection.message()));
    }

    boolean isResultStored() {
        return isResultStored;
    }

    private CompletableFuture<NamedResult<T>> submit(KeyedCommand<T> attempt) {
        return submitter.submit(attempt, requestId).thenApply(outcome -> {
            Result<T> result = outcome.result();
            isResultStored =
                    result.isAccepted() || !result.getRejection().cause().isResolvedByCaller();
            return outcome.message().isEmpty()
                    ? NamedResult.convert(result, value -> value)
                    : NamedResult.reject(
                            NamedRejection.from(result.getRejection()).withMessage(outcome.message()));
        });
    }
}
