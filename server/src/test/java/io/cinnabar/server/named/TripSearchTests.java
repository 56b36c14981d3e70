package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedAvailability;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedStation;
import io.cinnabar.client.named.NamedStop;
import io.cinnabar.client.named.NamedTrip;
import io.cinnabar.client.named.TripQuery;
import io.cinnabar.client.named.TripSearch;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.TimetableRevisions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class TripSearchTests extends NamedInventoryTestBase {
    private static final Instant START = Instant.parse("2090-03-01T00:00:00Z");
    private static final TripQuery DAY = new TripQuery("S0", "S1", START, START.plus(Duration.ofDays(1)));

    private final TripSearch search = new TripSearch(this).withExecutor(Runnable::run);
    private final Map<DepartureId, DepartureDefinition> definitions = new HashMap<>();
    private Consumer<Operation<?>> readListener = _ -> {};

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        if (!operation.isCommand()) {
            readListener.accept(operation);
        }
        return super.submit(operation, requestId);
    }

    @Test
    void pagesEqualANaiveSearchWhileTheTimetableChanges() {
        Random random = new Random(1);
        int tripCount = 0;
        for (int step = 0; step < 2500; step++) {
            DepartureId id = new DepartureId("T" + random.nextInt(500), DATE.plusDays(random.nextInt(3)));
            if (definitions.containsKey(id) && random.nextInt(4) == 0) {
                operate(new Command.SetSalesOpen(id, false));
                operate(new Command.RetireDeparture(id));
                definitions.remove(id);
            } else {
                loadStops(id, drawStops(random));
                operate(new Command.SetDelay(id, random.nextInt(2) * 300));
            }
            if (step > 50 && random.nextInt(8) == 0) {
                Instant start = START.plus(Duration.ofHours(random.nextInt(72)));
                TripQuery query = new TripQuery(
                        "S" + random.nextInt(5),
                        "S" + random.nextInt(5),
                        start,
                        start.plus(Duration.ofHours(random.nextInt(1, 9))),
                        random.nextInt(1, 65),
                        null);
                List<String> expected = searchNaively(query);
                assertThat(readAllPages(search, query)).isEqualTo(expected);
                if (!expected.isEmpty() && step % 10 == 0) {
                    assertThat(readAllPages(
                                    TripSearch.createForInterval(this, query).withExecutor(Runnable::run), query))
                            .isEqualTo(expected);
                }
                tripCount += expected.size();
            }
        }
        assertThat(tripCount).isGreaterThan(1000);
    }

    @Test
    void tripShowsItsAvailabilityDelayAndCancellationButAWithdrawnOneIsOmitted() {
        DepartureId id = loadTrain("1", 8);
        buy(createRangeLine("1", "S0", "S1"));
        operate(new Command.SetDelay(id, 5));
        operate(new Command.SetCancelled(id, true));

        assertThat(findTrips(DAY))
                .containsExactly(new NamedTrip(
                        "1",
                        DATE,
                        new NamedStop("S0", "Gare 0", START.plus(Duration.ofHours(8))),
                        new NamedStop("S1", "Gare 1", START.plus(Duration.ofHours(9))),
                        "S0",
                        "S1",
                        5,
                        true,
                        false,
                        List.of(
                                new NamedAvailability.ClassCount("first", 8, 8),
                                new NamedAvailability.ClassCount("second", 11, 12)),
                        null));

        operate(new Command.WithdrawDeparture(
                id,
                submit(new Query.GetSummaries(List.of(id)), null)
                        .join()
                        .getValue()
                        .getFirst()
                        .state()));
        assertThat(findTrips(DAY)).isEmpty();
    }

    @Test
    void departureThatIsReplacedDuringASearchIsFoundWithItsNewTime() {
        for (Class<?> interruptedRead : List.of(DefinitionLookup.class, Query.GetTripStates.class)) {
            loadTrain("1", 8);
            readListener = read -> {
                if (interruptedRead.isInstance(read)) {
                    readListener = _ -> {};
                    loadTrain("1", 10);
                }
            };
            assertThat(new TripSearch(this)
                            .withExecutor(Runnable::run)
                            .searchTrips(DAY)
                            .join()
                            .requireValue()
                            .trips())
                    .map(trip -> trip.from().time())
                    .containsExactly(START.plus(Duration.ofHours(10)));
        }
    }

    @Test
    void searchDoesNotShareACheckThatStartedBeforeIt() {
        loadTrain("1", 8);
        List<CompletableFuture<NamedResult<NamedTrip.Page>>> laterSearches = new ArrayList<>();
        readListener = read -> {
            if (read instanceof DefinitionLookup) {
                readListener = _ -> {};
                loadTrain("2", 7);
                laterSearches.add(search.searchTrips(DAY));
            }
        };
        findTrips(DAY);

        assertThat(laterSearches.getFirst().join().requireValue().trips())
                .map(NamedTrip::train)
                .containsExactly("2", "1");
    }

    @Test
    void salesAndDelaysDoNotCauseAReadOfTheTimetable() {
        DepartureId id = loadTrain("1", 8);
        findTrips(DAY);
        buy(createRangeLine("1", "S0", "S1"));
        operate(new Command.SetDelay(id, 5));
        readListener = read -> assertThat(read).isInstanceOfAny(TimetableRevisions.class, Query.GetTripStates.class);

        assertThat(findTrips(DAY)).hasSize(1);
    }

    @Test
    void stationsResolveByNameAndHaveTheirTimeZones() {
        loadTrain("1", 8);
        search.setTimeZones(Map.of("S0", "Europe/Paris", "S1", "Europe/Zurich"))
                .join()
                .requireValue();
        search.setTimeZones(Map.of("S1", "")).join().requireValue();

        assertThat(search.listStations().join())
                .containsExactly(
                        new NamedStation("S0", "Gare 0", "Europe/Paris"), new NamedStation("S1", "Gare 1", null));
        assertThatThrownBy(() -> search.setTimeZones(Map.of("S0", "Paris"))).hasMessageContaining("timeZone=Paris");
        TripQuery byName = new TripQuery("gâre 0", "s1", DAY.departsAfter(), DAY.departsBefore());
        assertThat(findTrips(byName)).hasSize(1);
        loadStops(new DepartureId("2", DATE), List.of(new Stop("X", "GARE 0"), new Stop("S1", "Gare 1")));
        assertThat(search.searchTrips(byName).join().rejection().message()).contains("ambiguous", "[S0, X]");
    }

    @Test
    void eachCallAtARepeatedStationHasATrip() {
        loadStops(
                new DepartureId("1", DATE),
                List.of(
                        createStop(0, 8, true),
                        createStop(0, 10, true),
                        createStop(1, 11, true),
                        createStop(1, 13, true)));

        assertThat(findTrips(DAY))
                .map(trip -> trip.fromCall() + " " + trip.toCall())
                .containsExactly("S0#1 S1#1", "S0#2 S1#1", "S0#2 S1#2");
        assertThat(readAllPages(search, new TripQuery("S0", "S1", DAY.departsAfter(), DAY.departsBefore(), 1, null)))
                .hasSize(3);
    }

    @Test
    void nameDoesNotFindAnotherStationWithItsCode() {
        loadStops(new DepartureId("north", DATE), List.of(new Stop("1", "Antwerp"), new Stop("2", "Ghent")));
        loadStops(new DepartureId("south", DATE), List.of(new Stop("1", "Namur"), new Stop("2", "Arlon")));
        loadStops(new DepartureId("unnamed", DATE.plusDays(1)), List.of(new Stop("1", "1"), new Stop("2", "2")));

        assertThat(findTrips(createWeekQuery("Antwerp", "ghent")))
                .map(NamedTrip::train)
                .containsExactly("north", "unnamed");
        assertThat(search.listStations().join())
                .map(NamedStation::name)
                .containsExactly("Antwerp", "Namur", "Arlon", "Ghent");
    }

    @Test
    void nameFindsARenumberedStationUnlessBothCodesHaveTripsOnOneDate() {
        loadStops(new DepartureId("old", DATE), List.of(new Stop("1", "Antwerp"), new Stop("2", "Ghent")));
        List<Stop> renumbered = List.of(new Stop("801", "Antwerp"), new Stop("802", "Ghent"));
        loadStops(new DepartureId("new", DATE.plusDays(1)), renumbered);
        TripQuery query = createWeekQuery("Antwerp", "ghent");

        assertThat(findTrips(query)).map(NamedTrip::train).containsExactly("old", "new");
        loadStops(new DepartureId("namesake", DATE), renumbered);
        assertThat(search.searchTrips(query).join().rejection().message()).contains("ambiguous", "[1, 801]");
    }

    private static TripQuery createWeekQuery(String from, String to) {
        return new TripQuery(from, to, START, START.plus(Duration.ofDays(7)));
    }

    @Test
    void timetableBeyondTheMemoryLimitIsRefused() {
        loadTrain("1", 8);

        assertThatThrownBy(() -> new TripSearch(this, 100)
                        .withExecutor(Runnable::run)
                        .searchTrips(DAY)
                        .join())
                .cause()
                .isInstanceOf(RejectedExecutionException.class)
                .hasMessageContaining("maxBytes=100");
    }

    private List<NamedTrip> findTrips(TripQuery query) {
        return search.searchTrips(query).join().requireValue().trips();
    }

    private DepartureId loadTrain(String train, int hour) {
        DepartureId id = new DepartureId(train, DATE);
        loadStops(id, List.of(createStop(0, hour, true), createStop(1, hour + 1, true)));
        return id;
    }

    private void loadStops(DepartureId id, List<Stop> stops) {
        definitions.put(id, new DepartureDefinition(id, stops, COACHES));
        operate(new Command.LoadDeparture(definitions.get(id)));
    }

    private static Stop createStop(int number, int hour, boolean isServed) {
        Instant time = START.plus(Duration.ofHours(hour));
        return new Stop("S" + number, "Gare " + number, time, time, isServed, isServed);
    }

    private static List<Stop> drawStops(Random random) {
        List<Stop> stops = new ArrayList<>();
        int hour = random.nextInt(72);
        for (int count = random.nextInt(2, 6); count > 0; count--, hour += random.nextInt(4)) {
            stops.add(createStop(random.nextInt(5), hour, random.nextInt(10) > 0));
        }
        return stops;
    }

    private static List<String> readAllPages(TripSearch search, TripQuery firstQuery) {
        List<NamedTrip> trips = new ArrayList<>();
        for (TripQuery query = firstQuery; query != null; ) {
            NamedTrip.Page page = search.searchTrips(query).join().requireValue();
            trips.addAll(page.trips());
            query = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
        }
        assertThat(trips).map(trip -> trip.from().time()).isSorted();
        return trips.stream()
                .map(trip -> "%s@%s %s %s"
                        .formatted(
                                trip.train(),
                                trip.date(),
                                trip.from().time(),
                                trip.to().time()))
                .sorted()
                .toList();
    }

    /** Returns each sellable range between the stations, unless it contains both a later pickup and an earlier drop-off. */
    private List<String> searchNaively(TripQuery query) {
        List<String> trips = new ArrayList<>();
        definitions.forEach((id, definition) -> {
            List<Stop> stops = definition.stops();
            Predicate<Stop> isPickup =
                    stop -> stop.pickupAllowed() && stop.code().equals(query.from());
            Predicate<Stop> isDropOff =
                    stop -> stop.dropOffAllowed() && stop.code().equals(query.to());
            for (int fromStop = 0; fromStop < stops.size(); fromStop++) {
                for (int toStop = fromStop + 1; toStop < stops.size(); toStop++) {
                    Instant boardingTime = stops.get(fromStop).departureTime();
                    List<Stop> innerStops = stops.subList(fromStop + 1, toStop);
                    if (isPickup.test(stops.get(fromStop))
                            && isDropOff.test(stops.get(toStop))
                            && (innerStops.stream().noneMatch(isPickup)
                                    || innerStops.stream().noneMatch(isDropOff))
                            && !boardingTime.isBefore(query.departsAfter())
                            && boardingTime.isBefore(query.departsBefore())) {
                        trips.add("%s %s %s"
                                .formatted(id, boardingTime, stops.get(toStop).arrivalTime()));
                    }
                }
            }
        });
        return trips.stream().sorted().toList();
    }
}
