package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import org.junit.jupiter.api.Test;

class TrainIdentityTests extends ImportTestBase {
    private static final LoadOptions SKIP_CONFLICTS = new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, true);

    @Test
    void keepsATrainWhoseTripIdChanges() {
        load("t1 - A=8:00 B=9:00", "t2 - A=8:30 B=9:30");
        sell("t1", "A", "B");
        assertThat(load("t2 - A=8:00 B=9:00", "t1 - A=8:30 B=9:30").unchangedCount())
                .isEqualTo(2);
        loadAfterConfirming(CLOSE_WITHDRAWN, "u1 - A=8:05 B=9:05", "u2 - A=8:35 B=9:35");
        assertOnSale("t1 AB 08:05", "u2 AB 08:35");
        assertSold("t1", "A", "B");
    }

    @Test
    void followsTheRowsOfShiftedTrainsOnASharedSection() {
        load("t1 - A=8:00 B=9:00 C=10:00", "t2 - F=8:00 B=9:05 C=10:05");
        sell("t1", "A", "C");
        sell("t2", "F", "C");
        harness.setDecisions("u1,t1", "u2,t2");
        load(CLOSE_WITHDRAWN, "u1 - A=8:03 B=9:03 C=10:03", "u2 - F=8:03 B=9:08 C=10:08");
        assertOnSale("t1 ABC 08:03", "t2 FBC 08:03");
        // The first train gets the second one's former times from B to C.
        harness.setDecisions("v1,t1", "v2,t2");
        load(CLOSE_WITHDRAWN, "v1 - A=8:08 B=9:08 C=10:08", "v2 - F=8:08 B=9:13 C=10:13");
        assertOnSale("t1 ABC 08:08", "t2 FBC 08:08");
    }

    @Test
    void keepsATimeSuffixAndItsCoachesWhenTheTrainMoves() {
        harness.compositions += "\n26-2120,NIGHT,open";
        load("t1 26 A=8:00 B=9:00", "t2 26 A=21:20 B=22:20");
        sell("26-2120", "A", "B");
        load("u1 26 A=8:00 B=9:00", "u2 26 A=21:15 B=22:15");
        assertOnSale("26-0800 AB 08:00", "26-2120 AB 21:15");
        assertSold("26-2120", "A", "B");
        assertThat(harness.getDefinition(createId("26-2120")).coaches())
                .extracting(Coach::label)
                .containsExactly("NIGHT");
    }

    @Test
    void keepsANameWhenASuffixAppearsOrVanishes() {
        load("t1 26 A=8:00 B=9:00");
        sell("26", "A", "B");
        load("u1 26 A=8:00 B=9:00", "u2 26 A=18:00 B=19:00");
        sell("26-1800", "A", "B");
        assertSold("26", "A", "B");
        harness.setDecisions(",26,,cancelled,");
        load(CLOSE_WITHDRAWN, "v2 26 A=18:10 B=19:10");
        assertOnSale("26-1800 AB 18:10");
        assertSold("26-1800", "A", "B");
    }

    @Test
    void proposesAUniqueNumberAcrossAnyShift() {
        load("t1 412 A=6:00 B=7:00");
        sell("412", "A", "B");
        loadAfterConfirming(CLOSE_WITHDRAWN, "u1 412 A=20:00 B=21:00");
        assertOnSale("412 AB 20:00");
        assertSold("412", "A", "B");
    }

    @Test
    void keepsARenumberedTrainAndReportsItsNewNumber() {
        load("t1 412 A=8:00 B=9:00");
        sell("412", "A", "B");
        assertThat(describe(load("u1 4412 A=8:00 B=9:00"), Kind.KEPT)).contains("412: keeps its name", "4412@");
        load("u1 4412 A=8:00 B=9:00", "u2 412 C=15:00 D=16:00");
        assertOnSale("412 AB 08:00", "412-1500 CD 15:00");
    }

    @Test
    void recognizesRenumberedStopsByName() {
        load("t1 - A=8:00 B=9:00");
        sell("t1", "A", "B");
        harness.stopIdPrefix = "x";
        assertThat(describe(load("u1 - A=8:00 B=9:00"), Kind.CHANGED)).contains("t1: stop A code A -> xA");
        assertSold("t1", "xA", "xB");
    }

    @Test
    void followsATrainToTheNextServiceDate() {
        load("t1 412 A=23:55 B=24:55");
        sell("412", "A", "B");
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(1));
        assertThat(load("u1 412 A=0:05 B=1:05").createdCount()).isZero();
        assertOnSale("412 AB 00:05");
        assertSold("412", "A", "B");
    }

    @Test
    void followsAUniqueNumberToTheFirstDateOfTheNextEdition() {
        load("t1 412 A=23:55 B=24:55", "t2 7 C=23:10 D=23:35", "t3 7 C=23:40 D=24:05");
        sell("412", "A", "B");
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(1));
        harness.serviceDates = harness.dates;

        String[] trips = {"u1 412 A=0:05 B=1:05", "t3 7 C=0:10 D=0:35", "u3 7 C=0:40 D=1:05"};
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips))
                .contains("7-2310: ")
                .doesNotContain("412");
        harness.trainNames = "trip_id,train\nt3,7-0010\nu3,7-0040";
        loadAsOtherTrains(DEFAULTS, trips);
        assertOnSale("412 AB 00:05", "7-2310 CD 23:10", "7-2340 CD 23:40", "7-0010 CD 00:10", "7-0040 CD 00:40");
        assertSold("412", "A", "B");
    }

    @Test
    void asksAboutADistantTrainOfAnotherNumberThatKeepsItsTripId() {
        load("t1 412 A=8:00 B=9:00");
        sell("412", "A", "B");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t1 414 A=12:00 B=13:00"))
                .contains("412: ", "'t1'");
    }

    @Test
    void mergesTripsThatOverlap() {
        load(
                "t1 412 B=9:00 C=10:00 D=11:00",
                "t2 412 A=8:00 B=9:00 C=10:00 D=11:00",
                "t3 - C=10:00 D=11:00 E=12:00",
                "t4 7 A=23:00 B=24:30 C=25:00",
                "t5 7 B=0:30 C=1:00");
        assertOnSale("412 ABCDE 08:00", "7 ABC 23:00");
    }

    @Test
    void keepsCoupledTrainsOfDifferentNumbersApart() {
        String[] trips = {"t1 50 A=8:00 B=9:00 C=10:00", "t2 60 A=8:00 B=9:00 D=10:00"};
        loadAfterAccepting(DEFAULTS, trips);
        assertThat(load(trips).unchangedCount()).isEqualTo(2);
        assertOnSale("50 ABC 08:00", "60 ABD 08:00");
    }

    @Test
    void keepsTrainsOfDifferentLinesApartThatOnlyMeetTwice() {
        loadAfterAccepting(DEFAULTS, "t1 - A=8:00 B=9:00 D=10:00 E=11:00", "t2 - A=8:00 C=9:00 D=10:00 F=11:00");
        assertOnSale("t1 ABDE 08:00", "t2 ACDF 08:00");
    }

    @Test
    void asksWhetherTripsThatDivideOrDifferByAMinuteAreOneTrain() {
        String[] dividing = {"t1 412 A=8:00 B=9:00 C=10:00", "t2 412 A=8:00 B=9:00 D=10:00"};
        String[] rounded = {"t1 412 A=8:00 B=9:00 C=10:00", "t2 412 B=9:01 C=10:01"};
        assertThatThrownBy(() -> load(dividing)).hasMessageContainingAll("'t1'", "'t2'", "--train-names");
        assertThatThrownBy(() -> load(rounded)).hasMessageContainingAll("'t1'", "'t2'");
        harness.trainNames = "trip_id,train\nt1,412\nt2,412";
        load(rounded);
        assertOnSale("412 ABC 08:00");
        harness.trainNames = "trip_id,train\nt1,412\nt2,1412";
        load(dividing);
        assertOnSale("412 ABC 08:00", "1412 ABD 08:00");
    }

    @Test
    void asksWhetherTripsWithOnlyOneTimedStopInCommonAreOneTrain() {
        assertThatThrownBy(() -> load("t1 412 A=8:00 B= C= D=11:00", "t2 412 B=9:00 C=10:00 D=11:00"))
                .hasMessageContainingAll("'t1'", "'t2'", "--train-names");
        // The second trip continues the first, on a ring.
        load("t1 412 A=8:00 B= C=10:00", "t2 412 C=10:00 A=11:00 B=12:00");
        assertOnSale("412-A ABC 08:00", "412-C CAB 10:00");
    }

    @Test
    void keepsOneDepartureWhenItsTripIsSplit() {
        load("t1 412 A=8:00 B=9:00 C=10:00");
        sell("412", "A", "C");
        assertRefused(CLOSE_WITHDRAWN, Kind.CONFLICT, "u1 412 A=8:05 B=9:00", "u2 412 B=9:10 C=10:10");
        harness.setDecisions("u1,412", "u2,412");
        load("u1 412 A=8:05 B=9:00", "u2 412 B=9:10 C=10:10");
        assertOnSale("412 ABC 08:05");
        assertSold("412", "B", "C");
    }

    @Test
    void keepsASplitTrainThatOnlyItsFirstTripIdIdentifies() {
        load("t1 - A=8:00 B=9:00 C=10:00");
        sell("t1", "A", "C");
        assertRefused(CLOSE_WITHDRAWN, Kind.CONFLICT, "t1 - A=9:30 B=10:30", "t2 - B=10:30 C=11:30");
        harness.setDecisions("t1,t1", "t2,t1");
        load(CLOSE_WITHDRAWN, "t1 - A=9:30 B=10:30", "t2 - B=10:30 C=11:30");
        assertOnSale("t1 ABC 09:30");
    }

    @Test
    void keepsBothSectionsOfARenumberedTrainButNotThoseOfAnother() {
        load("t1 402 A=8:00 B=9:00", "t2 402 B=9:00 C=10:00", "t3 - B=10:30 C=11:30");
        sell("402-A", "A", "B");
        sell("402-B", "B", "C");
        harness.trainNames = "trip_id,train\nu1,402-A";
        harness.setDecisions(
                "u1,402-A",
                listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u1 1402 A=8:00 B=9:00 C=10:00"))
                        .getLast());
        load(CLOSE_WITHDRAWN, "u1 1402 A=8:00 B=9:00 C=10:00");
        assertOnSale("402-A AB 08:00", "402-B BC 09:00");
    }

    @Test
    void extendsTheBookedOneOfTwoDeparturesWhenTheirTripsAreJoined() {
        load("t1 412 A=8:00 B=9:00", "t2 412 B=9:00 C=10:00");
        sell("412-B", "B", "C");
        load(CLOSE_WITHDRAWN, "u1 412 A=8:00 B=9:00 C=10:00");
        assertOnSale("412-B ABC 08:00");
        assertSold("412-B", "B", "C");
    }

    @Test
    void keepsABookedSectionThatAnotherNumberTakesOver() {
        load("t1 412 A=8:00 B=9:00", "t2 413 B=9:00 C=10:00");
        sell("413", "B", "C");
        harness.setDecisions(listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "t1 412 A=8:00 B=9:00 C=10:00"))
                .getLast());
        load(CLOSE_WITHDRAWN, "t1 412 A=8:00 B=9:00 C=10:00");
        load(CLOSE_WITHDRAWN, "t1 412 A=8:00 B=9:00 C=10:00");
        assertOnSale("412 AB 08:00", "413 BC 09:00");
        assertSold("413", "B", "C");
    }

    @Test
    void namesBothCandidatesAndAcceptsTheOperatorsChoice() {
        load("t1 - A=8:00 B=9:00");
        sell("t1", "A", "B");
        String[] trips = {"u1 - A=7:50 B=8:50", "u2 - A=8:10 B=9:10"};
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips)).contains("t1: ", "'u1'", "'u2'");
        harness.importTrips(SKIP_CONFLICTS, trips);
        assertOnSale("t1 AB 08:00");
        harness.trainNames = "trip_id,train\nu2,t1";
        load(trips);
        harness.trainNames = "trip_id,train";
        assertThat(load(trips).unchangedCount()).isEqualTo(2);
        assertOnSale("u1 AB 07:50", "t1 AB 08:10");
        assertSold("t1", "A", "B");
    }

    @Test
    void asksWhenIdsAndTimesContradictEachOther() {
        load("t1 1 A=8:00 B=9:00", "t2 2 A=10:00 B=11:00", "t3 - C=8:00 D=9:00", "t4 - C=8:30 D=9:30");
        sell("1", "A", "B");
        sell("t4", "C", "D");
        assertThat(assertRefused(
                        CLOSE_WITHDRAWN,
                        Kind.AMBIGUOUS,
                        "t1 2 A=8:00 B=9:00",
                        "t2 1 A=10:00 B=11:00",
                        "t3 - C=8:30 D=9:30",
                        "t4 - C=9:00 D=10:00"))
                .contains("t4: ");
    }

    @Test
    void asksOnlyAboutADistantTrainThatHasBookings() {
        load("t1 - A=8:00 B=9:00");
        load(CLOSE_WITHDRAWN, "u1 - A=12:00 B=13:00");
        assertOnSale("u1 AB 12:00");
        sell("u1", "A", "B");
        // The first departure is withdrawn, and must not take the train back while the second has a booking.
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "v1 - A=8:00 B=9:00"))
                .contains("u1: ", "'v1'");
        harness.setDecisions("v1,other,,,", ",u1,,cancelled,");
        load(CLOSE_WITHDRAWN, "v1 - A=8:00 B=9:00");
        assertOnSale("other AB 08:00");
    }

    @Test
    void doesNotSellASectionThatADepartureInConflictKeeps() {
        load("t1 412 A=8:00 B=9:00 C=10:00");
        sell("412", "B", "C");
        TimetableLoader loader = harness.importTrips(
                SKIP_CONFLICTS, "t1 412 A=8:00 B=9:00", "t2 413 B=9:00 C=10:00", "t3 9 E=9:00 F=10:00");
        assertThat(describe(loader.getReport(), Kind.CONFLICT)).contains("413: not loaded", "412@");
        assertOnSale("412 ABC 08:00");
    }

    @Test
    void createsNothingIfADepartureGetsItsFirstBookingDuringTheImport() {
        load("t1 - A=8:00 B=9:00");
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, "u1 - A=12:00 B=13:00");
        sell("t1", "A", "B");
        loader.load();
        assertThat(describe(loader.getReport(), Kind.CONFLICT)).contains("t1: changed during the import");
        assertOnSale("t1 AB 08:00");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u1 - A=12:00 B=13:00"))
                .contains("t1: ");
    }

    @Test
    void createsNothingAfterAnotherImportHasLoadedTheDate() {
        TimetableLoader loader = harness.compare(CLOSE_WITHDRAWN, "t1 - A=8:00 B=9:00");
        load("u1 - A=8:00 B=9:00");
        assertThatThrownBy(loader::load).hasMessageContaining("changed during the import");
        assertOnSale("u1 AB 08:00");
    }

    @Test
    void readsTheNumberFromTheNamedColumnOfTripsOrRoutes() {
        harness.trainColumn = "run_code";
        load("t1 - A=8:00 B=9:00");
        harness.trainColumn = "route_short_name";
        load("t1 - A=8:00 B=9:00");
        harness.dates = new DateRange(DATE.plusDays(3), DATE.plusDays(3));
        load("t1 - A=8:00 B=9:00");
        assertOnSale("Xt1 AB 08:00", "R1 AB 08:00");
        harness.trainColumn = "train_no";
        assertThatThrownBy(() -> load("t1 - A=8:00 B=9:00")).hasMessageContaining("'train_no' is a column of neither");
    }
}
