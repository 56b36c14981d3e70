package io.cinnabar.api.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A response. {@code body} is never modified.
 *
 * @param nextPart if the body continues, returns a response with its next bytes. It is called once, on any thread, and its
 *     failure closes the connection.
 */
public record Response(
        int status,
        String contentType,
        byte[] body,
        Map<String, String> headers,
        @Nullable Supplier<CompletableFuture<Response>> nextPart) {
    public Response(int status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, body, headers, null);
    }

    public static Response createJson(int status, Object value) {
        return new Response(status, "application/json", Json.write(value), Map.of());
    }

    public static Response createJson(Object value) {
        return createJson(200, value);
    }

    public Response withHeaders(Map<String, String> newHeaders) {
        return new Response(status, contentType, body, newHeaders, nextPart);
    }
}
