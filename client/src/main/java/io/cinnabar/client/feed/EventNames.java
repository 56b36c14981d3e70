package io.cinnabar.client.feed;

import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.Seat;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** Gives the indexes of events and bookings their names, from definitions as {@link DefinitionCodec} encodes them. */
final class EventNames {
    // The heap of an event, a line and a seat, with indexes and with names of a usual length.
    private static final int EVENT_BYTES = 768;
    private static final int LINE_BYTES = 768;
    private static final int SEAT_BYTES = 224;

    private EventNames() {}

    static int estimateHeapBytes(InventoryEvent event) {
        int lineCount = event instanceof InventoryEvent.BookingEvent booking
                ? booking.linesBefore().size() + booking.linesAfter().size()
                : 0;
        return EVENT_BYTES + lineCount * LINE_BYTES + event.countSeats() * SEAT_BYTES;
    }

    static NamedEvent describeEvent(InventoryEvent event, Function<DefinitionKey, byte[]> definitions) {
        return new NamedEvent(
                event.cursor().toString(),
                Instant.ofEpochMilli(event.cursor().logTime()),
                event.type(),
                event.tokenName().isEmpty() ? null : event.tokenName(),
                event instanceof InventoryEvent.BookingEvent booking ? describeBooking(booking, definitions) : null,
                event instanceof InventoryEvent.DepartureEvent departure
                        ? describeDeparture(departure, definitions.apply(departure.definition()))
                        : null);
    }

    static NamedLine describeLine(byte[] definition, int lineNumber, int fromStop, int toStop, List<Seat> seats) {
        DepartureId id = DepartureId.read(new ByteReader(definition));
        return NamedLine.from(
                id.getTrain(),
                id.getServiceDate(),
                DefinitionCodec.describeLine(new ByteReader(definition), lineNumber, fromStop, toStop, seats));
    }

    private static NamedEvent.BookingChange describeBooking(
            InventoryEvent.BookingEvent event, Function<DefinitionKey, byte[]> definitions) {
        boolean hasEnded = event.linesAfter().isEmpty() && !event.type().isPerDeparture();
        BookingStatus heldStatus = hasEnded ? BookingStatus.RELEASED : BookingStatus.HELD;
        BookingStatus soldStatus = hasEnded ? BookingStatus.CANCELLED : BookingStatus.PURCHASED;
        List<NamedLine> linesBefore = describeLines(event.linesBefore(), definitions);
        return new NamedEvent.BookingChange(
                event.id().toString(),
                event.getReference().toString(),
                event.isHeld() ? heldStatus : soldStatus,
                event.version(),
                event.isHeld() ? Instant.ofEpochMilli(event.expiryTime()) : null,
                event.sale().findTime(),
                event.sale().findSeller(),
                linesBefore,
                event.linesAfter().equals(event.linesBefore())
                        ? linesBefore
                        : describeLines(event.linesAfter(), definitions));
    }

    private static List<NamedLine> describeLines(
            List<InventoryEvent.Line> lines, Function<DefinitionKey, byte[]> definitions) {
        return lines.stream()
                .map(line -> describeLine(
                                definitions.apply(line.definition()),
                                line.lineNumber(),
                                line.fromStop(),
                                line.toStop(),
                                line.seats())
                        .withTerms(line.terms()))
                .toList();
    }

    private static NamedEvent.DepartureChange describeDeparture(
            InventoryEvent.DepartureEvent event, byte[] definition) {
        DepartureId id = DepartureId.read(new ByteReader(definition));
        List<NamedSeat> seats = event.seats().isEmpty()
                ? null
                : describeLine(definition, 0, 0, 1, event.seats()).seats().stream()
                        .map(seat -> new NamedSeat(seat.coach(), seat.seat()))
                        .toList();
        return new NamedEvent.DepartureChange(
                id.getTrain(),
                id.getServiceDate(),
                event.status(),
                event.delayMinutes(),
                event.cancellation().isWhole(),
                event.cancellation().stopIndexes().isEmpty()
                        ? null
                        : event.cancellation().stopIndexes(),
                seats,
                event.type() == EventType.DEPARTURE_QUOTAS_CHANGED ? event.quotas() : null);
    }
}
