package io.cinnabar.client.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventRead.Kind;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.InventoryEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Reads the cluster's change feed. Any replica serves any cursor, and keeps nothing for a consumer. Thread-safe.
 *
 * <p>A future fails with {@link CursorException}; with the submitter's exception; or with
 * {@link RejectedExecutionException} while the only replicas that may have the events are unreachable.
 */
public final class EventFeed {
    /** In bytes. It suffices for about 90,000 departures. */
    public static final int DEFAULT_CACHE_CAPACITY = 64 * 1024 * 1024;

    private static final long POLL_MILLIS = 20;
    private static final int MAX_UNAVAILABLE_COUNT = 20;
    private static final long UNAVAILABLE_DELAY_MILLIS = 100;
    private static final Duration STREAM_WAIT = Duration.ofSeconds(10);
    private static final int STREAM_PAGE_COUNT = 32_768;

    /** Names take a hundred times the bytes of indexes, so a page with names ends at this many seats for each event asked for. */
    private static final int MAX_SEATS_PER_EVENT = 32;

    private final OperationSubmitter submitter;
    private final DefinitionStore definitions;
    private final Executor executor;

    public EventFeed(CinnabarClient client) {
        this(OperationSubmitter.forClient(client, Duration.ZERO), DEFAULT_CACHE_CAPACITY);
    }

    /** {@code cacheCapacityBytes} bounds the definitions that are kept to give events their names. */
    public EventFeed(OperationSubmitter submitter, long cacheCapacityBytes) {
        this(submitter, new DefinitionStore(cacheCapacityBytes), ForkJoinPool.commonPool());
    }

    private EventFeed(OperationSubmitter submitter, DefinitionStore definitions, Executor executor) {
        this.submitter = submitter;
        this.definitions = definitions;
        this.executor = executor;
    }

    /** Returns a feed that shares this one's cache, and that decodes pages and repeats reads on {@code newExecutor}. */
    public EventFeed withExecutor(Executor newExecutor) {
        return new EventFeed(submitter, definitions, newExecutor);
    }

    /** Returns the cursor before the oldest event that is retained. */
    public CompletableFuture<EventCursor> findOldestCursor() {
        return findCursor(Kind.OLDEST_CURSOR, 0);
    }

    /** Returns the cursor after every command that has been acknowledged. */
    public CompletableFuture<EventCursor> findLatestCursor() {
        return findCursor(Kind.LATEST_CURSOR, 0);
    }

    /** Returns the cursor before the first event at or after {@code time}, or the latest if log time is before that. */
    public CompletableFuture<EventCursor> findCursorAt(Instant time) {
        return findCursor(Kind.CURSOR_AT_TIME, time.plusNanos(999_999).toEpochMilli());
    }

    /** Returns up to {@code maxCount} events after {@code after}. If there are none, it waits up to {@code wait}. */
    public CompletableFuture<EventPage<NamedEvent>> readPage(EventCursor after, int maxCount, Duration wait) {
        return readIndexedPage(after, maxCount, wait)
                .thenComposeAsync(page -> describePage(limitSeats(page, maxCount)), executor);
    }

    /** Is {@link #readPage} with indexes in place of names, which is several times faster. */
    public CompletableFuture<EventPage<InventoryEvent>> readIndexedPage(
            EventCursor after, int maxCount, Duration wait) {
        CompletableFuture<EventPage<InventoryEvent>> result = new CompletableFuture<>();
        pollPage(new EventRead(Kind.EVENTS, after, maxCount), System.nanoTime() + wait.toNanos(), result);
        return result;
    }

    /**
     * Returns the endless stream of the pages after {@code after}, some of which are empty. It blocks, and outlasts any
     * outage of the cluster. It ends by throwing {@link CursorException} or a lasting {@link CinnabarException}, or
     * {@link CancellationException} if its thread is interrupted.
     */
    public Stream<EventPage<NamedEvent>> streamPages(EventCursor after) {
        AtomicReference<EventCursor> cursor = new AtomicReference<>(after);
        return Stream.generate(() -> {
            EventPage<NamedEvent> page = waitForPage(Objects.requireNonNull(cursor.get()));
            cursor.set(page.nextCursor());
            return page;
        });
    }

    /** Returns the events of {@link #streamPages}. */
    public Stream<NamedEvent> streamEvents(EventCursor after) {
        return streamPages(after).flatMap(page -> page.events().stream());
    }

    private EventPage<NamedEvent> waitForPage(EventCursor after) {
        try {
            while (true) {
                try {
                    return readPage(after, STREAM_PAGE_COUNT, STREAM_WAIT).get();
                } catch (ExecutionException e) {
                    if (!CinnabarException.isTransient(e.getCause())) {
                        throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
                    }
                    Thread.sleep(UNAVAILABLE_DELAY_MILLIS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the stream of events was interrupted after cursor=" + after);
        }
    }

    /** Waiting on the replica would hold up the other reads of a frame, so an empty page is read again. */
    private void pollPage(EventRead read, long deadlineNanos, CompletableFuture<EventPage<InventoryEvent>> page) {
        submitRead(read, 0)
                .thenAcceptAsync(
                        result -> {
                            List<InventoryEvent> events = InventoryEvent.decodeBlock(result.block());
                            definitions.addAttachments(result.block());
                            EventCursor end = result.block().getEnd();
                            boolean isCurrent = result.status() == Status.CURRENT;
                            if (!events.isEmpty() || (isCurrent && System.nanoTime() - deadlineNanos >= 0)) {
                                page.complete(new EventPage<>(events, end, isCurrent));
                            } else if (!page.isDone()) {
                                EventRead next = new EventRead(Kind.EVENTS, end, read.argument());
                                createDelayedExecutor(isCurrent ? POLL_MILLIS : 0)
                                        .execute(() -> pollPage(next, deadlineNanos, page));
                            }
                        },
                        executor)
                .exceptionally(failure -> {
                    page.completeExceptionally(failure);
                    return null;
                });
    }

    private static EventPage<InventoryEvent> limitSeats(EventPage<InventoryEvent> page, long maxCount) {
        int seatCount = 0;
        for (int index = 0; index < page.events().size() - 1; index++) {
            InventoryEvent event = page.events().get(index);
            seatCount += event.countSeats();
            if (seatCount >= MAX_SEATS_PER_EVENT * maxCount) {
                return new EventPage<>(page.events().subList(0, index + 1), event.cursor(), false);
            }
        }
        return page;
    }

    /** A definition is in the state, or else in the feed after every event that refers to it. */
    private CompletableFuture<EventPage<NamedEvent>> describePage(EventPage<InventoryEvent> page) {
        Map<DefinitionKey, byte[]> found = new ConcurrentHashMap<>();
        Map<DefinitionKey, EventCursor> cursorsByUncachedKey = new LinkedHashMap<>();
        for (InventoryEvent event : page.events()) {
            for (DefinitionKey key : event.listDefinitions()) {
                if (found.computeIfAbsent(key, definitions::findDefinition) == null) {
                    cursorsByUncachedKey.putIfAbsent(key, event.cursor());
                }
            }
        }
        CompletableFuture<?> lookups = CompletableFuture.allOf(cursorsByUncachedKey.keySet().stream()
                .map(key -> submitter
                        .submit(new DefinitionLookup(key), null)
                        .thenAccept(stored -> stored.ifPresent(definition -> {
                            found.put(key, definition);
                            definitions.addDefinition(key.getAttachmentKey(), definition);
                        })))
                .toArray(CompletableFuture<?>[]::new));
        return lookups.thenComposeAsync(unused -> readAttachments(cursorsByUncachedKey, found), executor)
                .thenApply(unused -> new EventPage<>(
                        page.events().stream()
                                .map(event ->
                                        EventNames.describeEvent(event, key -> Objects.requireNonNull(found.get(key))))
                                .toList(),
                        page.nextCursor(),
                        page.isCurrent()));
    }

    /** Reads one at a time, because a replica answers only one read of events in a frame. */
    private CompletableFuture<?> readAttachments(
            Map<DefinitionKey, EventCursor> cursorsByKey, Map<DefinitionKey, byte[]> found) {
        CompletableFuture<?> reads = completedFuture(found);
        for (Map.Entry<DefinitionKey, EventCursor> next : cursorsByKey.entrySet()) {
            DefinitionKey key = next.getKey();
            if (!found.containsKey(key)) {
                reads = reads.thenCompose(unused ->
                                submitRead(new EventRead(Kind.ATTACHMENT, next.getValue(), key.getAttachmentKey()), 0))
                        .thenAcceptAsync(
                                result -> found.put(
                                        key, Objects.requireNonNull(definitions.addAttachments(result.block()))),
                                executor);
            }
        }
        return reads;
    }

    private CompletableFuture<EventCursor> findCursor(Kind kind, long argument) {
        return submitRead(new EventRead(kind, EventCursor.ORIGIN, argument), 0)
                .thenApply(result -> result.block().getStart());
    }

    private CompletableFuture<EventReadResult> submitRead(EventRead read, int unavailableCount) {
        return completedFuture(read)
                .thenCompose(unused -> submitter.submit(read, null))
                .thenCompose(result -> switch (result.status()) {
                    case MORE, CURRENT -> completedFuture(result);
                    case EXPIRED ->
                        throw new CursorException(
                                CursorException.Reason.EXPIRED,
                                "the events %s are no longer retained; start again from an export"
                                        .formatted(describePosition(read)));
                    case OTHER_HISTORY ->
                        throw new CursorException(
                                CursorException.Reason.OTHER_HISTORY,
                                "cursor=%s is of another cluster, or of events that a restore or a forced vote has undone; start again from an export"
                                        .formatted(read.cursor()));
                    case UNAVAILABLE, MISSING -> repeatRead(read, unavailableCount + 1);
                });
    }

    private CompletableFuture<EventReadResult> repeatRead(EventRead read, int unavailableCount) {
        if (unavailableCount == MAX_UNAVAILABLE_COUNT) {
            throw new RejectedExecutionException(
                    "no reachable replica can serve the events %s now".formatted(describePosition(read)));
        }
        return completedFuture(read)
                .thenComposeAsync(
                        unused -> submitRead(read, unavailableCount), createDelayedExecutor(UNAVAILABLE_DELAY_MILLIS));
    }

    private Executor createDelayedExecutor(long delayMillis) {
        return CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor);
    }

    private static String describePosition(EventRead read) {
        return read.kind() == Kind.CURSOR_AT_TIME
                ? "since " + Instant.ofEpochMilli(read.argument())
                : "after cursor=" + read.cursor();
    }
}
