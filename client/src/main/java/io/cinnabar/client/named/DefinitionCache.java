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
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A thread-safe cache of definitions, bounded in bytes. An entry may be stale: every use is validated by the definition
 * hash in the request or its result.
 */
final class DefinitionCache {
    /** Each further attempt needs another concurrent change of a definition. */
    static final int MAX_ATTEMPTS = 5;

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

    /** Returns the definitions of {@code departures}, reading those that are not cached, or all if {@code refresh}. */
    CompletableFuture<Definitions> load(List<DepartureId> departures, boolean refresh) {
        Map<DepartureId, NameResolver> found = new ConcurrentHashMap<>();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (DepartureId departure : departures.size() == 1 ? departures : new HashSet<>(departures)) {
            NameResolver cached = refresh ? null : resolvers.get(departure);
            if (cached != null) {
                found.put(departure, cached);
                continue;
            }
            reads.add(submitter.submit(new Query.GetDeparture(departure), null).thenAccept(result -> {
                if (result.isAccepted()) {
                    found.put(departure, store(result.getValue()));
                } else {
                    resolvers.remove(departure);
                }
            }));
        }
        return CompletableFuture.allOf(reads.toArray(new CompletableFuture<?>[0]))
                .thenApply(unused -> new Definitions(found));
    }

    private <T> CompletableFuture<NamedResult<T>> runAttempt(
            List<DepartureId> departures, Attempt<T> request, int attempt) {
        boolean isCurrent = attempt > 0;
        return load(departures, isCurrent)
                .thenCompose(definitions -> {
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

    private synchronized NameResolver store(Departure departure) {
        NameResolver resolver = new NameResolver(
                departure, shareComposition(departure.definition().coaches()));
        resolvers.put(departure.definition().id(), resolver);
        usedBytes += resolver.estimateBytes();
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
