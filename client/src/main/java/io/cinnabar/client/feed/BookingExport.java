package io.cinnabar.client.feed;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.SnapshotCursor;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.BookingScan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Reads every live hold and purchased booking at one cursor of the change feed, without details. A booking has a row for
 * each of its departures, with its lines there. Thread-safe.
 */
public final class BookingExport {
    private final OperationSubmitter submitter;

    public BookingExport(CinnabarClient client) {
        this(OperationSubmitter.forClient(client, Duration.ZERO));
    }

    public BookingExport(OperationSubmitter submitter) {
        this.submitter = submitter;
    }

    /**
     * Passes each row to {@code consumer} on the calling thread, and returns the cursor. One replica has the snapshot, so
     * after a {@link CompletionException} whose cause {@link CinnabarException#isTransient is transient}, discard the rows
     * and call it again.
     */
    public EventCursor exportBookings(Consumer<NamedBooking> consumer) {
        return exportRows(row -> consumer.accept(describeBooking(row)));
    }

    /** Is {@link #exportBookings} with indexes in place of names. */
    public EventCursor exportRows(Consumer<BookingScan.Row> consumer) {
        SnapshotCursor<BookingScan.Row> cursor =
                new BookingExport(submitter.pinReplica().join()).openCursor(Runnable::run);
        for (CompletableFuture<ScanPage<BookingScan.Row>> next = cursor.readNextPage(); ; ) {
            ScanPage<BookingScan.Row> page = next.join();
            boolean isLast = page.status() == ScanPage.Status.LAST;
            next = isLast ? next : cursor.readNextPage();
            page.rows().forEach(consumer);
            if (isLast) {
                return page.cursor();
            }
        }
    }

    /** Returns the rows in pages. The submitter must reach only one replica. {@code executor} repeats reads. */
    public SnapshotCursor<BookingScan.Row> openCursor(Executor executor) {
        return new SnapshotCursor<>(submitter, executor, BookingScan::new);
    }

    public static NamedBooking describeBooking(BookingScan.Row row) {
        return NamedBooking.from(
                row.booking(),
                row.booking().lines().stream()
                        .map(line -> EventNames.describeLine(
                                        row.definition(),
                                        line.lineNumber(),
                                        line.fromStop(),
                                        line.toStop(),
                                        line.seats())
                                .withTerms(line.terms()))
                        .toList());
    }
}
