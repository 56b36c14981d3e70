package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that are wrong or that identify no train, and that must not put a booked train on sale a second time. */
class DoubleSaleTests extends ImportTestBase {
    private static final LoadOptions SKIP_CONFLICTS = new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, true);
    private static final LoadOptions KEEP_WITHDRAWN = new LoadOptions("", Policy.KEEP_CLUSTER, Policy.STOP, false);

    @Test
    void refusesAStaleNameWhoseTripIdIsReused() {
        harness.trainNames = "trip_id,train\na,Alpha";
        load("a - A=8:00 B=9:00");
        sell("Alpha", "A", "B");
        String[] trips = {"z - A=8:00 B=9:00", "a - A=14:00 B=15:00"};
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips))
                .contains("Alpha: ", "'z'", "'a'", "--train-names");
        harness.importTrips(SKIP_CONFLICTS, trips);
        assertOnSale("Alpha AB 08:00");
        harness.trainNames = "trip_id,train";
        loadAfterAccepting(DEFAULTS, trips);
        assertOnSale("Alpha AB 08:00", "a AB 14:00");
        assertSold("Alpha", "A", "B");
    }

    @Test
    void movesADepartureIfTheTrainAtItsTimesIsNamedToo() {
        load("a - A=8:00 B=9:00");
        sell("a", "A", "B");
        harness.trainNames = "trip_id,train\na,a\nz,extra";
        load("z - A=8:00 B=9:00", "a - A=14:00 B=15:00");
        assertOnSale("extra AB 08:00", "a AB 14:00");
    }

    @Test
    void refusesStaleNamesWhoseTripIdsAreSwapped() {
        harness.trainNames = "trip_id,train\na,Alpha\nb,Beta";
        load("a - A=8:00 B=9:00", "b - A=14:00 B=15:00");
        sell("Alpha", "A", "B");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "b - A=8:00 B=9:00", "a - A=14:00 B=15:00"))
                .contains("Alpha: ", "'b'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a - A=8:00 B=9:00", "a 1 A=8:05 B=9:05"})
    void refusesAMistypedName(String trip) {
        harness.trainNames = "trip_id,train\na,Alpha";
        load("a 1 A=8:00 B=9:00");
        sell("Alpha", "A", "B");
        harness.trainNames = "trip_id,train\na,Alfa";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).contains("Alpha: ", "train=Alfa");
        harness.trainNames = "trip_id,train\na,Alpha";
        load(trip);
        assertSold("Alpha", "A", "B");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STATION", "Gare"})
    void refusesATrainWhoseStationsHaveOtherIdsAndNames(String stopNamePrefix) {
        load("a - A=8:00 B=9:00");
        sell("a", "A", "B");
        harness.stopIdPrefix = "x";
        harness.stopNamePrefix = stopNamePrefix;
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "b - A=8:10 B=9:10"))
                .contains("a: ", "'b'");
        assertRefused(KEEP_WITHDRAWN, Kind.AMBIGUOUS, "b - A=8:00 B=9:00");
        harness.setDecisions("b,other,,,");
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "b - A=8:10 B=9:10");
        harness.setDecisions("b,other,,,", ",a,,cancelled,");
        load(CLOSE_WITHDRAWN, "b - A=8:10 B=9:10");
        assertOnSale("other xAxB 08:10");
    }

    @Test
    void loadsAPartialFeedOfOtherStations() {
        load("a - A=8:00 B=9:00");
        sell("a", "A", "B");
        assertThat(assertRefused(KEEP_WITHDRAWN, Kind.AMBIGUOUS, "b - C=8:00 D=9:10"))
                .contains("`,a,2030-03-04,separate,");
        harness.setDecisions(",a,2030-03-04,separate,");
        load(KEEP_WITHDRAWN, "b - C=8:00 D=9:10");
        assertOnSale("a AB 08:00", "b CD 08:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void refusesAnUnnumberedTrainThatCrossesMidnightIntoTheNextEdition(String tripId) {
        load("a - A=23:55 B=25:00");
        sell("a", "A", "B");
        selectEdition(1);
        String trip = tripId + " - A=0:05 B=1:10";
        if (tripId.equals("b")) {
            assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).contains("a: ");
        }
        harness.trainNames = "trip_id,train\n%s,a".formatted(tripId);
        load(trip);
        assertOnSale("a AB 00:05");
        assertSold("a", "A", "B");
    }

    @Test
    void refusesAnUnnumberedTrainThatCrossesMidnightIntoThePreviousEdition() {
        load("a - A=0:05 B=1:10");
        sell("a", "A", "B");
        selectEdition(-1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "b - A=23:55 B=25:00");
    }

    @Test
    void loadsTheNextEditionOfTrainsThatRunAroundMidnight() {
        load("a - A=23:50 B=24:50", "b - A=0:10 B=1:10");
        sell("a", "A", "B");
        selectEdition(1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "c - A=23:52 B=24:52", "d - A=0:12 B=1:12");
        harness.setDecisions(",*,2030-03-04,separate,");
        assertThat(load("c - A=23:52 B=24:52", "d - A=0:12 B=1:12").createdCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"03", "05", "20"})
    void refusesOneNumberTwiceOnASection(String minute) {
        String[] trips = {"a 412 A=8:00 B=9:00 C=10:00", "b 412 B=9:%s C=10:%s".formatted(minute, minute)};
        assertThatThrownBy(() -> load(trips)).hasMessageContainingAll("'a'", "'b'", "--train-names");
        assertOnSale();
        harness.trainNames = "trip_id,train\na,412\nb,412";
        load(trips);
        assertOnSale("412 ABC 08:00");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EC412 B=8:30 C=9:01",
                "EC412 B=8:31 C=9:00",
                "412EC B=8:50 C=9:20",
                "EC412/9 B=8:35 C= D=9:35",
                "EC412 A=8:00 B=8:30 C=9:00 D=9:31"
            })
    void refusesOneNumberWithTwoCategoriesOnASection(String listing) {
        String[] trips = {"a RJ412 A=8:00 B=8:30 C=9:00 D=9:30", "b " + listing};
        assertThatThrownBy(() -> load(trips)).hasMessageContainingAll("'a'", "'b'", "--train-names");
        assertOnSale();
        harness.trainNames = "trip_id,train\na,412\nb,412";
        load(trips);
        assertOnSale("412 ABCD 08:00");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"EC412 B=9:30 C=10:00", "EC412 C=8:30 B=9:01", "EC412 D=9:35 E=10:00", "EC413 B=8:30 C=9:01"})
    void loadsTwoCategoriesThatDifferInTimeSectionOrDigits(String listing) {
        String[] trips = {"a RJ412 A=8:00 B=8:30 C=9:00 D=9:30", "b " + listing};
        assertThat((listing.startsWith("EC413") ? loadAfterAccepting(DEFAULTS, trips) : load(trips)).createdCount())
                .isEqualTo(2);
    }

    @Test
    void loadsLinesThatShareTheirDigitsAndRefusesOnlyATrainAtTheirTimes() {
        List<String> trips = new ArrayList<>(List.of("x ICE1 A=8:10 B=8:30"));
        List<String> lines = List.of("S1", "RE1", "RB1");
        for (int hour = 7; hour < 10; hour++) {
            for (int index = 0; index < lines.size(); index++) {
                trips.add("%1$s-%2$d %1$s A=%2$d:0%3$d B=%2$d:2%3$d".formatted(lines.get(index), hour, index));
            }
        }
        assertThat(load(trips.toArray(String[]::new)).createdCount()).isEqualTo(10);

        trips.set(0, "x ICE1 A=8:02 B=8:23");
        assertThatThrownBy(() -> load(trips.toArray(String[]::new))).hasMessageContainingAll("'x'", "'RB1-8'");
    }

    @Test
    void loadsALineWhoseTrainsShareItsNumber() {
        assertThat(load("a S1 A=8:00 B=8:20", "b S1 A=8:05 B=8:25", "c S1 A=8:30 B=8:50")
                        .createdCount())
                .isEqualTo(3);
    }

    @Test
    void refusesACompositionForAnUnknownTrain() {
        harness.compositions += "\n421,NIGHT,open";
        assertThatThrownBy(() -> load("a 412 A=8:00 B=9:00")).hasMessageContainingAll("line 3", "'421'");
        assertOnSale();
        harness.compositions = "train,coach,layout,end_date\n*,1,open,\n421,NIGHT,open," + DATE.minusDays(1);
        load("a 412 A=8:00 B=9:00");
    }
}
