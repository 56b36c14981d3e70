package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.RandomEditions.PhysicalTrain;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Over random editions and sales, no physical seat is sold twice, and exactly the trains of the last edition are on
 * sale. The test knows the physical trains, and answers the import's questions as an operator would.
 */
class RandomEditionTests extends ImportTestBase {
    private static final int EDITION_COUNT = 10;
    private static final int DAY_COUNT = 3;
    private static final int DAY_MINUTES = 24 * 60;
    private static final Pattern TRIP_ID = Pattern.compile("trip_id='([^']+)'");

    /** A leg of a physical train on the day on which its slot is {@code day} days after the first date. */
    private record Leg(PhysicalTrain train, int day, int index) {}

    private record SoldSeat(Leg leg, int seatIndex) {}

    private final Set<SoldSeat> soldSeats = new HashSet<>();
    private final Map<DepartureId, Leg> firstLegsOfBookedDepartures = new HashMap<>();
    private RandomEditions editions;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("cinnabar.editionSeeds", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sellsEachSeatOfTheLastEditionOnce(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        editions = new RandomEditions(random);
        harness.dates = new DateRange(DATE, DATE.plusDays(DAY_COUNT - 1));
        for (int edition = 0; edition < EDITION_COUNT; edition++) {
            String[] trips = editions.createEdition();
            importAndResolve(trips);
            checkDeparturesOnSale();
            // Only the rows that tell two trips of one number apart are needed again.
            String rows = harness.trainNames;
            harness.setDecisions();
            if (catchThrowable(() -> harness.readTimetable(trips)) instanceof InputException) {
                harness.trainNames = rows;
            }
            TimetableLoader.Report repeat =
                    harness.compare(CLOSE_WITHDRAWN, trips).getReport();
            assertThat(repeat.createdCount() + repeat.changedCount() + repeat.countUnresolved())
                    .as("effects of a repeated import: %s", repeat)
                    .isZero();
            sellSeats(random);
        }
        assertThat(soldSeats).isNotEmpty();
    }

    /** An answer can raise a question about another train, but never the same one again. */
    private void importAndResolve(String[] trips) {
        Set<String> rows = new LinkedHashSet<>();
        while (true) {
            harness.setDecisions(rows.toArray(String[]::new));
            int rowCount = rows.size();
            String message;
            try {
                TimetableLoader loader = harness.importTrips(CLOSE_WITHDRAWN, trips);
                if (loader.canLoad()) {
                    return;
                }
                message = describe(loader.getReport(), Difference.Kind.AMBIGUOUS);
                loader.getReport().differences().stream()
                        .filter(difference -> difference.kind() == Difference.Kind.AMBIGUOUS
                                || difference.kind() == Difference.Kind.CONFLICT)
                        .forEach(difference ->
                                decideDeparture(new DepartureId(difference.train(), difference.date()), rows));
            } catch (InputException e) {
                message = e.getMessage();
            }
            TRIP_ID.matcher(message)
                    .results()
                    .forEach(result -> nameTrain(editions.trainsByTripId.get(result.group(1)), rows));
            // A printed row for a new train is true if it has the name that the physical train has got.
            listRows(message).stream()
                    .filter(row -> row.endsWith(",new,") && rows.contains(row.replace(",new,", ",,")))
                    .forEach(rows::add);
            assertThat(rows).as("new answers to %s", message).hasSizeGreaterThan(rowCount);
        }
    }

    private void decideDeparture(DepartureId id, Set<String> rows) {
        Leg leg = firstLegsOfBookedDepartures.get(id);
        if (leg != null && leg.train().isRunning) {
            nameTrain(leg.train(), rows);
        } else if (leg != null) {
            rows.add(",%s,%s,cancelled,".formatted(id.getTrain(), id.getServiceDate()));
        }
    }

    private void nameTrain(PhysicalTrain train, Set<String> rows) {
        editions.trainsByTripId.forEach((tripId, other) -> {
            for (int day = -2; other == train && day <= DAY_COUNT; day++) {
                rows.add("%s,%s,%s,,".formatted(tripId, chooseName(train, day), getServiceDate(train, day)));
            }
        });
    }

    private String chooseName(PhysicalTrain train, int day) {
        return firstLegsOfBookedDepartures.entrySet().stream()
                .filter(entry ->
                        entry.getValue().train() == train && entry.getValue().day() == day)
                .map(entry -> entry.getKey().getTrain())
                .min(String::compareTo)
                .orElse("train%d-day%d".formatted(train.index, day));
    }

    private void checkDeparturesOnSale() {
        List<Leg> legsOnSale = new ArrayList<>();
        for (DepartureSummary summary : harness.listDepartures()) {
            if (summary.salesOpen()) {
                List<Leg> legs = listLegs(summary.id());
                Leg booked = firstLegsOfBookedDepartures.getOrDefault(summary.id(), legs.getFirst());
                assertThat(legs).as("legs of booked departure %s", summary.id()).contains(booked);
                legsOnSale.addAll(legs);
            }
        }
        assertThat(legsOnSale).doesNotHaveDuplicates().allMatch(leg -> leg.train().isRunning);
        for (PhysicalTrain train : editions.trains) {
            for (int day = -1; train.isRunning && day < DAY_COUNT; day++) {
                for (int index = 0; index < train.route.length() - 1; index++) {
                    if (harness.dates.contains(getServiceDate(train, day))) {
                        assertThat(legsOnSale).contains(new Leg(train, day, index));
                    }
                }
            }
        }
    }

    private void sellSeats(Random random) {
        for (DepartureSummary summary : harness.listDepartures()) {
            if (!summary.salesOpen() || random.nextInt(3) > 0) {
                continue;
            }
            List<Leg> legs = listLegs(summary.id());
            int from = random.nextInt(legs.size());
            int to = random.nextInt(from, legs.size()) + 1;
            int seatIndex = random.nextInt(2);
            List<Stop> stops = harness.getDefinition(summary.id()).stops();
            List<SoldSeat> seats = legs.subList(from, to).stream()
                    .map(leg -> new SoldSeat(leg, seatIndex))
                    .toList();
            boolean isFree = seats.stream().noneMatch(soldSeats::contains);
            assertThat(harness.buy(
                            summary.id(), stops.get(from).code(), stops.get(to).code(), seatIndex))
                    .as("sale of seat index %d on %s", seatIndex, summary.id())
                    .isEqualTo(isFree);
            if (isFree) {
                soldSeats.addAll(seats);
                firstLegsOfBookedDepartures.putIfAbsent(summary.id(), legs.get(from));
            }
        }
    }

    /** Identifies the physical train of a departure by its direction and its slot, not by its name. */
    private List<Leg> listLegs(DepartureId id) {
        List<Stop> stops = harness.getDefinition(id).stops();
        String route = stops.stream().map(Stop::code).collect(Collectors.joining());
        long minute = Duration.between(
                        DATE.atStartOfDay().toInstant(ZoneOffset.UTC),
                        stops.getFirst().departureTime())
                .toMinutes();
        for (PhysicalTrain train : editions.trains) {
            int firstIndex = train.route.indexOf(route);
            long offset = minute - (long) firstIndex * RandomEditions.LEG_MINUTES - train.startMinute;
            if (firstIndex >= 0 && offset % DAY_MINUTES == 0) {
                return IntStream.range(firstIndex, firstIndex + stops.size() - 1)
                        .mapToObj(index -> new Leg(train, (int) (offset / DAY_MINUTES), index))
                        .toList();
            }
        }
        throw new AssertionError("departure=%s is on sale with stops %s of no train".formatted(id, stops));
    }

    private static LocalDate getServiceDate(PhysicalTrain train, int day) {
        return DATE.plusDays(day + (train.usesNextServiceDate ? train.startMinute / DAY_MINUTES : 0));
    }
}
