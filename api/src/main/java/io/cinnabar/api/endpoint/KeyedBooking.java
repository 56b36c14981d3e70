package io.cinnabar.api.endpoint;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The booking that a request with a key creates or changes.
 *
 * @param saleDepartures the departures on which the key yields the booking's id; empty if the request states the booking
 * @param statedReference null if the key yields the id, or if the request concerns no booking
 */
record KeyedBooking(
        List<DepartureId> saleDepartures, @Nullable BookingReference statedReference) {
    static final KeyedBooking NONE = new KeyedBooking(List.of(), null);

    /** {@code id} is null unless the request states it. */
    static KeyedBooking forSale(@Nullable BookingId id, List<DepartureId> departures) {
        return id == null
                ? new KeyedBooking(departures, null)
                : new KeyedBooking(List.of(), createReference(id, departures));
    }

    /** Returns the booking's reference if the key yields {@code derivedId}, or null if the request can concern none. */
    @Nullable
    BookingReference findReference(BookingId derivedId) {
        return statedReference != null ? statedReference : createReference(derivedId, saleDepartures);
    }

    private static @Nullable BookingReference createReference(BookingId id, List<DepartureId> departures) {
        List<BookingReference.Key> keys = departures.stream()
                .map(departure -> new BookingReference.Key(departure.getSegmentKey(), Parts.ALL_COACHES))
                .distinct()
                .toList();
        return keys.isEmpty() || keys.size() > Limits.MAX_DEPARTURES_PER_BOOKING
                ? null
                : new BookingReference(id, keys);
    }
}
