package io.cinnabar.server.http.api;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.server.http.ProblemException;
import io.cinnabar.server.http.ProblemType;
import io.cinnabar.server.http.Request;
import io.cinnabar.server.http.Response;
import io.cinnabar.server.security.CredentialIssuer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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

    private static final Pattern ANY_UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Version 4 or 7. A name-based UUID can be the same in two applications. */
    private static final Pattern RANDOM_UUID =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-[47]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    /** Bounded by the number of connections. */
    private final Set<UUID> requestIdsInProgress = ConcurrentHashMap.newKeySet();

    private final StoredKeys storedKeys;
    private final FormerRequestIds formerIds;
    private final boolean hasFormerTokens;

    /** If {@code hasFormerTokens}, stored keys may belong to tokens that the cluster no longer checks. */
    IdempotencyKeys(OperationSubmitter submitter, FormerRequestIds formerIds, boolean hasFormerTokens) {
        this.hasFormerTokens = hasFormerTokens;
        this.storedKeys = new StoredKeys(submitter);
        this.formerIds = formerIds;
    }

    /** Runs {@code command} with the request id of the request's key, or with null if it has none. */
    CompletableFuture<Response> runWithOptionalKey(
            Request request, Function<@Nullable UUID, CompletableFuture<Response>> command) {
        return findKey(request) == null ? command.apply(null) : runWithKey(request, List::of, command);
    }

    /**
     * Runs {@code command} with the request id of the request's key.
     *
     * @param saleDepartures returns the departures on which the request id would become a booking id
     */
    CompletableFuture<Response> runWithKey(
            Request request,
            Supplier<List<DepartureId>> saleDepartures,
            Function<? super UUID, CompletableFuture<Response>> command) {
        String key = findKey(request);
        if (key == null) {
            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_MISSING);
        }
        String token = request.caller().token();
        if (hasFormerTokens && token.isEmpty() && !RANDOM_UUID.matcher(key).matches()) {
            throw new IllegalArgumentException(
                    "this cluster was restored with --no-tls, so an %s that is not a random UUID must name its application: send 'Authorization: Bearer' with the former token, or with 'v2.NAME.'"
                            .formatted(HEADER));
        }
        String scope = getScope(token, key);
        String canonicalKey = ANY_UUID.matcher(key).matches() ? key.toLowerCase(Locale.ROOT) : key;
        UUID requestId = computeRequestId(scope, canonicalKey);
        Supplier<CompletableFuture<Response>> call = () -> command.apply(requestId);
        if (!scope.isEmpty() && (hasFormerTokens || CredentialIssuer.followsPlainCluster(token))) {
            // Keys had no scope before TLS, and may then have been hashed in either case.
            for (String formerKey : new LinkedHashSet<>(List.of(canonicalKey, key))) {
                Supplier<CompletableFuture<Response>> laterCall = call;
                UUID formerId = computeRequestId("", formerKey);
                call = () -> runWithUnscopedId(formerId, requestId, saleDepartures, command, laterCall);
            }
        }
        if (!canonicalKey.equals(key)) {
            // Commit 8a3e90a and earlier releases hashed a UUID in the case in which it was sent.
            Supplier<CompletableFuture<Response>> canonicalCall = call;
            call = () -> runIfUsed(computeRequestId(scope, key), saleDepartures, command, canonicalCall);
        }
        Supplier<CompletableFuture<Response>> completeCall = call;
        return runExclusively(
                requestId, () -> formerIds.runWithFormerId(requestId, computeRequestId(scope, key), completeCall));
    }

    /** Fails if another request with several commands has used {@code requestId}. */
    CompletableFuture<?> bindItems(@Nullable UUID requestId, List<? extends Command<?>> commands) {
        UUID listId = deriveItemId(requestId, -1);
        return listId == null ? CompletableFuture.completedFuture(true) : storedKeys.reserveId(listId, commands);
    }

    /** Another request under {@code formerId} may be another application's, so it is no reuse of this one's key. */
    private CompletableFuture<Response> runWithUnscopedId(
            UUID formerId,
            UUID requestId,
            Supplier<List<DepartureId>> saleDepartures,
            Function<? super UUID, CompletableFuture<Response>> command,
            Supplier<CompletableFuture<Response>> otherwise) {
        Supplier<CompletableFuture<Response>> formerCall = () -> command.apply(formerId)
                .exceptionallyCompose(failure -> ProblemException.hasType(failure, ProblemType.IDEMPOTENCY_KEY_REUSED)
                        ? otherwise.get()
                        : CompletableFuture.failedFuture(failure));
        return runIfUsed(
                formerId, saleDepartures, _ -> runIfUsed(requestId, saleDepartures, command, formerCall), otherwise);
    }

    private CompletableFuture<Response> runIfUsed(
            UUID requestId,
            Supplier<List<DepartureId>> saleDepartures,
            Function<? super UUID, CompletableFuture<Response>> command,
            Supplier<CompletableFuture<Response>> otherwise) {
        return storedKeys
                .isUsed(requestId, saleDepartures.get())
                .thenCompose(isUsed -> isUsed ? command.apply(requestId) : otherwise.get());
    }

    private static @Nullable String findKey(Request request) {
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
        return key;
    }

    private static UUID computeRequestId(String scope, String key) {
        ByteBuffer hash = ByteBuffer.wrap(computeHash(scope + "\n" + key));
        return new UUID(hash.getLong(), hash.getLong());
    }

    /** Returns the request id of one of several commands in a request. That of the first is the request's own. */
    static @Nullable UUID deriveItemId(@Nullable UUID requestId, int index) {
        return requestId == null
                ? null
                : new UUID(requestId.getMostSignificantBits() + index, requestId.getLeastSignificantBits());
    }

    /** Runs {@code command} unless this replica is already running one with {@code requestId}. */
    CompletableFuture<Response> runExclusively(UUID requestId, Supplier<CompletableFuture<Response>> command) {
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
