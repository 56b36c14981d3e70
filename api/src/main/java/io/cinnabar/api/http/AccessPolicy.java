package io.cinnabar.api.http;

import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.Authenticator;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenIdentity;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a request's header whether it may use its route. Thread-safe.
 *
 * <p>Without TLS there are no tokens, and any web page in a browser on this machine can reach the port. Such a page
 * cannot send JSON without a CORS preflight, which is never granted. If it rebinds its own host name to loopback, the
 * Host header shows that name.
 */
final class AccessPolicy {
    static final Map<String, String> CHALLENGE_HEADERS = Map.of("www-authenticate", "Bearer realm=\"cinnabar\"");

    private static final String BEARER_PREFIX = "Bearer ";

    /** It lists what is allowed, so that a new route is not. A route on bookings must submit under the token's name. */
    private static final Set<String> RETAIL_OPERATIONS = Set.of(
            "GET /v1/trips",
            "GET /v1/stations",
            "POST /v1/availability",
            "GET /v1/departures/{train}/{date}",
            "GET /v1/departures/{train}/{date}/availability",
            "GET /v1/departures/{train}/{date}/seats",
            "GET /v1/departures/{train}/{date}/bookings/{id}",
            "POST /v1/holds",
            "POST /v1/bookings",
            "GET /v1/bookings/{reference}",
            "POST /v1/bookings/{reference}/purchase",
            "POST /v1/bookings/{reference}/extend",
            "POST /v1/bookings/{reference}/release",
            "POST /v1/bookings/{reference}/cancel",
            "POST /v1/bookings/{reference}/exchange",
            "POST /v1/bookings/{reference}/amend",
            "POST /v1/bookings/{reference}/exchange-for-hold");

    private final ServerSecurity security;
    private final Set<String> loopbackHosts;

    AccessPolicy(ServerSecurity security, String replicaHost) {
        this.security = security;
        this.loopbackHosts = Stream.of("localhost", "127.0.0.1", "[::1]", replicaHost.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** The last token that one connection presented, which saves hashing it again. It is valid until a reload. */
    static final class TokenCache {
        private @Nullable Authenticator authenticator;
        private byte[] tokenBytes = {};
        private Caller caller = Caller.ANONYMOUS;
    }

    /** Returns the request's caller, or throws {@link ProblemException}. {@code cache} is confined to the calling thread. */
    Caller authorize(Route route, HttpHeaders headers, TokenCache cache) {
        String token = parseToken(headers);
        if (!security.isTlsEnabled()) {
            checkOrigin(headers);
        }
        Caller caller = Caller.ANONYMOUS;
        if (route.role() != null) {
            caller = authenticate(token, cache);
            if (caller.role() != Role.RETAIL || !RETAIL_OPERATIONS.contains(route.method() + " " + route.path())) {
                caller.requireRole(route.role());
            }
        }
        if (Route.hasBody(route.method())) {
            checkContentType(headers);
        }
        return caller;
    }

    /** Counts a request of {@code caller}, or throws {@link ProblemException} if it is above its rate. */
    void admitRequest(Caller caller) {
        if (caller.role() == Role.RETAIL && !security.getAuthenticator().tryAdmitRequests(caller.tokenName(), 1)) {
            throw new ProblemException(ProblemType.RATE_LIMITED);
        }
    }

    private void checkOrigin(HttpHeaders headers) {
        String authority = headers.get(HttpHeaderNames.HOST, "localhost");
        int portOffset = authority.lastIndexOf(':');
        String host = portOffset > authority.lastIndexOf(']') ? authority.substring(0, portOffset) : authority;
        if (!loopbackHosts.contains(host.toLowerCase(Locale.ROOT))) {
            throw new ProblemException(
                    ProblemType.CROSS_ORIGIN_REQUEST,
                    "without TLS, host=%s must be in %s; a proxy must forward the Host header"
                            .formatted(host, loopbackHosts));
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equalsIgnoreCase("http://" + authority)) {
            throw new ProblemException(
                    ProblemType.CROSS_ORIGIN_REQUEST, "origin=%s is not http://%s".formatted(origin, authority));
        }
    }

    private Caller authenticate(String token, TokenCache cache) {
        Authenticator authenticator = security.getAuthenticator();
        // A proxy's connection carries the tokens of many clients, so the comparison takes constant time.
        if (authenticator.equals(cache.authenticator)
                && MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), cache.tokenBytes)) {
            return cache.caller;
        }
        TokenIdentity identity = TokenIdentity.fromToken(token);
        Role role = authenticator.findRole(identity);
        if (role == null) {
            String detail = token.isEmpty() ? "send Authorization: Bearer TOKEN" : "the token is unknown or revoked";
            throw new ProblemException(Problem.create(ProblemType.UNAUTHENTICATED, detail), CHALLENGE_HEADERS);
        }
        cache.authenticator = authenticator;
        cache.tokenBytes = token.getBytes(StandardCharsets.UTF_8);
        cache.caller = new Caller(token, authenticator.getTokenName(identity), role, () -> {
            Authenticator current = security.getAuthenticator();
            return current.equals(authenticator) || current.findRole(identity) != null;
        });
        return cache.caller;
    }

    private static String parseToken(HttpHeaders headers) {
        String credentials = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        return credentials.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? credentials.substring(BEARER_PREFIX.length()).strip()
                : "";
    }

    private static void checkContentType(HttpHeaders headers) {
        String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
        if (!AsciiString.contentEqualsIgnoreCase(
                AsciiString.trim(HttpUtil.getMimeType(contentType + ";")), HttpHeaderValues.APPLICATION_JSON)) {
            throw new ProblemException(
                    ProblemType.UNSUPPORTED_MEDIA_TYPE,
                    "expected Content-Type: application/json, but got '%s'".formatted(contentType));
        }
    }
}
