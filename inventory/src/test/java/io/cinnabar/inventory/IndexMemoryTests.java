package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes count towards the memory limit, so neither a restart nor a reader may enlarge them. */
final class IndexMemoryTests extends InventoryTestBase {
    private static final List<Coach> LARGE_COACHES = IntStream.range(0, 32)
            .mapToObj(index -> Coach.createNumbered("C" + index, "standard", 256))
            .toList();

    /** More than a temporary index may have. */
    private static final int LARGE_BOOKING_COUNT = 5000;

    @ParameterizedTest
    @ValueSource(ints = {300, 700, 1100, 2000, LARGE_BOOKING_COUNT})
    void aRestartBuildsNoLargerIndexes(int bookingCount) {
        sellDeparture(createDepartureId("retired"), bookingCount);
        // Drops its indexes, as a sweep does once timed ids have expired.
        inventory.reloadImages();
        retire(createDepartureId("retired"));
        sellDeparture(createDepartureId("live"), bookingCount);
        sweepResults();
        long indexBytes = getIndexBytes();

        inventory.reloadImages();
        StateMachine stateMachine = InventoryStateMachine.create();
        for (int number = 0; number < Partition.COUNT; number++) {
            inventory.engine.getState().getPartition(number).forEachSegment(stateMachine::buildIndexes);
        }

        assertThat(getIndexBytes()).isLessThanOrEqualTo(indexBytes);
    }

    @Test
    void readsOfRetiredDeparturesKeepOneIndexInAPartitionUntilItsSweep() {
        List<DepartureId> departures = listDeparturesOfOnePartition(6);
        List<BookingReference> references = new ArrayList<>();
        for (DepartureId departure : departures) {
            references.add(sellDeparture(departure, 500));
            retire(departure);
        }
        sweepResults();
        long indexBytes = getIndexBytes();
        var firstResult = inventory.execute(new Query.GetBooking(references.getFirst()));
        long oneIndexBytes = getIndexBytes();

        for (BookingReference reference : references) {
            assertThat(inventory
                            .execute(new Query.GetBooking(reference))
                            .getRejection()
                            .cause())
                    .isEqualTo(firstResult.getRejection().cause());
        }

        assertThat(getIndexBytes()).isEqualTo(oneIndexBytes).isGreaterThan(indexBytes);
        sweepResults();
        assertThat(getIndexBytes()).isEqualTo(indexBytes);
    }

    @Test
    void readsBuildNoIndexOfALargeRetiredDeparture() {
        List<BookingReference> references = new ArrayList<>();
        for (DepartureId departure : listDeparturesOfOnePartition(2)) {
            references.add(sellDeparture(departure, LARGE_BOOKING_COUNT));
            retire(departure);
        }
        sweepResults();
        long indexBytes = getIndexBytes();

        for (BookingReference reference : references) {
            inventory.execute(new Query.GetBooking(reference));

            assertThat(getIndexBytes()).isEqualTo(indexBytes);
        }
    }

    @Test
    void aTemporaryIndexThatBecomesLargeIsKept() {
        List<DepartureId> departures = listDeparturesOfOnePartition(2);
        List<BookingReference> references = new ArrayList<>();
        for (DepartureId departure : departures) {
            references.add(sellDeparture(departure, 500));
            retire(departure);
        }
        sweepResults();
        inventory.execute(new Query.GetBooking(references.getFirst()));
        sellDeparture(departures.getFirst(), LARGE_BOOKING_COUNT);
        retire(departures.getFirst());
        long indexBytes = getIndexBytes();

        inventory.execute(new Query.GetBooking(references.getLast()));

        assertThat(getIndexBytes()).isGreaterThan(indexBytes);
    }

    private List<DepartureId> listDeparturesOfOnePartition(int count) {
        return IntStream.range(0, 10_000)
                .mapToObj(index -> createDepartureId("R" + index))
                .filter(id -> Partition.getNumber(id.getSegmentKey()) == 0)
                .limit(count)
                .toList();
    }

    /** Returns the last booking. */
    private BookingReference sellDeparture(DepartureId departure, int bookingCount) {
        load(new DepartureDefinition(departure, STOPS, LARGE_COACHES));
        BookingReference reference = null;
        for (int count = 0; count < bookingCount; count++) {
            reference = accept(new Command.Buy(createBookingId(), List.of(requestBest(departure, 1)), new byte[0]))
                    .reference();
        }
        return reference;
    }

    private void sweepResults() {
        inventory.now += Duration.ofMinutes(1).toMillis();
        inventory.engine.sweepAll(inventory.now);
    }

    private long getIndexBytes() {
        return inventory.engine.getMemoryUsage().indexBytes();
    }
}
