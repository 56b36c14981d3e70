package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.gtfs.DateRange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that give two trips one name merge the listings of one run, whatever their service dates. */
class NamedMergeTests extends ImportTestBase {
    private static final String WHOLE_TRIP = "whole RJ~412 A=23:00 B=24:20 C=25:20";

    @ParameterizedTest
    @CsvSource({"412, 412", "RJ~412, EC~412", "100, 200"})
    void mergesTheListingsOfEachNight(String wholeNumber, String sectionNumber) {
        harness.dates = new DateRange(DATE, DATE.plusDays(2));
        harness.setDecisions("whole,412,,,", "section,412,,,");
        String[] trips = {
            "whole %s A=23:00 B=24:20 C=25:20".formatted(wholeNumber),
            "section %s B=0:25 C=1:25 D=2:00".formatted(sectionNumber)
        };
        load(trips);

        assertOnSale("412 ABCD 23:00", "412 ABCD 23:00", "412 ABCD 23:00");
        List<Stop> stops = harness.getDefinition(createId("412")).stops();
        assertThat(Duration.between(
                        stops.getFirst().departureTime(), stops.getLast().arrivalTime()))
                .hasHours(3);
        sell("412", "A", "D");
        assertThat(load(trips).unchangedCount()).isEqualTo(3);
        harness.dates = new DateRange(DATE.plusDays(3), DATE.plusDays(3));
        assertThat(load(trips).createdCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"412, B=0:25 C=1:25, ABC", "412@2030-03-04, B=0:25 C=1:25, ABC", "412@2030-03-04, C=1:30 D=2:00, ABCD"})
    void mergesAListingOfTheNextServiceDate(String sectionName, String sectionCalls, String expectedStops) {
        selectOneNight();
        harness.setDecisions("whole,412,2030-03-04,,", "section,%s,2030-03-05,,".formatted(sectionName));
        load(WHOLE_TRIP, "section EC~412 " + sectionCalls);
        assertOnSale("412 %s 23:00".formatted(expectedStops));
    }

    @Test
    void refusesOneNameForSimultaneousListingsWithOtherStations() {
        selectOneNight();
        harness.setDecisions("whole,412,,,", "section,412,,,");
        assertThatThrownBy(() -> load(WHOLE_TRIP, "section 412 E=0:25 F=1:25"))
                .hasMessageContaining("one train or two");
    }

    @Test
    void keepsTheRunsOfTwoDatesThatAreHoursApart() {
        selectOneNight();
        harness.setDecisions("whole,412,,,", "section,412,,,");
        load(WHOLE_TRIP, "section 412 B=6:00 C=7:00");
        assertOnSale("412 ABC 23:00", "412 BC 06:00");
    }

    @Test
    void keepsTwoDeparturesThatRowsNameWithTheirDates() {
        selectOneNight();
        harness.setDecisions("whole,412@2030-03-04,2030-03-04,,", "section,412@2030-03-05,2030-03-05,,");
        load(WHOLE_TRIP, "section EC~412 B=0:25 C=1:25");
        assertOnSale("412 ABC 23:00", "412 BC 00:25");
    }

    @Test
    void refusesAMergeWhoseTimesDecrease() {
        harness.setDecisions("t,412,,,", "u,412,,,");
        assertThatThrownBy(() -> load("t 412 A=8:00 B=9:00 C=12:00", "u 412 B=9:05 C=10:00 D=11:00"))
                .hasMessageContaining("one train or two");
    }

    @ParameterizedTest
    @CsvSource({
        "IC 100, IC\u00a0100",
        "IC100, ic100",
        "0100, 100",
        "IC100, IC\u200b100",
        "IC100, IC\u00ad100",
        "IC100, IC100\ufe0f",
        "IC100, IC100\udb40\udd00",
        "IC100, IC 0100"
    })
    void refusesTwoSpellingsOfOneName(String firstName, String secondName) {
        harness.setDecisions("t,%s,,,".formatted(firstName), "u,%s,,,".formatted(secondName));
        assertThatThrownBy(() -> load("t 100 A=8:00 B=8:30 C=9:00", "u 200 B=8:30 C=9:00 D=9:30"))
                .hasMessageContainingAll("'t'", "'u'", "two spellings");
        assertOnSale();
        assertThatThrownBy(() -> harness.readTimetable("t 100 A=8:00 B=8:30", "u 200 A=8:00 B=8:30")
                        .listDepartures())
                .hasMessageContaining("two spellings");
    }

    @Test
    void refusesTwoSpellingsOfOneNameAcrossServiceDates() {
        selectOneNight();
        harness.setDecisions("whole,Night,,,", "section,night,,,");
        assertThatThrownBy(() -> load(WHOLE_TRIP, "section 200 B=0:25 C=1:25")).hasMessageContaining("two spellings");
    }

    @Test
    void acceptsTwoSpellingsThatNameLoadedDepartures() {
        String[] trips = {"t IC100 A=8:00 B=9:00", "u IC~100 A=18:00 B=19:00"};
        load(trips);
        harness.setDecisions("t,IC100,,,", "u,IC 100,,,");
        assertThat(load(trips).unchangedCount()).isEqualTo(2);
    }

    /** The trip {@code whole} runs only on the first of two dates, and {@code section} only on the second. */
    private void selectOneNight() {
        harness.dates = new DateRange(DATE, DATE.plusDays(1));
        harness.serviceDates = new DateRange(DATE, DATE);
        harness.secondServiceTripId = "section";
        harness.calendarDateRows = "n,%s,1".formatted(DATE.plusDays(1));
    }
}
