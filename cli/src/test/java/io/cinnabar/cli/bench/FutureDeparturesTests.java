package io.cinnabar.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class FutureDeparturesTests {
    private static final List<DepartureDefinition> TIMETABLE =
            List.of(createDeparture("2026-02-09"), createDeparture("2026-02-12"));

    @Test
    void pastTimetableIsPostponedAndAFutureOneIsKept() {
        assertThat(FutureDepartures.postponeAll(TIMETABLE, LocalDate.parse("2027-01-08")))
                .containsExactly(createDeparture("2027-01-10"), createDeparture("2027-01-13"));
        assertThat(FutureDepartures.postponeAll(TIMETABLE, LocalDate.parse("2026-01-01")))
                .isEqualTo(TIMETABLE);
    }

    @Test
    void exampleIsNoTrainThatMayHaveLeft() {
        assertThat(FutureDepartures.findFirst(TIMETABLE, LocalDate.parse("2026-02-09")))
                .contains(TIMETABLE.getLast());
        assertThat(FutureDepartures.findFirst(TIMETABLE, LocalDate.parse("2026-02-12")))
                .isEmpty();
    }

    private static DepartureDefinition createDeparture(String date) {
        return new DepartureDefinition(
                new DepartureId("1", LocalDate.parse(date)),
                List.of(new Stop("A", "", null, Instant.parse(date + "T08:00:00Z"), true, true), new Stop("B", "")),
                List.of(Coach.createNumbered("1", "standard", 4)));
    }
}
