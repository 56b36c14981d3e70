package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exactly the passengers who required a wheelchair space keep one. */
class WheelchairSpaceTests extends NamedInventoryTestBase {
    private static final List<String> WHEELCHAIR = List.of("WHEELCHAIR");

    @BeforeEach
    void loadTrains() {
        List.of("1", "2", "3").forEach(train -> load(train, "Bern", List.of(createSleeper("1"))));
    }

    @Test
    void exchangeGivesTheCompanionAnOrdinarySeatOnEachTrain() {
        NamedReceipt booking = buyWithCompanion();
        UUID key = UUID.randomUUID();
        NamedLineRequest[] lines = {createRangeLine("2", "ZH", "OL"), createRangeLine("3", "OL", "BN")};

        NamedReceipt receipt = exchange(first, key, booking, lines).requireValue();

        assertThat(formatSeats(receipt)).containsExactly("2:1", "3:1", "2:2", "3:2");
        assertThat(exchange(second, key, booking, lines).requireValue()).isEqualTo(receipt);
    }

    @Test
    void rejectionOfTheCompanionHasTheIndexOfTheRequestedLine() {
        NamedReceipt booking = buyWithCompanion();
        buy(createLine("2", null, 5));

        assertThat(exchange(first, UUID.randomUUID(), booking, createLine("2")).rejection())
                .satisfies(rejection -> {
                    assertThat(rejection.cause()).isEqualTo(Cause.SOLD_OUT);
                    assertThat(rejection.lineIndex()).isZero();
                });
    }

    @Test
    void exchangeWithOtherCountsStatesWhoNeedsTheSpace() {
        NamedReceipt booking = buyWithCompanion();
        NamedLineRequest singleSeat = createLine("2", null, 1);

        assertThatThrownBy(() -> exchange(first, UUID.randomUUID(), booking, singleSeat))
                .hasMessageContaining("wheelchairProperties");
        NamedLineRequest space =
                singleSeat.withOptions(new SaleOptions(new SeatCriteria(WHEELCHAIR, List.of(), false, null)));
        assertThat(formatSeats(exchange(first, UUID.randomUUID(), booking, space, singleSeat)
                        .requireValue()))
                .containsExactly("2:1", "2:2");
    }

    @Test
    void ordinaryPassengerDoesNotStayOnASeatThatBecomesASpace() {
        assertThat(formatSeats(buy(createLine("1")))).containsExactly("1:2");
        DepartureId id = new DepartureId("1", DATE);
        List<Stop> stops = submit(new Query.GetDeparture(id), null)
                .join()
                .getValue()
                .definition()
                .stops();
        List<Coach> coaches = List.of(createSleeper("2"));

        assertThat(first.operate(new Command.LoadDeparture(new DepartureDefinition(id, stops, coaches)), null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.BOOKED_SEAT_AFFECTED);
        assertThat(first.getDisruptions()
                        .swapCoaches(id, coaches, false)
                        .join()
                        .requireValue()
                        .moved())
                .map(moved -> moved.linesAfter().getFirst().seats().getFirst().seat())
                .containsExactly("1");
    }

    /** Returns a booking with one line of the wheelchair space and one more berth. */
    private NamedReceipt buyWithCompanion() {
        NamedReceipt booking = buy(createLine("1", null, 3)
                .withOptions(new SaleOptions(new SeatCriteria(WHEELCHAIR, List.of(), true, null))));
        return first.update(
                        new Command.CancelSeats(
                                parseReference(booking), booking.version(), List.of(new LineSeat(0, "A", "3"))),
                        null)
                .join()
                .requireValue();
    }

    private static List<String> formatSeats(NamedReceipt receipt) {
        return receipt.addedLines().stream()
                .flatMap(line -> line.seats().stream().map(seat -> line.train() + ":" + seat.seat()))
                .toList();
    }

    private static Coach createSleeper(String wheelchairLabel) {
        List<String> labels = createCoach("A", "sleeper", 6).seatLabels();
        return new Coach(
                "A",
                "sleeper",
                Coach.Kind.BERTHS,
                labels,
                Map.of("WHEELCHAIR", List.of(wheelchairLabel)),
                List.of(labels.subList(0, 3), labels.subList(3, 6)));
    }
}
