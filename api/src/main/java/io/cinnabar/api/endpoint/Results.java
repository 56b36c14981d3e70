package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Problem;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the inventory's results to responses. */
final class Results {
    /** The body of an operation whose items succeed or fail one by one. */
    record ResultList<T>(List<Item<T>> results) {}

    /** Exactly one component is not null. */
    record Item<T>(@Nullable T value, @Nullable Problem problem) {}

    private Results() {}

    static <T> T requireAccepted(NamedResult<T> result) {
        if (result.rejection() != null) {
            throw new ProblemException(Problem.from(result.rejection()));
        }
        return result.requireValue();
    }

    static <T> CompletableFuture<Response> toResponse(CompletableFuture<NamedResult<T>> future) {
        return future.thenApply(result -> Response.createJson(requireAccepted(result)));
    }

    /** Returns a refusal that an immediate repeat would get too as the item's problem. Throws any other failure again. */
    static <T> Item<T> toRefusedItem(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof IllegalArgumentException) {
            cause = new ProblemException(ProblemType.INVALID_REQUEST, String.valueOf(cause.getMessage()));
        }
        if (cause instanceof ProblemException refusal
                && Stream.of(ProblemType.IDEMPOTENCY_KEY_REUSED, ProblemType.INVALID_REQUEST, ProblemType.MEMORY_FULL)
                        .anyMatch(type -> ProblemException.hasType(refusal, type))) {
            return new Item<>(null, refusal.getProblem());
        }
        throw new CompletionException(cause);
    }

    static <T> Item<T> toItem(NamedResult<T> result) {
        return new Item<>(result.value(), result.rejection() == null ? null : Problem.from(result.rejection()));
    }
}
