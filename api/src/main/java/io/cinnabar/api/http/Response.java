package io.cinnabar.api.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A response. {@code body} is never modified.
 *
 * @param continuation if the body continues
 */
public record Response(
        int status,
        String contentType,
        byte[] body,
        Map<String, String> headers,
        @Nullable Continuation continuation) {
    /** The rest of a body. For each response that has it, exactly one method is called, on any thread. */
    public interface Continuation {
        /** Returns a response with the next bytes. Its failure closes the connection. */
        CompletableFuture<Response> readPart();

        /** Frees what the unsent parts hold. */
        default void abandon() {}
    }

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
        return new Response(status, contentType, body, newHeaders, continuation);
    }

    /** Reports that the parts after this one will not be sent. */
    void abandonRest() {
        if (continuation != null) {
            continuation.abandon();
        }
    }
}
