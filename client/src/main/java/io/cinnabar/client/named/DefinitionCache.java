package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A bounded, thread-safe cache of definitions. An entry may be stale: every use is validated by the definition hash in
 * the request or its result.
 */
final class DefinitionCache {
    private static final int MAX_SHARED_COMPOSITIONS = 256;

    private final OperationSubmitter submitter;
    private final int capacity;
    private final Map<DepartureId, NameResolver> resolvers = new ConcurrentHashMap<>();
    /** Seat labels are most of a definition's memory, and most departures have the same ones. */
    private final Map<List<Coach>, List<Coach>> sharedCompositions = new ConcurrentHashMap<>();

    DefinitionCache(OperationSubmitter submitter, int capacity) {
        this.submitter = submitter;
        this.capacity = capacity;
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

    private NameResolver store(Departure departure) {
        if (sharedCompositions.size() >= MAX_SHARED_COMPOSITIONS) {
            sharedCompositions.clear();
        }
        if (resolvers.size() >= capacity) {
            // Random eviction keeps hits free of writes; a popular departure is soon read again.
            resolvers.keySet().removeIf(unused -> ThreadLocalRandom.current().nextInt(8) == 0);
        }
        NameResolver resolver = new NameResolver(
                departure,
                sharedCompositions.computeIfAbsent(departure.definition().coaches(), coaches -> coaches));
        resolvers.put(departure.definition().id(), resolver);
        return resolver;
    }
}
