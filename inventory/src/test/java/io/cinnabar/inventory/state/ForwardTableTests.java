package io.cinnabar.inventory.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.State;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForwardTableTests {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final DepartureDefinition DEFINITION = new DepartureDefinition(
            new DepartureId("A", LocalDate.of(2100, 1, 1)),
            List.of(new Stop("A", "A"), new Stop("B", "B")),
            List.of(Coach.createNumbered("1", "standard", 4)));

    private final State state = new State();
    private final StoredDeparture departure = new StoredDeparture();
    private final BookingDraft booking = new BookingDraft();

    @BeforeEach
    void loadDeparture() {
        setTime(START_TIME);
        departure.writeDefinition(DEFINITION, new DepartureState(Status.OPEN, DEFINITION.computeHash()));
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void fullTableEvictsOneForwardForEachNewOne() {
        // A forward with eight departures takes five slots.
        int capacity = Math.ceilDiv(Limits.MAX_FORWARD_BYTES, 5 * SlotPool.SLOT_BYTES);
        IntStream.range(0, capacity).forEach(this::writeForward);
        assertThat(departure.forwards.hasEvicted()).isFalse();
        int slotCount = departure.forwards.getSlotCount();

        IntStream.range(capacity, capacity + 1000).forEach(this::writeForward);

        assertThat(departure.forwards.hasEvicted()).isTrue();
        assertThat(departure.forwards.getSlotCount()).isEqualTo(slotCount);
        assertThat(IntStream.range(0, capacity + 1000).filter(id -> !hasForward(id)))
                .containsExactlyElementsOf(IntStream.range(0, 1000).boxed().toList());
        assertThat(IntStream.range(0, 1000).map(id -> departure.usedIds.findOtherKeyCount(0, id)))
                .doesNotContain(UsedIds.NOT_FOUND);
    }

    @Test
    void forwardsEndAfterTheirRetentionAndFreeTheirSpace() {
        int emptyBytes = departure.image.getUsedBytes();
        writeForward(1);
        setTime(START_TIME + 1000);
        writeForward(2);

        setTime(START_TIME + Limits.FORWARD_RETENTION_MILLIS);
        assertThat(List.of(1, 2)).map(this::hasForward).containsExactly(false, true);
        departure.forwards.sweep();
        assertThat(List.of(1, 2)).map(this::hasForward).containsExactly(false, true);

        setTime(departure.logTime + Duration.ofDays(1).toMillis());
        departure.forwards.sweep();
        assertThat(departure.image.getUsedBytes()).isEqualTo(emptyBytes);
    }

    private void setTime(long logTime) {
        departure.bind(state.getSegment(DEFINITION.id().getSegmentKey()), logTime, FormatVersion.CURRENT);
    }

    private void writeForward(int id) {
        booking.reset(0, id);
        for (int key = 0; key < Limits.MAX_DEPARTURES_PER_BOOKING; key++) {
            booking.addReferenceKey(key, 1);
        }
        departure.forwards.write(booking, true);
    }

    private boolean hasForward(int id) {
        booking.reset(0, id);
        return departure.forwards.find(booking) != ForwardTable.NOT_FOUND;
    }
}
