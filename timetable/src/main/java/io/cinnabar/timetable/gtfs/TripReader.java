package io.cinnabar.timetable.gtfs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.Location;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Call;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the trips that have an imported route type and run on the given dates, with their calls and repetitions. */
final class TripReader {
    static final String STOP_TIMES_FILE = "stop_times.txt";

    private static final int MAX_STOP_TIME_COUNT = 10_000_000;
    private static final int SECONDS_PER_DAY = 24 * 3600;
    private static final int NO_SERVICE = 1;
    private static final Pattern TIME = Pattern.compile("([0-9]{1,3}):([0-5]?[0-9])(?::([0-5]?[0-9]))?");

    private record StopTime(int sequence, long lineNumber, Call call) {}

    /** {@code days} is empty for a trip that is not imported. */
    private record Trip(
            Location location, String routeId, String serviceId, String number, BitSet days, boolean hasImportedType) {}

    private record Route(int type, String number) {}

    private final Feed feed;
    private final Warnings warnings;
    private @Nullable Stations stations;
    private final Map<String, Trip> trips = new LinkedHashMap<>();
    private final SimilarIds similarTrips = new SimilarIds("trips.txt", trips.keySet());
    private final Map<String, List<StopTime>> stopTimesByTrip = new HashMap<>();
    /** Only for trips in {@code frequencies.txt}. */
    private final Map<String, NavigableSet<Integer>> startTimesByTrip = new HashMap<>();

    private final Set<String> trainNumbers = new TreeSet<>();
    private boolean hasRouteNumbers;
    private int stopTimeCount;
    private int repetitionCount;

    /** The latest time of any trip of an imported route type, whatever its dates. */
    private int latestSeconds;

    TripReader(Feed feed, Warnings warnings) {
        this.feed = feed;
        this.warnings = warnings;
    }

    List<Run> readRuns(ImportSettings settings, DateRange dates) {
        Map<String, CsvRow> addedServices = new LinkedHashMap<>();
        Map<String, Route> routes = readRoutes(settings.trainColumn());
        Map<String, BitSet> services = ServiceCalendar.readServices(feed, dates, warnings, addedServices);
        readTrips(routes, services, settings);
        Set<String> usedServices = trips.values().stream().map(Trip::serviceId).collect(Collectors.toSet());
        SimilarIds similarServices = new SimilarIds(
                "trips.txt",
                trips.values().stream()
                        .filter(Trip::hasImportedType)
                        .map(Trip::serviceId)
                        .collect(Collectors.toSet()));
        addedServices.keySet().removeAll(usedServices);
        addedServices.values().forEach(row -> similarServices.requireNoSimilarId(row, "service_id"));
        settings.assignedNames().requireKnownTrips(trips.keySet());
        Stations stations = new Stations(feed, warnings);
        this.stations = stations;
        feed.readFile(
                STOP_TIMES_FILE, List.of("trip_id", "stop_id", "stop_sequence"), row -> readStopTime(row, stations));
        feed.readOptionalFile(
                "frequencies.txt", List.of("trip_id", "start_time", "end_time", "headway_secs"), this::readFrequency);
        List<Run> runs = new ArrayList<>();
        trips.forEach((tripId, trip) -> {
            if (!trip.days().isEmpty()) {
                addRuns(tripId, trip, runs);
            }
        });
        settings.assignedNames().requireKnownStarts(runs);
        return runs;
    }

    /** Returns by how many dates two trips that run within {@link Timetable#NEARBY_SECONDS} of each other may differ, and at least 1 for moves across midnight. */
    int getMarginDayCount() {
        return Math.clamp((latestSeconds + Timetable.NEARBY_SECONDS) / SECONDS_PER_DAY, 1, Timetable.MAX_RUN_DAY_COUNT);
    }

    /** Returns the numbers of the trips of the imported route types, whatever their dates. */
    Set<String> getTrainNumbers() {
        return trainNumbers;
    }

    private Map<String, Route> readRoutes(@Nullable String trainColumn) {
        Map<String, Route> routes = new HashMap<>();
        feed.readFile("routes.txt", List.of("route_id", "route_type"), row -> {
            hasRouteNumbers = trainColumn != null && row.hasColumn(trainColumn);
            Route route = new Route(
                    row.requireInteger("route_type", 0, 9999),
                    trainColumn == null ? "" : TrainNumbers.readSpelling(row, trainColumn));
            if (!routes.computeIfAbsent(row.requireText("route_id"), _ -> route).equals(route)) {
                throw row.createError("route_id", "has an earlier row with other values");
            }
        });
        return routes;
    }

    private String readNumber(CsvRow row, Route route, @Nullable String trainColumn) {
        if (trainColumn == null || row.hasColumn(trainColumn)) {
            return TrainNumbers.readSpelling(row, requireNonNullElse(trainColumn, "trip_short_name"));
        }
        if (!hasRouteNumbers) {
            throw new InputException("--train-column=%s is a column of neither trips.txt nor routes.txt"
                    .formatted(InputException.quote(trainColumn)));
        }
        return route.number();
    }

    private void readTrips(Map<String, Route> routes, Map<String, BitSet> services, ImportSettings settings) {
        BitSet noDays = new BitSet();
        SimilarIds similarServices = new SimilarIds("the calendar", services.keySet());
        feed.readFile("trips.txt", List.of("route_id", "service_id", "trip_id"), row -> {
            String tripId = row.requireText("trip_id");
            String routeId = row.requireText("route_id");
            String serviceId = row.requireText("service_id");
            Route route = routes.get(routeId);
            if (route == null) {
                throw row.createError("route_id", "is not in routes.txt");
            }
            String number = "";
            BitSet days = noDays;
            boolean hasImportedType = settings.routeTypes().contains(route.type());
            if (hasImportedType) {
                number = Labels.toLabel(readNumber(row, route, settings.trainColumn()));
                trainNumbers.add(number.isEmpty() ? Labels.toLabel(tripId) : TrainNumbers.joinGroups(number));
                BitSet service = services.get(serviceId);
                if (service != null) {
                    days = service;
                } else {
                    similarServices.requireNoSimilarId(row, "service_id");
                    warnings.add(
                            row.getLocation(), "service_id", serviceId, "is in no calendar, so the trip never runs");
                }
            }
            Trip earlier = trips.putIfAbsent(
                    tripId, new Trip(row.getLocation(), routeId, serviceId, number, days, hasImportedType));
            if (earlier != null
                    && !earlier.equals(
                            new Trip(earlier.location(), routeId, serviceId, number, days, hasImportedType))) {
                throw row.createError(
                        "trip_id",
                        "has other values in line " + earlier.location().lineNumber());
            }
        });
    }

    private boolean isImported(CsvRow row, String tripId) {
        Trip trip = trips.get(tripId);
        if (trip == null) {
            similarTrips.requireNoSimilarId(row, "trip_id");
            warnings.add(row.getLocation(), "trip_id", tripId, "is not in trips.txt, so the row is ignored");
        }
        return trip != null && !trip.days().isEmpty();
    }

    private void readStopTime(CsvRow row, Stations stations) {
        String tripId = row.requireText("trip_id");
        if (!isImported(row, tripId)) {
            Trip trip = trips.get(tripId);
            if (trip != null && trip.hasImportedType()) {
                // The trip does not run on the dates that are read, so a malformed time is no error.
                Matcher time = TIME.matcher(row.getText("arrival_time"));
                latestSeconds = Math.max(latestSeconds, time.matches() ? toSeconds(time) : 0);
            }
            return;
        }
        if (++stopTimeCount > MAX_STOP_TIME_COUNT) {
            throw row.getLocation()
                    .createError("the imported trips have more than %d stop times; import fewer dates at a time"
                            .formatted(MAX_STOP_TIME_COUNT));
        }
        int arrival = parseTime(row, "arrival_time");
        int departure = parseTime(row, "departure_time");
        Call call = new Call(
                stations.getStation(row),
                arrival == Call.NO_TIME ? departure : arrival,
                departure == Call.NO_TIME ? arrival : departure,
                row.getEnumeration("pickup_type", 3) != NO_SERVICE,
                row.getEnumeration("drop_off_type", 3) != NO_SERVICE);
        stopTimesByTrip
                .computeIfAbsent(tripId, _ -> new ArrayList<>())
                .add(new StopTime(
                        row.requireInteger("stop_sequence", 0, Integer.MAX_VALUE),
                        row.getLocation().lineNumber(),
                        call));
    }

    private void readFrequency(CsvRow row) {
        String tripId = row.requireText("trip_id");
        if (!isImported(row, tripId)) {
            return;
        }
        NavigableSet<Integer> startTimes = startTimesByTrip.computeIfAbsent(tripId, _ -> new TreeSet<>());
        if (row.getEnumeration("exact_times", 1) == 0) {
            warnings.add(
                    row.getLocation(),
                    "trip_id",
                    tripId,
                    "has no exact_times, so this interval has no departures to sell");
            return;
        }
        int start = requireTime(row, "start_time");
        int end = requireTime(row, "end_time");
        if (end < start) {
            throw row.createError("end_time", "is before start_time=" + row.getText("start_time"));
        }
        if (end == start) {
            warnings.add(
                    row.getLocation(),
                    "trip_id",
                    tripId,
                    "has an end_time equal to its start_time, so this interval has no departures");
        }
        int headway = row.requireInteger("headway_secs", 1, 1000 * 3600);
        repetitionCount += Math.ceilDiv(end - start, headway);
        if (repetitionCount > Timetable.MAX_DEPARTURE_COUNT) {
            throw row.createError(
                    "headway_secs", "takes the feed beyond %d departures".formatted(Timetable.MAX_DEPARTURE_COUNT));
        }
        int minHeadway = Math.min(headway, PossibleDuplicates.MIN_HEADWAY_SECONDS);
        for (int time = start; time < end; time += headway) {
            if (!startTimes.contains(time)
                    && !startTimes
                            .subSet(time - minHeadway, false, time + minHeadway, false)
                            .isEmpty()) {
                throw row.createError(
                        "start_time",
                        "gives a start less than %d seconds from one of an earlier row, which may be the same train; correct the intervals"
                                .formatted(minHeadway));
            }
            startTimes.add(time);
        }
    }

    private void addRuns(String tripId, Trip trip, List<Run> runs) {
        List<StopTime> stopTimes = sortStopTimes(stopTimesByTrip.getOrDefault(tripId, new ArrayList<>()));
        stopTimesByTrip.remove(tripId);
        if (stopTimes.size() > Limits.MAX_STOPS) {
            // A point where nobody boards or alights makes no difference to what can be sold.
            stopTimes.removeIf(stopTime ->
                    !stopTime.call().pickupAllowed() && !stopTime.call().dropOffAllowed());
        }
        if (stopTimes.size() > Limits.MAX_STOPS) {
            throw trip.location()
                    .createError(
                            "trip_id",
                            tripId,
                            "has %d stops; the limit is %d".formatted(stopTimes.size(), Limits.MAX_STOPS));
        }
        if (stopTimes.size() < 2) {
            warnings.add(trip.location(), "trip_id", tripId, "has fewer than two stops, so it is ignored");
            return;
        }
        List<Call> calls = checkTimes(tripId, stopTimes);
        Set<Integer> startTimes = startTimesByTrip.get(tripId);
        int firstDeparture = calls.getFirst().departureSeconds();
        for (int startTime : startTimes == null ? Set.of(firstDeparture) : startTimes) {
            latestSeconds = Math.max(
                    latestSeconds, startTime - firstDeparture + calls.getLast().arrivalSeconds());
            runs.add(new Run(
                    trip.location(),
                    tripId,
                    trip.routeId(),
                    TrainNumbers.joinGroups(trip.number()),
                    TrainNumbers.toKey(trip.number()),
                    new NumberDigits(trip.number()),
                    trip.days(),
                    calls,
                    startTime - firstDeparture,
                    startTimes != null));
        }
    }

    /** Drops rows that are exact duplicates. */
    private static List<StopTime> sortStopTimes(List<StopTime> stopTimes) {
        stopTimes.sort(Comparator.comparingInt(StopTime::sequence));
        List<StopTime> distinct = new ArrayList<>(stopTimes.size());
        for (StopTime stopTime : stopTimes) {
            if (distinct.isEmpty() || distinct.getLast().sequence() != stopTime.sequence()) {
                distinct.add(stopTime);
            } else if (!distinct.getLast().call().equals(stopTime.call())) {
                throw locate(stopTime)
                        .createError(
                                "stop_sequence",
                                Integer.toString(stopTime.sequence()),
                                "is also in line %d of the same trip"
                                        .formatted(distinct.getLast().lineNumber()));
            }
        }
        return distinct;
    }

    /** Returns the calls with times that never decrease. */
    private List<Call> checkTimes(String tripId, List<StopTime> stopTimes) {
        for (StopTime end : List.of(stopTimes.getFirst(), stopTimes.getLast())) {
            if (!end.call().hasTime()) {
                throw locate(end).createError("trip_id", tripId, "has no arrival_time at its first or last stop");
            }
        }
        List<Call> calls = new ArrayList<>(stopTimes.size());
        int previous = 0;
        for (StopTime stopTime : stopTimes) {
            Call call = stopTime.call();
            if (call.hasTime()) {
                int arrival = continueAfter(previous, call.arrivalSeconds(), stopTime, "arrival_time");
                previous = continueAfter(arrival, call.departureSeconds(), stopTime, "departure_time");
                call = new Call(call.station(), arrival, previous, call.pickupAllowed(), call.dropOffAllowed());
            }
            calls.add(call);
        }
        return List.copyOf(calls);
    }

    /** Reads a clock time that restarted at midnight as the next day, if that puts it within 12 hours. */
    private int continueAfter(int previous, int time, StopTime stopTime, String column) {
        if (time >= previous) {
            return time;
        }
        int elapsed = Math.floorMod(time - previous, SECONDS_PER_DAY);
        if (time >= SECONDS_PER_DAY || elapsed >= SECONDS_PER_DAY / 2) {
            throw locate(stopTime)
                    .createError(
                            column, formatTime(time), "is before the trip's previous time, " + formatTime(previous));
        }
        warnings.add(
                locate(stopTime),
                column,
                formatTime(time),
                "is before the trip's previous time, so it is read as after midnight");
        return previous + elapsed;
    }

    private static Location locate(StopTime stopTime) {
        return new Location(STOP_TIMES_FILE, stopTime.lineNumber());
    }

    private static int requireTime(CsvRow row, String column) {
        row.requireText(column);
        return parseTime(row, column);
    }

    static int parseTime(CsvRow row, String column) {
        String text = row.getText(column);
        if (text.isEmpty()) {
            return Call.NO_TIME;
        }
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw row.createError(column, "is not a time of the form HH:MM:SS");
        }
        return toSeconds(time);
    }

    private static int toSeconds(Matcher time) {
        return 3600 * Integer.parseInt(time.group(1))
                + 60 * Integer.parseInt(time.group(2))
                + (time.group(3) == null ? 0 : Integer.parseInt(time.group(3)));
    }

    static String formatTime(int seconds) {
        return String.format(Locale.ROOT, "%02d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
    }

    /** Follows {@link #readRuns}. */
    Map<String, String> mapTimeZones(ZoneId agencyZone) {
        return requireNonNull(stations).mapTimeZones(agencyZone);
    }
}
