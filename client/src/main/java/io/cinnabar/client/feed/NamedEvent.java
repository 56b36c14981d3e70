package io.cinnabar.client.feed;

import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Quota;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link InventoryEvent} with names in place of indexes. It has either a booking or a departure.
 *
 * @param tokenName null without TLS, and if time caused the event
 */
public record NamedEvent(
        String cursor,
        Instant time,
        EventType type,
        @Nullable String tokenName,
        @Nullable BookingChange booking,
        @Nullable DepartureChange departure) {

    /** See {@link InventoryEvent.BookingEvent}. The lines have the names and times that held at the event. */
    public record BookingChange(
            String id,
            String reference,
            BookingStatus status,
            int version,
            @Nullable Instant expiryTime,
            @Nullable Instant saleTime,
            @Nullable String seller,
            List<NamedLine> linesBefore,
            List<NamedLine> linesAfter) {}

    /** See {@link InventoryEvent.DepartureEvent}. Only a change of blocked seats has {@code seats}, and only one of quotas has {@code quotas}. */
    public record DepartureChange(
            String train,
            LocalDate date,
            DepartureState.Status status,
            int delayMinutes,
            boolean cancelled,
            @Nullable List<Integer> cancelledStopIndexes,
            @Nullable List<NamedSeat> seats,
            @Nullable List<Quota> quotas) {}
}
