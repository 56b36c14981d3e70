package io.cinnabar.timetable.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Feed;
import io.cinnabar.timetable.gtfs.GtfsImport;
import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.rollingstock.RollingStock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Imports feeds into the real state machine. A trip is written as {@code "ID NUMBER A=8:00 B=9:00"}, with {@code -} for
 * no number, and runs daily. A call with two times is {@code B=9:00-9:20}.
 */
final class ImportHarness implements OperationSubmitter, AutoCloseable {
    static final LocalDate DATE = LocalDate.of(2030, 3, 4);
    static final LoadOptions DEFAULTS = new LoadOptions("", Policy.STOP, Policy.STOP, false);
    static final LoadOptions CLOSE_WITHDRAWN = new LoadOptions("", Policy.APPLY_FEED, Policy.STOP, false);

    long logTime = DATE.minusDays(10).atStartOfDay().toInstant(ZoneOffset.UTC).toEpochMilli();

    DateRange dates = new DateRange(DATE, DATE);
    DateRange serviceDates = new DateRange(DATE.minusDays(5), DATE.plusDays(20));
    String layouts = "layout,class,seat_count\nopen,standard,72";
    String compositions = "train,coach,layout\n*,1,open";
    String trainNames = "trip_id,train,date";
    String trainColumn;
    Duration closeBefore;
    Duration retireAfter;
    String secondRouteTripId = "";

    /** The trip of the service {@code n}, which only {@link #calendarDateRows} defines. */
    String secondServiceTripId = "";

    String stopIdPrefix = "";
    String timeZone = "UTC";
    String stopNamePrefix = "Station";

    /** The rows of {@code stops.txt} as {@code ID,NAME}; null for the stops A to H. */
    String stopRows;

    String frequencyRows = "";
    String calendarDateRows = "";

    /** Runs before each command of an import. */
    Runnable beforeImportCommand = () -> {};

    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private final Path directory;
    private long requestCount;

    ImportHarness(Path directory) {
        this.directory = directory;
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
        if (operation.isCommand()) {
            beforeImportCommand.run();
        }
        return CompletableFuture.completedFuture(execute(operation));
    }

    <R> R execute(Operation<R> operation) {
        ByteWriter request = new ByteWriter();
        requestCount++;
        operation.encode(request, Hashes.mixBits(requestCount), requestCount, logTime + 1000);
        ByteWriter result = new ByteWriter();
        if (operation.isCommand()) {
            engine.executeCommand(request.finish(), 0, logTime, result);
        } else {
            engine.executeRead(request.finish(), 0, logTime, result);
        }
        ByteReader reader = new ByteReader(result.finish());
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        return operation.decodeResult(reader);
    }

    TimetableLoader compare(LoadOptions options, String... trips) {
        return compare(readTimetable(trips), options);
    }

    private TimetableLoader compare(Timetable timetable, LoadOptions options) {
        return TimetableLoader.compare(this, timetable, options, () -> {
            try (Feed feed = Feed.open(directory, UTF_8)) {
                return GtfsImport.listCalendarOverlaps(feed, timetable.settings());
            }
        });
    }

    /** Loads the trips if the options decide every difference, as the command does. */
    TimetableLoader importTrips(LoadOptions options, String... trips) {
        Timetable timetable = readTimetable(trips);
        TimetableLoader.reopenSuspendedDepartures(this, timetable);
        TimetableLoader loader = compare(timetable, options);
        if (loader.canLoad()) {
            loader.load();
        }
        return loader;
    }

    /** Buys a seat of the first coach, and returns whether it was free. */
    boolean buy(DepartureId id, String from, String to, int seatIndex) {
        DepartureDefinition definition = getDefinition(id);
        return buy(id, definition.findStop(from, 0), definition.findStop(to, 0), seatIndex);
    }

    boolean buy(DepartureId id, int fromStop, int toStop, int seatIndex) {
        LineRequest line = new LineRequest.NamedSeats(id, fromStop, toStop, List.of(new Seat(0, seatIndex)));
        return execute(new Command.Buy(
                        new BookingId(Hashes.mixBits(requestCount), requestCount), List.of(line), new byte[0]))
                .isAccepted();
    }

    void blockSeat(DepartureId id, int seatIndex) {
        assertThat(execute(new Command.SetSeatsBlocked(
                                id, List.of(new Seat(0, seatIndex)), true, DepartureDefinition.ANY_HASH))
                        .isAccepted())
                .isTrue();
    }

    DepartureDefinition getDefinition(DepartureId id) {
        return execute(new Query.GetDeparture(id)).getValue().definition();
    }

    List<Booking> listBookings(DepartureId id) {
        return execute(new Query.GetManifest(id, null, 1000, false)).getValue().bookings();
    }

    /** Replaces the rows of {@code --train-names}, which have the columns of an import's message. */
    void setDecisions(String... rows) {
        trainNames = "trip_id,train,date,status,start_time,question_id\n" + String.join("\n", rows);
    }

    List<DepartureSummary> listDepartures() {
        return new DepartureLister(this).listAll(DepartureFilter.ALL).join();
    }

    /** A tilde in a train number stands for a space. */
    Timetable readTimetable(String... trips) {
        StringBuilder tripRows = new StringBuilder("route_id,service_id,trip_id,trip_short_name,run_code\n");
        StringBuilder stopTimes = new StringBuilder("trip_id,stop_sequence,stop_id,arrival_time,departure_time\n");
        for (String trip : trips) {
            String[] fields = trip.split(" ", -1);
            tripRows.append("%s,%s,%s,%s,X%s\n"
                    .formatted(
                            fields[0].equals(secondRouteTripId) ? "q" : "r",
                            fields[0].equals(secondServiceTripId) ? "n" : "s",
                            fields[0],
                            fields[1].equals("-") ? "" : fields[1].replace('~', ' '),
                            fields[0]));
            for (int index = 2; index < fields.length; index++) {
                String[] call = fields[index].split("=", -1);
                String times = call.length > 1 ? call[1].replace('-', ',') : "";
                stopTimes.append("%s,%d,%s%s,%s\n"
                        .formatted(fields[0], index, stopIdPrefix, call[0], times.contains(",") ? times : times + ","));
            }
        }
        StringBuilder stops = new StringBuilder("stop_id,stop_name\n");
        "ABCDEFGH"
                .chars()
                .forEach(code -> stops.append("%s%c,%s %c\n".formatted(stopIdPrefix, code, stopNamePrefix, code)));
        writeFile("agency.txt", "agency_timezone\n" + timeZone);
        writeFile("routes.txt", "route_id,route_type,route_short_name\nr,2,R1\nq,2,R2");
        writeFile("stops.txt", stopRows == null ? stops : "stop_id,stop_name\n" + stopRows);
        writeFile("frequencies.txt", "trip_id,start_time,end_time,headway_secs,exact_times\n" + frequencyRows);
        writeFile("calendar_dates.txt", "service_id,date,exception_type\n" + calendarDateRows);
        writeFile("trips.txt", tripRows);
        writeFile("stop_times.txt", stopTimes);
        writeFile(
                "calendar.txt",
                "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date\ns,1,1,1,1,1,1,1,%s,%s"
                        .formatted(serviceDates.first(), serviceDates.last()));
        try (Feed feed = Feed.open(directory, UTF_8)) {
            return GtfsImport.readTimetable(
                    feed,
                    new ImportSettings(
                            dates,
                            RollingStock.load(
                                    layouts == null ? null : writeFile("layouts.csv", layouts),
                                    compositions == null ? null : writeFile("compositions.csv", compositions),
                                    UTF_8),
                            ImportSettings.RAIL_ROUTE_TYPES,
                            trainColumn,
                            AssignedNames.load(writeFile("names.csv", trainNames), UTF_8),
                            closeBefore,
                            retireAfter));
        }
    }

    private Path writeFile(String name, CharSequence content) {
        try {
            // Truncating a file makes some file systems flush it.
            Files.deleteIfExists(directory.resolve(name));
            return Files.writeString(directory.resolve(name), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        engine.close();
    }
}
