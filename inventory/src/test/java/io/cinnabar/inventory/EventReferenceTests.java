package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Sale;
import io.cinnabar.protocol.inventory.Seat;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reference in an event that has only one of its booking's departures. */
class EventReferenceTests extends InventoryTestBase {
    @Test
    void anErasureDoesNotTakeItForTheWholeBooking() {
        BookingId id = new BookingId(TimedIds.createHigh(inventory.now / 1000 + 60), 1);
        BookingReference reference = accept(
                        new Command.Buy(id, List.of(requestSeat(TRAIN_A, 0, 0), requestSeat(TRAIN_B, 0, 0)), DETAILS))
                .reference();
        retire(TRAIN_A);
        InventoryEvent.Line line = new InventoryEvent.Line(
                0, new DefinitionKey(TRAIN_A.getSegmentKey(), 0), 0, 4, List.of(new Seat(0, 0)), LineTerms.NONE);
        BookingReference eventReference = new InventoryEvent.BookingEvent(
                        null, EventType.BOOKING_RETIRED, "", id, 1, 0, new Sale("", 0), List.of(line), List.of())
                .getReference();
        for (int sweepCount = 0; sweepCount < 3; sweepCount++) {
            inventory.engine.sweepAll(inventory.now);
            inventory.now += Duration.ofDays(46).toMillis();
        }

        assertRejected(new Command.EraseDetails(eventReference, Command.ANY_VERSION), Cause.BOOKING_NOT_FOUND);
        assertThat(readBooking(reference).details()).isEqualTo(DETAILS);
    }
}
