package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.events.EventCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One change of the inventory. It has indexes in place of names, and no details.
 *
 * <pre>
 * u8 {@link EventType}, plus {@link #AUTOMATIC_FLAG}
 * booking    id, varint version, u8 flags
 *            if held: signed varint, the expiry time minus the log time
 *            if it has a sale time: varint, its age in seconds
 *            unless the caller is the seller: u8 length, the seller
 *            to the end, per line: u8 line number and flags, [i64 segment key, i32 definition hash],
 *                                  u8 fromStop, u8 toStop, u8 seat count and flag, u16 seats, [{@link LineTerms}]
 * departure  i64 segment key, i32 definition hash, u8 status, varint delay, {@link Cancellation}, and to the end u16 seats or the quotas
 * </pre>
 */
public sealed interface InventoryEvent {
    /** The passing of time caused the event, and not the command that noticed it. */
    int AUTOMATIC_FLAG = 0x80;

    /** The key of the attachment with the booking id of each accepted erasure, also of a booking that has ended. */
    long ERASURE_KEY = 2;

    // The flags of a booking.
    int HELD_FLAG = 1;
    int SALE_TIME_FLAG = 2;
    int OTHER_SELLER_FLAG = 4;

    // The flags of a line. Without the last, it has the definition of the previous line.
    int BEFORE_FLAG = 0x20;
    int AFTER_FLAG = 0x40;
    int DEFINITION_FLAG = 0x80;

    /** In the seat count of a line. */
    int TERMS_FLAG = 0x80;

    /** Returns the cursor after this event, which has its log time. */
    EventCursor cursor();

    EventType type();

    /** Returns the name of the command's token. It is empty without TLS, and if time caused the event. */
    String tokenName();

    /** Returns the definitions that the event's indexes refer to. They may repeat. */
    List<DefinitionKey> listDefinitions();

    /** Returns the number of seats and quotas that the event names. */
    int countSeats();

    /** Seats of a booking on one departure. */
    record Line(
            int lineNumber, DefinitionKey definition, int fromStop, int toStop, List<Seat> seats, LineTerms terms) {}

    /**
     * A change of a booking.
     *
     * @param expiryTime of a hold, otherwise 0
     */
    record BookingEvent(
            EventCursor cursor,
            EventType type,
            String tokenName,
            BookingId id,
            int version,
            long expiryTime,
            Sale sale,
            List<Line> linesBefore,
            List<Line> linesAfter)
            implements InventoryEvent {
        public boolean isHeld() {
            return expiryTime != 0;
        }

        /**
         * Returns a reference with the departures of the lines after the event, or before it if none remain. An event of one
         * departure may omit others, so its reference is marked as incomplete, like one that is built from an id.
         */
        public BookingReference getReference() {
            Map<Long, Integer> coachMasks = new HashMap<>();
            int addedMask = type.isPerDeparture() ? Parts.ALL_COACHES : 0;
            for (Line line : linesAfter.isEmpty() ? linesBefore : linesAfter) {
                coachMasks.merge(
                        line.definition.segmentKey(),
                        line.seats.isEmpty() ? LineTerms.WITHOUT_SEAT_COACH_MASK : Seat.getCoachMask(line.seats),
                        (first, second) -> first | second);
            }
            List<BookingReference.Key> keys = new ArrayList<>();
            coachMasks.forEach(
                    (segmentKey, coachMask) -> keys.add(new BookingReference.Key(segmentKey, coachMask | addedMask)));
            return new BookingReference(id, keys);
        }

        @Override
        public List<DefinitionKey> listDefinitions() {
            List<DefinitionKey> definitions = new ArrayList<>(linesBefore.size() + linesAfter.size());
            linesBefore.forEach(line -> definitions.add(line.definition));
            linesAfter.forEach(line -> definitions.add(line.definition));
            return definitions;
        }

        @Override
        public int countSeats() {
            return Stream.concat(linesBefore.stream(), linesAfter.stream())
                    .mapToInt(line -> line.seats.size())
                    .sum();
        }
    }

    /**
     * A change of a departure, with its state afterwards.
     *
     * @param seats those that were blocked or unblocked
     * @param quotas all of them if they changed, and otherwise none
     */
    record DepartureEvent(
            EventCursor cursor,
            EventType type,
            String tokenName,
            DefinitionKey definition,
            DepartureState.Status status,
            int delayMinutes,
            Cancellation cancellation,
            List<Seat> seats,
            List<Quota> quotas)
            implements InventoryEvent {
        @Override
        public List<DefinitionKey> listDefinitions() {
            return List.of(definition);
        }

        @Override
        public int countSeats() {
            return seats.size() + quotas.size();
        }
    }

    /** Returns the events of {@code block}, without its attachments. */
    static List<InventoryEvent> decodeBlock(EventBlock block) {
        List<InventoryEvent> events = new ArrayList<>();
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (reader.isEvent()) {
                events.add(EventDecoder.decodeEvent(reader.getCursor(), reader.getCallerName(), reader.openContent()));
            }
        }
        return events;
    }
}
