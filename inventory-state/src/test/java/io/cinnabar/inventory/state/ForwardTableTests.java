package io.cinnabar.inventory.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Limits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForwardTableTests extends StoredDepartureTestBase {
    private final BookingDraft booking = new BookingDraft();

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
