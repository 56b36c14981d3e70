package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Late retries, old references and erasures of bookings that have ended or moved. */
class BookingHistoryTests extends InventoryTestBase {
    private static final List<DepartureId> TRAINS = List.of(TRAIN_A, TRAIN_B, TRAIN_C);

    @Test
    void lateRetryOfAnEndedBookingCreatesNothing() {
        Command.Buy cancelled = createBuy(TRAIN_A);
        accept(new Command.Cancel(accept(cancelled).reference()));
        Command.Hold released = createHold(requestBest(TRAIN_A, 1));
        accept(new Command.Release(accept(released).reference()));
        Command.Hold expired = createHold(requestBest(TRAIN_A, 1));
        accept(expired);
        Command.Buy retired = createBuy(TRAIN_A);
        accept(retired);
        advanceAndSweep(Duration.ofMinutes(11));
        List.of(cancelled, released, expired).forEach(command -> assertRejected(command, Cause.BOOKING_ENDED));

        retire(TRAIN_A);
        advanceAndSweep(Duration.ofDays(1));
        assertRejected(retired, Cause.BOOKING_ENDED);
        load(new DepartureDefinition(TRAIN_A, STOPS, COACHES));
        advanceAndSweep(Duration.ofDays(200));
        List.of(cancelled, released, expired, retired).forEach(command -> assertRejected(command, Cause.BOOKING_ENDED));
        assertThat(inventory.readManifest(TRAIN_A)).isEmpty();
    }

    @Test
    void lateRetryOfAnExchangedBookingNamesItsNewDeparture() {
        Command.Buy command = createBuy(TRAIN_A);
        BookingReference moved = exchange(accept(command).reference(), TRAIN_B);
        advanceAndSweep(Duration.ofMinutes(11));

        assertThat(assertRejected(command, Cause.BOOKING_MOVED))
                .isEqualTo(new Rejection(Cause.BOOKING_MOVED, Rejection.NO_LINE, moved, 2));
        assertThat(countFreeSeats(TRAIN_A)).isEqualTo(8);
    }

    @Test
    void rejectedSaleLeavesItsIdUnused() {
        BookingId id = createBookingId();
        assertRejected(new Command.Hold(id, List.of(requestBest(TRAIN_A, 9))), Cause.SOLD_OUT);
        accept(new Command.Hold(id, List.of(requestBest(TRAIN_A, 8))));
    }

    @Test
    void clientOfTheFirstReleasesDecodesTheNewCausesAsOldOnes() {
        Command.Buy ended = createBuy(TRAIN_A);
        accept(new Command.Cancel(accept(ended).reference()));
        Command.Buy moved = createBuy(TRAIN_A);
        BookingReference reference = exchange(accept(moved).reference(), TRAIN_B);

        assertThat(decodeWithoutLastByte(ended))
                .isEqualTo(new Rejection(Cause.BOOKING_NOT_FOUND, Rejection.NO_LINE, null, 0));
        assertThat(decodeWithoutLastByte(moved))
                .isEqualTo(new Rejection(Cause.DUPLICATE_BOOKING, Rejection.NO_LINE, reference, 2));
    }

    @Test
    void bookingOfAnOlderReleaseIsRememberedOnceItEnds() {
        inventory.engine.setFormatVersion(FormatVersion.V2);
        Command.Buy purchase = createBuy(TRAIN_A);
        BookingReference purchased = accept(purchase).reference();
        Command.Hold hold = createHold(requestBest(TRAIN_A, 1));
        BookingReference held = accept(hold).reference();
        inventory.engine.setFormatVersion(FormatVersion.CURRENT);

        accept(new Command.Cancel(purchased));
        accept(new Command.Release(held));

        assertRejected(purchase, Cause.BOOKING_ENDED);
        assertRejected(hold, Cause.BOOKING_ENDED);
    }

    @Test
    void onlyTheOldestIdsAreForgottenAtTheLimitOfVersionSevenAndNoneLater() {
        inventory.engine.setFormatVersion(FormatVersion.V7);
        int excessCount = 1000;
        int holdCount = Limits.MAX_USED_IDS + excessCount;
        LongFunction<Command.Hold> holds =
                low -> new Command.Hold(new BookingId(1, low), List.of(requestBest(TRAIN_A, 1)), 1);
        for (int index = 0; index < holdCount; index++) {
            inventory.now++;
            accept(holds.apply(index));
        }
        advanceAndSweep(Duration.ofMinutes(11));

        assertThat(inventory.engine.getMemoryUsage().mutableBytes())
                .isLessThan((long) Limits.MAX_USED_IDS * Long.BYTES + (1 << 20));
        for (int index = excessCount; index < holdCount; index += 29) {
            assertRejected(holds.apply(index), Cause.BOOKING_ENDED);
        }
        inventory.engine.setFormatVersion(FormatVersion.V8);
        for (int index = 0; index < excessCount; index++) {
            inventory.now++;
            accept(holds.apply(index));
        }
        advanceAndSweep(Duration.ofMinutes(11));
        inventory.reloadImages();
        for (int index = 0; index < holdCount; index += index < 3 * excessCount ? 1 : 29) {
            assertRejected(holds.apply(index), Cause.BOOKING_ENDED);
        }
    }

    @Test
    void holdsDoNotOverwriteTheIdsOfCancelledPurchases() {
        Command.Buy bought = createBuy(TRAIN_A);
        accept(new Command.Cancel(accept(bought).reference()));
        Command.Hold held = createHold(requestBest(TRAIN_A, 1));
        BookingReference purchased = accept(new Command.Purchase(accept(held).reference(), 1, DETAILS))
                .reference();
        accept(new Command.Cancel(purchased));

        for (int index = 0; index <= Limits.MAX_USED_IDS; index++) {
            inventory.now++;
            accept(new Command.Hold(new BookingId(1, index), List.of(requestBest(TRAIN_A, 1)), 1));
        }

        assertRejected(bought, Cause.BOOKING_ENDED);
        inventory.reloadImages();
        assertRejected(held, Cause.BOOKING_ENDED);
    }

    @Test
    void holdsDoNotOverwriteTheIdOfAPurchaseThatWasCancelledUnderTheThirdVersion() {
        inventory.engine.setFormatVersion(FormatVersion.V3);
        Command.Buy bought = createBuy(TRAIN_A);
        accept(new Command.Cancel(accept(bought).reference()));
        inventory.engine.setFormatVersion(FormatVersion.CURRENT);

        LongFunction<Command.Hold> holds =
                low -> new Command.Hold(new BookingId(1, low), List.of(requestBest(TRAIN_A, 1)), 1);
        for (int index = 0; index < 2 * Limits.MAX_USED_IDS; index++) {
            inventory.now++;
            accept(holds.apply(index));
        }
        advanceAndSweep(Duration.ofMinutes(11));

        assertRejected(bought, Cause.BOOKING_ENDED);
        inventory.reloadImages();
        assertRejected(bought, Cause.BOOKING_ENDED);
        assertRejected(holds.apply(Limits.MAX_USED_IDS), Cause.BOOKING_ENDED);
        assertRejected(holds.apply(Limits.MAX_USED_IDS - 1), Cause.BOOKING_ENDED);
    }

    @Test
    void erasureByAReferenceWhoseForwardHasExpiredPromisesNothing() {
        BookingReference first = hold(requestBest(TRAIN_A, 1)).reference();
        exchange(accept(new Command.Purchase(first, 1, DETAILS)).reference(), TRAIN_B);

        inventory.now += Limits.FORWARD_RETENTION_MILLIS;

        assertRejected(new Command.EraseDetails(first, 0), Cause.BOOKING_NOT_FOUND);
        advanceAndSweep(Duration.ofMinutes(1));
        assertRejected(new Command.EraseDetails(first, 0), Cause.BOOKING_NOT_FOUND);
    }

    @Test
    void historyOfARetiredDepartureIsFreed() {
        accept(new Command.Cancel(buy(requestBest(TRAIN_A, 1)).reference()));
        int segmentCount = inventory.engine.getSegmentCount();
        retire(TRAIN_A);

        advanceAndSweep(Duration.ofDays(1));
        inventory.now += Duration.ofDays(200 * 365).toMillis();
        advanceAndSweep(Duration.ofDays(1));

        assertThat(inventory
                        .engine
                        .getState()
                        .getSegment(TRAIN_A.getSegmentKey())
                        .getRoot())
                .isZero();
        assertThat(inventory.engine.getSegmentCount()).isLessThan(segmentCount);
    }

    @Test
    void referenceOutlivesItsRetiredDeparture() {
        BookingReference first = buy(requestBest(TRAIN_A, 1)).reference();
        BookingReference last = exchange(exchange(first, TRAIN_B), TRAIN_C);
        retire(TRAIN_A);
        retire(TRAIN_B);
        advanceAndSweep(Duration.ofDays(1));
        advanceAndSweep(Duration.ofDays(1000));

        assertThat(followReference(first)).isEqualTo(last);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyReferenceLeadsToTheBookingAndErasesItsDetails(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 100; round++) {
            TRAINS.forEach(this::reload);
            List<BookingReference> issued =
                    new ArrayList<>(List.of(accept(new Command.Buy(createBookingId(), createLines(random), DETAILS))
                            .reference()));
            for (int step = 0; step < 6; step++) {
                changeBooking(random, issued);
                issued.forEach(reference -> assertThat(
                                readBooking(followReference(reference)).version())
                        .isEqualTo(issued.size()));
            }
            boolean isCancelled = random.nextBoolean();
            if (isCancelled) {
                accept(new Command.Cancel(issued.getLast()));
            }

            Receipt erasure =
                    accept(new Command.EraseDetails(followReference(issued.get(random.nextInt(issued.size()))), 0));

            assertThat(erasure.status()).isEqualTo(isCancelled ? BookingStatus.CANCELLED : BookingStatus.PURCHASED);
            assertThat(inventory.serializeState()).doesNotContain("Lovelace");
        }
    }

    @Test
    void erasurePromisesNothingForAnUnknownIdOrAnIncompleteReference() {
        assertRejected(
                new Command.EraseDetails(new BookingReference(createBookingId(), TRAIN_A), 0), Cause.BOOKING_NOT_FOUND);
        BookingReference journey =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        accept(new Command.Cancel(journey));

        assertRejected(
                new Command.EraseDetails(new BookingReference(journey.id(), TRAIN_A), 0), Cause.BOOKING_NOT_FOUND);
        accept(new Command.EraseDetails(journey, 0));
    }

    @Test
    void erasureReachesADepartureThatRetiredSinceTheLastSweep() {
        load(new DepartureDefinition(TRAIN_A, STOPS, COACHES, null, Instant.ofEpochMilli(inventory.now + 1)));
        BookingReference journey =
                buy(requestBest(TRAIN_A, 1), requestBest(TRAIN_B, 1)).reference();
        inventory.now++;
        Command.EraseDetails partial = new Command.EraseDetails(new BookingReference(journey.id(), TRAIN_A), 0);

        assertThat(assertRejected(partial, Cause.STALE_REFERENCE).currentReference())
                .isEqualTo(journey);
        accept(new Command.EraseDetails(journey, 0));

        assertThat(inventory.serializeState()).doesNotContain("Lovelace");
    }

    @Test
    void lookupAnswersOnlyRepeatedCommandsAndChangesNothing() {
        Command.Buy applied = createBuy(TRAIN_A);
        byte[] request = inventory.encode(applied);
        byte[] firstResult = inventory.executeEncoded(request, true);
        long digest = inventory.engine.computeDigest();

        assertThat(executeLookup(request)).isEqualTo(firstResult);
        Result<Receipt> lateResult = InventoryHarness.decode(applied, executeLookup(inventory.encode(applied)));
        assertThat(lateResult.getRejection().cause()).isEqualTo(Cause.DUPLICATE_BOOKING);
        assertThat(executeLookup(inventory.encode(createBuy(TRAIN_A))))
                .containsExactly(ResultCode.DEADLINE_EXCEEDED.ordinal());
        assertThat(inventory.engine.computeDigest()).isEqualTo(digest);
    }

    @Test
    void emptySetOfLinesIsAnError() {
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        assertThatThrownBy(() -> new Command.Cancel(reference, 1, Set.of())).hasMessageContaining("ALL_LINES");
        assertThatThrownBy(() -> new Command.Exchange(reference, 1, Set.of(), List.of(requestBest(TRAIN_A, 1)), null))
                .hasMessageContaining("ALL_LINES");
    }

    /** Exchanges or cancels one line, or retires a departure that the booking can do without and loads it again. */
    private void changeBooking(SplittableRandom random, List<BookingReference> issued) {
        Booking booking = readBooking(issued.getLast());
        Set<Integer> lineNumbers = Set.of(
                booking.lines().get(random.nextInt(booking.lines().size())).lineNumber());
        DepartureId train = TRAINS.get(random.nextInt(TRAINS.size()));
        int choice = random.nextInt(3);
        if (choice == 0
                && booking.lines().stream().anyMatch(line -> !line.departure().equals(train))) {
            reload(train);
        } else if (choice == 1 && booking.lines().size() > 1) {
            issued.add(accept(new Command.Cancel(booking.reference(), 0, lineNumbers))
                    .reference());
        } else {
            issued.add(accept(new Command.Exchange(booking.reference(), 0, lineNumbers, createLines(random), null))
                    .reference());
        }
    }

    private void reload(DepartureId train) {
        retire(train);
        load(new DepartureDefinition(train, STOPS, List.of(Coach.createNumbered("1", "standard", 64))));
        for (int count = 0; count < 16; count++) {
            accept(new Command.Buy(createBookingId(), List.of(requestBest(train, 1)), new byte[100]));
        }
    }

    private static List<LineRequest> createLines(SplittableRandom random) {
        return random.ints(random.nextInt(1, 3), 0, TRAINS.size())
                .mapToObj(index -> requestBest(TRAINS.get(index), 1))
                .toList();
    }

    /** Returns the first reference on the way from {@code start} that is not stale. */
    private BookingReference followReference(BookingReference start) {
        BookingReference reference = start;
        for (int hopCount = 0; hopCount < 10; hopCount++) {
            Result<Booking> result = inventory.execute(new Query.GetBooking(reference));
            if (result.isAccepted() || result.getRejection().cause() != Cause.STALE_REFERENCE) {
                return reference;
            }
            reference = result.getRejection().currentReference();
        }
        throw new AssertionError("reference=%s leads to a cycle".formatted(start));
    }

    private Rejection decodeWithoutLastByte(Command.Buy command) {
        byte[] result = inventory.executeEncoded(inventory.encode(command), true);
        return command.decodeResult(new ByteReader(Arrays.copyOfRange(result, 1, result.length - 1)))
                .getRejection();
    }

    private byte[] executeLookup(byte[] request) {
        Envelope.setDeadline(request, 0, Envelope.LOOKUP_ONLY);
        return inventory.executeEncoded(request, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
    void retiringConnectingBookingsFreesMemoryAndKeepsTheirForwards(int departureCount) {
        assertRetirementFreesMemory(departureCount, 1);
    }

    @Test
    @ExpectedToFail("a forward with several coaches is not packed; see journal/bugs/engine-retirement-raises-memory.md")
    void retiringBookingsOfSeveralCoachesFreesMemory() {
        assertRetirementFreesMemory(2, 2);
    }

    private void assertRetirementFreesMemory(int departureCount, int coachCount) {
        List<DepartureId> trains = IntStream.range(0, departureCount)
                .mapToObj(index -> createDepartureId("L" + index))
                .toList();
        List<Coach> coaches = IntStream.range(0, 32)
                .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 64))
                .toList();
        trains.forEach(train -> load(new DepartureDefinition(train, STOPS, coaches)));
        List<BookingReference> references = IntStream.range(0, 32 * 64 / coachCount)
                .mapToObj(index -> requestSeatsInCoaches(trains, index, coachCount))
                .map(lines -> accept(new Command.Buy(createBookingId(), lines, new byte[0]))
                        .reference())
                .toList();
        advanceAndSweep(Duration.ofMinutes(11));
        long requiredBytes = inventory.engine.getMemoryUsage().getRequiredBytes();

        trains.forEach(this::retire);
        advanceAndSweep(Duration.ofMinutes(11));

        for (BookingReference reference : references) {
            Query.GetBooking query = new Query.GetBooking(reference.id(), trains.getFirst());
            assertThat(assertRejected(query, Cause.STALE_REFERENCE).currentReference())
                    .isEqualTo(reference);
        }
        assertThat(inventory.engine.getMemoryUsage().getRequiredBytes()).isLessThan(requiredBytes);
    }

    /** Requests one seat in each of {@code coachCount} coaches, which differ between the trains. */
    private static List<LineRequest> requestSeatsInCoaches(List<DepartureId> trains, int bookingIndex, int coachCount) {
        return IntStream.range(0, trains.size())
                .<LineRequest>mapToObj(trainIndex -> new LineRequest.NamedSeats(
                        trains.get(trainIndex),
                        0,
                        1,
                        IntStream.range(bookingIndex * coachCount, (bookingIndex + 1) * coachCount)
                                .mapToObj(index -> new Seat((index + trainIndex) % 32, index / 32))
                                .toList()))
                .toList();
    }

    private Command.Buy createBuy(DepartureId departure) {
        return new Command.Buy(createBookingId(), List.of(requestBest(departure, 1)), DETAILS);
    }

    private BookingReference exchange(BookingReference reference, DepartureId target) {
        return accept(new Command.Exchange(reference, 0, Command.ALL_LINES, List.of(requestBest(target, 1)), null))
                .reference();
    }

    private void advanceAndSweep(Duration duration) {
        inventory.now += duration.toMillis();
        inventory.engine.sweepAll(inventory.now);
    }
}
