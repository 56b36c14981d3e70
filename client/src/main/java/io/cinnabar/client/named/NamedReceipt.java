package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Receipt;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A booking after an accepted command; see {@link Receipt}. Only a hold has an {@code expiryTime}. */
public record NamedReceipt(
        String id,
        String reference,
        BookingStatus status,
        int version,
        @Nullable Instant expiryTime,
        List<NamedLine> addedLines) {}
