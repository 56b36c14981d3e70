package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.State;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Stop;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** One loaded departure, outside a state machine. */
abstract class StoredDepartureTestBase {
    static final long START_TIME = 1_800_000_000_000L;
    private static final DepartureDefinition DEFINITION = new DepartureDefinition(
            new DepartureId("A", LocalDate.of(2100, 1, 1)),
            List.of(new Stop("A", "A"), new Stop("B", "B")),
            List.of(Coach.createNumbered("1", "standard", 4)));

    private final State state = new State();
    final StoredDeparture departure = new StoredDeparture();

    @BeforeEach
    void loadDeparture() {
        setTime(START_TIME);
        departure.writeDefinition(DEFINITION, new DepartureState(Status.OPEN, DEFINITION.computeHash()));
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    void setTime(long logTime) {
        departure.bind(state.getSegment(DEFINITION.id().getSegmentKey()), logTime, FormatVersion.CURRENT);
    }
}
