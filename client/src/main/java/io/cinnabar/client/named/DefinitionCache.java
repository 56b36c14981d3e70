package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
    /** For each departure of a request. Each further attempt needs another concurrent change of its definition. */
    static final int MAX_ATTEMPTS = 5;

    /** A small cache must not limit the number of concurrent requests. */
    private static final long MIN_HELD_BYTES_LIMIT = 16 * 1024 * 1024;

    /** Entries up to this size, about 1,500 seats, have twice the limit, so that large ones cannot keep them out. */
    private static final long MAX_SMALL_ENTRY_BYTES = 128 * 1024;

    /** One attempt at a request. {@code isCurrent} is true if all definitions were read during this request. */
    interface Attempt<T> {
        CompletableFuture<NamedResult<T>> run(Definitions definitions, boolean isCurrent);
    }

    /** Seat labels are most of a definition's memory, and most departures have the same ones. */
    private record Composition(List<Coach> coaches, Footprint footprint) {}

    /** {@code footprint} is {@code ownBytes} plus the texts of the stops, which a request holds even if they are evicted. */
    private record Entry(NameResolver resolver, long ownBytes, Footprint footprint, Composition composition) {}

    private final OperationSubmitter submitter;
    private final long capacityBytes;
    private final DefinitionReadScheduler scheduler;

    /** The entries that requests in progress use, which stay on the heap even if they are evicted. */
    private final AtomicLong heldBytes = new AtomicLong();

    /** Read without a lock. Writes, and the fields below, are guarded by {@code this}. */
    private final Map<DepartureId, Entry> entries = new ConcurrentHashMap<>();

    private final Map<List<Coach>, Composition> compositions = new HashMap<>();

    private final StopTexts texts = new StopTexts();

    /** Excludes {@link #texts}. Includes replaced and removed entries until the next eviction. */
    private long usedBytes;

    DefinitionCache(OperationSubmitter submitter, long capacityBytes, DefinitionReadScheduler scheduler) {
        this.submitter = submitter;
        this.capacityBytes = capacityBytes;
        this.scheduler = scheduler;
    }

    /** Runs {@code request} with cached definitions, and again with current ones while it finds them replaced. */
    <T> CompletableFuture<NamedResult<T>> runWithDefinitions(List<DepartureId> departures, Attempt<T> request) {
        return runAttempt(departures, request, Set.of(), Map.of());
    }

    /** Returns those of {@code departures} that are cached. They are not counted as held, so use them at once. */
    Definitions getCached(List<DepartureId> departures) {
        Map<DepartureId, NameResolver> found = new HashMap<>();
        for (DepartureId departure : departures) {
            Entry cached = entries.get(departure);
            if (cached != null) {
                found.put(departure, cached.resolver());
            }
        }
        return new Definitions(found);
    }

    /**
     * Runs {@code action} with the definitions of {@code departures}, reading those that are not cached or are in
     * {@code refresh}. Fails with {@link RejectedExecutionException} if it needs a new entry while other requests hold
     * too many.
     */
    <T> CompletableFuture<T> useDefinitions(
            List<DepartureId> departures,
            Set<DepartureId> refresh,
            Function<Definitions, CompletableFuture<T>> action) {
        Set<DepartureId> distinctDepartures = new LinkedHashSet<>(departures);
        int missCount = 0;
        for (DepartureId departure : distinctDepartures) {
            missCount += refresh.contains(departure) || !entries.containsKey(departure) ? 1 : 0;
        }
        // A waiting request holds no entry.
        Lease lease = new Lease();
        CompletableFuture<Void> acquisition = missCount == 0
                ? acquireEntries(distinctDepartures, refresh, lease)
                : scheduler.scheduleReads(missCount, () -> acquireEntries(distinctDepartures, refresh, lease));
        return acquisition
                .thenCompose(unused -> action.apply(lease.definitions))
                .whenComplete((value, failure) -> lease.release());
    }

    private CompletableFuture<Void> acquireEntries(Set<DepartureId> departures, Set<DepartureId> refresh, Lease lease) {
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (DepartureId departure : departures) {
            Entry cached = refresh.contains(departure) ? null : entries.get(departure);
            if (cached != null) {
                lease.add(departure, cached);
            } else {
                reads.add(readDefinition(departure, lease));
            }
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    /** An exception of the submitter becomes the future's, so that the caller releases {@code lease}. */
    private CompletableFuture<Void> readDefinition(DepartureId departure, Lease lease) {
        return completedFuture(new Query.GetDeparture(departure))
                .thenCompose(query -> submitter.submit(query, null))
                .thenAccept(result -> {
                    if (result.isAccepted()) {
                        store(result.getValue(), lease);
                    } else {
                        entries.remove(departure);
                    }
                });
    }

    /**
     * The second attempt reads all definitions. Later ones read only those that were found replaced, because reading the
     * others would give the next change time to interfere.
     */
    private <T> CompletableFuture<NamedResult<T>> runAttempt(
            List<DepartureId> departures,
            Attempt<T> request,
            Set<DepartureId> refresh,
            Map<DepartureId, Integer> refreshCounts) {
        boolean isCurrent = refresh.containsAll(departures);
        Set<DepartureId> replaced = new HashSet<>();
        return useDefinitions(departures, refresh, definitions -> {
                    try {
                        return request.run(definitions, isCurrent)
                                .whenComplete((result, failure) -> replaced.addAll(definitions.replacedDepartures()));
                    } catch (UnresolvedNameException e) {
                        // The name may exist in a definition that is newer than the cached one.
                        return completedFuture(NamedResult.<T>reject(
                                isCurrent ? e.getRejection() : NamedRejection.DEFINITION_CHANGED));
                    }
                })
                .thenCompose(result -> {
                    if (!result.hasCause(Rejection.Cause.DEFINITION_CHANGED)) {
                        return completedFuture(result);
                    }
                    Set<DepartureId> next = refresh.isEmpty() || replaced.isEmpty() ? Set.copyOf(departures) : replaced;
                    Map<DepartureId, Integer> nextCounts = new HashMap<>(refreshCounts);
                    next.forEach(departure -> nextCounts.merge(departure, 1, Integer::sum));
                    return nextCounts.containsValue(MAX_ATTEMPTS)
                            ? completedFuture(result)
                            : runAttempt(departures, request, next, nextCounts);
                });
    }

    private synchronized void store(Departure departure, Lease lease) {
        DepartureId id = departure.definition().id();
        Entry cached = entries.get(id);
        if (cached != null && cached.resolver().getHash() == departure.definitionHash()) {
            lease.add(id, cached);
            return;
        }
        long otherBytes = heldBytes.get() - lease.getAddedBytes();
        long limitBytes = Math.max(capacityBytes, MIN_HELD_BYTES_LIMIT);
        if (otherBytes > limitBytes && (otherBytes > 2 * limitBytes || !isSmall(departure))) {
            throw new RejectedExecutionException(
                    "requests in progress hold byteCount=%d of definitions".formatted(otherBytes));
        }
        Composition composition =
                compositions.computeIfAbsent(departure.definition().coaches(), coaches -> {
                    long byteCount = NameResolver.estimateBytes(coaches);
                    usedBytes += byteCount;
                    return new Composition(coaches, new Footprint(byteCount));
                });
        NameResolver resolver = new NameResolver(departure, composition.coaches(), texts);
        long ownBytes = NameResolver.estimateOwnBytes(departure.definition());
        Footprint footprint = new Footprint(ownBytes + StopTexts.estimateBytes(resolver.getStops()));
        Entry entry = new Entry(resolver, ownBytes, footprint, composition);
        lease.add(id, entry);
        entries.put(id, entry);
        usedBytes += ownBytes;
        if (usedBytes + texts.getUsedBytes() > capacityBytes) {
            evictEntries();
        }
    }

    private static boolean isSmall(Departure departure) {
        DepartureDefinition definition = departure.definition();
        return NameResolver.estimateOwnBytes(definition)
                        + StopTexts.estimateBytes(definition.stops())
                        + NameResolver.estimateBytes(definition.coaches())
                <= MAX_SMALL_ENTRY_BYTES;
    }

    /**
     * Random eviction needs no shared order of use; a popular departure is soon read again. It is weighted by size, so
     * that a burst on large departures does not evict the small ones.
     */
    private void evictEntries() {
        record Candidate(DepartureId departure, Entry entry, double weight) {}
        List<Candidate> candidates = new ArrayList<>();
        entries.forEach((departure, entry) -> {
            long byteCount = entry.footprint().getByteCount()
                    + entry.composition().footprint().getByteCount();
            candidates.add(new Candidate(
                    departure, entry, byteCount * ThreadLocalRandom.current().nextDouble(0.125, 1)));
        });
        candidates.sort(Comparator.comparingDouble(Candidate::weight));
        Set<Footprint> keptCompositions = new HashSet<>();
        Set<String> keptTexts = new HashSet<>();
        long textBytes = 0;
        usedBytes = 0;
        for (Candidate candidate : candidates) {
            Footprint composition = candidate.entry().composition().footprint();
            long compositionBytes = keptCompositions.contains(composition) ? 0 : composition.getByteCount();
            long maxAddedBytes = candidate.entry().footprint().getByteCount() + compositionBytes;
            if (usedBytes + textBytes + maxAddedBytes <= capacityBytes / 8 * 7) {
                usedBytes += candidate.entry().ownBytes() + compositionBytes;
                textBytes += StopTexts.addTexts(candidate.entry().resolver().getStops(), keptTexts);
                keptCompositions.add(composition);
            } else {
                entries.remove(candidate.departure());
            }
        }
        texts.retainTexts(keptTexts);
        compositions.values().removeIf(composition -> !keptCompositions.contains(composition.footprint()));
    }

    /** The entries that one request holds. */
    private final class Lease {
        final Definitions definitions = new Definitions(new ConcurrentHashMap<>());
        private final List<Entry> heldEntries = new ArrayList<>();
        private long addedBytes;

        synchronized void add(DepartureId departure, Entry entry) {
            long byteCount = entry.footprint().acquire()
                    + entry.composition().footprint().acquire();
            addedBytes += byteCount;
            heldBytes.addAndGet(byteCount);
            heldEntries.add(entry);
            definitions.resolvers().put(departure, entry.resolver());
        }

        /** Returns this request's part of {@link #heldBytes}. */
        synchronized long getAddedBytes() {
            return addedBytes;
        }

        synchronized void release() {
            for (Entry entry : heldEntries) {
                heldBytes.addAndGet(-entry.footprint().release()
                        - entry.composition().footprint().release());
            }
        }
    }
}
