package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.load.RandomListings.Leg;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Over irregular editions that are imported in rolling windows, no leg of a physical train is on sale twice, and no seat
 * that was sold or blocked is sold. The operator answers no question, so an import may load nothing.
 */
class RandomListingTests extends ImportTestBase {
    private static final int EDITION_COUNT = 12;

    /** The legs on which the seat with index 0 is sold or blocked. */
    private final Set<Leg> takenLegs = new HashSet<>();

    private final List<String> history = new ArrayList<>();
    private RandomListings listings;

    @ParameterizedTest
    @MethodSource("io.cinnabar.timetable.load.RandomEditionTests#listSeeds")
    void neverOffersASeatTwice(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        listings = new RandomListings(random);
        LocalDate firstDate = DATE;
        for (int edition = 0; edition < EDITION_COUNT; edition++) {
            firstDate = firstDate.plusDays(random.nextInt(-1, 3));
            harness.dates = new DateRange(firstDate, firstDate.plusDays(random.nextInt(2)));
            harness.serviceDates =
                    random.nextBoolean() ? harness.dates : new DateRange(DATE.minusDays(20), DATE.plusDays(40));
            importEdition(new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, random.nextBoolean()));
            checkDeparturesOnSale(random);
        }
        assertThat(takenLegs).isNotEmpty();
    }

    private void importEdition(LoadOptions options) {
        String[] trips = listings.createEdition();
        try {
            if (harness.importTrips(options, trips).canLoad()) {
                history.add(
                        "%n%s of %s, %s: %s".formatted(harness.dates, harness.serviceDates, options, List.of(trips)));
            }
        } catch (InputException e) {
            assertThat(e).hasMessageContaining("each pair may be one train or two");
        }
    }

    private void checkDeparturesOnSale(Random random) {
        Map<Leg, DepartureId> departuresByLeg = new HashMap<>();
        for (DepartureSummary summary : harness.listDepartures()) {
            if (!summary.salesOpen()) {
                continue;
            }
            DepartureId id = summary.id();
            List<Stop> stops = harness.getDefinition(id).stops();
            List<Leg> legs = listings.listLegs(stops);
            for (int index = 0; index < legs.size(); index++) {
                Leg leg = legs.get(index);
                assertThat(departuresByLeg.put(leg, id))
                        .as("other departure with %s of %s after %s", leg, id, history)
                        .isNull();
                String from = stops.get(index).code();
                String to = stops.get(index + 1).code();
                if (takenLegs.contains(leg)) {
                    assertThat(harness.buy(id, from, to, 0))
                            .as("sale of the taken seat on %s of %s after %s", leg, id, history)
                            .isFalse();
                } else if (random.nextInt(25) == 0 && harness.buy(id, from, to, 0)) {
                    history.add("sold %s %s-%s".formatted(id, from, to));
                    takenLegs.add(leg);
                }
            }
            if (random.nextInt(10) == 0) {
                harness.blockSeat(id, 0);
                history.add("blocked " + id);
                takenLegs.addAll(legs);
            }
        }
    }
}
