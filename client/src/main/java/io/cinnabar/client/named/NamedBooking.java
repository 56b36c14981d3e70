package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A live hold or a purchased booking; see {@link Booking}. Only a hold has an {@code expiryTime}. */
public record NamedBooking(
        String id,
        String reference,
        BookingStatus status,
        int version,
        @Nullable Instant expiryTime,
        List<NamedLine> lines,
        byte[] details) {}
