package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.protocol.inventory.Coach;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** The cache of definitions holds as many departures as fit in its bytes. */
class DefinitionCacheTests extends NamedInventoryTestBase {
    private static final int DEPARTURE_COUNT = 100;

    /** Holds about 20 compositions of 256 seats. */
    private final NamedInventory inventory = new NamedInventory(this, 300_000);

    @Test
    void aSharedCompositionCountsOnce() {
        assertThat(countMisses(index -> createCoach("A", "first", 256))).isZero();
    }

    @Test
    void distinctCompositionsAreEvicted() {
        assertThat(countMisses(index -> createCoach("A" + index, "first", 256))).isBetween(80, DEPARTURE_COUNT);
    }

    /** Reads each departure twice, and returns how many definitions the second pass had to read. */
    private int countMisses(IntFunction<Coach> coachFactory) {
        for (int index = 0; index < DEPARTURE_COUNT; index++) {
            load("T" + index, "Bern", List.of(coachFactory.apply(index)));
        }
        for (int pass = 0; pass < 2; pass++) {
            definitionReadCount = 0;
            for (int index = 0; index < DEPARTURE_COUNT; index++) {
                NamedRange range = new NamedRange("T" + index, DATE, null, null);
                assertThat(inventory
                                .getSeatMap(range)
                                .join()
                                .requireValue()
                                .coaches()
                                .getFirst()
                                .coach())
                        .isEqualTo(coachFactory.apply(index).label());
            }
        }
        return definitionReadCount;
    }
}
