package io.cinnabar.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockBuilder;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each event creates the departure whose number is its segment key. */
final class EventFeedTests implements OperationSubmitter {
    private static final int EVENT_COUNT = 300;
    private static final int CONSUMER_COUNT = 48;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int lookupCount;
    private int pendingLookupCount;
    private int maxPendingLookupCount;

    @Test
    void concurrentPagesShareTheirLookupsOfDefinitions() {
        readPagesTogether(1 << 20);

        assertThat(lookupCount).isLessThan(EVENT_COUNT + CONSUMER_COUNT);
        assertThat(maxPendingLookupCount).isEqualTo(PageDescriber.MAX_STEP_DEFINITION_COUNT);
    }

    @Test
    void pagesWhoseDefinitionsExceedTheCacheHoldFewAtATime() {
        readPagesTogether(1);

        assertThat(maxPendingLookupCount).isEqualTo(PageDescriber.MAX_STEP_DEFINITION_COUNT);
    }

    @Override
    @SuppressWarnings("unchecked") // Each branch has its operation's result type.
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        if (operation instanceof EventRead) {
            return (CompletableFuture<R>) CompletableFuture.completedFuture(
                    new EventReadResult(EventReadResult.Status.CURRENT, createBlock()));
        }
        lookupCount++;
        maxPendingLookupCount = Math.max(maxPendingLookupCount, ++pendingLookupCount);
        return (CompletableFuture<R>) CompletableFuture.supplyAsync(
                () -> {
                    pendingLookupCount--;
                    return Optional.of(encodeDefinition(
                            ((DefinitionLookup) operation).key().segmentKey()));
                },
                tasks::add);
    }

    private void readPagesTogether(long cacheBytes) {
        EventFeed feed = new EventFeed(this, cacheBytes).withExecutor(tasks::add);
        List<CompletableFuture<EventPage<NamedEvent>>> pages = Stream.generate(
                        () -> feed.readPage(EventCursor.ORIGIN, EVENT_COUNT, Duration.ZERO))
                .limit(CONSUMER_COUNT)
                .toList();
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        List<String> expected = IntStream.rangeClosed(1, EVENT_COUNT)
                .mapToObj(number -> "T" + number)
                .toList();
        for (CompletableFuture<EventPage<NamedEvent>> page : pages) {
            assertThat(page).isCompleted();
            assertThat(page.join().events())
                    .map(event -> event.departure().train())
                    .isEqualTo(expected);
        }
    }

    private static EventBlock createBlock() {
        EventBlockBuilder builder = new EventBlockBuilder(EventCursor.ORIGIN);
        builder.beginEntry(1);
        for (long key = 1; key <= EVENT_COUNT; key++) {
            ByteWriter event = new ByteWriter()
                    .writeEnum(EventType.DEPARTURE_CREATED)
                    .writeLong(key)
                    .writeInt(1)
                    .writeEnum(DepartureState.Status.values()[0]);
            Varints.write(event, 0);
            Cancellation.NONE.write(event);
            builder.addEvent(new byte[0], EventBlock.NO_KEY, event.getArray(), 0, event.getLength());
        }
        builder.endEntry();
        return builder.takeBlock();
    }

    private static byte[] encodeDefinition(long number) {
        return DefinitionCodec.encode(new DepartureDefinition(
                new DepartureId("T" + number, LocalDate.of(2027, 1, 15)),
                List.of(new Stop("A", "A"), new Stop("B", "B")),
                List.of(Coach.createNumbered("1", "standard", 4))));
    }
}
