package io.cinnabar.client.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.TaskLimiter;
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
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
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

    /** Names take a hundred times the bytes of indexes, so a page with names ends at this much for each event asked for. */
    private static final int MAX_BYTES_PER_EVENT = 8192;

    /** A replica answers no more at a time. Each may hold 2 MiB until it is decoded. */
    private static final int MAX_PAGE_READ_COUNT = 64;

    /** What the copies of a feed share. */
    private record SharedState(DefinitionStore definitions, TaskLimiter pageReads, TaskLimiter definitionReads) {}

    private final OperationSubmitter submitter;
    private final SharedState shared;
    private final Executor executor;

    public EventFeed(CinnabarClient client) {
        this(OperationSubmitter.forClient(client, Duration.ZERO), DEFAULT_CACHE_CAPACITY);
    }

    /** {@code cacheCapacityBytes} bounds the definitions that are kept to give events their names, and separately those being read. */
    public EventFeed(OperationSubmitter submitter, long cacheCapacityBytes) {
        this(
                submitter,
                new SharedState(
                        new DefinitionStore(cacheCapacityBytes),
                        new TaskLimiter(MAX_PAGE_READ_COUNT),
                        PageDescriber.createStepLimiter(cacheCapacityBytes)),
                ForkJoinPool.commonPool());
    }

    private EventFeed(OperationSubmitter submitter, SharedState shared, Executor executor) {
        this.submitter = submitter;
        this.shared = shared;
        this.executor = executor;
    }

    /** Returns a feed that shares this one's cache, and that decodes pages and repeats reads on {@code newExecutor}. */
    public EventFeed withExecutor(Executor newExecutor) {
        return new EventFeed(submitter, shared, newExecutor);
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
        return findCursor(Kind.CURSOR_AT_TIME, toLogTime(time));
    }

    /**
     * Is {@link #findCursorAt} once log time has reached {@code time}, so that no earlier event follows the cursor. Fails with
     * {@link IllegalArgumentException} if that takes longer than {@code wait}.
     */
    public CompletableFuture<EventCursor> waitForCursorAt(Instant time, Duration wait) {
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        return submitRead(new EventRead(Kind.CURSOR_AT_TIME, EventCursor.ORIGIN, toLogTime(time)), 0)
                .thenCompose(result -> {
                    EventCursor cursor = result.block().getStart();
                    if (result.status() != Status.CURRENT) {
                        return completedFuture(cursor);
                    }
                    long missingMillis = toLogTime(time) - cursor.logTime();
                    if (missingMillis > TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())) {
                        throw new IllegalArgumentException(
                                "time=%s is after the cluster's time %s; repeat the request once it has passed"
                                        .formatted(time, Instant.ofEpochMilli(cursor.logTime())));
                    }
                    return completedFuture(time)
                            .thenComposeAsync(
                                    unused ->
                                            waitForCursorAt(time, Duration.ofNanos(deadlineNanos - System.nanoTime())),
                                    createDelayedExecutor(Math.max(POLL_MILLIS, missingMillis)));
                });
    }

    /** Returns up to {@code maxCount} events after {@code after}. If there are none, it waits up to {@code wait}. */
    public CompletableFuture<EventPage<NamedEvent>> readPage(EventCursor after, int maxCount, Duration wait) {
        return readPage(after, maxCount, wait, byteCount -> {});
    }

    /**
     * Is {@link #readPage(EventCursor, int, Duration)} for a caller that limits its memory. Once there are events,
     * {@code memoryReserver} gets the heap that they take with their names, on the executor. The result fails if it throws.
     */
    public CompletableFuture<EventPage<NamedEvent>> readPage(
            EventCursor after, int maxCount, Duration wait, IntConsumer memoryReserver) {
        return readIndexedPage(after, maxCount, wait, page -> reservePage(page, maxCount, memoryReserver))
                .thenComposeAsync(this::describePage, executor);
    }

    /** Is {@link #readPage} with indexes in place of names, which is several times faster. */
    public CompletableFuture<EventPage<InventoryEvent>> readIndexedPage(
            EventCursor after, int maxCount, Duration wait) {
        return readIndexedPage(after, maxCount, wait, UnaryOperator.identity());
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

    /** {@code pageFilter} gets each decoded page while it still counts as a read. */
    private CompletableFuture<EventPage<InventoryEvent>> readIndexedPage(
            EventCursor after, int maxCount, Duration wait, UnaryOperator<EventPage<InventoryEvent>> pageFilter) {
        CompletableFuture<EventPage<InventoryEvent>> result = new CompletableFuture<>();
        pollPage(new EventRead(Kind.EVENTS, after, maxCount), System.nanoTime() + wait.toNanos(), pageFilter, result);
        return result;
    }

    /** Waiting on the replica would hold up the other reads of a frame, so an empty page is read again. */
    private void pollPage(
            EventRead read,
            long deadlineNanos,
            UnaryOperator<EventPage<InventoryEvent>> pageFilter,
            CompletableFuture<EventPage<InventoryEvent>> result) {
        shared.pageReads()
                .runTask(
                        () -> submitRead(read, 0)
                                .thenApplyAsync(this::decodePage, executor)
                                .thenApply(pageFilter),
                        executor)
                .thenAccept(page -> {
                    if (!page.events().isEmpty() || (page.isCurrent() && System.nanoTime() - deadlineNanos >= 0)) {
                        result.complete(page);
                    } else if (!result.isDone()) {
                        EventRead next = new EventRead(Kind.EVENTS, page.nextCursor(), read.argument());
                        createDelayedExecutor(page.isCurrent() ? POLL_MILLIS : 0)
                                .execute(() -> pollPage(next, deadlineNanos, pageFilter, result));
                    }
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private EventPage<InventoryEvent> decodePage(EventReadResult result) {
        shared.definitions().addAttachments(result.block());
        return new EventPage<>(
                InventoryEvent.decodeBlock(result.block()), result.block().getEnd(), result.status() == Status.CURRENT);
    }

    /** Returns as much of {@code page} as may get names, and reserves their memory. */
    private static EventPage<InventoryEvent> reservePage(
            EventPage<InventoryEvent> page, long maxCount, IntConsumer memoryReserver) {
        List<InventoryEvent> events = page.events();
        long maxBytes = Math.min(MAX_BYTES_PER_EVENT * maxCount, Integer.MAX_VALUE / 2);
        int byteCount = 0;
        int count = 0;
        while (count < events.size() && byteCount < maxBytes) {
            byteCount += EventNames.estimateHeapBytes(events.get(count++));
        }
        memoryReserver.accept(byteCount);
        return count == events.size()
                ? page
                : new EventPage<>(
                        List.copyOf(events.subList(0, count)),
                        events.get(count - 1).cursor(),
                        false);
    }

    private CompletableFuture<EventPage<NamedEvent>> describePage(EventPage<InventoryEvent> page) {
        return new PageDescriber(
                        page.events(), shared.definitions(), this::readDefinitions, shared.definitionReads(), executor)
                .describeEvents()
                .thenApply(events -> new EventPage<>(events, page.nextCursor(), page.isCurrent()));
    }

    /** A definition is in the state, or else in the feed after every event that refers to it. */
    private CompletableFuture<Map<DefinitionKey, byte[]>> readDefinitions(
            Map<DefinitionKey, EventCursor> cursorsByKey) {
        Map<DefinitionKey, byte[]> found = new ConcurrentHashMap<>();
        CompletableFuture<?> lookups = CompletableFuture.allOf(cursorsByKey.keySet().stream()
                .map(key -> submitter
                        .submit(new DefinitionLookup(key), null)
                        .thenAccept(stored -> stored.ifPresent(definition -> {
                            found.put(key, definition);
                            shared.definitions().addDefinition(key.getAttachmentKey(), definition);
                        })))
                .toArray(CompletableFuture<?>[]::new));
        return lookups.thenComposeAsync(unused -> readAttachments(cursorsByKey, found), executor)
                .thenApply(unused -> found);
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
                                        key,
                                        Objects.requireNonNull(
                                                shared.definitions().addAttachments(result.block()))),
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

    private static long toLogTime(Instant time) {
        return time.plusNanos(999_999).toEpochMilli();
    }

    private static String describePosition(EventRead read) {
        return read.kind() == Kind.CURSOR_AT_TIME
                ? "since " + Instant.ofEpochMilli(read.argument())
                : "after cursor=" + read.cursor();
    }
}
