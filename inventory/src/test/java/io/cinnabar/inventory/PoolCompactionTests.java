package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PoolCompactionTests extends InventoryTestBase {
    private static final DepartureId TRAIN = createDepartureId("large");

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Booking> bookings = new ArrayList<>();

    @BeforeEach
    void loadLargeDeparture() {
        List<Coach> coaches = IntStream.range(0, 16)
                .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 250))
                .toList();
        load(new DepartureDefinition(TRAIN, STOPS, coaches));
    }

    @Test
    void aSweepFreesThePagesOfCancelledBookings() {
        buyUpTo(30);
        long initialBytes = measureSettledBytes();
        buyUpTo(700);
        assertThat(measureSettledBytes()).isGreaterThan(initialBytes + 30_000);
        cancelDownTo(30);
        assertThat(measureSettledBytes()).isLessThan(initialBytes + 3000);
    }

    /** Holds that end in random order leave stale entries in the expiry queue. */
    @Test
    void bookingsAndHoldsSurviveRepeatedCompactions() {
        for (int round = 0; round < 40; round++) {
            buyUpTo(random.nextInt(100, 500));
            List<Receipt> holds = new ArrayList<>();
            for (int count = 0; count < 40; count++) {
                holds.add(accept(new Command.Hold(createTimedId(), drawLines(), random.nextInt(2000, 30_000))));
            }
            Collections.shuffle(holds, random);
            for (Receipt hold : holds.subList(20, 30)) {
                accept(new Command.Release(hold.reference(), hold.version()));
            }
            for (Receipt hold : holds.subList(30, 40)) {
                addBooking(accept(new Command.Purchase(hold.reference(), hold.version(), DETAILS))
                        .reference());
            }
            cancelDownTo(random.nextInt(100));
            inventory.engine.sweepAll(inventory.now);
            if (round % 5 == 0) {
                inventory.reloadImages();
            }
            assertThat(holds.subList(0, 20))
                    .allMatch(hold -> readBooking(hold.reference()).status() == BookingStatus.HELD);
            inventory.now += random.nextInt(20_000);
            bookings.forEach(
                    booking -> assertThat(readBooking(booking.reference())).isEqualTo(booking));
        }
    }

    private long measureSettledBytes() {
        inventory.now += 3_600_000;
        inventory.engine.sweepAll(inventory.now);
        return inventory.engine.getMemoryUsage().mutableBytes();
    }

    private void buyUpTo(int bookingCount) {
        while (bookings.size() < bookingCount) {
            addBooking(accept(new Command.Buy(createTimedId(), drawLines(), DETAILS))
                    .reference());
        }
    }

    private void addBooking(BookingReference reference) {
        bookings.add(readBooking(reference));
    }

    private void cancelDownTo(int bookingCount) {
        while (bookings.size() > bookingCount) {
            accept(new Command.Cancel(
                    bookings.remove(random.nextInt(bookings.size())).reference()));
        }
    }

    /** Six lines need a chain of extensions. */
    private List<LineRequest> drawLines() {
        return Collections.nCopies(random.nextInt(3) == 0 ? 6 : 1, requestBest(TRAIN, 1));
    }

    private BookingId createTimedId() {
        return new BookingId(TimedIds.createHigh(inventory.now / 1000 + 60), random.nextLong());
    }
}
