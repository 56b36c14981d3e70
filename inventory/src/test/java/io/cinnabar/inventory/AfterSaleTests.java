package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AfterSaleTests extends InventoryTestBase {
    @Test
    void cancellingLinesKeepsTheOthersAndTheirNumbers() {
        BookingReference reference = buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 2), requestBest(TRAIN_B, 3))
                .reference();
        assertRejected(new Command.Cancel(reference, 0, Set.of(0, 3)), Cause.LINE_NOT_FOUND);
        Receipt receipt = accept(new Command.Cancel(reference, 1, Set.of(0, 1)));
        assertThat(receipt.reference().keys()).containsExactly(new BookingReference.Key(TRAIN_B.getSegmentKey(), 2));
        assertThat(readBooking(reference).lines())
                .extracting(BookedLine::lineNumber)
                .containsExactly(2);
        assertThat(readBooking(receipt.reference()).details()).isEqualTo(DETAILS);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
        assertThat(countFreeSeats(TRAIN_B)).isEqualTo(5);
        assertThat(accept(new Command.Cancel(reference, 2, Set.of(2))).status()).isEqualTo(BookingStatus.CANCELLED);
        assertRejected(new Command.Cancel(reference), Cause.BOOKING_NOT_FOUND);
        assertThat(inventory.engine.getMemoryUsage().detailsBytes()).isZero();
    }

    @Test
    void exchangeMovesALineWithTheDetailsAndMakesTheOldReferenceStale() {
        BookingReference oldReference =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        Receipt receipt =
                accept(new Command.Exchange(oldReference, 1, Set.of(0), List.of(requestBest(TRAIN_C, 2)), null));
        assertThat(receipt.addedLines()).extracting(BookedLine::lineNumber).containsExactly(0);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
        assertThat(inventory.readManifest(TRAIN_C).getFirst().details()).isEqualTo(DETAILS);
        assertThat(assertRejected(new Command.Cancel(oldReference), Cause.STALE_REFERENCE))
                .isEqualTo(new Rejection(Cause.STALE_REFERENCE, Rejection.NO_LINE, receipt.reference(), 2));
    }

    @Test
    void exchangeMayReuseItsOwnSeatsAndReplaceTheDetails() {
        BookingReference reference = buy(requestBest(TRAIN_A, 8)).reference();
        Receipt receipt = accept(new Command.Exchange(
                reference, 0, Command.ALL_LINES, List.of(requestBest(TRAIN_A, 7)), new byte[] {1}));
        assertThat(readBooking(receipt.reference()).details()).containsExactly(1);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(1);
    }

    @Test
    void rejectedExchangeChangesNothing() {
        BookingReference reference = buy(requestBest(TRAIN_A, 3)).reference();
        Booking before = readBooking(reference);
        assertRejected(
                new Command.Exchange(
                        reference,
                        0,
                        Command.ALL_LINES,
                        List.of(requestBest(TRAIN_A, 2), requestBest(TRAIN_B, 9)),
                        new byte[1]),
                Cause.SOLD_OUT);
        BookingReference unrelated = accept(new Command.Buy(reference.id(), List.of(requestBest(TRAIN_C, 1)), DETAILS))
                .reference();
        assertThat(assertRejected(
                                new Command.Exchange(
                                        reference, 0, Command.ALL_LINES, List.of(requestBest(TRAIN_C, 1)), null),
                                Cause.DUPLICATE_BOOKING)
                        .currentReference())
                .isEqualTo(unrelated);
        assertThat(readBooking(reference)).isEqualTo(before);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(5);
    }

    @Test
    void erasureRemovesTheBytesOfLiveAndCancelledBookings() {
        List<BookingReference> others = new ArrayList<>();
        for (int leg = 0; leg < 4; leg++) {
            for (int count = 0; count < 4; count++) {
                List<LineRequest> lines = List.of(new LineRequest.BestAvailable(TRAIN_A, leg, leg + 1, 0, 1));
                others.add(accept(new Command.Buy(createBookingId(), lines, new byte[] {(byte) others.size()}))
                        .reference());
            }
        }
        BookingReference live =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        assertThat(accept(new Command.EraseDetails(live, 1)).version()).isEqualTo(2);
        assertThat(readBooking(live).details()).isEmpty();
        assertThat(inventory.serializeState()).doesNotContain("Lovelace");

        BookingReference cancelled = buy(requestBest(TRAIN_A, 1)).reference();
        assertThat(inventory.serializeState()).contains("Lovelace");
        accept(new Command.Cancel(cancelled));
        assertThat(accept(new Command.EraseDetails(cancelled, 0)).status()).isEqualTo(BookingStatus.CANCELLED);
        assertThat(inventory.serializeState()).doesNotContain("Lovelace");
        for (int index = 0; index < others.size(); index++) {
            assertThat(readBooking(others.get(index)).details()).containsExactly(index);
        }
    }

    @Test
    void erasureLeavesNoBytesOnDeparturesThatTheBookingHasLeft() {
        for (int index = 0; index < 16; index++) {
            List<LineRequest> lines = List.of(
                    new LineRequest.BestAvailable(TRAIN_A, index % 4, index % 4 + 1, 0, 1),
                    new LineRequest.BestAvailable(TRAIN_B, index % 4, index % 4 + 1, 0, 1));
            accept(new Command.Buy(createBookingId(), lines, new byte[100]));
        }
        BookingReference reference =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        reference = accept(new Command.Cancel(reference, 0, Set.of(0))).reference();
        reference = accept(
                        new Command.Exchange(reference, 0, Command.ALL_LINES, List.of(requestBest(TRAIN_C, 1)), null))
                .reference();

        accept(new Command.EraseDetails(reference, 0));

        assertThat(inventory.serializeState()).doesNotContain("Lovelace");
    }

    @Test
    void detailsAreStoredOnceAndOutliveACancelledLeg() {
        List<Coach> coaches = List.of(Coach.createNumbered("1", "standard", 100));
        load(new DepartureDefinition(TRAIN_A, STOPS, coaches));
        load(new DepartureDefinition(TRAIN_B, STOPS, coaches));
        byte[] details = new byte[30_000];
        new SplittableRandom(1).nextBytes(details);
        List<LineRequest> lines = List.of(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1));
        for (int count = 1; count <= 100; count++) {
            BookingReference reference =
                    accept(new Command.Buy(createBookingId(), lines, details)).reference();
            accept(new Command.Cancel(reference, 0, Set.of(0)));
            assertThat(readBooking(reference).details()).isEqualTo(details);
            assertThat(inventory.engine.getMemoryUsage().detailsBytes()).isEqualTo(count * 30_000L);
        }
        assertThat(inventory.engine.getMemoryUsage().mutableBytes()).isLessThan(100_000);
    }

    @Test
    void detailsOutliveAllButTheLastRetiredDeparture() {
        BookingReference reference =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        retire(TRAIN_A);
        buy(requestBest(TRAIN_C, 1));
        retire(TRAIN_C);
        assertThat(readBooking(reference).details()).isEqualTo(DETAILS);
        retire(TRAIN_B);
        assertThat(inventory.engine.getMemoryUsage().detailsBytes()).isZero();
        assertThat(inventory.serializeState()).doesNotContain("Lovelace");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, (1L << 48) - 1000, 1L << 61})
    void bookingKeepsItsValuesBeyondTheFieldsOfACompactSlot(long position) {
        inventory.engine.setPosition(position + inventory.engine.getPosition());
        BookingReference reference = buy(requestBest(TRAIN_A, 4)).reference();
        for (int version = 2; version < 1100; version++) {
            byte[] details = new byte[16_380 + version % 8];
            details[0] = (byte) version;
            accept(new Command.Exchange(reference, 0, Command.ALL_LINES, List.of(requestBest(TRAIN_A, 4)), details));
            Booking booking = readBooking(reference);
            assertThat(booking.version()).isEqualTo(version);
            assertThat(booking.details()).isEqualTo(details);
        }
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(4);
    }

    @Test
    void garbageStaysBoundedUnderChurn() {
        load(new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 256))));
        SplittableRandom random = new SplittableRandom(1);
        List<BookingReference> live = new ArrayList<>();
        long emptyBytes = inventory.engine.getMemoryUsage().mutableBytes();
        for (int count = 0; count < 10_000; count++, inventory.now += 100) {
            live.add(accept(new Command.Buy(createBookingId(), List.of(requestBest(TRAIN_A, 1)), new byte[496]))
                    .reference());
            if (live.size() == 256) {
                accept(new Command.Cancel(live.remove(random.nextInt(live.size()))));
                assertThat(inventory.engine.getMemoryUsage().detailsBytes()).isEqualTo(255 * 496);
                assertThat(inventory.engine.getMemoryUsage().mutableBytes())
                        .isLessThan(emptyBytes + 256 * 32 + 10_000 + Long.BYTES * (count - 254L));
            }
        }
    }
}
