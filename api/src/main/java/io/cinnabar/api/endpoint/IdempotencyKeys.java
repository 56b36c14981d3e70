package io.cinnabar.api.endpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Command;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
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

    /** See {@link FormerTokens#readFlag}. */
    interface FormerTokensFlag {
        CompletableFuture<Boolean> readFlag(boolean hasToken);
    }

    /** Bounded by the number of connections. */
    private final Set<UUID> requestIdsInProgress = ConcurrentHashMap.newKeySet();

    private final OperationSubmitter submitter;
    private final IntSupplier clusterVersion;
    private final FormerTokensFlag formerTokens;

    IdempotencyKeys(OperationSubmitter submitter, IntSupplier clusterVersion, FormerTokensFlag formerTokens) {
        this.submitter = submitter;
        this.clusterVersion = clusterVersion;
        this.formerTokens = formerTokens;
    }

    /** Is {@link #runWithKey}, but the request id is null if the request has no key. */
    CompletableFuture<Response> runWithOptionalKey(
            Request request,
            NamedInventory inventory,
            List<? extends Command.DepartureCommand> items,
            BiFunction<NamedInventory, @Nullable UUID, CompletableFuture<Response>> command) {
        return findKey(request) == null
                ? command.apply(inventory.withTokenName(request.caller().tokenName()), null)
                : runWithKey(request, inventory, () -> KeyedBooking.NONE, items, command::apply);
    }

    /**
     * Runs {@code command} with the request id of the request's key.
     *
     * @param booking is called only if the key may have a record in another scope, or has expired
     * @param items the commands of a request that has several, otherwise empty
     */
    CompletableFuture<Response> runWithKey(
            Request request,
            NamedInventory inventory,
            Supplier<KeyedBooking> booking,
            List<? extends Command.DepartureCommand> items,
            KeyedCall command) {
        IdempotencyKey key = findKey(request);
        if (key == null) {
            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_MISSING);
        }
        boolean hasToken = !request.caller().token().isEmpty();
        CompletableFuture<Boolean> hasFormerTokens =
                hasToken || !key.isRandomUuid() ? formerTokens.readFlag(hasToken) : completedFuture(false);
        return hasFormerTokens.thenCompose(flag -> {
            KeyScopes scopes = KeyScopes.resolveScopes(key, request.caller(), flag);
            return runExclusively(
                    scopes.current().requestId(),
                    new KeyedRequest(scopes, this::createSubmitter, inventory, booking, items, command)::run);
        });
    }

    /** Fails if another list has used {@code requestId}. A first item stored before format version 7 does not show that. */
    CompletableFuture<?> bindItems(@Nullable UUID requestId, List<? extends Command<?>> commands) {
        UUID listId = deriveItemId(requestId, -1);
        return listId == null
                ? completedFuture(true)
                : new StoredKeys(new DerivedIdSubmitter(submitter, clusterVersion)).reserveId(listId, commands);
    }

    private OperationSubmitter createSubmitter(KeyScopes.ScopedId id) {
        OperationSubmitter named = submitter.withTokenName(id.callerName());
        return id.isDerived() ? new DerivedIdSubmitter(named, clusterVersion) : named;
    }

    private static @Nullable IdempotencyKey findKey(Request request) {
        List<String> values = request.headers().getAll(Request.IDEMPOTENCY_KEY_HEADER);
        return values.isEmpty() ? null : IdempotencyKey.parseHeader(values);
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
}
