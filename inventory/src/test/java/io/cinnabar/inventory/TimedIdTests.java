package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimedIdTests extends InventoryTestBase {
    private static final int LIFETIME_SECONDS = 60;
    private static final long FINGERPRINT = 0x1_0000_0001L;

    private long idCount;

    @Test
    void anEndedBookingIsNotCreatedAgainBeforeOrAfterItsIdExpires() {
        Command.Hold hold = new Command.Hold(createTimedId(LIFETIME_SECONDS), List.of(requestBest(TRAIN_A, 1)), 1000);
        Command.Buy buy = createBuy(createTimedId(LIFETIME_SECONDS));
        accept(hold);
        accept(new Command.Cancel(accept(buy).reference()));
        inventory.now += LIFETIME_SECONDS * 1000L;
        inventory.engine.sweepAll(inventory.now);
        inventory.reloadImages();
        assertRejected(hold, Cause.BOOKING_ENDED);
        assertRejected(buy, Cause.BOOKING_ENDED);
        inventory.now++;
        assertThat(executeForCode(inventory.encode(hold))).isEqualTo(ResultCode.ID_EXPIRED);
        assertThat(executeForCode(inventory.encode(buy))).isEqualTo(ResultCode.ID_EXPIRED);
    }

    @Test
    void anIdThatExpiresTooLateIsRefused() {
        long maxSeconds = TimedIds.MAX_LIFETIME.toSeconds();
        accept(createBuy(createTimedId(maxSeconds)));
        assertThat(executeForCode(inventory.encode(createBuy(createTimedId(maxSeconds + 1)))))
                .isEqualTo(ResultCode.ID_EXPIRED);
    }

    @Test
    void aBookingOutlivesItsId() {
        Receipt receipt = accept(createBuy(createTimedId(LIFETIME_SECONDS)));
        inventory.now += Duration.ofDays(3).toMillis();
        inventory.engine.sweepAll(inventory.now);
        assertThat(readBooking(receipt.reference()).details()).isEqualTo(DETAILS);
        assertThat(accept(new Command.Cancel(receipt.reference())).status()).isEqualTo(BookingStatus.CANCELLED);
    }

    @Test
    void anErasureConfirmsTheEndOfABookingWithoutARecordOnlyForAnIssuedReference() {
        BookingId id = createTimedId(LIFETIME_SECONDS);
        BookingReference issued = accept(createBuy(id)).reference();
        inventory.now += Duration.ofHours(1).toMillis();
        assertRejected(
                new Command.EraseDetails(new BookingReference(id, TRAIN_B), Command.ANY_VERSION),
                Cause.BOOKING_NOT_FOUND);
        BookingReference moved = accept(
                        new Command.Exchange(issued, 1, Command.ALL_LINES, List.of(requestBest(TRAIN_C, 1)), null))
                .reference();
        assertRejected(new Command.EraseDetails(issued, Command.ANY_VERSION), Cause.STALE_REFERENCE);
        accept(new Command.Cancel(moved));
        assertThat(accept(new Command.EraseDetails(moved, Command.ANY_VERSION)).status())
                .isEqualTo(BookingStatus.CANCELLED);
        inventory.now += Limits.FORWARD_RETENTION_MILLIS;
        assertRejected(new Command.EraseDetails(moved, Command.ANY_VERSION), Cause.BOOKING_NOT_FOUND);
    }

    @Test
    void aResultIsKeptUntilItsKeyExpiresAndALaterAttemptHasNoEffect() {
        BookingId key = createTimedId(Duration.ofDays(1).toSeconds());
        KeyedCommand<?> delay =
                KeyedCommand.Request.forDeparture(FINGERPRINT, true).createExecution(new Command.SetDelay(TRAIN_A, 5));
        byte[] firstResult = inventory.executeEncoded(encodeWithKey(delay, key), true);
        accept(new Command.SetDelay(TRAIN_A, 0));
        inventory.now += Duration.ofDays(1).toMillis();
        inventory.engine.sweepAll(inventory.now);
        assertThat(inventory.executeEncoded(encodeWithKey(delay, key), true)).isEqualTo(firstResult);
        inventory.now += InventoryHarness.DEADLINE_MILLIS + 1;
        assertThat(executeForCode(encodeWithKey(delay, key))).isEqualTo(ResultCode.ID_EXPIRED);
        assertThat(accept(new Query.GetSummaries(List.of(TRAIN_A)))
                        .getFirst()
                        .state()
                        .delayMinutes())
                .isZero();
    }

    @Test
    void aTimedKeyFromBeforeFormatVersion7DoesNotApplyAgainAfterItsResultIsGone() {
        BookingId key = createTimedId(Duration.ofDays(31).toSeconds());
        KeyedCommand<?> delay =
                KeyedCommand.Request.forDeparture(FINGERPRINT, true).createExecution(new Command.SetDelay(TRAIN_A, 5));
        inventory.engine.setFormatVersion(FormatVersion.V6);
        assertThat(executeForCode(encodeWithKey(delay, key))).isEqualTo(ResultCode.EXECUTED);
        inventory.engine.setFormatVersion(FormatVersion.CURRENT);
        inventory.now += Duration.ofDays(30).toMillis() + 1;
        assertThat(executeForCode(encodeWithKey(delay, key))).isEqualTo(ResultCode.REQUEST_ID_REUSED);
    }

    @Test
    void aLookupUnderATimedKeyGetsNoRejectionThatIsNotStored() {
        BookingId key = createTimedId(LIFETIME_SECONDS);
        BookingReference reference = buy(requestBest(TRAIN_A, 1)).reference();
        ByteWriter lookup = new ByteWriter();
        KeyedCommand.Request.forBooking(reference.id(), FINGERPRINT, true)
                .createExecution(new Command.Release(reference))
                .encode(lookup, key.high(), key.low(), Deadlines.toLookup(inventory.now));
        assertThat(executeForCode(lookup.finish())).isEqualTo(ResultCode.DEADLINE_EXCEEDED);
    }

    @Test
    void aRetiredDepartureKeepsNothingOnceItsTimedIdsExpire() {
        accept(new Command.Hold(createTimedId(LIFETIME_SECONDS), List.of(requestBest(TRAIN_B, 1)), 1000));
        retire(TRAIN_B);
        inventory.engine.sweepAll(inventory.now);
        assertThat(inventory.engine.getState().getSegmentCount()).isEqualTo(3);
        inventory.engine.sweepAll(inventory.now + Duration.ofDays(40).toMillis());
        assertThat(inventory.engine.getState().getSegmentCount()).isEqualTo(2);
    }

    @Test
    void theResultUnderATimedKeyIsSmallerAndDecodesToTheSameReceipt() {
        List<Command.Buy> sales = List.of(
                new Command.Buy(createTimedId(LIFETIME_SECONDS), List.of(requestBest(TRAIN_A, 6)), DETAILS),
                new Command.Buy(createBookingId(), List.of(requestBest(TRAIN_B, 6)), DETAILS));
        List<byte[]> results = sales.stream()
                .map(buy -> inventory.executeEncoded(encodeKeyedSale(buy), true))
                .toList();
        DescribedReceipt compact =
                decodeSale(sales.getFirst(), results.getFirst()).result().getValue();
        DescribedReceipt full =
                decodeSale(sales.getLast(), results.getLast()).result().getValue();

        assertThat(compact.addedLines()).isEqualTo(full.addedLines());
        assertThat(compact.reference())
                .isEqualTo(readBooking(new BookingReference(sales.getFirst().id(), TRAIN_A))
                        .reference());
        assertThat(results.getFirst().length).isLessThan(results.getLast().length * 2 / 3);
    }

    @Test
    void onlyOpaqueIdsUseTheirBudget() {
        StateMachine stateMachine = InventoryStateMachine.create();
        Command.Buy timed = createBuy(createTimedId(LIFETIME_SECONDS));
        Command.Buy opaque = createBuy(createBookingId());
        KeyedCommand<?> keyed =
                KeyedCommand.Request.forBooking(timed.id(), FINGERPRINT, true).createExecution(timed);
        Command.Cancel cancel = new Command.Cancel(new BookingReference(opaque.id(), TRAIN_A));
        assertThat(List.of(inventory.encode(opaque), encodeKeyedSale(opaque), inventory.encode(keyed)))
                .allMatch(command -> stateMachine.needsOpaqueIdBudget(command, 0));
        assertThat(List.of(inventory.encode(timed), encodeKeyedSale(timed), inventory.encode(cancel)))
                .noneMatch(command -> stateMachine.needsOpaqueIdBudget(command, 0));

        for (Command.Buy buy : List.of(timed, opaque)) {
            inventory.executeEncoded(encodeKeyedSale(buy), true);
            accept(new Command.Cancel(new BookingReference(buy.id(), TRAIN_A)));
        }
        inventory.engine.sweepAll(inventory.now);
        assertThat(inventory.engine.getMemoryUsage().opaqueIdBytes())
                .as("one result, one request record and one used id")
                .isBetween(80L + 16 + 8, 140L + 16 + 8);
        inventory.now += Duration.ofDays(31).toMillis();
        inventory.engine.sweepAll(inventory.now);
        assertThat(inventory.engine.getMemoryUsage().opaqueIdBytes())
                .as("one request record and one used id")
                .isEqualTo(16 + 8);
    }

    @Test
    void resultsUnderLongLivedTimedKeysDoNotUseTheBudget() {
        inventory.executeEncoded(
                encodeKeyedSale(createBuy(createTimedId(Duration.ofDays(1).toSeconds()))), true);
        inventory.engine.sweepAll(inventory.now);
        assertThat(inventory.engine.getMemoryUsage().opaqueIdBytes()).isZero();
    }

    /** Each sale is repeated at random ages, with and without its key, while ids of mixed lifetimes share the chunks. */
    @Test
    void retriesOfEveryAgeApplyNothingTwiceAndTheStateLevelsOff() {
        SplittableRandom random = new SplittableRandom(7);
        List<Command.Buy> sales = new ArrayList<>();
        List<Long> stateBytes = new ArrayList<>();
        for (int step = 1; step <= 30_000; step++) {
            inventory.now += 50;
            Command.Buy buy = createBuy(createTimedId(random.nextInt(50) == 0 ? 200 : 1 + random.nextInt(20)));
            inventory.executeEncoded(encodeKeyedSale(buy), true);
            accept(new Command.Cancel(new BookingReference(buy.id(), TRAIN_A)));
            sales.add(buy);
            int age = (int) Math.pow(sales.size(), random.nextDouble()) - 1;
            Command.Buy retry = sales.get(sales.size() - 1 - age);
            inventory.executeEncoded(random.nextBoolean() ? encodeKeyedSale(retry) : inventory.encode(retry), true);
            assertThat(countFreeSeats(TRAIN_A)).as("step=%d, age=%d", step, age).isEqualTo(8);
            if (step % 600 == 0) {
                inventory.engine.sweepAll(inventory.now);
                stateBytes.add(inventory.engine.getMemoryUsage().mutableBytes());
            }
            if (step % 7000 == 0) {
                inventory.reloadImages();
            }
        }
        // One used id of 8 bytes for each sale would add 96,000 bytes between these means.
        assertThat(computeMean(stateBytes.subList(30, 50)) - computeMean(stateBytes.subList(10, 30)))
                .isLessThan(20_000);
    }

    private static double computeMean(List<Long> values) {
        return values.stream().mapToLong(Long::longValue).average().orElseThrow();
    }

    private BookingId createTimedId(long lifetimeSeconds) {
        return new BookingId(TimedIds.createHigh(inventory.now / 1000 + lifetimeSeconds), ++idCount);
    }

    private static Command.Buy createBuy(BookingId id) {
        return new Command.Buy(id, List.of(requestBest(TRAIN_A, 1)), DETAILS);
    }

    private byte[] encodeKeyedSale(Command.Buy buy) {
        return encodeWithKey(wrapSale(buy), buy.id());
    }

    private static KeyedCommand.Outcome<DescribedReceipt> decodeSale(Command.Buy buy, byte[] result) {
        ByteReader reader = new ByteReader(result);
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        return wrapSale(buy).decodeResult(reader);
    }

    private static KeyedCommand<DescribedReceipt> wrapSale(Command.Buy buy) {
        return KeyedCommand.Request.forBooking(buy.id(), FINGERPRINT, true).createExecution(buy);
    }

    private byte[] encodeWithKey(Operation<?> command, BookingId key) {
        ByteWriter writer = new ByteWriter();
        command.encode(writer, key.high(), key.low(), inventory.now + InventoryHarness.DEADLINE_MILLIS);
        return writer.finish();
    }

    private ResultCode executeForCode(byte[] command) {
        return ResultCode.read(new ByteReader(inventory.executeEncoded(command, true)));
    }
}
