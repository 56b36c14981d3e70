package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of holds of mixed durations on a train whose coaches straddle the columns of the seat matrix. */
class BusyDepartureTests extends InventoryTestBase {
    private static final int[] SEAT_COUNTS = {256, 1, 63, 64, 65, 200, 129, 255, 70, 256, 256, 249};

    private final List<Receipt> bookings = new ArrayList<>();
    private final Map<BookingId, List<Seat>> seatsById = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void freeSeatsAreThoseOfNoLiveBooking(long seed) {
        load(new DepartureDefinition(
                TRAIN_A,
                STOPS,
                IntStream.range(0, SEAT_COUNTS.length)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "standard", SEAT_COUNTS[index]))
                        .toList()));
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 20_000; step++) {
            inventory.now += random.nextInt(2000) == 0 ? random.nextInt(30_000) : random.nextInt(2);
            bookings.removeIf(
                    receipt -> receipt.status() == BookingStatus.HELD && receipt.expiryTime() <= inventory.now);
            if (step % 100 == 0) {
                assertSeatStates();
            }
            int liveSeatCount = bookings.stream()
                    .mapToInt(receipt -> getBookedSeats(receipt).size())
                    .sum();
            assertThat(countFreeSeats(TRAIN_A))
                    .isEqualTo(Arrays.stream(SEAT_COUNTS).sum() - liveSeatCount);
            // Phases with few new holds leave mostly stale entries in the queue.
            if (bookings.isEmpty() || random.nextInt(10) < (step / 1000 % 2 == 0 ? 7 : 1)) {
                createRandomHold(random);
            } else {
                changeBooking(bookings.remove(random.nextInt(bookings.size())), random);
            }
            if (step % 2500 == 0) {
                inventory.reloadImages();
            }
        }
    }

    /** Extensions are admitted at the memory limit. 254 holds fill the block of the expiry queue. */
    @ParameterizedTest
    @ValueSource(ints = {100, 195, 254})
    void extensionsDoNotGrowTheImage(int holdCount) {
        load(new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", holdCount))));
        int holdMillis = 3_600_000;
        for (int index = 0; index < holdCount; index++) {
            bookings.add(accept(new Command.Hold(createBookingId(), List.of(requestBest(TRAIN_A, 1)), holdMillis)));
        }
        Image image = getImage();
        int initialLength = image.getLength();

        SplittableRandom random = new SplittableRandom(holdCount);
        for (int step = 0; step < 10 * holdCount; step++) {
            // The stored results expire, and later ones reuse their blocks.
            inventory.now += 1000;
            int index = random.nextInt(holdCount);
            bookings.set(index, accept(new Command.Extend(bookings.get(index).reference(), 0, holdMillis)));
        }
        assertThat(image.getLength()).isEqualTo(initialLength);

        long[] expiryTimes =
                bookings.stream().mapToLong(Receipt::expiryTime).sorted().toArray();
        for (long expiryTime : expiryTimes) {
            inventory.now = expiryTime;
            inventory.engine.sweepAll(expiryTime);
            assertThat((long) countFreeSeats(TRAIN_A))
                    .isEqualTo(Arrays.stream(expiryTimes)
                            .filter(time -> time <= expiryTime)
                            .count());
        }
    }

    /** To move its entry, an extension would have to search the heap, and would rewrite one word on each of 14 levels. */
    @Test
    void extensionLeavesTheExpiryHeapUnchanged() {
        load(new DepartureDefinition(
                TRAIN_A,
                STOPS,
                IntStream.range(0, 32)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 256))
                        .toList()));
        for (int index = 0; index < 32 * 256; index++) {
            inventory.now++;
            bookings.add(accept(new Command.Hold(createBookingId(), List.of(requestBest(TRAIN_A, 1)), 1_000_000)));
        }

        long unchangedExpiryCount =
                countChangedWords(new Command.Extend(bookings.get(1).reference(), 0, 1));
        assertThat(countChangedWords(new Command.Extend(bookings.getFirst().reference(), 0, 3_600_000)))
                .isLessThanOrEqualTo(unchangedExpiryCount + 4);
    }

    /** The released holds leave stale entries with the slot of the hold that is then extended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void extendedHoldInReusedSlotExpiresOnTime(boolean reloadsImages) {
        load(new DepartureDefinition(TRAIN_A, STOPS, List.of(Coach.createNumbered("1", "standard", 100))));
        List<LineRequest> lines = List.of(requestBest(TRAIN_A, 1));
        for (int index = 0; index < 99; index++) {
            accept(new Command.Hold(createBookingId(), lines, 3_600_000));
        }
        Receipt hold = accept(new Command.Hold(createBookingId(), lines, 1000));
        for (int index = 0; index < 20; index++) {
            inventory.now++;
            accept(new Command.Release(hold.reference()));
            hold = accept(new Command.Hold(createBookingId(), lines, 1000));
        }
        for (int index = 0; index < 5; index++) {
            hold = accept(new Command.Extend(hold.reference(), 0, 2000));
            if (reloadsImages) {
                inventory.reloadImages();
            }
            inventory.now = hold.expiryTime() - 1;
            assertThat(countFreeSeats(TRAIN_A)).isZero();
            inventory.engine.sweepAll(inventory.now);
            assertThat(countFreeSeats(TRAIN_A)).isZero();
        }
        inventory.now++;
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(1);
        accept(new Command.Hold(createBookingId(), lines, 1000));
        assertThat(countFreeSeats(TRAIN_A)).isZero();
        inventory.now += 3_600_000;
        inventory.engine.sweepAll(inventory.now);
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(100);
    }

    private long countChangedWords(Command.Extend extension) {
        Image image = getImage();
        long[] words = IntStream.range(0, image.getLength() / Long.BYTES)
                .mapToLong(index -> image.getLong(index * Long.BYTES))
                .toArray();
        accept(extension);
        return IntStream.range(0, words.length)
                .filter(index -> image.getLong(index * Long.BYTES) != words[index])
                .count();
    }

    private Image getImage() {
        return inventory
                .engine
                .getState()
                .getPartition(Partition.getNumber(TRAIN_A.getSegmentKey()))
                .getImage();
    }

    private void createRandomHold(SplittableRandom random) {
        List<LineRequest> lines = List.of(requestBest(TRAIN_A, random.nextInt(1, 7)));
        Result<Receipt> result = inventory.execute(new Command.Hold(createBookingId(), lines, drawDuration(random)));
        if (result.isAccepted()) {
            bookings.add(result.getValue());
            seatsById.put(result.getValue().reference().id(), getSeats(result.getValue()));
        } else {
            assertThat(countFreeSeats(TRAIN_A)).isLessThan(lines.getFirst().seatCount());
        }
    }

    private void changeBooking(Receipt receipt, SplittableRandom random) {
        BookingReference reference = receipt.reference();
        if (receipt.status() == BookingStatus.PURCHASED) {
            accept(new Command.Cancel(reference));
            return;
        }
        switch (random.nextInt(3)) {
            case 0 -> bookings.add(accept(new Command.Purchase(reference, DETAILS)));
            case 1 -> bookings.add(accept(new Command.Extend(reference, 0, drawDuration(random))));
            default -> accept(new Command.Release(reference));
        }
    }

    private void assertSeatStates() {
        Map<Seat, SeatMap.State> expected = new HashMap<>();
        for (Receipt receipt : bookings) {
            SeatMap.State state = receipt.status() == BookingStatus.HELD ? SeatMap.State.HELD : SeatMap.State.SOLD;
            getBookedSeats(receipt)
                    .forEach(seat -> assertThat(expected.put(seat, state)).isNull());
        }
        SeatMap seatMap = accept(new Query.GetSeatMap(new LegRange(TRAIN_A, 1, 3)));
        for (int coachIndex = 0; coachIndex < SEAT_COUNTS.length; coachIndex++) {
            for (int seatIndex = 0; seatIndex < SEAT_COUNTS[coachIndex]; seatIndex++) {
                Seat seat = new Seat(coachIndex, seatIndex);
                assertThat(seatMap.getState(seat)).isEqualTo(expected.getOrDefault(seat, SeatMap.State.FREE));
            }
        }
    }

    private List<Seat> getBookedSeats(Receipt receipt) {
        return seatsById.get(receipt.reference().id());
    }

    private static int drawDuration(SplittableRandom random) {
        return random.nextInt(4) == 0 ? random.nextInt(1, 50) : 1000 * random.nextInt(1, 20);
    }
}
