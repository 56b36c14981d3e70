package io.cinnabar.client.named;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A live hold or a purchased booking; see {@link Booking}. Only a hold has an {@code expiryTime}. See {@link Sale} for the sale time and the seller. {@code disruptedLineNumbers} is null if there are none. */
public record NamedBooking(
        String id,
        String reference,
        BookingStatus status,
        int version,
        @Nullable Instant expiryTime,
        List<NamedLine> lines,
        byte[] details,
        @Nullable Instant saleTime,
        @Nullable String seller,
        @Nullable List<Integer> disruptedLineNumbers) {

    public static NamedBooking from(Booking booking, List<NamedLine> lines) {
        return new NamedBooking(
                booking.reference().id().toString(),
                booking.reference().toString(),
                booking.status(),
                booking.version(),
                Definitions.toExpiryTime(booking.status(), booking.expiryTime()),
                lines,
                booking.details(),
                booking.sale().findTime(),
                booking.sale().findSeller(),
                booking.disruptedLineNumbers().isEmpty() ? null : booking.disruptedLineNumbers());
    }

    /** Returns the details if they are UTF-8 whose only control characters are tabs and line ends. */
    public Optional<String> decodeDetails() {
        String text = new String(details, UTF_8);
        boolean isText = text.chars()
                .noneMatch(c -> c == '\uFFFD' || (Character.isISOControl(c) && c != '\t' && c != '\n' && c != '\r'));
        return isText ? Optional.of(text) : Optional.empty();
    }
}
