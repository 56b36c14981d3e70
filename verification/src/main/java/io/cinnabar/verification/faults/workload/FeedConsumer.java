package io.cinnabar.verification.faults.workload;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.feed.BookingExport;
import io.cinnabar.client.feed.CursorException;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.client.feed.EventPage;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingProjection;
import io.cinnabar.protocol.inventory.BookingProjection.Share;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Starts from an export, follows the change feed through all faults, and folds it into bookings. */
final class FeedConsumer implements AutoCloseable {
    private static final int PAGE_COUNT = 8192;
    private static final Duration WAIT = Duration.ofMillis(200);

    private record Export(EventCursor cursor, List<Booking> rows) {}

    private final CinnabarClient client;
    private final EventFeed feed;
    private final Findings findings;
    private final BookingProjection projection = new BookingProjection(true);
    private final EventCursor startCursor;
    private EventCursor cursor;

    /** Of the events that were folded, in order. */
    private long eventHash;

    FeedConsumer(ClientSettings settings, Findings findings) {
        this.findings = findings;
        client = CinnabarClient.connect(
                settings.toBuilder().requestTimeout(Session.REQUEST_TIMEOUT).build());
        feed = new EventFeed(client);
        try {
            Export export = readExport();
            export.rows().forEach(projection::addBooking);
            startCursor = export.cursor();
            cursor = startCursor;
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    void followFeed(BooleanSupplier isStopped) {
        reportFailure(() -> {
            while (!isStopped.getAsBoolean()) {
                readPage(cursor).ifPresent(page -> {
                    page.events().forEach(this::foldEvent);
                    cursor = page.nextCursor();
                });
            }
        });
    }

    /** Compares the bookings with a new export, and checks that the cluster still has every event that was read. */
    void auditFeed() {
        reportFailure(() -> {
            Export export = readExport();
            visitEvents(cursor, export.cursor(), this::foldEvent);
            Map<Long, Map<BookingId, Share>> expected = BookingProjection.groupShares(export.rows());
            Map<Long, Map<BookingId, Share>> actual =
                    projection.listAllLiveShares(export.cursor().logTime());
            Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                    .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
                    .forEach(key -> findings.reportViolation(
                            Promise.FEED_GIVES_BOOKINGS,
                            "for segmentKey=%x the feed gives %s, and the export %s"
                                    .formatted(key, actual.get(key), expected.get(key))));
            AtomicLong repeatedHash = new AtomicLong();
            visitEvents(startCursor, export.cursor(), event -> repeatedHash.set(addToHash(repeatedHash.get(), event)));
            if (repeatedHash.get() != eventHash) {
                findings.reportViolation(Promise.FEED_GIVES_BOOKINGS, "a second read of the feed has other events");
            }
        });
    }

    @Override
    public void close() {
        client.close();
    }

    private void reportFailure(Runnable action) {
        try {
            action.run();
        } catch (IllegalStateException | CursorException e) {
            findings.reportViolation(Promise.FEED_GIVES_BOOKINGS, e.toString());
        }
    }

    private void foldEvent(InventoryEvent event) {
        projection.applyEvent(event);
        eventHash = addToHash(eventHash, event);
        findings.incrementCounter("events_folded");
    }

    private static long addToHash(long hash, InventoryEvent event) {
        return Hashes.hashId(hash, event.hashCode());
    }

    private void visitEvents(EventCursor after, EventCursor last, Consumer<InventoryEvent> visitor) {
        for (EventCursor next = after; next.isBefore(last); ) {
            EventCursor pageStart = next;
            EventPage<InventoryEvent> page =
                    Polling.waitForValue("the feed continues after " + pageStart, () -> readPage(pageStart));
            page.events().stream()
                    .filter(event -> !last.isBefore(event.cursor()))
                    .forEach(visitor);
            next = page.nextCursor();
        }
    }

    private Optional<EventPage<InventoryEvent>> readPage(EventCursor after) {
        try {
            return Optional.of(feed.readIndexedPage(after, PAGE_COUNT, WAIT).join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof CursorException gone) {
                throw gone;
            }
            Polling.sleepMillis(10);
            return Optional.empty();
        }
    }

    private Export readExport() {
        return Polling.waitForResult(
                "an export ends",
                () -> CompletableFuture.supplyAsync(() -> {
                    List<Booking> rows = new ArrayList<>();
                    return new Export(new BookingExport(client).exportRows(row -> rows.add(row.booking())), rows);
                }));
    }
}
