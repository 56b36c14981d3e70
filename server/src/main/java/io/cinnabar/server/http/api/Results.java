package io.cinnabar.server.http.api;

import io.cinnabar.client.named.NamedResult;
import io.cinnabar.server.http.Problem;
import io.cinnabar.server.http.ProblemException;
import io.cinnabar.server.http.ProblemType;
import io.cinnabar.server.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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

    /** A reused key is a definite outcome of one item. Any other {@code failure} is thrown again. */
    static <T> Item<T> toReusedKeyItem(Throwable failure) {
        if (ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED)) {
            return new Item<>(null, Problem.create(ProblemType.IDEMPOTENCY_KEY_REUSED));
        }
        throw new CompletionException(failure);
    }

    static <T> Item<T> toItem(NamedResult<T> result) {
        return new Item<>(result.value(), result.rejection() == null ? null : Problem.from(result.rejection()));
    }
}
