package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.load.Difference.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A booking keeps its stations and its calls, or the import reports a conflict. */
class StopMappingTests extends ImportTestBase {
    private static final String STOPS = "1,Alpha\n2,Bravo\n3,Charlie\n4,Delta";
    private static final String TRIP = "t 100 1=8:00 2=8:30 3=9:00 4=9:30";

    @Test
    void followsNamesWhenStopIdsAreReused() {
        sellFromBravoToCharlie();
        harness.stopRows = "1,Alpha\n2,Airport\n3,Bravo\n4,Charlie\n5,Delta";
        load("t 100 1=8:00 2=8:15 3=8:30 4=9:00 5=9:30");
        assertThat(describeBooking()).isEqualTo("Bravo 08:30 to Charlie 09:00");
    }

    @Test
    void refusesAnotherStationWithTheIdOfABookedOne() {
        sellFromBravoToCharlie();
        harness.stopRows = "1,Alpha\n2,Airport\n3,Charlie\n4,Delta\n5,Bravo";
        assertRefused(DEFAULTS, Kind.CONFLICT, TRIP, "u 200 5=12:00 4=13:00");
        harness.stopRows = "1,Alpha\n2,Airport\n3,Charlie\n5,Delta";
        assertThat(assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 1=8:00 2=8:30 3=9:00 5=9:30"))
                .contains("stop 2 removed");
    }

    @Test
    void keepsABookingWhenOnlyCodesOrOnlyNamesChange() {
        sellFromBravoToCharlie();
        harness.stopRows = STOPS.replace("Bravo", "Bravo Central");
        load(TRIP);
        harness.stopRows = "5,Alpha\n6,Bravo Central\n7,Charlie\n8,Delta";
        load("t 100 5=8:00 6=8:30 7=9:00 8=9:30");
        assertThat(describeBooking()).isEqualTo("Bravo Central 08:30 to Charlie 09:00");
    }

    @Test
    void keepsTheCallWhenAnEarlierOneAtItsStationIsAddedOrRemoved() {
        load("t 100 A=8:00 B=9:00 F=9:30 C=10:00");
        sell("100", "A", "F");
        load("t 100 A=8:00 F=8:30 B=9:00 F=9:30 C=10:00");
        assertThat(describeBooking()).isEqualTo("Station A 08:00 to Station F 09:30");
        load("t 100 A=8:05 B=9:05 F=9:35 C=10:05");
        assertThat(describeBooking()).isEqualTo("Station A 08:05 to Station F 09:35");
    }

    @Test
    void refusesToMoveABookingToTheOtherCallAtItsStation() {
        load("t 100 A=8:00 F=8:30 B=9:00 F=9:30 C=10:00");
        sell("100", "A", "F");
        assertThat(assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 A=8:00 B=9:00 F=9:30 C=10:00"))
                .contains("stop F removed");
    }

    @Test
    void refusesToMoveABookingToAnEarlierCallAtItsStation() {
        load("t 100 A=8:00 B=9:00 F=9:30 C=10:00");
        sell("100", "A", "F");
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 A=8:00 F=8:30 B=9:00 C=10:00");
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 A=8:05 F=8:35 B=9:05 C=10:05");
    }

    @Test
    void refusesANewStationWithTheNameOfABookedOne() {
        sellFromBravoToCharlie();
        harness.stopRows = STOPS.replace("Bravo", "Old Bravo") + "\n5,Bravo";
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 1=8:01 2=8:31 5=8:45 3=9:01 4=9:31");
    }

    @Test
    void refusesAnotherStationOfTheSameName() {
        sellFromBravoToCharlie();
        harness.stopRows = STOPS + "\n5,Bravo";
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 1=8:00 5=8:50 3=9:00 4=9:30", "u 200 2=12:00 4=13:00");
    }

    @Test
    void followsNamesWhenStopIdsAreReusedAndTheTrainMoves() {
        sellFromBravoToCharlie();
        harness.stopRows = "2,Alpha\n3,Bravo\n4,Charlie\n5,Delta";
        load("t 100 2=8:25 3=8:55 4=9:25 5=9:55");
        assertThat(describeBooking()).isEqualTo("Bravo 08:55 to Charlie 09:25");
    }

    @Test
    void refusesToMoveABookingToTheTimeOfAnotherCallAtItsStation() {
        load("t 100 A=7:00 F=8:00 B=8:30 F=9:00 D=11:00");
        sell("100", "A", "F");
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 A=7:00 F=9:00 C=9:30 F=10:00 D=11:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Town West", "Town"})
    void reportsAConflictIfARetimedCallTakesTheNameOfAnotherCall(String firstName) {
        harness.stopRows = "S,First\nA,Town\nB,Airport\nD,Last";
        load("t 100 S=7:00 A=8:30 B=9:00 D=10:00");
        sell("100", "B", "D");
        harness.stopRows = "S,First\nB,Town\nC,Airport\nD,Last\nA," + firstName;
        assertRefused(DEFAULTS, Kind.CONFLICT, "t 100 S=7:00 A=8:20 B=8:50 C=9:05 D=10:00");
    }

    private void sellFromBravoToCharlie() {
        harness.stopRows = STOPS;
        load(TRIP);
        sell("100", "2", "3");
    }

    private String describeBooking() {
        BookedLine line =
                harness.listBookings(createId("100")).getFirst().lines().getFirst();
        List<Stop> stops = harness.getDefinition(createId("100")).stops();
        return describeStop(stops.get(line.fromStop())) + " to " + describeStop(stops.get(line.toStop()));
    }

    private static String describeStop(Stop stop) {
        return stop.name() + " " + stop.departureTime().toString().substring(11, 16);
    }

    @Test
    void reportsAConflictIfARetimedCallsCodeAndNameGoToTwoCalls() {
        harness.stopRows = "A,First\nB,Airport\nD,Last";
        load("t 100 A=8:00 B=8:30 D=10:00");
        sell("100", "B", "D");
        harness.stopRows = "A,First\nB,Old Airport\nC,Airport\nD,Last";
        assertRefused(ImportHarness.CLOSE_WITHDRAWN, Kind.CONFLICT, "t 100 A=7:40 B=8:10 C=8:35 D=9:40");
    }
}
