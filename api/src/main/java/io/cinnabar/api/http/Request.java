package io.cinnabar.api.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request. Its string form is omitted, because it holds a token and may hold passenger details.
 *
 * @param pathParameters decoded, in the order of the route's template
 */
public record Request(
        List<String> pathParameters,
        Map<String, List<String>> queryParameters,
        HttpHeaders headers,
        Caller caller,
        byte[] body,
        WorkingMemory memory,
        Executor eventLoop) {
    public static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";

    public @Nullable String findQueryParameter(String name) {
        List<String> values = queryParameters.get(name);
        return values == null ? null : values.getFirst();
    }

    public <T> T parseBody(Class<T> type) {
        memory.reserve(Json.estimateParsedBytes(body));
        return Json.read(body, type);
    }

    /** Returns a future with the outcome of {@code future} that completes on {@link #eventLoop}. */
    public <T> CompletableFuture<T> completeOnEventLoop(CompletableFuture<T> future) {
        return future.whenCompleteAsync((value, failure) -> {}, eventLoop);
    }

    @Override
    public String toString() {
        return "Request[body=%d bytes]".formatted(body.length);
    }
}
