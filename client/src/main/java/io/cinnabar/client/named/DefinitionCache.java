package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * A thread-safe cache of definitions, bounded in bytes. An entry may be stale: every use is validated by the definition
 * hash in the request or its result.
 */
final class DefinitionCache {
    /** Each further attempt needs another concurrent change of a definition. */
    static final int MAX_ATTEMPTS = 5;

    /** A small cache must not limit the number of concurrent requests. */
    private static final long MIN_HELD_BYTES_LIMIT = 16 * 1024 * 1024;

    /** One attempt at a request. {@code isCurrent} is true if all definitions were read during this request. */
    interface Attempt<T> {
        CompletableFuture<NamedResult<T>> run(Definitions definitions, boolean isCurrent);
    }

    private final OperationSubmitter submitter;
    private final long capacityBytes;

    /** Read without a lock. Writes, and the fields below, are guarded by {@code this}. */
    private final Map<DepartureId, NameResolver> resolvers = new ConcurrentHashMap<>();

    /** Seat labels are most of a definition's memory, and most departures have the same ones. */
    private final Map<List<Coach>, List<Coach>> sharedCompositions = new HashMap<>();

    /** The new entries of requests in progress, which stay on the heap even if they are evicted. */
    private final AtomicLong heldBytes = new AtomicLong();

    /** Includes replaced and removed entries until the next eviction. */
    private long usedBytes;

    DefinitionCache(OperationSubmitter submitter, long capacityBytes) {
        this.submitter = submitter;
        this.capacityBytes = capacityBytes;
    }

    /** Runs {@code request} with cached definitions, and again with current ones while it finds them replaced. */
    <T> CompletableFuture<NamedResult<T>> runWithDefinitions(List<DepartureId> departures, Attempt<T> request) {
        return runAttempt(departures, request, 0);
    }

    /** Returns those of {@code departures} that are cached. */
    Definitions getCached(List<DepartureId> departures) {
        Map<DepartureId, NameResolver> found = new ConcurrentHashMap<>();
        for (DepartureId departure : departures) {
            NameResolver cached = resolvers.get(departure);
            if (cached != null) {
                found.put(departure, cached);
            }
        }
        return new Definitions(found);
    }

    /**
     * Runs {@code action} with the definitions of {@code departures}, reading those that are not cached, or all if
     * {@code refresh}. Fails with {@link RejectedExecutionException} if other requests hold too many new definitions.
     */
    <T> CompletableFuture<T> useDefinitions(
            List<DepartureId> departures, boolean refresh, Function<Definitions, CompletableFuture<T>> action) {
        Definitions definitions = getCached(refresh ? List.of() : departures);
        Map<DepartureId, NameResolver> found = definitions.resolvers();
        AtomicLong ownBytes = new AtomicLong();
        CompletableFuture<?>[] reads =
                departures.stream().filter(departure -> !found.containsKey(departure)).distinct().toList().stream()
                        .map(departure -> submitter
                                .submit(new Query.GetDeparture(departure), null)
                                .thenAccept(result -> {
                                    if (result.isAccepted()) {
                                        found.put(departure, store(result.getValue(), ownBytes));
                                    } else {
                                        resolvers.remove(departure);
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new);
        CompletableFuture<T> outcome = CompletableFuture.allOf(reads).thenCompose(unused -> action.apply(definitions));
        return reads.length == 0
                ? outcome
                : outcome.whenComplete((value, failure) -> heldBytes.addAndGet(-ownBytes.get()));
    }

    private <T> CompletableFuture<NamedResult<T>> runAttempt(
            List<DepartureId> departures, Attempt<T> request, int attempt) {
        boolean isCurrent = attempt > 0;
        return useDefinitions(departures, isCurrent, definitions -> {
                    try {
                        return request.run(definitions, isCurrent);
                    } catch (UnresolvedNameException e) {
                        // The name may exist in a definition that is newer than the cached one.
                        return completedFuture(NamedResult.<T>reject(
                                isCurrent ? e.getRejection() : NamedRejection.DEFINITION_CHANGED));
                    }
                })
                .thenCompose(result -> result.hasCause(Rejection.Cause.DEFINITION_CHANGED) && attempt + 1 < MAX_ATTEMPTS
                        ? runAttempt(departures, request, attempt + 1)
                        : completedFuture(result));
    }

    /** Adds the memory that {@code departure} needs to {@code ownBytes}, which is the caller's part of {@link #heldBytes}. */
    private synchronized NameResolver store(Departure departure, AtomicLong ownBytes) {
        NameResolver cached = resolvers.get(departure.definition().id());
        if (cached != null && cached.getHash() == departure.definitionHash()) {
            return cached;
        }
        long otherBytes = heldBytes.get() - ownBytes.get();
        if (otherBytes > Math.max(capacityBytes, MIN_HELD_BYTES_LIMIT)) {
            throw new RejectedExecutionException(
                    "requests in progress hold byteCount=%d of definitions".formatted(otherBytes));
        }
        long previousBytes = usedBytes;
        NameResolver resolver = new NameResolver(
                departure, shareComposition(departure.definition().coaches()));
        resolvers.put(departure.definition().id(), resolver);
        usedBytes += resolver.estimateBytes();
        ownBytes.addAndGet(usedBytes - previousBytes);
        heldBytes.addAndGet(usedBytes - previousBytes);
        if (usedBytes > capacityBytes) {
            evictEntries();
        }
        return resolver;
    }

    private List<Coach> shareComposition(List<Coach> coaches) {
        List<Coach> shared = sharedCompositions.putIfAbsent(coaches, coaches);
        if (shared != null) {
            return shared;
        }
        usedBytes += NameResolver.estimateBytes(coaches);
        return coaches;
    }

    /** Random eviction keeps hits free of writes; a popular departure is soon read again. */
    private void evictEntries() {
        List<Map.Entry<DepartureId, NameResolver>> entries = new ArrayList<>(resolvers.entrySet());
        Collections.shuffle(entries, ThreadLocalRandom.current());
        Set<List<Coach>> keptCompositions = Collections.newSetFromMap(new IdentityHashMap<>());
        usedBytes = 0;
        for (Map.Entry<DepartureId, NameResolver> entry : entries) {
            List<Coach> coaches = entry.getValue().getCoaches();
            long byteCount = entry.getValue().estimateBytes()
                    + (keptCompositions.contains(coaches) ? 0 : NameResolver.estimateBytes(coaches));
            if (usedBytes + byteCount <= capacityBytes / 8 * 7) {
                usedBytes += byteCount;
                keptCompositions.add(coaches);
            } else {
                resolvers.remove(entry.getKey());
            }
        }
        sharedCompositions.values().removeIf(coaches -> !keptCompositions.contains(coaches));
    }
}
