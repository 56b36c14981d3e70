package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an exchange takes from the lines that it replaces. */
class NamedExchangeTests extends NamedInventoryTestBase {
    @BeforeEach
    void loadDepartures() {
        List.of("1", "2", "3", "4").forEach(this::load);
    }

    @Test
    void wheelchairSpaceAndCompartmentsAreKeptOrTheExchangeIsRejected() {
        Coach sleeper = new Coach(
                "S",
                "second",
                Coach.Kind.BERTHS,
                List.of("1", "2", "3", "4", "5", "6"),
                Map.of("WHEELCHAIR", List.of("6")),
                List.of(List.of("1", "2"), List.of("3", "4")));
        List.of("5", "6").forEach(train -> load(train, "Bern", List.of(sleeper)));
        SeatCriteria wheelchair = new SeatCriteria(List.of("WHEELCHAIR"), List.of(), false, null);
        for (SeatCriteria criteria : List.of(
                wheelchair,
                new SeatCriteria(List.of(), List.of(), true, null),
                new SeatCriteria(List.of(), List.of(), false, Gender.LADIES))) {
            NamedReceipt booking = buy(createLine("5").withOptions(new SaleOptions(criteria)));
            assertThat(exchange(first, null, booking, createLine("1", "second", 1))
                            .rejection()
                            .cause())
                    .isEqualTo(Cause.NO_MATCHING_SEATS);
            assertThat(exchange(first, null, booking, createLine("6", "second", 1))
                            .requireValue()
                            .addedLines())
                    .usingRecursiveFieldByFieldElementComparatorOnFields("wholeCompartment", "compartmentGender")
                    .isEqualTo(booking.addedLines());
        }

        NamedReceipt withCompanion = buy(createLine("5").withOptions(new SaleOptions(wheelchair)), createLine("5"));
        assertThatThrownBy(() -> exchange(first, null, withCompanion, createLine("1", "second", 2)))
                .hasMessageContaining("wheelchairProperties=[[WHEELCHAIR], none]");
    }

    @Test
    void anOmittedClassOrCountIsKept() {
        NamedReceipt booking = buy(createLine("1", "first", 4));
        booking =
                exchange(first, null, booking, createLine("2"), createLine("3")).requireValue();
        assertThat(describeSeats(booking)).containsExactly("4 first", "4 first");
        booking =
                exchange(first, null, booking, createLine("4", "second", null)).requireValue();
        assertThat(describeSeats(booking)).containsExactly("4 second");
        booking = exchange(first, null, booking, createLine("4", "first", null)).requireValue();
        booking = exchange(first, null, booking, createLine("4", null, 2)).requireValue();
        assertThat(describeSeats(booking)).containsExactly("2 first");
    }

    @Test
    void onlyTheReplacedLinesCountAndAmbiguityIsRefused() {
        NamedReceipt booking = buy(createLine("1", "second", 3), createLine("2", "first", 2));
        assertThatThrownBy(() -> exchange(first, null, booking, createLine("3", null, 2)))
                .hasMessageContaining("classes=[second, first]");
        assertThatThrownBy(() -> exchange(first, null, booking, createLine("3", "first", null)))
                .hasMessageContaining("seatCounts=[3, 2]");
        assertThat(first.exchange(parseReference(booking), 1, Set.of(5), List.of(createLine("3")), null, null)
                        .join()
                        .rejection()
                        .cause())
                .isEqualTo(Cause.LINE_NOT_FOUND);
        assertThat(describeSeats(
                        first.exchange(parseReference(booking), 1, Set.of(1), List.of(createLine("3")), null, null)
                                .join()
                                .requireValue()))
                .containsExactly("2 first");

        NamedReceipt twoPairs = buy(createLine("4", "first", 2), createLine("4", "first", 2));
        assertThatThrownBy(() -> exchange(first, null, twoPairs, createLine("3")))
                .hasMessageContaining("seatCounts=[2, 2]");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aStoredRejectionPrecedesAmbiguity(boolean hasDetails) {
        NamedReceipt booking = buy(createLine("1"));
        byte[] details = hasDetails ? DETAILS : null;
        List<NamedLineRequest> lines = List.of(createLine("4"));
        UUID key = UUID.randomUUID();
        NamedResult<NamedReceipt> rejected = first.exchange(
                        parseReference(booking), 2, Command.ALL_LINES, lines, details, key)
                .join();
        assertThat(rejected.rejection().cause()).isEqualTo(Cause.VERSION_MISMATCH);
        NamedReceipt ambiguous = exchange(
                        first, null, booking, createLine("2", "first", 1), createLine("3", "first", 2))
                .requireValue();

        assertThat(first.exchange(parseReference(booking), 2, Command.ALL_LINES, lines, details, key)
                        .join())
                .isEqualTo(rejected);

        UUID unusedKey = UUID.randomUUID();
        assertThatThrownBy(
                        () -> first.exchange(parseReference(booking), 2, Command.ALL_LINES, lines, details, unusedKey)
                                .join())
                .hasCauseInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("seatCounts=[1, 2]");
        assertThat(exchange(first, unusedKey, ambiguous, createLine("4", "first", 1))
                        .rejection())
                .isNull();
    }

    @Test
    void omittedStopsAreKept() {
        NamedReceipt booking = buy(
                new NamedLineRequest("1", DATE, "ZH", "OL", null, null, null),
                new NamedLineRequest("2", DATE, "OL", "BN", null, null, null));
        assertThat(exchange(
                                first,
                                null,
                                booking,
                                new NamedLineRequest("3", DATE, null, null, null, null, null),
                                new NamedLineRequest(
                                        "4", DATE, null, null, List.of(new NamedSeat("A", "1")), null, null))
                        .requireValue()
                        .addedLines())
                .map(line -> line.from().code() + "-" + line.to().code())
                .containsExactly("ZH-OL", "OL-BN");
    }

    @Test
    void omittedStopsAreKeptIfTheLineCountChanges() {
        loadRoute("old", "BCD");
        loadRoute("new", "ABCDE");
        NamedLineRequest withoutStops = new NamedLineRequest("new", DATE, null, null, null, null, 1);

        NamedReceipt split = exchange(first, null, buy(createRangeLine("old", "B", "D")), withoutStops, withoutStops)
                .requireValue();
        NamedReceipt joined = exchange(first, null, split, withoutStops).requireValue();
        NamedReceipt connection = exchange(
                        first, null, joined, createRangeLine("new", null, "C"), createRangeLine("old", "C", null))
                .requireValue();

        assertThat(List.of(split, joined, connection))
                .flatMap(NamedReceipt::addedLines)
                .map(line -> line.from().code() + "-" + line.to().code())
                .containsExactly("B-D", "B-D", "B-D", "B-C", "C-D");
        assertThatThrownBy(() -> exchange(first, null, connection, withoutStops))
                .hasCauseInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("from=[B, C]");
    }

    @Test
    void aTrainWithoutTheClassIsRejected() {
        load("5", "Bern", List.of(createCoach("B", "second", 12)));
        NamedReceipt booking = buy(createLine("1", "first", 4));
        assertThat(exchange(first, null, booking, createLine("5")).rejection().cause())
                .isEqualTo(Cause.CLASS_NOT_FOUND);
        assertThat(countBookings("1")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "A#1, C, ABACD, 0-3",
        "A#2, D, ABACD, 2-4",
        "A#1, A#2, ABACD, 0-2",
        "A#1, D, XABACDY, 1-5",
        "A#1, D, ABAC, STOP_NOT_FOUND",
        "A#2, C, XABACD, 3-4",
        "A#2, C, XACD, 1-2",
        "A#2, C, ABABACD, STOP_NOT_FOUND",
        "B, C, AbCD, STOP_NOT_FOUND"
    })
    void theCallAtARepeatedStopIsKept(String from, String to, String newRoute, String expected) {
        loadRoute("old", "ABACD");
        loadRoute("new", newRoute);
        NamedResult<NamedReceipt> result =
                exchange(first, null, buy(createRangeLine("old", from, to)), createRangeLine("new", null, null));
        BookedLine line = result.rejection() == null
                ? submit(new Query.GetBooking(parseReference(result.requireValue())), null)
                        .join()
                        .getValue()
                        .lines()
                        .getFirst()
                : null;
        assertThat(line == null ? result.rejection().cause().name() : line.fromStop() + "-" + line.toStop())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"Airport, false", "BRAVO, true", "'', true", "2, true"})
    void anInheritedStopKeepsItsName(String newName, boolean isAccepted) {
        load("old", List.of(new Stop("1", "Alpha"), new Stop("2", "Bravo"), new Stop("3", "Charlie")), COACHES);
        load("new", List.of(new Stop("1", "Alpha"), new Stop("2", newName), new Stop("3", "Charlie")), COACHES);
        NamedReceipt booking = buy(createRangeLine("old", "2", "3"));
        assertThat(exchange(first, null, booking, createRangeLine("new", null, null))
                                .rejection()
                        == null)
                .isEqualTo(isAccepted);
        assertThat(countBookings("old")).isEqualTo(isAccepted ? 0 : 1);
    }

    @Test
    void theFirstReferenceLeadsThroughAnyNumberOfExchanges() {
        NamedReceipt original = buy(createLine("1"));
        NamedReceipt booking = original;
        for (int index = 0; index < 1030; index++) {
            load("T" + index);
            booking = exchange(first, null, booking, createLine("T" + index)).requireValue();
        }
        assertThat(first.getBooking(parseReference(original))
                        .join()
                        .requireValue()
                        .reference())
                .isEqualTo(booking.reference());
        cancel(original);
        assertThat(countBookings("T1029")).isZero();
    }

    /** Each letter of {@code route} is a stop's code. */
    private void loadRoute(String train, String route) {
        load(
                train,
                IntStream.range(0, route.length())
                        .mapToObj(index -> new Stop(route.substring(index, index + 1), ""))
                        .toList(),
                COACHES);
    }

    private static List<String> describeSeats(NamedReceipt receipt) {
        return receipt.addedLines().stream()
                .map(line -> line.seats().size() + " " + line.seats().getFirst().travelClass())
                .toList();
    }
}
