package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry returns its first result and creates nothing, whatever has happened in between. */
class NamedRetryTests extends NamedInventoryTestBase {
    private final UUID key = UUID.randomUUID();

    @BeforeEach
    void loadDepartures() {
        load("1");
        load("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT0S", "PT11M", "P29D"})
    void aCancelledSaleIsNotRepeatedAfterItsStopIsRenamed(Duration delay) {
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1"));
        cancel(sold.requireValue());
        load("1", "Berne", COACHES);
        advanceTime(delay);
        assertThat(buy(first, key, createLine("1")))
                .as("with the cached definition")
                .isEqualTo(sold);
        assertThat(buy(second, key, createLine("1")))
                .as("with a name that no longer resolves")
                .isEqualTo(sold);
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void theResultDoesNotDependOnWhichDefinitionIsCached() {
        second.getSeatMap(new NamedRange("1", DATE, null, null)).join().requireValue();
        load("1", "Bern", COACHES.reversed());
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1", "first", 2));
        assertThat(sold.requireValue().addedLines().getFirst().seats())
                .containsExactly(
                        new NamedLine.BookedSeat("A", "1", "first"), new NamedLine.BookedSeat("A", "2", "first"));
        assertThat(buy(second, key, createLine("1", "first", 2))).isEqualTo(sold);
        load("1");
        assertThat(buy(new NamedInventory(this, 0), key, createLine("1", "first", 2)))
                .isEqualTo(sold);
    }

    @Test
    void theResultSurvivesTheRetirementOfItsDepartures() {
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1"), createLine("2"));
        for (String train : List.of("1", "2")) {
            operate(new Command.SetSalesOpen(new DepartureId(train, DATE), false));
            operate(new Command.RetireDeparture(new DepartureId(train, DATE), 1));
            assertThat(buy(second, key, createLine("1"), createLine("2"))).isEqualTo(sold);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT0S", "P29D"})
    void aRejectionStaysAfterItsCauseIsGone(Duration delay) {
        NamedReceipt wholeClass = buy(createLine("1", "first", 8));
        List<NamedLineRequest> lines =
                List.of(createLine("3"), createLine("2", "sleeper", 1), createLine("1", "first", 1));
        List<UUID> keys = Stream.generate(UUID::randomUUID).limit(lines.size()).toList();
        Function<NamedInventory, List<NamedResult<NamedReceipt>>> buyAll = inventory -> IntStream.range(0, lines.size())
                .mapToObj(index -> buy(inventory, keys.get(index), lines.get(index)))
                .toList();
        List<NamedResult<NamedReceipt>> rejected = buyAll.apply(first);
        assertThat(rejected)
                .extracting(result -> result.rejection().cause())
                .containsExactly(Cause.DEPARTURE_NOT_FOUND, Cause.CLASS_NOT_FOUND, Cause.SOLD_OUT);
        load("3");
        load("2", "Bern", List.of(createCoach("S", "sleeper", 4)));
        cancel(wholeClass);
        advanceTime(delay);
        assertThat(buyAll.apply(second)).isEqualTo(rejected);
        assertThat(countBookings("1") + countBookings("2") + countBookings("3")).isZero();
    }

    @Test
    void aKeyThatIsReusedForAnotherRequestIsRefused() {
        NamedReceipt sold = buy(first, key, createLine("1")).requireValue();
        assertThatThrownBy(() -> buy(second, key, createLine("2"))).hasMessageContaining("REQUEST_ID_REUSED");
        assertThatThrownBy(() -> buy(second, key, createLine("unknown"))).hasMessageContaining("REQUEST_ID_REUSED");
        assertThatThrownBy(() -> second.update(new Command.Cancel(parseReference(sold)), key)
                        .join())
                .hasMessageContaining("REQUEST_ID_REUSED");
        assertThat(List.of(countBookings("1"), countBookings("2"))).containsExactly(1, 0);
    }

    @Test
    void aSaleAndItsExchangeKeepTheirResults() {
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1", "first", 2));
        UUID exchangeKey = UUID.randomUUID();
        NamedResult<NamedReceipt> exchanged = exchange(first, exchangeKey, sold.requireValue(), createLine("2"));
        exchange(first, UUID.randomUUID(), exchanged.requireValue(), createLine("2", "second", 1))
                .requireValue();
        advanceTime(Duration.ofDays(3));
        assertThat(buy(second, key, createLine("1", "first", 2))).isEqualTo(sold);
        assertThat(exchange(second, exchangeKey, sold.requireValue(), createLine("2")))
                .isEqualTo(exchanged);
        assertThat(List.of(countBookings("1"), countBookings("2"))).containsExactly(0, 1);
    }

    @Test
    void aLateCommandOnADepartureUndoesNothing() {
        DepartureId departure = new DepartureId("1", DATE);
        List<NamedSeat> seats = List.of(new NamedSeat("A", "1"));
        UUID blockKey = UUID.randomUUID();
        first.operate(new Command.SetSalesOpen(departure, false), key).join().requireValue();
        first.setSeatsBlocked(departure, seats, true, blockKey).join().requireValue();
        operate(new Command.SetSalesOpen(departure, true));
        first.setSeatsBlocked(departure, seats, false, null).join().requireValue();
        load("1", "Bern", COACHES.reversed());
        advanceTime(Duration.ofDays(3));
        assertThat(second.operate(new Command.SetSalesOpen(departure, false), key)
                        .join()
                        .value())
                .isEqualTo(Change.UPDATED);
        assertThat(second.setSeatsBlocked(departure, seats, true, blockKey)
                        .join()
                        .value())
                .isEqualTo(Change.UPDATED);
        assertThat(buy(createLine("1", "first", 8)).status()).isEqualTo(BookingStatus.PURCHASED);
    }

    @Test
    void afterTheRetentionARetryIsReferredToItsBookingEvenIfANameHasChanged() {
        NamedReceipt sold = buy(first, key, createLine("1")).requireValue();
        load("1", "Berne", COACHES);
        advanceTime(Duration.ofDays(31));
        NamedResult<NamedReceipt> retried = buy(second, key, createLine("1"));
        assertThat(retried.rejection().cause()).isEqualTo(Cause.DUPLICATE_BOOKING);
        assertThat(retried.rejection().currentReference()).isEqualTo(sold.reference());
    }

    @Test
    void afterTheRetentionARetryLearnsThatItsBookingEndedOrMoved() {
        UUID movedKey = UUID.randomUUID();
        cancel(buy(first, key, createLine("1")).requireValue());
        NamedReceipt moved = exchange(
                        first, null, buy(first, movedKey, createLine("1")).requireValue(), createLine("2"))
                .requireValue();
        advanceTime(Duration.ofDays(31));
        assertThat(buy(second, key, createLine("1")).rejection().cause()).isEqualTo(Cause.BOOKING_ENDED);
        assertThat(buy(second, movedKey, createLine("1")).rejection())
                .extracting("cause", "currentReference")
                .containsExactly(Cause.BOOKING_MOVED, moved.reference());
        assertThat(countBookings("1")).isZero();
    }

    @Test
    void aSaleWithoutABookingIdIsSafeToRepeat() {
        List<NamedLineRequest> lines = List.of(createLine("1"));
        UUID holdKey = UUID.randomUUID();
        NamedResult<NamedReceipt> sold = first.buy(lines, DETAILS, key).join();
        NamedResult<NamedReceipt> held = first.hold(lines, 60_000, holdKey).join();
        assertThat(second.buy(lines, DETAILS, key).join()).isEqualTo(sold);
        assertThat(second.hold(lines, 60_000, holdKey).join()).isEqualTo(held);
        advanceTime(Duration.ofDays(31));
        assertThat(second.buy(lines, DETAILS, key).join().rejection().cause()).isEqualTo(Cause.DUPLICATE_BOOKING);
        assertThat(countBookings("1")).isOne();
    }

    @Test
    void aFailureAfterAnUnstoredResultHasAnUnknownOutcome() {
        AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
        OperationSubmitter submitter = new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                return remainingCount.getAndDecrement() > 0
                        ? NamedRetryTests.this.submit(operation, requestId)
                        : CompletableFuture.failedFuture(
                                new CinnabarException(CinnabarException.Reason.TIMEOUT, false, null, "cut off"));
            }
        };
        NamedInventory inventory = new NamedInventory(submitter, NamedInventory.DEFAULT_CACHE_CAPACITY);
        inventory.getSeatMap(new NamedRange("1", DATE, null, null)).join().requireValue();
        load("1", "Bern", COACHES.reversed());

        remainingCount.set(0);
        assertThatThrownBy(() -> buy(inventory, key, createLine("1"))).hasMessageContaining("TIMEOUT (not applied)");
        // No copy of a probe takes effect.
        remainingCount.set(1);
        assertThatThrownBy(() -> buy(inventory, key, createLine("1"))).hasMessageContaining("TIMEOUT (not applied)");
        // The attempt gets DEFINITION_CHANGED, which does not stop a delayed copy.
        remainingCount.set(2);
        assertThatThrownBy(() -> buy(inventory, key, createLine("1")))
                .hasMessageContaining("TIMEOUT (outcome unknown)");
    }

    @Test
    void atTheMemoryLimitOnlyRetriesAreAnswered() {
        NamedResult<NamedReceipt> sold = buy(first, key, createLine("1"));
        isMemoryFull = true;
        assertThat(buy(second, key, createLine("1"))).isEqualTo(sold);
        assertThatThrownBy(() -> buy(createLine("1"))).hasMessageContaining("DEADLINE_EXCEEDED");
        assertThatThrownBy(() -> buy(createLine("unknown"))).hasMessageContaining("DEADLINE_EXCEEDED");
        advanceTime(Duration.ofDays(31));
        assertThat(buy(second, key, createLine("1")).rejection().cause()).isEqualTo(Cause.DUPLICATE_BOOKING);
    }
}
