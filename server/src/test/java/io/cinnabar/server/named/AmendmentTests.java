package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AmendmentTests extends NamedInventoryTestBase {
    @BeforeEach
    void loadTrains() {
        List.of("1", "2", "3", "4").forEach(this::load);
    }

    @Test
    void oneSeatIsRefundedAfterTheTrainHasLeftAndOnlyOnce() {
        NamedReceipt booking = buy(createLine("1", "second", 3));
        advanceTime(Duration.ofDays(365 * 70));
        UUID key = UUID.randomUUID();
        Command.CancelSeats refund = new Command.CancelSeats(
                parseReference(booking), Command.ANY_VERSION, List.of(new LineSeat(0, "B", "2")));

        NamedReceipt receipt = first.update(refund, key).join().requireValue();

        assertThat(second.update(refund, key).join().requireValue()).isEqualTo(receipt);
        assertThat(readBooking(booking).lines().getFirst().seats())
                .map(NamedLine.BookedSeat::seat)
                .containsExactly("1", "3");
    }

    @Test
    void amendedHoldKeepsItsExpiryAndUsesUpItsIdOnTheNewDeparture() {
        for (UUID key : List.of(UUID.randomUUID(), new UUID(TimedIds.createHigh(logTime / 1000 + 7200), 1))) {
            NamedReceipt hold =
                    first.hold(List.of(createLine("1")), 60_000, key).join().requireValue();

            assertThat(amend(hold, Command.ALL_LINES, "2").expiryTime()).isEqualTo(hold.expiryTime());
            assertThat(readBooking(hold).lines()).map(NamedLine::train).containsExactly("2");

            advanceTime(Duration.ofMinutes(5));
            assertThat(countBookings("1") + countBookings("2")).isZero();
            assertThat(first.buy(BookingId.from(key), List.of(createLine("2")), DETAILS, null)
                            .join()
                            .rejection()
                            .cause())
                    .isEqualTo(Cause.BOOKING_ENDED);
        }
    }

    @Test
    void exchangeForAHoldFollowsBothReferencesAndWorksAfterSalesClose() {
        NamedReceipt booking = buy(createLine("1"));
        NamedReceipt hold = first.hold(List.of(createLine("2")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        amend(booking, Command.ALL_LINES, "3");
        amend(hold, Set.of(), "4");
        operate(new Command.SetSalesOpen(new DepartureId("4", DATE), false));
        UUID key = UUID.randomUUID();
        Command.ExchangeForHold exchange = new Command.ExchangeForHold(
                parseReference(booking), 2, Command.ALL_LINES, parseReference(hold), 2, new byte[] {7});

        NamedReceipt receipt = first.update(exchange, key).join().requireValue();

        assertThat(second.update(exchange, key).join().requireValue()).isEqualTo(receipt);
        advanceTime(Duration.ofMinutes(5));
        assertThat(readBooking(booking).lines()).map(NamedLine::train).containsExactly("2", "4");
        assertThat(readBooking(booking).details()).containsExactly(7);
        assertThat(List.of("1", "2", "3", "4")).map(this::countBookings).containsExactly(0, 1, 0, 1);
    }

    @Test
    void exchangeForAHoldFollowsTwoLongChainsOfReferences() {
        NamedReceipt booking = buy(createLine("1"));
        NamedReceipt hold = first.hold(List.of(createLine("2")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        NamedReceipt currentBooking = booking;
        NamedReceipt currentHold = hold;
        for (int index = 0; index < 12; index++) {
            List.of("B" + index, "H" + index).forEach(this::load);
            currentBooking = amend(currentBooking, Command.ALL_LINES, "B" + index);
            currentHold = amend(currentHold, Command.ALL_LINES, "H" + index);
        }

        first.update(
                        new Command.ExchangeForHold(
                                parseReference(booking),
                                currentBooking.version(),
                                Command.ALL_LINES,
                                parseReference(hold),
                                currentHold.version(),
                                null),
                        UUID.randomUUID())
                .join()
                .requireValue();

        assertThat(readBooking(booking).lines()).map(NamedLine::train).containsExactly("H11");
    }

    private NamedReceipt amend(NamedReceipt booking, Set<Integer> removedLineNumbers, String train) {
        return first.amend(
                        parseReference(booking),
                        booking.version(),
                        removedLineNumbers,
                        List.of(createLine(train)),
                        null,
                        UUID.randomUUID())
                .join()
                .requireValue();
    }

    private NamedBooking readBooking(NamedReceipt receipt) {
        return second.getBooking(parseReference(receipt)).join().requireValue();
    }
}
