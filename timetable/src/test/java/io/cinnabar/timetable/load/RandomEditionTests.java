package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.RandomEditions.PhysicalTrain;
import io.cinnabar.timetable.match.Question;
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
import java.util.stream.Stream;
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
    private final Map<DepartureId, Leg> firstLegsOfDepartures = new HashMap<>();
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
            // No answer is needed again.
            harness.trainNames = harness.trainNames.replaceAll(".*,q\\p{XDigit}{16}", "");
            assertRepeatSendsNothing(CLOSE_WITHDRAWN, trips);
            sellSeats(random);
        }
        assertThat(soldSeats).isNotEmpty();
    }

    /** An answer can raise a question about another train, but never the same one again. */
    private void importAndResolve(String[] trips) {
        Set<String> rows = new LinkedHashSet<>(listMergingRows());
        while (true) {
            harness.setDecisions(rows.toArray(String[]::new));
            int rowCount = rows.size();
            TimetableLoader loader;
            try {
                loader = harness.importTrips(CLOSE_WITHDRAWN, trips);
            } catch (InputException e) {
                TRIP_ID.matcher(e.getMessage())
                        .results()
                        .forEach(result -> rows.addAll(listNamingRows(editions.trainsByTripId.get(result.group(1)))));
                assertThat(rows).as("new answers to %s", e.getMessage()).hasSizeGreaterThan(rowCount);
                continue;
            }
            if (loader.canLoad()) {
                return;
            }
            loader.getReport()
                    .questions()
                    .forEach(question ->
                            rows.addAll(chooseAnswer(question).lines().toList()));
            assertThat(rows).as("new answers to %s", loader.getReport()).hasSizeGreaterThan(rowCount);
        }
    }

    /** An import does not join consecutive trips, so the operator gives them the name of the train's departure. */
    private List<String> listMergingRows() {
        return editions.trains.stream()
                .filter(train -> train.isSplit)
                .flatMap(train -> listNamingRows(train).stream())
                .toList();
    }

    private List<String> listNamingRows(PhysicalTrain train) {
        List<String> rows = new ArrayList<>();
        editions.trainsByTripId.forEach((tripId, other) -> {
            for (int day = -2; other == train && day <= DAY_COUNT; day++) {
                rows.add(formatNamingRow(tripId, train, day));
            }
        });
        return rows;
    }

    private String chooseAnswer(Question question) {
        DepartureId id = new DepartureId(question.train(), question.date());
        Leg leg = firstLegsOfDepartures.get(id);
        return question.answers().stream()
                .filter(row -> {
                    String[] cells = row.split(",", -1);
                    return editions.trainsByTripId.get(cells[0]) == leg.train()
                            && cells[2].equals(
                                    getServiceDate(leg.train(), leg.day()).toString());
                })
                .findFirst()
                .orElseGet(() -> {
                    if (leg.train().isRunning) {
                        // A row without a question_id names a train that is not printed.
                        return editions.trainsByTripId.entrySet().stream()
                                .filter(entry -> entry.getValue() == leg.train())
                                .map(entry -> formatNamingRow(entry.getKey(), leg.train(), leg.day()))
                                .collect(Collectors.joining("\n"));
                    }
                    return question.answers().stream()
                            .filter(row -> row.startsWith(","))
                            .findFirst()
                            .orElseThrow();
                });
    }

    private String formatNamingRow(String tripId, PhysicalTrain train, int day) {
        String name = Stream.of(firstLegsOfBookedDepartures, firstLegsOfDepartures)
                .flatMap(legs -> legs.entrySet().stream())
                .filter(entry ->
                        entry.getValue().train() == train && entry.getValue().day() == day)
                .map(entry -> entry.getKey().toString())
                .findFirst()
                .orElse("train%d-day%d".formatted(train.index, day));
        return "%s,%s,%s".formatted(tripId, name, getServiceDate(train, day));
    }

    private void checkDeparturesOnSale() {
        List<Leg> legsOnSale = new ArrayList<>();
        firstLegsOfDepartures.keySet().retainAll(firstLegsOfBookedDepartures.keySet());
        for (DepartureSummary summary : harness.listDepartures()) {
            if (summary.salesOpen()) {
                List<Leg> legs = listLegs(summary.id());
                Leg booked = firstLegsOfBookedDepartures.getOrDefault(summary.id(), legs.getFirst());
                assertThat(legs).as("legs of booked departure %s", summary.id()).contains(booked);
                legsOnSale.addAll(legs);
                firstLegsOfDepartures.put(summary.id(), legs.getFirst());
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
