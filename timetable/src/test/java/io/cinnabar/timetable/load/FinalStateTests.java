package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No import leaves one train with two departures, whatever its dates, times, bookings or the spelling of its number. */
class FinalStateTests extends ImportTestBase {
    private static final String LONG_TRIP = "t 412 A=8:00 B=30:00 C=56:00 D=58:00";
    private static final String LAST_SECTION = "u 412 C=8:00 D=10:00";

    @Test
    void mergesASectionThatIsListedSeveralDatesLater() {
        load(LONG_TRIP, LAST_SECTION);
        harness.dates = new DateRange(DATE.plusDays(2), DATE.plusDays(2));
        load(LONG_TRIP, LAST_SECTION);
        assertOnSale("412 ABCD 08:00", "412 ABCD 08:00");
    }

    @ParameterizedTest
    @ValueSource(strings = {LAST_SECTION, "u - C=8:20 D=10:20", "u IC412 C=9:00 D=11:00", "u 9 C=8:05 D=10:05"})
    void refusesASectionOfALongTrainThatTheFeedLacks(String section) {
        load(LONG_TRIP);
        selectEdition(2);
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, section)).contains("412: ", "'u'");
        harness.importTrips(new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, true), section, "x 7 E=8:00 F=9:00");
        assertOnSale("412 ABCD 08:00", "7 EF 08:00");
        harness.trainNames = "trip_id,train\nu,other";
        assertThat(loadAsOtherTrains(CLOSE_WITHDRAWN, section).createdCount()).isOne();
    }

    @Test
    void refusesALongTrainWhoseSectionIsLoadedOnALaterDate() {
        selectEdition(2);
        load(LAST_SECTION);
        selectEdition(0);
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t - A=8:00 B=30:00 C=56:05 D=58:05"))
                .contains("412: ", "'t'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"u - A=0:05 B=0:35", "v - A=2:00 B=2:30", "v 6 A=0:05 B=0:35", "u 6 A=2:00 B=2:30"})
    void refusesAnUnbookedTrainThatCrossesMidnightIntoTheNextEdition(String trip) {
        load("u 5 A=23:55 B=24:25");
        selectEdition(1);
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).contains("5: ");
        harness.trainNames = "trip_id,train\n%c,5".formatted(trip.charAt(0));
        assertThat(load(trip).createdCount()).isZero();
    }

    @Test
    void refusesATrainThatCrossesMidnightBehindAnother() {
        load("a - A=23:55 B=24:25", "b - A=0:05 B=0:35");
        selectEdition(1);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "c - A=0:05 B=0:35", "d - A=0:09 B=0:39");
    }

    @ParameterizedTest
    @ValueSource(strings = {"412", "-", "412IC"})
    void refusesASectionBetweenUntimedStops(String number) {
        String[] trips = {"t 412 A=8:00 B= C= D=19:30", "u %s B=12:30 C=13:00".formatted(number)};
        assertThatThrownBy(() -> load(trips)).hasMessageContainingAll("'t'", "'u'", "--train-names");
        harness.trainNames = "trip_id,train\nt,412\nu,412";
        load(trips);
        assertOnSale("412 ABCD 08:00");
    }

    @Test
    void loadsTrainsThatOneTimedStopDistinguishes() {
        assertThat(load("t - A=8:00 B= C= D=9:30", "u - A=8:10 B= C=9:10", "v - B=9:40 C=10:10")
                        .createdCount())
                .isEqualTo(3);
    }

    @Test
    void refusesAnExtendedTrainWhoseFormerEndsLoseTheirTimes() {
        load("t - B=8:30 C= D=9:30");
        sell("t", "B", "D");
        String trip = "u - A=8:00 B= C= D= E=10:00";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).contains("t: ", "'u'");
        harness.trainNames = "trip_id,train\nu,t";
        load(trip);
        assertSold("t", "B", "D");
    }

    @ParameterizedTest
    @ValueSource(strings = {"412\u00a0IC", "412(IC)", "'412", "412/413", "#0412.", "4-12", "Ocean"})
    void refusesAnotherSpellingOfANumber(String number) {
        assertThatThrownBy(() -> load("t 412 A=8:00 B=8:30 C=9:00", "u %s B=8:30 C=9:00".formatted(number)))
                .hasMessageContainingAll("'t'", "'u'");
    }

    @ParameterizedTest
    @CsvSource({
        "t 412 A=8:00 B=8:30 D=9:30, u 412 A=8:00 C=9:00 D=9:30",
        "t IC412 A=8:00 B=8:30 D=9:30, u 412IC A=8:05 C=9:05 D=9:35",
        "t 412 A=8:00 B=8:30 C=9:00, u 412 A=8:02 B=8:32 C=14:00",
        "t IC412 A=8:00 B=8:30, u 412(IC) A=8:05 B=8:35"
    })
    void refusesOneNumberTwiceWithOtherStopsOrTimes(String first, String second) {
        assertThatThrownBy(() -> load(first, second)).hasMessageContainingAll("'t'", "'u'");
    }

    @Test
    void refusesABookedTrainThatMovesFarWithAnotherSpellingOfItsNumber() {
        load("t 412 A=8:00 B=8:30");
        sell("412", "A", "B");
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u IC412 A=14:00 B=14:30");
    }

    @Test
    void refusesAMistypedNameInAPartialFeed() {
        harness.trainNames = "trip_id,train\nt,Alpha";
        load("t - A=8:00 B=8:30");
        harness.trainNames = "trip_id,train\nt,Alfa";
        assertRefused(
                new LoadOptions("", Policy.KEEP_CLUSTER, Policy.STOP, false), Kind.AMBIGUOUS, "t - A=8:00 B=8:30");
    }

    @Test
    void keepsTheBlockedSeatOfARenumberedTrain() {
        load("t 5 A=8:00 B=8:30");
        harness.blockSeat(createId("5"), 0);
        String trip = "t 6 A=8:05 B=8:35";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)).contains("5: ", "'t'", "blocked seats");
        harness.trainNames = "trip_id,train\nt,5";
        load(trip);
        assertSold("5", "A", "B");
    }

    @Test
    void refusesAMistypedNameOfAClosedTrain() {
        load("t 5 A=8:00 B=8:30");
        harness.execute(new Command.SetSalesOpen(createId("5"), false));
        harness.trainNames = "trip_id,train\nt,6";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t 5 A=8:00 B=8:30"))
                .contains("closed sales");
    }

    @Test
    void refusesToRemoveABlockedSeat() {
        load("t 5 A=8:00 B=8:30");
        harness.blockSeat(createId("5"), 0);
        harness.compositions = "train,coach,layout\n*,A,open";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.CONFLICT, "t 5 A=8:00 B=8:30"))
                .contains("blocked seat 1/1");
    }

    @Test
    void refusesToShortenATrainWithABlockedSeat() {
        load("t 5 A=8:00 B=8:30 C=9:00");
        harness.blockSeat(createId("5"), 0);
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.CONFLICT, "t 5 A=8:00 B=8:30"))
                .contains("blocked seat 1/1");
    }

    @Test
    void refusesATrainThatTakesOverASectionOfAClosedOne() {
        load("t 5 A=8:00 B=8:30 C=9:00");
        harness.execute(new Command.SetSalesOpen(createId("5"), false));
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t 5 A=8:00 B=8:30", "u 5(IC) B=8:30 C=9:00");
    }

    @Test
    void stopsIfASeatOfAWithdrawnDepartureIsBlockedDuringTheImport() {
        load("t 5 A=8:00 B=8:30");
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, "t 6 A=8:05 B=8:35");
        harness.blockSeat(createId("5"), 0);
        loader.load();
        assertThat(describe(loader.getReport(), Kind.CONFLICT)).contains("repeat the import");
        assertOnSale("5 AB 08:00");
    }
}
