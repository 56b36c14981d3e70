package io.cinnabar.benchmark.workload;

import static java.util.Objects.requireNonNull;

import io.cinnabar.client.named.TripQuery;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** Draws searches for direct trains, and checks the trains of each answer against the timetable. Thread-safe. */
public final class TripSearches {
    private static final int PAGE_LIMIT = 20;
    private static final int LEG_MINUTES = 15;

    private record Boarding(long timeMillis, DepartureDefinition departure, int stopIndex) {}

    private final Workload workload;
    private final Duration interval;
    private final Map<DepartureId, DepartureDefinition> definitions = new HashMap<>();
    private final Map<String, List<Boarding>> boardingsByStation = new HashMap<>();
    private final LongAdder searchCount = new LongAdder();
    private final LongAdder tripCount = new LongAdder();

    /** The workload's timetable must come from {@link #addStopTimes}. Each search covers {@code interval}. */
    public TripSearches(Workload workload, Duration interval) {
        this.workload = workload;
        this.interval = interval;
        for (DepartureDefinition departure : workload.getDepartures()) {
            definitions.put(departure.id(), departure);
            for (int index = 0; index < departure.stops().size(); index++) {
                Stop stop = departure.stops().get(index);
                boardingsByStation
                        .computeIfAbsent(stop.code(), _ -> new ArrayList<>())
                        .add(new Boarding(requireNonNull(stop.departureTime()).toEpochMilli(), departure, index));
            }
        }
        Comparator<Boarding> order = Comparator.comparingLong(Boarding::timeMillis)
                .thenComparingLong(boarding -> boarding.departure.id().getSegmentKey());
        boardingsByStation.values().forEach(boardings -> boardings.sort(order));
    }

    /** Returns {@code timetable} with times: each train starts at a random minute of the day, the same on each date. */
    public static List<DepartureDefinition> addStopTimes(List<DepartureDefinition> timetable) {
        List<DepartureDefinition> departures = new ArrayList<>();
        for (DepartureDefinition departure : timetable) {
            int startMinute = new SplittableRandom(departure.id().getTrain().hashCode()).nextInt(24 * 60);
            Instant midnight = departure.id().getServiceDate().atStartOfDay().toInstant(ZoneOffset.UTC);
            List<Stop> stops = new ArrayList<>();
            for (Stop stop : departure.stops()) {
                Instant time = midnight.plus(Duration.ofMinutes(startMinute + (long) LEG_MINUTES * stops.size()));
                stops.add(new Stop(stop.code(), stop.name(), time, time, true, true));
            }
            departures.add(new DepartureDefinition(departure.id(), stops, departure.coaches()));
        }
        return departures;
    }

    /** Returns a search around the time of a journey that is drawn like those of the sales. */
    public TripQuery drawQuery(SplittableRandom random, long nowNanos) {
        LegRange range =
                workload.drawAvailabilityQuery(random, nowNanos).ranges().getFirst();
        List<Stop> stops = requireNonNull(definitions.get(range.departure())).stops();
        Stop from = stops.get(range.fromStop());
        Instant start = requireNonNull(from.departureTime()).minusSeconds(random.nextLong(interval.toSeconds()));
        return new TripQuery(
                from.code(), stops.get(range.toStop()).code(), start, start.plus(interval), PAGE_LIMIT, null);
    }

    /** Records a violation unless {@code result} has exactly the first trains of {@code query}, in order. */
    public void checkAnswer(TripQuery query, Result<List<DepartureId>> result) {
        List<DepartureId> expected = listTrains(query);
        if (!result.isAccepted() || !result.getValue().equals(expected)) {
            workload.getViolations().add("query=%s returned %s, expected %s".formatted(query, result, expected));
        }
        searchCount.increment();
        tripCount.add(expected.size());
    }

    public double getMeanTripCount() {
        return (double) tripCount.sum() / Math.max(1, searchCount.sum());
    }

    private List<DepartureId> listTrains(TripQuery query) {
        long startMillis = query.departsAfter().toEpochMilli();
        long endMillis = query.departsBefore().toEpochMilli();
        List<DepartureId> trains = new ArrayList<>();
        for (Boarding boarding : requireNonNull(boardingsByStation.get(query.from()))) {
            if (boarding.timeMillis >= endMillis || trains.size() == query.limit()) {
                break;
            }
            if (boarding.timeMillis >= startMillis
                    && boarding.departure.findStop(query.to(), boarding.stopIndex) >= 0) {
                trains.add(boarding.departure.id());
            }
        }
        return trains;
    }
}
