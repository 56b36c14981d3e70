package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.time.LocalTime;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Editions in which the number, the trip id and the times of a train identify different trains. */
class ContradictoryEvidenceTests extends ImportTestBase {
    private static final LoadOptions NORTH = createFeedOptions("north");

    @ParameterizedTest
    @CsvSource({
        "a/41/08:00 b/43/10:00, x/41/06:00 a/43/08:02 b/45/10:02, a, 08:02",
        "a/41/08:00 b/43/18:00, x/43/08:01 y/41/18:01, x, 08:01",
        "a/41/08:00 b/43/18:00, b/43/08:01 a/41/18:01, b, 08:01",
        "a/41/08:00 b/43/18:00, x/43/08:01, x, 08:01",
        "a/41/08:00 b/43/18:00, a/43/12:00, a, 12:00",
        "a/41/08:00, x/41/06:00 a/43/12:00, a, 12:00",
        "a/41/08:00, x/41/08:05 a/43/09:00, x, 08:05",
        "a/41/08:00, x/41/08:20 y/43/08:01, y, 08:01"
    })
    void refusesARenumberingUntilTheTripIsNamed(String before, String after, String tripId, String start) {
        load(createTrips(before));
        sell("41", "A", "C");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, createTrips(after)))
                .contains("41: ", "'" + tripId + "'", "`%s,41,2030-03-04,,".formatted(tripId), "--train-names");
        harness.trainNames = "trip_id,train\n%s,41".formatted(tripId);
        load(CLOSE_WITHDRAWN, createTrips(after));
        assertThat(harness.getDefinition(createId("41")).stops().getFirst().departureTime())
                .hasToString("2030-03-04T%s:00Z".formatted(start));
        assertSold("41", "A", "C");
    }

    @Test
    void skipsBothCandidatesOfARenumberedDeparture() {
        load(createTrips("a/41/08:00 b/43/10:00"));
        sell("41", "A", "C");
        sell("43", "A", "C");
        harness.importTrips(
                new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, true),
                createTrips("x/41/06:00 a/43/08:02 b/45/10:02"));
        assertOnSale("41 ABC 08:00", "43 ABC 10:00");
    }

    @ParameterizedTest
    @CsvSource({
        "a/41/08:00 b/43/08:10, a/41/08:30 b/43/08:10",
        "a/41/08:00 b/43/08:04, a/41/08:02 b/43/08:06",
        "a/41/08:00 b/43/10:00, b/41/08:03 a/43/10:03",
        "a/41/08:00 b/43/10:00, a/41/08:00 b/43/10:00 c/45/08:05"
    })
    void loadsAnOrdinaryEdition(String before, String after) {
        load(createTrips(before));
        sell("41", "A", "C");
        sell("43", "A", "C");
        load(createTrips(after));
        assertSold("41", "A", "C");
        assertSold("43", "A", "C");
    }

    @ParameterizedTest
    @CsvSource({
        "a/41/08:00 b/43/08:10, a/41/09:00 b/43/08:10",
        "a/41/08:00 b/43/08:04, a/41/08:03 b/43/08:07",
        "a/41/08:00 b/43/10:00, b/41/06:00 a/43/10:00"
    })
    void asksAboutATrainThatMovesFarOrBehindAnother(String before, String after) {
        load(createTrips(before));
        sell("41", "A", "C");
        sell("43", "A", "C");
        loadAfterConfirming(CLOSE_WITHDRAWN, createTrips(after));
        assertSold("41", "A", "C");
        assertSold("43", "A", "C");
    }

    @ParameterizedTest
    @CsvSource({"'', b/-/08:05", "nord, a/-/08:10", "nord, b/-/10:00", "nord, a/7/14:00"})
    void refusesABookedTrainUnderAnotherFeedName(String feedName, String trip) {
        load(NORTH, createTrips("a/-/08:00"));
        sell("a", "A", "C");
        assertThat(assertRefused(createFeedOptions(feedName), Kind.AMBIGUOUS, createTrips(trip)))
                .contains("a: ", "--feed-name north", "--train-names");
    }

    @Test
    void refusesATrainOnSaleUnderAnotherFeedNameUntilItIsNamed() {
        load(NORTH, createTrips("a/-/08:00"));
        String[] trips = createTrips("b/-/08:05");
        assertRefused(createFeedOptions("south"), Kind.AMBIGUOUS, trips);
        harness.trainNames = "trip_id,train\nb,other";
        loadAsOtherTrains(createFeedOptions("south"), trips);
        harness.setDecisions(",*,,separate,");
        sell("a", "A", "C");
        load(createFeedOptions("south"), createTrips("b/-/08:06"));
        assertOnSale("a ABC 08:00", "other ABC 08:06");
    }

    @Test
    void movesADepartureToARenamedFeed() {
        load(NORTH, createTrips("a/-/08:00"));
        sell("a", "A", "C");
        harness.trainNames = "trip_id,train\na,a";
        load(new LoadOptions("nord", Policy.APPLY_FEED, Policy.APPLY_FEED, false), createTrips("a/-/08:10"));
        assertOnSale("a ABC 08:10");
        assertSold("a", "A", "C");
    }

    @Test
    void loadsRetimedCoupledTrainsThatExchangeTheirTripIds() {
        load("a 41 A=8:00 B=9:00 C=10:00", "b 43 A=8:02 B=9:02 D=10:00");
        sell("41", "A", "C");
        sell("43", "A", "D");
        loadAfterAccepting(DEFAULTS, "b 41 A=8:10 B=9:10 C=10:10", "a 43 A=8:12 B=9:12 D=10:10");
        assertOnSale("41 ABC 08:10", "43 ABD 08:12");
    }

    @Test
    void loadsAnotherFeedWithOtherNumbersOnTheSameStops() {
        load(NORTH, createTrips("a/41/08:00"));
        sell("41", "A", "C");
        assertRefused(createFeedOptions("south"), Kind.AMBIGUOUS, createTrips("b/71/08:05"));
        harness.setDecisions(",*,,separate,");
        load(createFeedOptions("south"), createTrips("b/71/08:05"));
        assertOnSale("41 ABC 08:00", "71 ABC 08:05");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/41/08:45", "a/41/18:00", "b/41/14:00", "a/-/09:30"})
    void refusesAMistypedNameOfARetimedTrain(String trip) {
        harness.trainNames = "trip_id,train\na,Alpha";
        load(createTrips("a/41/08:00"));
        sell("Alpha", "A", "C");
        harness.trainNames = "trip_id,train\n%c,Alfa".formatted(trip.charAt(0));
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, createTrips(trip)))
                .contains("Alpha: ", "train=Alfa");
        harness.trainNames = harness.trainNames.replace("Alfa", "Alpha");
        load(createTrips(trip));
        assertSold("Alpha", "A", "C");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b IC412 A=8:00 B=9:00 C=10:00",
                "b IC\u00a0412 A=8:00 B=9:00 C=10:00",
                "b IC-0412 B=9:01 C=10:01",
                "b IC412 B=9:10 C=10:10",
                "b - B=9:02 C=10:02",
                "b - A=8:10 B=9:10 C=10:10"
            })
    void refusesAPossibleDuplicateUntilBothTripsAreNamed(String duplicate) {
        String[] trips = {"a 412 A=8:00 B=9:00 C=10:00", duplicate};
        assertThatThrownBy(() -> load(trips)).hasMessageContainingAll("'a'", "'b'", "--train-names");
        assertOnSale();
        harness.trainNames = "trip_id,train\na,412\nb,other";
        assertThat(harness.readTimetable(trips).trains())
                .filteredOn(train -> train.getDate().equals(ImportHarness.DATE))
                .hasSize(2);
        harness.trainNames = "trip_id,train\na,412\nb,412";
        load(trips);
        assertOnSale("412 ABC 08:00");
    }

    @Test
    void refusesAnUnnumberedTripOfAnotherRouteOnlyBelowTheMinimumHeadway() {
        harness.secondRouteTripId = "b";
        String numbered = "a 41 A=8:00 B=9:00 C=10:00";
        assertThatThrownBy(() -> load(numbered, "b - B=9:02 C=10:02")).hasMessageContainingAll("'a'", "'b'");
        load(numbered, "b - B=9:05 C=10:05");
        assertOnSale("41 ABC 08:00", "b BC 09:05");
    }

    @Test
    void loadsTripsThatAreNoDuplicates() {
        TimetableLoader.Report report = loadAfterAccepting(
                DEFAULTS,
                "a 412 A=8:00 B=9:00 C=10:00",
                "b 1412 A=8:00 B=9:00 C=10:00",
                "c - B=9:30 C=10:30",
                "d - C=9:02 B=10:02",
                "e S1 E=8:00 F=9:00",
                "f RE1 E=8:03 F=9:03",
                "g S1 E=9:00 F=10:00",
                "h S1 E=10:00 F=11:00");
        assertThat(report.createdCount()).isEqualTo(8);
    }

    @Test
    void refusesTwoSingleTripsThatShareTheirDigits() {
        assertThatThrownBy(() -> load("e S1 E=8:00 F=9:00", "f RE1 E=8:03 F=9:03"))
                .hasMessageContainingAll("'e'", "'f'");
    }

    private static LoadOptions createFeedOptions(String feedName) {
        return new LoadOptions(feedName, Policy.APPLY_FEED, Policy.STOP, false);
    }

    /** Expands each {@code ID/NUMBER/START} to a trip with the stops A, B and C, an hour apart. */
    private static String[] createTrips(String edition) {
        return Stream.of(edition.split(" ", -1))
                .map(trip -> {
                    String[] fields = trip.split("/", -1);
                    LocalTime start = LocalTime.parse(fields[2]);
                    return "%s %s A=%s B=%s C=%s"
                            .formatted(fields[0], fields[1], start, start.plusHours(1), start.plusHours(2));
                })
                .toArray(String[]::new);
    }
}
