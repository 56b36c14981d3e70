package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.client.named.ReaccommodationReport;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompartmentTests extends NamedInventoryTestBase {
    private static final DepartureId SOURCE = new DepartureId("1", DATE);
    private static final SeatCriteria LADIES = new SeatCriteria(List.of(), List.of(), false, Gender.LADIES);
    private static final SeatCriteria MEN = new SeatCriteria(List.of(), List.of(), false, Gender.MEN);
    private static final SeatCriteria WHOLE = new SeatCriteria(List.of(), List.of(), true, null);
    private static final SeatCriteria WHEELCHAIR = new SeatCriteria(List.of("WHEELCHAIR"), List.of(), false, null);

    @BeforeEach
    void loadTrain() {
        load("1", "Bern", List.of(createSleeper("A", 4)));
    }

    @Test
    void familyGetsOneCompartmentAndNobodyTheWheelchairSpace() {
        assertThat(buySeats(2, SeatCriteria.NONE)).containsExactly("1", "2");
        assertThat(buySeats(4, SeatCriteria.NONE)).containsExactly("5", "6", "7", "8");
        assertThat(buySeats(6, SeatCriteria.NONE)).containsExactly("3", "4", "9", "10", "11", "12");
        assertThat(buy(first, UUID.randomUUID(), createLine("1")).rejection().cause())
                .isEqualTo(Cause.SOLD_OUT);
        assertThat(buySeats(1, WHEELCHAIR)).containsExactly("13");
    }

    @Test
    void definitionCannotPutBothGendersInOneCompartment() {
        buySeats(1, LADIES);
        assertThat(buySeats(1, MEN)).containsExactly("5");
        DepartureDefinition definition =
                submit(new Query.GetDeparture(SOURCE), null).join().getValue().definition();

        NamedResult<Change> result = first.operate(
                        new Command.LoadDeparture(
                                new DepartureDefinition(SOURCE, definition.stops(), List.of(createSleeper("A", 6)))),
                        null)
                .join();

        assertThat(result.rejection().cause()).isEqualTo(Cause.BOOKED_SEAT_AFFECTED);
    }

    @Test
    void swapOfCoachesKeepsGendersApartAndAWheelchairInItsSpace() {
        List.of(LADIES, MEN, LADIES, WHEELCHAIR).forEach(criteria -> buySeats(1, criteria));

        assertThat(swapCoaches(createSleeper("A", 12)).unplaced()).isNotEmpty();
        assertThat(swapCoaches(createCoach("A", "sleeper", 13)).unplaced()).hasSize(4);
        ReaccommodationReport report = swapCoaches(createSleeper("A", 6));

        assertThat(report.applied()).isTrue();
        assertThat(report.moved()).hasSize(3);
        Map<Gender, Set<Integer>> compartments = report.moved().stream()
                .map(moved -> moved.linesAfter().getFirst())
                .collect(Collectors.groupingBy(
                        NamedLine::compartmentGender,
                        Collectors.mapping(
                                line -> (Integer.parseInt(
                                                        line.seats().getFirst().seat())
                                                - 1)
                                        / 6,
                                Collectors.toSet())));
        assertThat(compartments.get(Gender.LADIES)).doesNotContainAnyElementsOf(compartments.get(Gender.MEN));
    }

    @Test
    void swapForAnEqualCoachWithAnotherLabelPlacesEveryBooking() {
        buySeats(1, LADIES);
        // Seated first, these three parties would each enter another compartment.
        List.of(3, 3, 2).forEach(seatCount -> buySeats(seatCount, SeatCriteria.NONE));

        ReaccommodationReport report = swapCoaches(createSleeper("B", 4));

        assertThat(report.unplaced()).isEmpty();
        assertThat(report.applied()).isTrue();
        assertThat(report.moved())
                .hasSize(4)
                .allSatisfy(moved -> assertThat(listSeats(moved.linesAfter().getFirst()))
                        .isEqualTo(listSeats(moved.linesBefore().getFirst())));
    }

    @Test
    void moveKeepsEachLinesCriteriaAsItsDryRunForecasts() {
        assertThat(buySeats(2, WHOLE)).hasSize(4);
        List.of(LADIES, MEN, WHEELCHAIR).forEach(criteria -> buySeats(1, criteria));
        load("2", "Bern", List.of(createSleeper("B", 6)));
        operate(new Command.SetCancelled(SOURCE, true));
        List<DepartureId> targets = List.of(new DepartureId("2", DATE));

        ReaccommodationReport forecast = first.getDisruptions()
                .movePassengers(SOURCE, targets, null, true)
                .join()
                .requireValue();
        ReaccommodationReport report = first.getDisruptions()
                .movePassengers(SOURCE, targets, null, false)
                .join()
                .requireValue();

        List<List<NamedLine>> lines = report.moved().stream()
                .map(ReaccommodationReport.Moved::linesAfter)
                .toList();
        assertThat(forecast.moved())
                .map(ReaccommodationReport.Moved::linesAfter)
                .isEqualTo(lines);
        assertThat(lines)
                .map(moved -> listSeats(moved.getFirst()))
                .containsExactlyInAnyOrder(List.of("1", "2", "3", "4", "5", "6"), List.of("7"), List.of("13"));
        assertThat(report.unplaced())
                .isEqualTo(forecast.unplaced())
                .flatMap(ReaccommodationReport.Unplaced::causes)
                .containsExactly(Cause.NO_MATCHING_SEATS);
    }

    @Test
    void partyThatAMoveGaveALargerCompartmentStillFitsTheSizeThatItBought() {
        load("2", "Bern", List.of(createSleeper("B", 6)));
        NamedReceipt booking = buy(createLine("1").withOptions(new SaleOptions(WHOLE)));

        assertThat(moveBooking(booking, "1", "2").seats()).hasSize(6);
        assertThat(moveBooking(booking, "2", "1").seats()).hasSize(4);
        moveBooking(booking, "1", "2");
        assertThat(first.exchange(parseReference(booking), 4, Command.ALL_LINES, List.of(createLine("1")), null, null)
                        .join()
                        .requireValue()
                        .addedLines()
                        .getFirst()
                        .seats())
                .hasSize(4);
    }

    @Test
    void movesAndExchangesKeepTheKindInAClassWithSeatsAndBerths() {
        List<Coach> coaches =
                List.of(createCoach("A", "second", 4), new Coach("B", "second", Coach.Kind.BERTHS, List.of("1")));
        List.of("2", "3").forEach(train -> load(train, "Bern", coaches));
        NamedReceipt seat = buy(createLine("2"));
        NamedReceipt berth =
                buy(new NamedLineRequest("2", DATE, null, null, List.of(new NamedSeat("B", "1")), null, null));

        assertThat(moveBooking(berth, "2", "3").seats().getFirst().coach()).isEqualTo("B");
        assertThat(moveBooking(seat, "2", "3").seats().getFirst().coach()).isEqualTo("A");
        assertThat(first.exchange(parseReference(berth), 2, Command.ALL_LINES, List.of(createLine("2")), null, null)
                        .join()
                        .requireValue()
                        .addedLines()
                        .getFirst()
                        .seats()
                        .getFirst()
                        .coach())
                .isEqualTo("B");
    }

    /** Returns the new line, which the dry run must forecast. */
    private NamedLine moveBooking(NamedReceipt booking, String sourceTrain, String targetTrain) {
        List<List<NamedLine>> lines = Stream.of(true, false)
                .map(isDryRun -> first
                        .getDisruptions()
                        .movePassengers(
                                new DepartureId(sourceTrain, DATE),
                                List.of(new DepartureId(targetTrain, DATE)),
                                Set.of(parseReference(booking).id()),
                                isDryRun)
                        .join()
                        .requireValue()
                        .moved()
                        .stream()
                        .flatMap(moved -> moved.linesAfter().stream())
                        .toList())
                .toList();
        assertThat(lines.getLast()).hasSize(1).isEqualTo(lines.getFirst());
        return lines.getLast().getFirst();
    }

    private ReaccommodationReport swapCoaches(Coach coach) {
        return first.getDisruptions()
                .swapCoaches(SOURCE, List.of(coach), false)
                .join()
                .requireValue();
    }

    private List<String> buySeats(int seatCount, SeatCriteria criteria) {
        return listSeats(buy(createLine("1", null, seatCount).withOptions(new SaleOptions(criteria)))
                .addedLines()
                .getFirst());
    }

    private static List<String> listSeats(NamedLine line) {
        return line.seats().stream().map(NamedLine.BookedSeat::seat).toList();
    }

    /** Has twelve berths in compartments, and a wheelchair space. */
    private static Coach createSleeper(String label, int compartmentSize) {
        List<String> labels = createCoach(label, "sleeper", 13).seatLabels();
        return new Coach(
                label,
                "sleeper",
                Coach.Kind.SEATS,
                labels,
                Map.of("WHEELCHAIR", List.of("13")),
                labels.subList(0, 12).stream()
                        .gather(Gatherers.windowFixed(compartmentSize))
                        .toList());
    }
}
