package io.cinnabar.api.http;

import io.cinnabar.protocol.wire.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path a template, in which a segment in braces is a parameter
 * @param role the lowest role that may use it; null if it needs no token
 * @param usesReadThread whether the handler runs on one of the {@link ReadThreads}
 * @param evaluatesPreconditions whether the handler evaluates If-Match and If-None-Match
 */
public record Route(
        String method,
        String path,
        @Nullable Role role,
        Set<String> queryParameters,
        int maxBodyBytes,
        boolean usesReadThread,
        boolean evaluatesPreconditions,
        Handler handler) {
    /** Enough for the largest details of a booking, in base64, and its largest lines. */
    private static final int DEFAULT_MAX_BODY_BYTES = 256 * 1024;

    /** Runs on {@link Request#eventLoop}, on which its future must also complete. */
    public interface Handler {
        /** May throw, or fail with, {@link ProblemException}, or {@link IllegalArgumentException} for status 400. */
        CompletableFuture<Response> handle(Request request);
    }

    public Route(String method, String path, @Nullable Role role, Handler handler) {
        this(method, path, role, Set.of(), getDefaultMaxBodyBytes(method), false, false, handler);
    }

    public Route withQueryParameters(String... names) {
        return new Route(
                method, path, role, Set.of(names), maxBodyBytes, usesReadThread, evaluatesPreconditions, handler);
    }

    public Route withMaxBodyBytes(int byteCount) {
        return new Route(
                method, path, role, queryParameters, byteCount, usesReadThread, evaluatesPreconditions, handler);
    }

    public Route withPreconditions() {
        return new Route(method, path, role, queryParameters, maxBodyBytes, usesReadThread, true, handler);
    }

    /** Throws {@link IllegalArgumentException} if the operation would change the state and ignore a precondition. */
    void checkPreconditionFields(HttpHeaders headers) {
        if (isReadOnly()) {
            return;
        }
        boolean hasIfMatch = headers.contains(HttpHeaderNames.IF_MATCH);
        if (!evaluatesPreconditions && (hasIfMatch || headers.contains(HttpHeaderNames.IF_NONE_MATCH))) {
            throw new IllegalArgumentException(
                    "only a command on one departure takes If-Match or If-None-Match; for a booking, use expected_version");
        }
        if (!hasIfMatch && headers.contains(HttpHeaderNames.IF_UNMODIFIED_SINCE)) {
            throw new IllegalArgumentException(
                    "no resource has a modification date for If-Unmodified-Since; use If-Match");
        }
    }

    /** Returns a route for a read whose cost grows with the data. */
    public static Route createRead(String method, String path, Role role, Handler handler) {
        return new Route(method, path, role, Set.of(), getDefaultMaxBodyBytes(method), true, false, handler);
    }

    /** Returns whether the operation changes nothing, so that its response may be discarded. */
    boolean isReadOnly() {
        return role == null || !role.includes(Role.SELL);
    }

    private static int getDefaultMaxBodyBytes(String method) {
        return hasBody(method) ? DEFAULT_MAX_BODY_BYTES : 0;
    }

    static boolean hasBody(String method) {
        return method.equals("POST") || method.equals("PUT");
    }
}
