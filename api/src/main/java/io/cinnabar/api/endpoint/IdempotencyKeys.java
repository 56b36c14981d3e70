package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.TokenFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the {@code Idempotency-Key} header to a request id. The replicated state stores the result under that id, so the
 * key works on every replica and across failures. Thread-safe.
 */
final class IdempotencyKeys {
    /** A request's commands. It may run several times, and must submit them through {@code inventory}. */
    interface KeyedCall {
        CompletableFuture<Response> run(NamedInventory inventory, UUID requestId);
    }

    /** Bounded by the number of connections. */
    private final Set<UUID> requestIdsInProgress = ConcurrentHashMap.newKeySet();

    private final OperationSubmitter submitter;
    private final StoredKeys storedKeys;
    private final boolean hasFormerTokens;

    /** If {@code hasFormerTokens}, stored keys may belong to tokens that the cluster no longer checks. */
    IdempotencyKeys(OperationSubmitter submitter, boolean hasFormerTokens) {
        this.hasFormerTokens = hasFormerTokens;
        this.submitter = submitter;
        this.storedKeys = new StoredKeys(submitter);
    }

    /** Is {@link #runWithKey}, but the request id is null if the request has no key. */
    CompletableFuture<Response> runWithOptionalKey(
            Request request,
            NamedInventory inventory,
            List<? extends Command.DepartureCommand> items,
            BiFunction<NamedInventory, @Nullable UUID, CompletableFuture<Response>> command) {
        return findKey(request) == null
                ? command.apply(inventory.withTokenName(request.caller().tokenName()), null)
                : runWithKey(request, inventory, List::of, items, command::apply);
    }

    /**
     * Runs {@code command} with the request id of the request's key.
     *
     * @param saleDepartures returns the departures on which the request id would become a booking id
     * @param items the commands of a request that has several, otherwise empty
     */
    CompletableFuture<Response> runWithKey(
            Request request,
            NamedInventory baseInventory,
            Supplier<List<DepartureId>> saleDepartures,
            List<? extends Command.DepartureCommand> items,
            KeyedCall command) {
        IdempotencyKey key = findKey(request);
        if (key == null) {
            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_MISSING);
        }
        NamedInventory inventory = (items.isEmpty() ? baseInventory : baseInventory.withEnclosingList(items))
                .withTokenName(request.caller().tokenName());
        String token = request.caller().token();
        if (request.caller().role() == Role.RETAIL) {
            // Every key of a retailer has its scope, and no earlier release has stored one.
            UUID scopedId = computeRequestId(key, TokenFormat.getTokenOwner(token), key.getCanonicalSpelling());
            return runExclusively(scopedId, () -> command.run(inventory, scopedId));
        }
        if (hasFormerTokens && token.isEmpty() && !key.isRandomUuid()) {
            throw new IllegalArgumentException(
                    "this cluster was restored with --no-tls, so an %s that is not a random UUID must name its application: send 'Authorization: Bearer' with the former token, or with 'v2.NAME.'"
                            .formatted(Request.IDEMPOTENCY_KEY_HEADER));
        }
        String scope = getScope(token, key);
        String canonicalKey = key.getCanonicalSpelling();
        UUID requestId = computeRequestId(key, scope, canonicalKey);
        Supplier<CompletableFuture<Response>> currentCall = () -> command.run(inventory, requestId);
        Supplier<CompletableFuture<Response>> call = currentCall;
        if (!scope.isEmpty() && (hasFormerTokens || TokenFormat.followsPlainCluster(token))) {
            // Keys had no scope before TLS, and may then have been hashed in any spelling.
            for (String formerKey : Stream.concat(Stream.of(canonicalKey), key.listFormerSpellings().stream())
                    .toList()) {
                Supplier<CompletableFuture<Response>> laterCall = call;
                UUID formerId = computeRequestId(key, "", formerKey);
                // The record may be another application's, so one in the caller's own scope takes precedence.
                call = () -> runIfRecorded(
                        formerId,
                        inventory,
                        items,
                        command,
                        response -> runIfUsed(requestId, saleDepartures, currentCall, () -> response),
                        laterCall);
            }
        }
        for (String formerKey : key.listFormerSpellings()) {
            Supplier<CompletableFuture<Response>> canonicalCall = call;
            UUID formerId = computeRequestId(key, scope, formerKey);
            Supplier<CompletableFuture<Response>> formerCall = () -> command.run(inventory, formerId);
            // The lookup ignores the result of another request, which in the caller's own scope refuses this one.
            call = () -> runIfRecorded(
                    formerId,
                    inventory,
                    items,
                    command,
                    response -> runIfUsed(formerId, List::of, formerCall, () -> response),
                    () -> runIfUsed(formerId, saleDepartures, formerCall, canonicalCall));
        }
        return runExclusively(requestId, call);
    }

    /** Fails if another list has used {@code requestId}. A first item stored before format version 7 does not show that. */
    CompletableFuture<?> bindItems(@Nullable UUID requestId, List<? extends Command<?>> commands) {
        UUID listId = deriveItemId(requestId, -1);
        return listId == null ? CompletableFuture.completedFuture(true) : storedKeys.reserveId(listId, commands);
    }

    /** Passes the response under {@code formerId} to {@code onRecorded}, if the state has a record of this request there. */
    private CompletableFuture<Response> runIfRecorded(
            UUID formerId,
            NamedInventory inventory,
            List<? extends Command.DepartureCommand> items,
            KeyedCall command,
            UnaryOperator<CompletableFuture<Response>> onRecorded,
            Supplier<CompletableFuture<Response>> otherwise) {
        FormerIdSubmitter lookup = new FormerIdSubmitter(submitter, formerId);
        NamedInventory formerInventory = inventory.withSubmitter(lookup);
        CompletableFuture<Response> response = command.run(formerInventory, formerId);
        return response.handle((_, failure) -> lookup.isUsedByOtherRequest(failure))
                .thenCompose(isOtherRequest -> {
                    if (lookup.isAbsent()) {
                        return requireAbsentItems(formerInventory, formerId, items)
                                .thenCompose(_ -> otherwise.get());
                    }
                    return isOtherRequest ? otherwise.get() : onRecorded.apply(response);
                });
    }

    /** A first item that was rejected has no record once its result is gone, but later items may have been applied. */
    private static CompletableFuture<Void> requireAbsentItems(
            NamedInventory formerInventory, UUID formerId, List<? extends Command.DepartureCommand> items) {
        return CompletableFuture.allOf(IntStream.range(1, items.size())
                .mapToObj(index -> formerInventory
                        .operate(items.get(index), deriveItemId(formerId, index))
                        .<Boolean>thenApply(_ -> {
                            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_REUSED);
                        })
                        .exceptionallyCompose(failure -> StoredKeys.isLookupMiss(failure)
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(failure)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Response> runIfUsed(
            UUID requestId,
            Supplier<List<DepartureId>> saleDepartures,
            Supplier<CompletableFuture<Response>> call,
            Supplier<CompletableFuture<Response>> otherwise) {
        return storedKeys
                .isUsed(requestId, saleDepartures.get())
                .thenCompose(isUsed -> isUsed ? call.get() : otherwise.get());
    }

    private static @Nullable IdempotencyKey findKey(Request request) {
        List<String> values = request.headers().getAll(Request.IDEMPOTENCY_KEY_HEADER);
        return values.isEmpty() ? null : IdempotencyKey.parseHeader(values);
    }

    private static UUID computeRequestId(IdempotencyKey key, String scope, String spelling) {
        ByteBuffer hash = ByteBuffer.wrap(computeHash(scope + "\n" + spelling));
        return key.createRequestId(hash.getLong(), hash.getLong());
    }

    /** Returns the request id of one of several commands in a request. That of the first is the request's own. */
    static @Nullable UUID deriveItemId(@Nullable UUID requestId, int index) {
        if (requestId == null) {
            return null;
        }
        long high = requestId.getMostSignificantBits();
        long low = requestId.getLeastSignificantBits();
        return TimedIds.isTimed(high)
                ? new UUID(high, low + index)
                : new UUID(TimedIds.toOpaqueHigh(high + index), low);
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
    private static String getScope(String token, IdempotencyKey key) {
        return token.startsWith(TokenFormat.TOKEN_PREFIX) && key.isRandomUuid() ? "" : TokenFormat.getTokenOwner(token);
    }

    private static byte[] computeHash(String text) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
