package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.load.RandomEditions.PhysicalTrain;
import io.cinnabar.timetable.match.Question;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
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

    private static final AtomicInteger JOIN_COUNT = new AtomicInteger();

    private final Set<SoldSeat> soldSeats = new HashSet<>();
    private final Map<DepartureId, Leg> firstLegsOfBookedDepartures = new HashMap<>();
    private final Map<DepartureId, List<Leg>> legsOfBookedDepartures = new LinkedHashMap<>();
    private LoadOptions options = CLOSE_WITHDRAWN;
    private RandomEditions editions;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("cinnabar.editionSeeds", 40));
    }

    @AfterAll
    static void requireJoinsOfBookedDepartures() {
        assertThat(JOIN_COUNT).hasPositiveValue();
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
            if (updateJoinedDepartures()) {
                // The operator's changes only follow the feed, so a later edition may replace them.
                options = new LoadOptions("", Policy.APPLY_FEED, Policy.APPLY_FEED, false);
            }
            checkDeparturesOnSale();
            // No answer is needed again.
            harness.trainNames = harness.trainNames.replaceAll(".*,q\\p{XDigit}{16}", "");
            assertRepeatSendsNothing(options, trips);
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
                loader = harness.importTrips(options, trips);
            } catch (InputException e) {
                TRIP_ID.matcher(e.getMessage())
                        .results()
                        .forEach(result -> rows.addAll(listNamingRows(result.group(1))));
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

    /** An import does not join consecutive trips, so rows merge those of a booked departure. Other splits stay split. */
    private List<String> listMergingRows() {
        List<String> rows = new ArrayList<>();
        legsOfBookedDepartures.forEach((id, legs) -> {
            Leg leg = legs.getFirst();
            if (leg.train().isSplit && listTripIds(legs).size() > 1) {
                listTripIds(legs).forEach(tripId -> rows.add(formatNamingRow(tripId, leg.day())));
            }
        });
        return rows;
    }

    private List<String> listNamingRows(String tripId) {
        return IntStream.rangeClosed(-2, DAY_COUNT)
                .mapToObj(day -> formatNamingRow(tripId, day))
                .toList();
    }

    private String chooseAnswer(Question question) {
        List<Leg> legs = legsOfBookedDepartures.get(new DepartureId(question.train(), question.date()));
        Leg leg = legs.getFirst();
        List<String> tripIds = listTripIds(legs);
        String date = getServiceDate(leg.train(), leg.day()).toString();
        for (String row : question.answers()) {
            String[] cells = row.split(",", -1);
            if (tripIds.contains(cells[0]) && cells[2].equals(date)) {
                cells[3] = isJoined(leg) ? "ignore" : "";
                return String.join(",", cells);
            }
        }
        // A row without a question_id names a train that is not printed.
        return tripIds.isEmpty() || isJoined(leg)
                ? question.answers().stream()
                        .filter(row -> row.startsWith(","))
                        .findFirst()
                        .orElseThrow()
                : tripIds.stream()
                        .map(tripId -> formatNamingRow(tripId, leg.day()))
                        .collect(Collectors.joining("\n"));
    }

    /** Returns the trips of the current edition that have one of {@code legs}. */
    private List<String> listTripIds(List<Leg> legs) {
        return editions.trainsByTripId.keySet().stream()
                .filter(tripId -> {
                    int[] section = editions.sectionsByTripId.get(tripId);
                    return legs.stream()
                            .anyMatch(leg -> leg.train() == editions.trainsByTripId.get(tripId)
                                    && (!leg.train().isSplit
                                            || (section[0] <= leg.index() && leg.index() < section[1])));
                })
                .toList();
    }

    /** Returns whether the feed has one train where the cluster has two booked departures. */
    private boolean isJoined(Leg leg) {
        return leg.train().isRunning
                && !leg.train().isSplit
                && firstLegsOfBookedDepartures.values().stream()
                                .filter(other -> other.train() == leg.train() && other.day() == leg.day())
                                .count()
                        > 1;
    }

    private String formatNamingRow(String tripId, int day) {
        PhysicalTrain train = editions.trainsByTripId.get(tripId);
        int firstStop = train.isSplit ? editions.sectionsByTripId.get(tripId)[0] : 0;
        String name = legsOfBookedDepartures.entrySet().stream()
                .filter(entry -> entry.getValue().getFirst().day() == day
                        && listTripIds(entry.getValue()).contains(tripId))
                .map(entry -> entry.getKey().toString())
                .findFirst()
                // A name of an earlier edition may belong to another train's departure by now.
                .orElse("e%d-train%d-day%d-stop%d".formatted(editions.editionCount, train.index, day, firstStop));
        return "%s,%s,%s".formatted(tripId, name, getServiceDate(train, day));
    }

    /** Retimes and reopens the departures that {@code ignore} keeps, and returns whether there are any. */
    private boolean updateJoinedDepartures() {
        boolean hasJoin = false;
        for (Map.Entry<DepartureId, List<Leg>> entry : legsOfBookedDepartures.entrySet()) {
            Leg first = entry.getValue().getFirst();
            if (!isJoined(first)) {
                continue;
            }
            hasJoin = true;
            JOIN_COUNT.incrementAndGet();
            DepartureDefinition definition = harness.getDefinition(entry.getKey());
            assertThat(definition.stops())
                    .as("stops of joined departure %s", entry.getKey())
                    .hasSize(entry.getValue().size() + 1);
            List<Stop> stops = new ArrayList<>();
            for (Stop stop : definition.stops()) {
                Instant time = DATE.plusDays(first.day())
                        .atStartOfDay()
                        .plusMinutes(first.train().startMinute
                                + (long) (first.index() + stops.size()) * RandomEditions.LEG_MINUTES)
                        .toInstant(ZoneOffset.UTC);
                stops.add(new Stop(stop.code(), stop.name(), time, time, stop.pickupAllowed(), stop.dropOffAllowed()));
            }
            harness.execute(new Command.LoadDeparture(
                            new DepartureDefinition(entry.getKey(), stops, definition.coaches())))
                    .getValue();
            if (harness.dates.contains(getServiceDate(first.train(), first.day()))) {
                harness.execute(new Command.SetSalesOpen(entry.getKey(), true)).getValue();
            }
        }
        return hasJoin;
    }

    private void checkDeparturesOnSale() {
        List<Leg> legsOnSale = new ArrayList<>();
        for (DepartureSummary summary : harness.listDepartures()) {
            if (summary.salesOpen()) {
                List<Leg> legs = listLegs(summary.id());
                Leg booked = firstLegsOfBookedDepartures.getOrDefault(summary.id(), legs.getFirst());
                assertThat(legs).as("legs of booked departure %s", summary.id()).contains(booked);
                legsOnSale.addAll(legs);
                legsOfBookedDepartures.replace(summary.id(), legs);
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
                legsOfBookedDepartures.put(summary.id(), legs);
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
