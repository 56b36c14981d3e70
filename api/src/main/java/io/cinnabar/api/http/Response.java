package io.cinnabar.api.http;

import java.util.Map;

/** A complete response. {@code body} is never modified. */
public record Response(int status, String contentType, byte[] body, Map<String, String> headers) {
    public static Response createJson(int status, Object value) {
        return new Response(status, "application/json", Json.write(value), Map.of());
    }

    public static Response createJson(Object value) {
        return createJson(200, value);
    }

    public Response withHeaders(Map<String, String> newHeaders) {
        return new Response(status, contentType, body, newHeaders);
    }
}
