package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads that add or remove a call at a booked station. A route has one letter for each stop. */
class RepeatedStopTests extends InventoryTestBase {
    @ParameterizedTest
    @CsvSource({
        "ABXC, 0, 2, AXBXC, 0, 3",
        "AXBC, 1, 3, AXBXC, 1, 4",
        "AXBXC, 3, 4, ABXC, 2, 3",
        "ABC, 0, 1, ABCA, 0, 1",
        "ABCA, 0, 3, ACBA, 0, 3",
        "ABAB, 1, 2, ZABAB, 2, 3",
        "XAXB, 1, 2, AXBX, 0, 1"
    })
    void aBookingKeepsItsCalls(
            String route, int fromStop, int toStop, String newRoute, int newFromStop, int newToStop) {
        BookingReference reference = buyRange(route, fromStop, toStop);
        load(createDefinition(newRoute));
        assertThat(readRange(reference)).containsExactly(newFromStop, newToStop);
    }

    @ParameterizedTest
    @CsvSource({
        "AXBXC, 1, 4, ABXC",
        "XAXB, 0, 3, AXBX",
        "AXC, 0, 1, AXBXC",
        "AXBXC, 1, 4, AXC",
        "ABAB, 0, 1, BABAB",
        "ABABAB, 2, 5, BABABA"
    })
    void aRemovedOrAmbiguousCallRejectsTheLoad(String route, int fromStop, int toStop, String newRoute) {
        BookingReference reference = buyRange(route, fromStop, toStop);
        assertRejected(new Command.LoadDeparture(createDefinition(newRoute)), Cause.BOOKED_SEAT_AFFECTED);
        assertThat(readRange(reference)).containsExactly(fromStop, toStop);
    }

    @Test
    void anEntryOfTheFifthVersionMatchesCallsByOccurrence() {
        inventory.engine.setFormatVersion(FormatVersion.V5);
        BookingReference reference = buyRange("ABXC", 0, 2);
        load(createDefinition("AXBXC"));
        assertThat(readRange(reference)).containsExactly(0, 1);
    }

    private BookingReference buyRange(String route, int fromStop, int toStop) {
        load(createDefinition(route));
        return buy(requestSeats(TRAIN_A, fromStop, toStop, new Seat(0, 0))).reference();
    }

    private List<Integer> readRange(BookingReference reference) {
        BookedLine line = readBooking(reference).lines().getFirst();
        return List.of(line.fromStop(), line.toStop());
    }

    private static DepartureDefinition createDefinition(String route) {
        return new DepartureDefinition(
                TRAIN_A,
                route.chars()
                        .mapToObj(code -> new Stop(Character.toString(code), ""))
                        .toList(),
                COACHES);
    }
}
