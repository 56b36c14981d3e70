package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Coach;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which rows of the compositions apply to a departure that keeps the name of an earlier edition. */
class FormerNumberTests extends ImportTestBase {
    private static final String RENUMBERED_TRIP = "day 200 A=8:00 B=9:00";
    private static final String NIGHT_TRIP = "night 100 E=21:00 F=23:00";

    @BeforeEach
    void loadFirstEdition() {
        load("day 100 A=8:00 B=9:00");
        sell("100", "A", "B");
        harness.compositions += "\n100,1,open\n100,2,sleeper";
    }

    @Test
    void ignoresTheRowsOfANumberThatAnotherTrainHasTaken() {
        loadAfterAccepting(DEFAULTS, RENUMBERED_TRIP, NIGHT_TRIP);
        assertThat(listCoachLabels("100")).containsExactly("1");
        assertThat(listCoachLabels("100-2100")).containsExactly("1", "2");
    }

    @Test
    void ignoresThoseRowsIfADecisionGivesTheTrainItsFormerName() {
        harness.setDecisions("day,100,%s,,".formatted(DATE));
        load("day 200 A=9:00 B=10:00", NIGHT_TRIP);
        assertThat(listCoachLabels("100")).containsExactly("1");
        assertThat(listCoachLabels("100-2100")).containsExactly("1", "2");
    }

    @Test
    void usesTheRowsOfAFormerNumberThatNoTrainHas() {
        load(RENUMBERED_TRIP);
        assertThat(listCoachLabels("100")).containsExactly("1", "2");
    }

    private List<String> listCoachLabels(String train) {
        return harness.getDefinition(createId(train)).coaches().stream()
                .map(Coach::label)
                .toList();
    }
}
