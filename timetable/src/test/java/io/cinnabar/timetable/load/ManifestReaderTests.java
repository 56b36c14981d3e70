package io.cinnabar.timetable.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Sale;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManifestReaderTests implements OperationSubmitter {
    private static final DepartureId DEPARTURE = new DepartureId("T", LocalDate.of(2030, 3, 4));

    private final List<Booking> bookings = IntStream.rangeClosed(1, 20_000)
            .mapToObj(number -> new Booking(
                    new BookingReference(new BookingId(0, number), DEPARTURE),
                    BookingStatus.PURCHASED,
                    1,
                    0,
                    List.of(),
                    new byte[0],
                    Sale.UNKNOWN,
                    List.of()))
            .toList();
    private int readCount;

    @Test
    void onlyTheFirstPageIsReadAhead() {
        ManifestReader manifest = ManifestReader.open(this, DEPARTURE, true).join();

        assertThat(readCount).isEqualTo(ManifestReader.FIRST_PAGE_COUNT);
        assertThat(manifest.listBookings()).isEqualTo(bookings);
        assertThat(manifest.countBookings()).isEqualTo(bookings.size());
    }

    @Override
    @SuppressWarnings("unchecked") // Only manifests are read.
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        Query.GetManifest query = (Query.GetManifest) operation;
        int start = query.cursor() == null ? 0 : (int) query.cursor().low();
        int end = Math.min(bookings.size(), start + query.maxBookingCount());
        readCount += end - start;
        ManifestPage page =
                new ManifestPage(bookings.subList(start, end), end == bookings.size() ? null : new BookingId(0, end));
        return CompletableFuture.completedFuture((R) new Result.Accepted<>(page));
    }
}
