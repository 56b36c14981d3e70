package io.cinnabar.api.endpoint;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The request ids that release 0.1 gave the keys in progress. It hashed a UUID in the case in which it was sent, and used
 * one id for all items of a request. Thread-safe.
 */
final class FormerRequestIds {
    /** By the low half of the current id, which {@link IdempotencyKeys#deriveItemId} keeps. */
    private final Map<Long, UUID> formerIdsByLowBits = new ConcurrentHashMap<>();

    /** Calls for one {@code requestId} must not overlap. */
    <T> CompletableFuture<T> runWithFormerId(UUID requestId, UUID formerId, Supplier<CompletableFuture<T>> call) {
        long lowBits = requestId.getLeastSignificantBits();
        formerIdsByLowBits.put(lowBits, formerId);
        return CompletableFuture.completedFuture(call)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> formerIdsByLowBits.remove(lowBits));
    }

    UUID getFormerId(UUID requestId) {
        return formerIdsByLowBits.getOrDefault(requestId.getLeastSignificantBits(), requestId);
    }
}
