package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an exchange takes from the lines that it replaces. */
class NamedExchangeTests extends NamedInventoryTestBase {
    @BeforeEach
    void loadDepartures() {
        List.of("1", "2", "3", "4").forEach(this::load);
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
    void aTrainWithoutTheClassIsRejected() {
        load("5", "Bern", List.of(createCoach("B", "second", 12)));
        NamedReceipt booking = buy(createLine("1", "first", 4));
        assertThat(exchange(first, null, booking, createLine("5")).rejection().cause())
                .isEqualTo(Cause.CLASS_NOT_FOUND);
        assertThat(countBookings("1")).isEqualTo(1);
    }

    private static List<String> describeSeats(NamedReceipt receipt) {
        return receipt.addedLines().stream()
                .map(line -> line.seats().size() + " " + line.seats().getFirst().travelClass())
                .toList();
    }
}
