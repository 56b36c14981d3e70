package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live bookings of one departure. Only a small first page is read ahead, so the memory of a {@link Pipeline} does not
 * grow with the departures in its window. The thread that consumes it reads the rest, and blocks meanwhile.
 */
final class ManifestReader {
    static final int FIRST_PAGE_COUNT = 1024;

    private static final ManifestPage EMPTY_PAGE = new ManifestPage(List.of(), null);

    private final OperationSubmitter submitter;
    private final DepartureId id;
    private final ManifestPage firstPage;

    private ManifestReader(OperationSubmitter submitter, DepartureId id, ManifestPage firstPage) {
        this.submitter = submitter;
        this.id = id;
        this.firstPage = firstPage;
    }

    /** Reads nothing unless the departure {@code mayHaveBookings}. */
    static CompletableFuture<ManifestReader> open(
            OperationSubmitter submitter, DepartureId id, boolean mayHaveBookings) {
        return (mayHaveBookings
                        ? readPage(submitter, id, null, FIRST_PAGE_COUNT)
                        : CompletableFuture.completedFuture(EMPTY_PAGE))
                .thenApply(page -> new ManifestReader(submitter, id, page));
    }

    List<Booking> listBookings() {
        List<Booking> bookings = new ArrayList<>();
        forEachPage(bookings::addAll);
        return bookings;
    }

    int countBookings() {
        int[] count = {0};
        forEachPage(bookings -> count[0] += bookings.size());
        return count[0];
    }

    private void forEachPage(Consumer<List<Booking>> consumer) {
        ManifestPage page = firstPage;
        consumer.accept(page.bookings());
        while (page.nextCursor() != null) {
            page = Pipeline.getResult(readPage(submitter, id, page.nextCursor(), Limits.MAX_MANIFEST_PAGE_BOOKINGS));
            consumer.accept(page.bookings());
        }
    }

    /** A departure that has retired meanwhile has no further bookings. */
    private static CompletableFuture<ManifestPage> readPage(
            OperationSubmitter submitter, DepartureId id, @Nullable BookingId cursor, int maxCount) {
        return submitter
                .submit(new Query.GetManifest(id, cursor, maxCount, false), null)
                .thenApply(result -> result.isAccepted() ? result.getValue() : EMPTY_PAGE);
    }
}
