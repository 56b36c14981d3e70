package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.gtfs.DateRange;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runs of a trip in {@code frequencies.txt} get one departure each. */
class RepeatedTripTests extends ImportTestBase {
    private static final String TRIP = "t 26 A=0:00 B=0:20";

    @ParameterizedTest
    @CsvSource({"2030-03-04, 25:00:00, 49", "2030-03-30, 24:00:00, 47"})
    void createsOneDepartureForARunOfTwoServiceDates(LocalDate firstDate, String endTime, int expectedCount) {
        harness.timeZone = "Europe/Berlin";
        harness.dates = new DateRange(firstDate, firstDate.plusDays(1));
        harness.serviceDates = harness.dates;
        harness.frequencyRows = "t,0:00:00,%s,3600,1".formatted(endTime);
        load(TRIP);

        assertThat(harness.listDepartures())
                .extracting(summary -> harness.getDefinition(summary.id()).stops())
                .doesNotHaveDuplicates()
                .hasSize(expectedCount);
        assertThat(load(TRIP).unchangedCount()).isEqualTo(expectedCount);
    }

    @Test
    void createsOneDepartureIfTheTwoServiceDatesAreImportedSeparately() {
        harness.frequencyRows = "t,0:00:00,25:00:00,3600,1";
        load(TRIP);
        harness.dates = new DateRange(DATE.plusDays(1), DATE.plusDays(1));
        load(TRIP);

        assertThat(harness.listDepartures())
                .extracting(summary -> harness.getDefinition(summary.id()).stops())
                .doesNotHaveDuplicates()
                .hasSize(48);
    }

    @Test
    void refusesRunsOfTwoServiceDatesThatAreSecondsApart() {
        harness.frequencyRows = "t,0:00:00,1:00:00,3600,1\nt,24:00:30,25:00:00,3600,1";
        assertThatThrownBy(() -> load(TRIP)).hasMessageContaining("--train-names");
    }

    @Test
    void refusesIntervalsWhoseStartsAreSecondsApart() {
        harness.frequencyRows = "t,8:00:00,10:00:00,3600,1\nt,9:00:30,12:00:00,3600,1";
        assertThatThrownBy(() -> load(TRIP)).hasMessageContaining("frequencies.txt line 3");
    }

    @Test
    void acceptsIntervalsThatShareAStart() {
        harness.frequencyRows = "t,8:00:00,9:01:00,3600,1\nt,9:00:00,9:02:00,60,1";
        load(TRIP);
        assertOnSale("26-0800 AB 08:00", "26-0900 AB 09:00", "26-0901 AB 09:01");
    }
}
