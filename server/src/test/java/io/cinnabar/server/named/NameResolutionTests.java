package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedRejection;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which stop a name means, and which rejection an unknown name gets. */
class NameResolutionTests extends NamedInventoryTestBase {
    @ParameterizedTest
    @CsvSource({
        "पाटन, STOP_NOT_FOUND",
        "पटना, S1",
        "たかた, STOP_NOT_FOUND",
        "たかだ, S2",
        "lodz, S3",
        "GIESSEN, S4",
        "DIYARBAKIR, S5",
        "Kobenhavn H, S6",
        "Münster, S7",
        "Munster, S8",
        "munster, STOP_NOT_FOUND",
        "'', STOP_NOT_FOUND",
        "ΒΟΛΟΣ, S10"
    })
    void onlyCaseAndAccentsAreIgnored(String name, String expected) {
        List<String> names = List.of(
                "Origin",
                "पटना",
                "たかだ",
                "Łódź",
                "Gießen",
                "Diyarbakır",
                "København H",
                "Münster",
                "Munster",
                "",
                "Βόλος");
        load(
                "1",
                IntStream.range(0, names.size())
                        .mapToObj(index -> new Stop("S" + index, names.get(index)))
                        .toList(),
                COACHES);
        NamedResult<NamedReceipt> result = buy(first, UUID.randomUUID(), createRangeLine("1", null, name));
        assertThat(
                        result.rejection() != null
                                ? result.rejection().cause().name()
                                : result.requireValue()
                                        .addedLines()
                                        .getFirst()
                                        .to()
                                        .code())
                .isEqualTo(expected);
    }

    @Test
    void aNameBeyondTheLimitIsRefusedBeforeItIsResolved() {
        String longest = "x".repeat(255);
        load("1", longest, COACHES);
        buy(createRangeLine("1", null, longest + "#1"));

        String text = "Σ".repeat(260);
        assertThatThrownBy(() -> new NamedRange("1", DATE, text, null)).hasMessageContaining("from has length=260");
        assertThatThrownBy(() -> createRangeLine("1", null, text)).hasMessageContaining("to has length=260");
        assertThatThrownBy(() -> createLine("1", text, 1)).hasMessageContaining("length=260");
        assertThatThrownBy(() -> new NamedSeat("A", text)).hasMessageContaining("length=260");
    }

    @Test
    void textThatUtf8CannotStoreIsRefused() {
        assertThatThrownBy(() -> new Stop("\ud800", "")).hasMessageContaining("unpaired surrogate");
        assertThat(new Stop("\ud83d\ude86", "").code()).hasSize(2);
    }

    @Test
    void anUnknownNameIsRejectedInItsOrderOfPrecedence() {
        load("open");
        load("closed");
        operate(new Command.SetSalesOpen(new DepartureId("closed", DATE), false));
        NamedLineRequest unknownStop = createRangeLine("open", null, "Genf");

        assertRejected(Cause.SALES_CLOSED, 0, createLine("closed"), createLine("absent"));
        assertRejected(Cause.SALES_CLOSED, 1, createLine("open"), createRangeLine("closed", null, "Genf"));
        assertRejected(Cause.SOLD_OUT, 0, createLine("open", "first", 9), unknownStop);
        assertThat(assertRejected(Cause.STOP_NOT_FOUND, 1, createLine("open"), unknownStop, createLine("closed")))
                .contains("stop=Genf");
        assertThat(assertRejected(Cause.DEPARTURE_NOT_FOUND, 0, createLine("absent"), createLine("closed")))
                .contains("departure=absent");
        assertThat(countBookings("open")).isZero();

        NamedReceipt cancelled = buy(createLine("open"));
        cancel(cancelled);
        assertThat(first.buy(BookingId.parse(cancelled.id()), List.of(unknownStop), DETAILS, null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.BOOKING_ENDED);
        assertThat(exchange(first, null, buy(createLine("open")), createLine("closed"), unknownStop)
                        .rejection()
                        .cause())
                .isEqualTo(Cause.SALES_CLOSED);
    }

    @Test
    void aDepartedStopPrecedesAnUnknownNameOnlyOnItsOwnLine() {
        Instant start = Instant.ofEpochMilli(logTime);
        load(
                "1",
                IntStream.range(0, 3)
                        .mapToObj(index ->
                                new Stop("S" + index, "", null, start.plus(Duration.ofHours(1 + index)), true, true))
                        .toList(),
                COACHES);
        advanceTime(Duration.ofMinutes(90));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", "S0", "Genf"));
        assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "S1", "Genf"));
        assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "Genf", "S2"));
    }

    @Test
    void anEarlierDepartedStopDoesNotCloseTheStopsThatOnlySetDown() {
        Instant start = Instant.ofEpochMilli(logTime);
        load(
                "1",
                IntStream.range(0, 3)
                        .mapToObj(index -> new Stop(
                                "S" + index, "", null, start.plus(Duration.ofHours(1 + index)), index == 0, true))
                        .toList(),
                COACHES);
        advanceTime(Duration.ofMinutes(90));
        assertRejected(Cause.PICKUP_NOT_ALLOWED, 0, createRangeLine("1", "S1", "S2"));
        assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "Genf", "S2"));

        operate(new Command.SetSalesOpen(new DepartureId("1", DATE), false));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", "S1", "S2"));
    }

    @Test
    void closedSalesOfTheSelectedCallPrecedeAnUnknownClass() {
        Instant start = Instant.ofEpochMilli(logTime);
        List<String> codes = List.of("A", "B", "A", "C");
        load(
                "1",
                IntStream.range(0, codes.size())
                        .mapToObj(index -> new Stop(
                                codes.get(index), "", null, start.plus(Duration.ofHours(1 + index)), true, true))
                        .toList(),
                COACHES);
        advanceTime(Duration.ofMinutes(90));
        assertRejected(Cause.SALES_CLOSED, 0, new NamedLineRequest("1", DATE, "A", "B", null, "unknown", null));
        assertRejected(Cause.CLASS_NOT_FOUND, 0, new NamedLineRequest("1", DATE, "A", "C", null, "unknown", null));
        assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "A", "Genf"));
    }

    @Test
    void aDepartedStopWithoutPickupHasClosedSales() {
        Instant start = Instant.ofEpochMilli(logTime);
        load(
                "1",
                IntStream.range(0, 5)
                        .mapToObj(index -> new Stop(
                                "S" + index, "", null, start.plus(Duration.ofHours(1 + index)), index % 2 == 0, true))
                        .toList(),
                COACHES);
        advanceTime(Duration.ofMinutes(150));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", "S1", "S4"));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", "S1", "Genf"));
        assertThat(assertRejected(Cause.PICKUP_NOT_ALLOWED, 0, createRangeLine("1", "S3", "S4")))
                .contains("stop=S3");
        assertThat(assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "S3", "Genf")))
                .contains("stop=Genf");
    }

    @Test
    void aDepartedStopWithoutALaterDropOffHasClosedSales() {
        Instant start = Instant.ofEpochMilli(logTime);
        load(
                "1",
                IntStream.range(0, 4)
                        .mapToObj(index -> new Stop(
                                "S" + index, "", null, start.plus(Duration.ofHours(1 + index)), true, index == 1))
                        .toList(),
                COACHES);
        advanceTime(Duration.ofMinutes(150));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", "S1", "S3"));
        assertRejected(Cause.DROP_OFF_NOT_ALLOWED, 0, createRangeLine("1", "S2", "S3"));
        assertRejected(Cause.STOP_NOT_FOUND, 0, createRangeLine("1", "S3", "S2"));
    }

    @Test
    void closedSalesPrecedeAnUnknownNameOnATrainWithoutASellableRange() {
        load("1", List.of(new Stop("S0", "", null, null, false, true), new Stop("S1", "")), COACHES);
        assertRejected(Cause.PICKUP_NOT_ALLOWED, 0, createRangeLine("1", null, null));

        operate(new Command.SetSalesOpen(new DepartureId("1", DATE), false));
        assertRejected(Cause.SALES_CLOSED, 0, createRangeLine("1", null, null));
    }

    /** Also checks that a retry gets the same rejection, and returns its message. */
    private String assertRejected(Cause expectedCause, int expectedLineIndex, NamedLineRequest... lines) {
        UUID key = UUID.randomUUID();
        NamedRejection rejection = buy(first, key, lines).rejection();
        assertThat(rejection.cause()).isEqualTo(expectedCause);
        assertThat(rejection.lineIndex()).isEqualTo(expectedLineIndex);
        assertThat(buy(second, key, lines).rejection()).isEqualTo(rejection);
        return rejection.message();
    }
}
