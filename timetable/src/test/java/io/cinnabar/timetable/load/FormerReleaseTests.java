package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.match.Field;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Departures that release 0.1 imported have no import record, and their names are all that is left of their trips. */
class FormerReleaseTests extends ImportTestBase {
    @Test
    void matchesTripIdsSuffixesAndUnnormalizedNumbers() {
        loadWithoutRecord("t1", "A=8:00 B=9:00");
        loadWithoutRecord("26-2120", "A=21:20 B=22:20");
        loadWithoutRecord("4.8E+01", "C=8:00 D=9:00");
        loadWithoutRecord("gone", "E=8:00 F=9:00");
        sell("t1", "A", "B");
        load(CLOSE_WITHDRAWN, "u1 - A=8:00 B=9:00", "u2 26 A=21:15 B=22:15", "u3 48 C=14:00 D=15:00");
        assertOnSale("t1 AB 08:00", "26-2120 AB 21:15", "4.8E+01 CD 14:00");
        assertSold("t1", "A", "B");
    }

    @Test
    void acceptsAnUnnormalizedNameAsAnAssignedName() {
        loadWithoutRecord("4.8E+01", "C=8:00 D=9:00");
        harness.trainNames = "trip_id,train\nt1,4.8E+01";
        load("t1 - C=14:00 D=15:00");
        assertOnSale("4.8E+01 CD 14:00");
    }

    @Test
    void keepsTheBookedOneOfTwoDeparturesOfOneTrain() {
        loadWithoutRecord("412-A", "A=8:00 B=9:00 C=10:00");
        loadWithoutRecord("412-B", "B=9:00 C=10:00");
        sell("412-B", "B", "C");
        loadAfterConfirming(CLOSE_WITHDRAWN, "t1 412 A=8:00 B=9:00 C=10:00", "t2 412 B=9:00 C=10:00");
        assertOnSale("412-B ABC 08:00");
        assertSold("412-B", "B", "C");
    }

    @Test
    void reportsTwoBookedDeparturesOfOneTrain() {
        loadWithoutRecord("t1", "A=8:00 B=9:00");
        loadWithoutRecord("u1", "A=8:00 B=9:00");
        sell("t1", "A", "B");
        sell("u1", "A", "B");
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, "u1 - A=8:00 B=9:00"))
                .contains("t1: ", "'u1'");
    }

    @Test
    void asksBeforeItReplacesCoachesOfUnknownOrigin() {
        loadWithoutRecord("412", "A=8:00 B=9:00");
        harness.layouts = "layout,class,seat_count\nopen,standard,80";
        assertThat(assertRefused(CLOSE_WITHDRAWN, Kind.MANUAL, "t1 412 A=8:00 B=9:00"))
                .contains("release 0.1", "(72 -> 80)");
    }

    @Test
    void withdrawsADepartureOfUnknownOriginOnlyOnce() {
        String trip = "t 12 E=8:00 F=9:00";
        String row = ",EXTRA,%s,cancelled,".formatted(ImportHarness.DATE);
        loadWithoutRecord("EXTRA", "A=8:00 B=9:00");
        sell("EXTRA", "A", "B");
        harness.setDecisions(",*,,separate,");
        assertThat(listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip)))
                .anyMatch(printed -> printed.startsWith(row));
        harness.setDecisions(row);
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip, "u 14 A=8:05 B=9:05");
        assertThat(load(CLOSE_WITHDRAWN, trip).withdrawnCount()).isOne();

        harness.execute(new Command.SetSalesOpen(createId("EXTRA"), true));
        harness.setDecisions();
        load(CLOSE_WITHDRAWN, trip);
        assertSold("EXTRA", "A", "B");
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void asksAboutASeparateDepartureWithTheCallsOfAMergedTrain(boolean isSameTrain) {
        String[] trips = {"t 100 A=8:00 B=9:00", "u 900 B=9:00 C=10:00"};
        String mergingRows = "t,IC100,,,\nu,IC100,,,";
        String separateRow = ",100,%s,separate,".formatted(ImportHarness.DATE);
        loadWithoutRecord("100", "A=8:00 B=9:00 C=10:00");
        sell("100", "A", "C");
        harness.setDecisions(mergingRows, separateRow);
        List<String> rows = listRows(assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trips));
        if (isSameTrain) {
            harness.setDecisions(mergingRows, rows.get(0));
        } else {
            harness.setDecisions(mergingRows, separateRow, rows.get(1));
        }
        load(CLOSE_WITHDRAWN, trips);
        assertOnSale(isSameTrain ? "100 ABC 08:00" : "IC100 ABC 08:00");
    }

    @Test
    void convertsAV1RecordAndKeepsItsManualStopsFlagsAndRetireTime() {
        String trip = "t 412 A=8:00 B=9:00 C=10:00";
        harness.retireAfter = Duration.ofHours(5);
        DepartureDefinition feed = harness.readTimetable(trip).listDepartures().getFirst();
        DepartureDefinition filler = new DepartureDefinition(
                new DepartureId("0", LocalDate.EPOCH),
                List.of(new Stop("0", ""), new Stop("1", "")),
                List.of(Coach.createNumbered("0", "0", 1)));
        String parts = Stream.of(Field.STOPS, Field.COACHES, Field.RETIRE_TIME)
                .map(field -> "%08x"
                        .formatted(
                                Field.replaceFields(filler, Set.of(field), feed).computeHash()))
                .collect(Collectors.joining(","));
        harness.execute(new Command.ImportDeparture(
                feed, "v1 feed= trip=0000000000000001 parts=%s inputs=0b train=412".formatted(parts), null));
        harness.execute(new Command.LoadDeparture(new DepartureDefinition(
                feed.id(), feed.stops().subList(0, 2), feed.coaches(), null, feed.retireTime())));

        harness.retireAfter = null;
        assertThat(harness.compare(DEFAULTS, trip).findOmittedInputs()).containsExactly("--retire-after");
        harness.retireAfter = Duration.ofHours(1);
        load(trip);

        assertOnSale("412 AB 08:00");
        assertThat(harness.getDefinition(feed.id()).retireTime()).isEqualTo(feed.retireTime());
        assertRepeatSendsNothing(DEFAULTS, trip);
    }

    private void loadWithoutRecord(String name, String calls) {
        DepartureDefinition definition =
                harness.readTimetable("t - " + calls).listDepartures().getFirst();
        harness.execute(new Command.ImportDeparture(
                new DepartureDefinition(createId(name), definition.stops(), definition.coaches()), "", null));
    }
}
