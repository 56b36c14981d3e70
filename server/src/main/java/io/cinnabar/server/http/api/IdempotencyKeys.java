package io.cinnabar.server.http.api;

import io.cinnabar.server.http.ProblemException;
import io.cinnabar.server.http.ProblemType;
import io.cinnabar.server.http.Request;
import io.cinnabar.server.http.Response;
import io.cinnabar.server.security.CredentialIssuer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps the {@code Idempotency-Key} header to a request id. The replicated state stores the result under that id, so the
 * key works on every replica and across failures. Thread-safe.
 */
final class IdempotencyKeys {
    private static final String HEADER = Request.IDEMPOTENCY_KEY_HEADER;
    private static final int MAX_KEY_LENGTH = 255;

    /** Version 4 or 7. A name-based UUID can be the same in two applications. */
    private static final Pattern RANDOM_UUID =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-[47]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    /** Bounded by the number of connections. */
    private final Set<UUID> requestIdsInProgress = ConcurrentHashMap.newKeySet();

    static UUID requireRequestId(Request request) {
        UUID requestId = findRequestId(request);
        if (requestId == null) {
            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_MISSING);
        }
        return requestId;
    }

    /** Returns the hash of the key and its scope, or null if the request has no key. */
    static @Nullable UUID findRequestId(Request request) {
        List<String> values = request.headers().getAll(HEADER);
        if (values.isEmpty()) {
            return null;
        }
        String value = values.getFirst();
        boolean isQuoted = value.length() >= 2 && value.startsWith("\"") && value.endsWith("\"");
        String key = isQuoted ? value.substring(1, value.length() - 1) : value;
        if (values.size() > 1
                || key.isEmpty()
                || key.length() > MAX_KEY_LENGTH
                || !key.chars().allMatch(c -> c >= ' ' && c <= '~')) {
            throw new IllegalArgumentException(
                    "expected one %s of 1..%d printable ASCII characters".formatted(HEADER, MAX_KEY_LENGTH));
        }
        ByteBuffer hash = ByteBuffer.wrap(computeHash(getScope(request.caller().token(), key) + "\n" + key));
        return new UUID(hash.getLong(), hash.getLong());
    }

    /** Returns the request id of one of several commands in a request. That of the first is the request's own. */
    static @Nullable UUID deriveItemId(@Nullable UUID requestId, int index) {
        return requestId == null
                ? null
                : new UUID(requestId.getMostSignificantBits() + index, requestId.getLeastSignificantBits());
    }

    /** Runs {@code command} unless this replica is already running one with {@code requestId}. */
    CompletableFuture<Response> runExclusively(
            @Nullable UUID requestId, Supplier<CompletableFuture<Response>> command) {
        if (requestId == null) {
            return command.get();
        }
        if (!requestIdsInProgress.add(requestId)) {
            throw new ProblemException(ProblemType.REQUEST_IN_PROGRESS);
        }
        try {
            return command.get().whenComplete((response, failure) -> requestIdsInProgress.remove(requestId));
        } catch (RuntimeException e) {
            requestIdsInProgress.remove(requestId);
            throw e;
        }
    }

    /**
     * A key such as "order-1" belongs to its token's name, so applications cannot collide and a retry survives a
     * rotation. A random UUID needs no scope. Tokens of 0.1.x keep their request ids across an upgrade.
     */
    private static String getScope(String token, String key) {
        return token.startsWith(CredentialIssuer.TOKEN_PREFIX)
                        && RANDOM_UUID.matcher(key).matches()
                ? ""
                : CredentialIssuer.getTokenOwner(token);
    }

    private static byte[] computeHash(String text) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
