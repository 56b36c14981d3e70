package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.InventoryEvent.Line;
import java.util.ArrayList;
import java.util.List;

/** Decodes an {@link InventoryEvent}. */
final class EventDecoder {
    private static final EventType[] TYPES = EventType.values();
    private static final DepartureState.Status[] STATUSES = DepartureState.Status.values();

    private EventDecoder() {}

    static InventoryEvent decodeEvent(EventCursor cursor, String callerName, ByteReader reader) {
        int header = reader.readUnsignedByte();
        int ordinal = header & ~InventoryEvent.AUTOMATIC_FLAG;
        if (ordinal >= TYPES.length) {
            throw new MalformedMessageException(
                    "the event at cursor=%s has the unknown type=%d; upgrade the client".formatted(cursor, ordinal));
        }
        String tokenName = header == ordinal ? CallerNames.getTokenName(callerName) : "";
        if (TYPES[ordinal].isAboutBooking()) {
            return decodeBookingEvent(cursor, TYPES[ordinal], tokenName, reader);
        }
        boolean hasQuotas = TYPES[ordinal] == EventType.DEPARTURE_QUOTAS_CHANGED;
        return new InventoryEvent.DepartureEvent(
                cursor,
                TYPES[ordinal],
                tokenName,
                new DefinitionKey(reader.readLong(), reader.readInt()),
                reader.readEnum(STATUSES),
                (int) Varints.read(reader),
                Cancellation.read(reader),
                hasQuotas ? List.of() : Seat.readAll(reader, reader.getRemaining() / Short.BYTES),
                hasQuotas ? reader.readList(Quota::read) : List.of());
    }

    private static InventoryEvent decodeBookingEvent(
            EventCursor cursor, EventType type, String tokenName, ByteReader reader) {
        BookingId id = BookingId.read(reader);
        int version = (int) Varints.read(reader);
        int flags = reader.readUnsignedByte();
        long expiryTime = (flags & InventoryEvent.HELD_FLAG) == 0 ? 0 : cursor.logTime() + Varints.readSigned(reader);
        long saleTime = (flags & InventoryEvent.SALE_TIME_FLAG) == 0
                ? 0
                : 1000 * (cursor.logTime() / 1000 - Varints.read(reader));
        String seller = (flags & InventoryEvent.OTHER_SELLER_FLAG) == 0 ? tokenName : DefinitionCodec.readText(reader);
        List<Line> linesBefore = new ArrayList<>(1);
        List<Line> linesAfter = new ArrayList<>(1);
        for (DefinitionKey definition = null; reader.getRemaining() > 0; ) {
            int lineFlags = reader.readUnsignedByte();
            if (definition == null || (lineFlags & InventoryEvent.DEFINITION_FLAG) != 0) {
                definition = new DefinitionKey(reader.readLong(), reader.readInt());
            }
            int fromStop = reader.readUnsignedByte();
            int toStop = reader.readUnsignedByte();
            int countField = reader.readUnsignedByte();
            Line line = new Line(
                    lineFlags % Limits.MAX_LINES_PER_BOOKING,
                    definition,
                    fromStop,
                    toStop,
                    Seat.readAll(reader, countField & ~InventoryEvent.TERMS_FLAG),
                    (countField & InventoryEvent.TERMS_FLAG) == 0 ? LineTerms.NONE : LineTerms.read(reader));
            if ((lineFlags & InventoryEvent.BEFORE_FLAG) != 0) {
                linesBefore.add(line);
            }
            if ((lineFlags & InventoryEvent.AFTER_FLAG) != 0) {
                linesAfter.add(line);
            }
        }
        return new InventoryEvent.BookingEvent(
                cursor, type, tokenName, id, version, expiryTime, new Sale(seller, saleTime), linesBefore, linesAfter);
    }
}
