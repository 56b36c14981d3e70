package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which results are stored under a key, for how long, and which requests they answer. */
class KeyRetentionTests extends NamedInventoryTestBase {
    private static final DepartureId DEPARTURE = new DepartureId("1", DATE);

    private final Iterator<UUID> keysOfOnePartition = LongStream.iterate(0, low -> low + 1)
            .filter(low -> KeyedCommand.getResultSegmentKey(1, low) == KeyedCommand.getResultSegmentKey(1, 0))
            .mapToObj(low -> new UUID(1, low))
            .iterator();
    private final UUID key = keysOfOnePartition.next();

    @BeforeEach
    void loadDeparture() {
        load("1");
    }

    @Test
    void aReceiptThatExceedsOneRecordIsStored() {
        List<String> labels =
                IntStream.range(0, 64).mapToObj("%048d"::formatted).toList();
        Coach coach = new Coach("c".repeat(48), "s".repeat(48), Coach.Kind.values()[0], labels);
        NamedLineRequest[] lines = IntStream.range(0, 8)
                .mapToObj(index -> {
                    load("L" + index, "Bern", List.of(coach));
                    return createLine("L" + index, null, 64);
                })
                .toArray(NamedLineRequest[]::new);
        NamedResult<NamedReceipt> sold = buy(first, key, lines);
        assertThat(sold.requireValue().addedLines()).hasSize(8);

        // Each retry extends the retention of all records.
        advanceTime(Duration.ofDays(30).minusMinutes(1));
        assertThat(buy(second, key, lines)).isEqualTo(sold);
        advanceTime(Duration.ofMinutes(9));
        assertThat(buy(second, key, lines)).isEqualTo(sold);
        assertThatThrownBy(() -> buy(second, key, createLine("1"))).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void rejectionsAndCommandsOnDeparturesOutliveSalesUnderLoad() {
        assertUnguardedResultsAreKept(3_700, Duration.ofHours(1));
    }

    @Test
    @ExpectedToFail("bounded memory cannot keep every rejection for 30 days")
    void aRejectionIsKeptForThirtyDaysUnderLoad() {
        assertUnguardedResultsAreKept(3_700, Duration.ofDays(29));
    }

    @Test
    void aRejectedSaleIsNotAcceptedAfterItsResultIsGone() {
        operate(new Command.SetSalesOpen(DEPARTURE, false));
        assertThat(buy(first, key, createLine("1")).rejection().cause()).isEqualTo(Cause.SALES_CLOSED);
        operate(new Command.SetSalesOpen(DEPARTURE, true));

        advanceTime(Duration.ofDays(31));

        assertThatThrownBy(() -> buy(second, key, createLine("1"))).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void aLateRetryWithoutAVersionDeletesNothing() {
        BookingReference reference = parseReference(buy(createLine("1"), createLine("1")));
        Command.Cancel cancellation = new Command.Cancel(reference, Command.ANY_VERSION, Set.of(0));
        Command.EraseDetails erasure = new Command.EraseDetails(reference, Command.ANY_VERSION);
        UUID erasureKey = UUID.randomUUID();
        NamedResult<NamedReceipt> cancelled = first.update(cancellation, key).join();
        NamedResult<NamedReceipt> erased = first.update(erasure, erasureKey).join();
        // The new line takes the free number 0.
        first.exchange(reference, 3, Set.of(1), List.of(createLine("1")), DETAILS, null)
                .join()
                .requireValue();

        advanceTime(Duration.ofDays(399));
        assertThat(second.update(erasure, erasureKey).join()).isEqualTo(erased);
        assertThat(second.update(cancellation, key).join()).isEqualTo(cancelled);
        assertThat(second.getBooking(reference).join().requireValue().details()).isEqualTo(DETAILS);
    }

    @Test
    void aRetryWithoutAVersionDeletesNothingHoweverLate() {
        load("2");
        BookingReference reference = parseReference(buy(createLine("1"), createLine("1")));
        Command.Cancel cancellation = new Command.Cancel(reference, Command.ANY_VERSION, Set.of(0));
        Command.EraseDetails erasure = new Command.EraseDetails(reference, Command.ANY_VERSION);
        UUID erasureKey = UUID.randomUUID();
        first.update(cancellation, key).join().requireValue();
        first.update(erasure, erasureKey).join().requireValue();
        // The new line takes the free number 0, on another departure.
        first.exchange(reference, 3, Set.of(1), List.of(createLine("2")), DETAILS, null)
                .join()
                .requireValue();

        advanceTime(Duration.ofDays(401));
        assertThatThrownBy(() -> second.update(erasure, erasureKey).join()).hasMessageContaining("REQUEST_ID_REUSED");
        assertThatThrownBy(() -> second.update(cancellation, key).join()).hasMessageContaining("REQUEST_ID_REUSED");
        assertThat(second.getBooking(reference).join().requireValue().details()).isEqualTo(DETAILS);
    }

    @Test
    void anExtensionWithoutAVersionIsNotRepeatedAfterItsResultIsGone() {
        int holdMillis = (int) Duration.ofDays(1).toMillis();
        BookingReference reference = parseReference(first.hold(List.of(createLine("1")), holdMillis, UUID.randomUUID())
                .join()
                .requireValue());
        Command.Extend extension = new Command.Extend(reference, Command.ANY_VERSION, holdMillis);
        first.update(extension, key).join().requireValue();
        for (int count = 0; count < 32; count++) {
            advanceTime(Duration.ofHours(23));
            first.update(extension, null).join().requireValue();
        }
        assertThatThrownBy(() -> second.update(extension, key).join()).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void aCommandOnADepartureIsNotRepeatedAfterItsResultIsGone() {
        Command.SetSalesOpen closing = new Command.SetSalesOpen(DEPARTURE, false);
        first.operate(closing, key).join().requireValue();
        operate(new Command.SetSalesOpen(DEPARTURE, true));

        advanceTime(Duration.ofDays(31));
        assertThatThrownBy(() -> second.operate(closing, key).join()).hasMessageContaining("REQUEST_ID_REUSED");
        assertThatThrownBy(() -> buy(second, key, createLine("1"))).hasMessageContaining("REQUEST_ID_REUSED");
        // The key is free as a booking id.
        assertThat(second.buy(BookingId.from(key), List.of(createLine("1")), DETAILS, null)
                        .join()
                        .rejection())
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
    void aCommandOnADepartureOfAnEarlierVersionKeepsItsResult(int formatVersion) {
        assertClosingIsNotRepeatedAfterUpgrade(formatVersion, Duration.ofDays(29));
    }

    @Test
    @ExpectedToFail("before version 5, nothing of a command on a departure outlived its result")
    void aCommandWhoseResultExpiredBeforeTheUpgradeIsNotRepeated() {
        assertClosingIsNotRepeatedAfterUpgrade(FormatVersion.V4, Duration.ofDays(31));
    }

    @Test
    void anErasureOfTheFourthVersionKeepsItsResult() {
        engine.setFormatVersion(FormatVersion.V4);
        Command.EraseDetails erasure =
                new Command.EraseDetails(parseReference(buy(createLine("1"))), Command.ANY_VERSION);
        NamedResult<NamedReceipt> erased = first.update(erasure, key).join();
        upgradeAndAdvanceYears();
        assertThat(second.update(erasure, key).join()).isEqualTo(erased);
    }

    @Test
    void anExchangeWithAnotherOrderOfLineNumbersIsAnotherRequest() {
        load("2");
        BookingReference reference = parseReference(buy(createLine("1"), createLine("2")));
        List<NamedLineRequest> lines = List.of(
                new NamedLineRequest("1", DATE, null, null, null, null, null),
                new NamedLineRequest("2", DATE, null, null, null, null, null));
        NamedReceipt receipt = first.exchange(reference, 1, List.of(1, 0), lines, null, key)
                .join()
                .requireValue();

        assertThatThrownBy(() -> first.exchange(reference, 1, List.of(0, 1), lines, null, key)
                        .join())
                .hasMessageContaining("REQUEST_ID_REUSED");
        assertThat(second.exchange(reference, 1, List.of(1, 0), lines, null, key)
                        .join()
                        .requireValue())
                .isEqualTo(receipt);
    }

    @Test
    void aNewRequestGetsNoRejectionAtTheMemoryLimitAndBindsNoKey() {
        NamedReceipt cancelled = buy(createLine("1"));
        cancel(cancelled);
        isMemoryFull = true;

        assertThatThrownBy(() -> first.update(new Command.Cancel(parseReference(cancelled)), key)
                        .join())
                .cause()
                .isInstanceOfSatisfying(CinnabarException.class, refusal -> {
                    assertThat(refusal.getReason()).isEqualTo(CinnabarException.Reason.MEMORY_FULL);
                    assertThat(refusal.isOutcomeUnknown()).isTrue();
                });

        isMemoryFull = false;
        assertThat(buy(first, key, createLine("1")).rejection()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyStaysBoundAfterItsResultIsGone(boolean isAtMemoryLimit) {
        BookingReference reference =
                parseReference(buy(first, key, createLine("1")).requireValue());
        advanceTime(Duration.ofDays(31));
        isMemoryFull = isAtMemoryLimit;

        assertThatThrownBy(() -> buy(second, key, createLine("1", "first", 2)))
                .hasMessageContaining("REQUEST_ID_REUSED");
        assertThatThrownBy(
                        () -> second.update(new Command.Cancel(reference), key).join())
                .hasMessageContaining("REQUEST_ID_REUSED");
        assertThat(buy(second, key, createLine("1")).rejection().cause()).isEqualTo(Cause.DUPLICATE_BOOKING);
    }

    @Test
    void aResultWithoutAnExtensionAnswersARetryWithOne() {
        engine.setFormatVersion(FormatVersion.V6);
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1"));
        engine.setFormatVersion(FormatVersion.CURRENT);

        assertThat(buy(second, key, createLine("1"))).isEqualTo(sold);
    }

    @Test
    void aRetryMatchesWithItsExtensionOrWithNone() {
        IntFunction<Change> closeSales = extension -> submit(
                        KeyedCommand.Request.forDeparture(CommandFingerprints.packFingerprint(7, extension), true)
                                .createExecution(new Command.SetSalesOpen(DEPARTURE, false)),
                        key)
                .join()
                .result()
                .getValue();

        assertThat(IntStream.of(1, 0, 1).mapToObj(closeSales)).containsOnly(Change.UPDATED);
        assertThatThrownBy(() -> closeSales.apply(2)).hasMessageContaining("REQUEST_ID_REUSED");
    }

    @Test
    void aRejectionThatCanCeaseIsNotGivenAtTheMemoryLimit() {
        NamedReceipt held = first.hold(List.of(createLine("1")), 60_000, UUID.randomUUID())
                .join()
                .requireValue();
        BookingReference reference = parseReference(held);
        first.update(new Command.Extend(reference, 1, 120_000), null).join().requireValue();
        NamedReceipt cancelled = buy(createLine("1"));
        cancel(cancelled);
        isMemoryFull = true;

        for (Command.BookingUpdate update : List.of(
                new Command.Purchase(reference, 3, DETAILS),
                new Command.Cancel(reference),
                new Command.Purchase(new BookingReference(new BookingId(1, 2), DEPARTURE), DETAILS))) {
            assertThatThrownBy(() -> first.update(update, key).join()).hasMessageContaining("DEADLINE_EXCEEDED");
        }
        for (Command.BookingUpdate update :
                List.of(new Command.Purchase(reference, 1, DETAILS), new Command.Cancel(parseReference(cancelled)))) {
            assertThatThrownBy(() -> first.update(update, key).join()).hasMessageContaining("MEMORY_FULL");
        }
        assertThat(first.update(new Command.Purchase(reference, 1, DETAILS), null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.VERSION_MISMATCH);
        assertThat(first.update(new Command.Cancel(parseReference(cancelled)), null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.BOOKING_NOT_FOUND);
    }

    @Test
    void theReceiptOfASellerDoesNotAnswerAnAdministrativeCommand() {
        BookingReference reference = parseReference(buy(createLine("1"), createLine("1")));
        var request = KeyedCommand.Request.forBooking(reference.id(), 7, true);
        submit(request.createExecution(new Command.Cancel(reference, 1, Set.of(0))), key)
                .join()
                .result()
                .getValue();

        for (Command<?> command :
                List.of(new Command.EraseDetails(reference, 0), new Command.SetSalesOpen(DEPARTURE, false))) {
            assertThatThrownBy(
                            () -> submit(request.createExecution(command), key).join())
                    .hasMessageContaining("REQUEST_ID_REUSED");
        }
    }

    private void assertClosingIsNotRepeatedAfterUpgrade(int formatVersion, Duration ageAtUpgrade) {
        Command.SetSalesOpen closing = new Command.SetSalesOpen(DEPARTURE, false);
        engine.setFormatVersion(formatVersion);
        first.operate(closing, key).join().requireValue();
        operate(new Command.SetSalesOpen(DEPARTURE, true));
        advanceTime(ageAtUpgrade);
        upgradeAndAdvanceYears();

        assertThat(second.operate(closing, key).join().value()).isEqualTo(Change.UPDATED);
        assertThat(buy(second, UUID.randomUUID(), createLine("1")).rejection()).isNull();
    }

    private void upgradeAndAdvanceYears() {
        engine.setFormatVersion(FormatVersion.CURRENT);
        for (int dayCount : new int[] {0, 32, 405, 405}) {
            advanceTime(Duration.ofDays(dayCount));
        }
    }

    private void assertUnguardedResultsAreKept(int storedKilobytes, Duration delay) {
        Rejection rejection = new Rejection(Cause.STOP_NOT_FOUND, 0, null, 0);
        for (int count = 0; count < storedKilobytes; count++) {
            submit(
                            KeyedCommand.Request.forBooking(new BookingId(0, 0), 0, true)
                                    .createRejection(rejection, "x".repeat(960)),
                            keysOfOnePartition.next())
                    .join();
        }
        Command.SetSalesOpen closing = new Command.SetSalesOpen(DEPARTURE, false);
        UUID closingKey = keysOfOnePartition.next();
        first.operate(closing, closingKey).join().requireValue();
        NamedResult<NamedReceipt> rejected = buy(first, key, createLine("1"));
        assertThat(rejected.rejection().cause()).isEqualTo(Cause.SALES_CLOSED);
        operate(new Command.SetSalesOpen(DEPARTURE, true));

        advanceTime(delay);
        assertThat(buy(second, key, createLine("1"))).isEqualTo(rejected);
        assertThat(second.operate(closing, closingKey).join().value()).isEqualTo(Change.UPDATED);
        assertThat(buy(second, UUID.randomUUID(), createLine("1")).rejection()).isNull();
    }
}
