package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Seat;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement examines the properties of a seat once, however many bookings the seat has. */
class ReplacementCostTests extends InventoryTestBase {
    private static final int SEAT_COUNT = 64;
    private static final int LEG_COUNT = 100;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void propertiesAddLittleToTheReplacementOfASoldOutTrain(boolean changesCoach) {
        long plainBytes = measureReplacementBytes("plain", 0, changesCoach);

        long propertyBytes = measureReplacementBytes("properties", 8, changesCoach);

        assertThat(propertyBytes - plainBytes).isLessThan(100L * SEAT_COUNT * LEG_COUNT);
    }

    private long measureReplacementBytes(String train, int propertyCount, boolean changesCoach) {
        DepartureId id = createDepartureId(train);
        load(new DepartureDefinition(id, createStops(LEG_COUNT + 1), List.of(createCoach(SEAT_COUNT, propertyCount))));
        Seat[] seats = IntStream.range(0, SEAT_COUNT)
                .mapToObj(index -> new Seat(0, index))
                .toArray(Seat[]::new);
        for (int leg = 0; leg < LEG_COUNT; leg++) {
            buy(requestSeats(id, leg, leg + 1, seats));
        }
        DepartureDefinition extended = new DepartureDefinition(
                id,
                createStops(LEG_COUNT + 2),
                List.of(createCoach(changesCoach ? SEAT_COUNT + 1 : SEAT_COUNT, propertyCount)));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        load(extended);
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static Coach createCoach(int seatCount, int propertyCount) {
        List<String> labels = Coach.createNumbered("1", "second", seatCount).seatLabels();
        Map<String, List<String>> properties = IntStream.range(0, propertyCount)
                .mapToObj(index -> "P" + index)
                .collect(Collectors.toMap(Function.identity(), _ -> labels));
        return new Coach("1", "second", Coach.Kind.SEATS, labels, properties, null);
    }
}
