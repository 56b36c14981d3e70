package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trains keep their identity if trip ids change, or if two feeds or listings use the same ids or numbers. */
class ReusedIdentifierTests extends ImportTestBase {
    @Test
    void asksAboutABookedTrainThatMovesWhileThreeOtherTripIdsChange() {
        load(
                "t - A=8:00 B=9:00",
                "x - A=8:30 B=9:30",
                "a - E=8:00 F=9:00",
                "b - E=12:00 F=13:00",
                "c - E=16:00 F=17:00");
        sell("t", "A", "B");
        String message = assertRefused(
                CLOSE_WITHDRAWN,
                Kind.AMBIGUOUS,
                "t - A=8:25 B=9:25",
                "x - A=8:02 B=9:02",
                "d - E=8:00 F=9:00",
                "e - E=12:00 F=13:00",
                "f - E=16:00 F=17:00");
        assertThat(message).contains("t,t,2030-03-04,,");
    }

    @ParameterizedTest
    @ValueSource(strings = {",*,,separate,", ",100,,separate,"})
    void keepsAnUnrelatedTrainOfAnotherFeedWithTheSameNumberAndStopIds(String row) {
        harness.setDecisions(row);
        load(new LoadOptions("north", Policy.STOP, Policy.STOP, false), "t 100 A=8:00 B=9:00");
        harness.stopNamePrefix = "South";
        load(new LoadOptions("south", Policy.STOP, Policy.APPLY_FEED, false), "u 100 A=17:00 B=19:30");
        assertOnSale("100 AB 08:00", "100-1700 AB 17:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"412,413\"", "412~413", "412.413"})
    void refusesAListingWithTwoNumbersThatResembleThousandsGroups(String numbers) {
        assertThatThrownBy(() -> load("t 412 A=8:00 B=9:00 C=10:00", "u %s A=8:00 B=9:00".formatted(numbers)))
                .hasMessageContaining("one train or two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t 100 A=8:00 B=9:00", "t 100 A=8:10 B=9:10", "u - A=8:00 B=9:00", "u 200 A=8:00 B=9:00"})
    void keepsTheStationsOfABookingIfAnotherFeedWithItsStopIdsOverwritesManualChanges(String trip) {
        load(new LoadOptions("north", Policy.APPLY_FEED, Policy.STOP, false), "t 100 A=8:00 B=9:00");
        sell("100", "A", "B");
        List<Stop> bookedStops = harness.getDefinition(createId("100")).stops();
        harness.stopNamePrefix = "South";
        LoadOptions options = new LoadOptions("south", Policy.APPLY_FEED, Policy.APPLY_FEED, true);
        harness.importTrips(options, trip);
        assertThat(harness.getDefinition(createId("100")).stops()).isEqualTo(bookedStops);

        harness.setDecisions(",*,,separate,");
        harness.importTrips(options, trip);
        assertThat(harness.getDefinition(createId("100")).stops()).isEqualTo(bookedStops);
        assertSold("100", "A", "B");
    }
}
