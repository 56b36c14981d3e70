package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bookings of one departure in order of id, each with only its lines on that departure.
 *
 * @param nextCursor the cursor of the next page, or null on the last page
 */
public record ManifestPage(List<Booking> bookings, @Nullable BookingId nextCursor) {
    static ManifestPage read(ByteReader reader) {
        Booking[] bookings = new Booking[reader.readUnsignedShort()];
        Arrays.setAll(bookings, index -> Booking.read(reader));
        boolean hasNextPage = reader.readBoolean();
        Arrays.setAll(bookings, index -> bookings[index].addSale(reader));
        Booking.readBoughtSeatCounts(reader, bookings);
        return new ManifestPage(
                List.of(bookings),
                hasNextPage ? bookings[bookings.length - 1].reference().id() : null);
    }
}
