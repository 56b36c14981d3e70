package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.Table;
import io.cinnabar.cli.support.TimeConverter;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedStation;
import io.cinnabar.client.named.NamedTrip;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.TripQuery;
import io.cinnabar.client.named.TripSearch;
import io.cinnabar.protocol.inventory.Change;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands on trips and stations. */
public final class SearchCommands {
    private SearchCommands() {}

    /** {@code cinnabar trips}. */
    @Command(
            name = "trips",
            description = "Finds the direct trains between two stations. With --json, prints one line for each.")
    public static final class SearchTrips extends ClientCommand {
        @Parameters(index = "0", paramLabel = "FROM", description = "A station's code or name.")
        String from;

        @Parameters(index = "1", paramLabel = "TO", description = "A station's code or name.")
        String to;

        @Option(
                names = "--after",
                paramLabel = "TIME",
                converter = TimeConverter.class,
                description = "The earliest boarding time, such as 2030-02-11T06:00:00-05:00. Default: now.")
        @Nullable
        Instant departsAfter;

        @Option(
                names = "--before",
                paramLabel = "TIME",
                converter = TimeConverter.class,
                description = "The end of the interval, at most 31 days later. Default: 24 hours later.")
        @Nullable
        Instant departsBefore;

        @Override
        protected int run() throws IOException {
            TripQuery query = createQuery();
            OperationSubmitter submitter = OperationSubmitter.forClient(getClient(), Duration.ZERO);
            TripSearch search = TripSearch.createForInterval(submitter, query);
            NamedResult<NamedTrip.Page> result = search.searchTrips(query).join();
            if (result.rejection() != null) {
                // Only the whole timetable tells an unknown station from one without a train in the interval.
                search = new TripSearch(submitter);
                result = search.searchTrips(query).join();
            }
            Table table =
                    new Table("DEPARTURE", "FROM", "DEPARTS", "TO", "ARRIVES", "DELAY", "SALES", "FREE", "QUOTAS");
            while (result.rejection() == null) {
                NamedTrip.Page page = result.requireValue();
                page.trips().forEach(trip -> printValue(trip, (_, _) -> addRow(table, trip)));
                if (page.nextCursor() == null) {
                    if (!isJson) {
                        table.print(getOut());
                    }
                    return ExitCode.OK;
                }
                result = search.searchTrips(query.withCursor(page.nextCursor())).join();
            }
            return reportRejection(result.rejection());
        }

        private TripQuery createQuery() {
            Instant start = departsAfter == null ? Instant.now() : departsAfter;
            try {
                return new TripQuery(
                        from,
                        to,
                        start,
                        departsBefore == null ? start.plus(TripQuery.DEFAULT_INTERVAL) : departsBefore);
            } catch (IllegalArgumentException e) {
                throw createUsageError(String.valueOf(e.getMessage()));
            }
        }

        private static void addRow(Table table, NamedTrip trip) {
            String sales = trip.salesOpen() ? "open" : "closed";
            table.addRow(
                    trip.train() + "@" + trip.date(),
                    trip.fromCall(),
                    trip.from().time(),
                    trip.toCall(),
                    trip.to().time(),
                    trip.delayMinutes() == 0 ? null : trip.delayMinutes() + " min",
                    trip.cancelled() ? "cancelled" : sales,
                    trip.classes().stream()
                            .map(count -> count.travelClass() + " " + count.freeSeatCount())
                            .collect(Collectors.joining(", ")),
                    TextFormat.formatQuotaCounts(trip.quotas()));
        }
    }

    /** {@code cinnabar stations}. */
    @Command(
            name = "stations",
            description = "Lists the stations with their time zones. With --json, prints one line for each.")
    public static final class ListStations extends ClientCommand {
        @Override
        protected int run() throws IOException {
            Table table = new Table("CODE", "NAME", "TIME ZONE");
            for (NamedStation station : new TripSearch(OperationSubmitter.forClient(getClient(), Duration.ZERO))
                    .listStations()
                    .join()) {
                printValue(station, (_, _) -> table.addRow(station.code(), station.name(), station.timeZone()));
            }
            if (!isJson) {
                table.print(getOut());
            }
            return ExitCode.OK;
        }
    }

    /** {@code cinnabar set-time-zones}. */
    @Command(name = "set-time-zones", description = "Sets the time zones of stations that no import has set.")
    public static final class SetTimeZones extends ClientCommand {
        @Parameters(
                arity = "1..*",
                paramLabel = "CODE=ZONE",
                description = "Such as BN=Europe/Zurich. An empty zone removes it.")
        Map<String, String> zonesByCode;

        @Override
        protected String getRetryFlags() {
            return "the same arguments";
        }

        @Override
        protected int run() throws IOException {
            NamedResult<Change> result = new TripSearch(OperationSubmitter.forClient(getClient(), Duration.ZERO))
                    .setTimeZones(zonesByCode)
                    .join();
            if (result.rejection() != null) {
                return reportRejection(result.rejection());
            }
            printValue(
                    Map.of("change", result.requireValue()),
                    (_, out) -> out.println(Table.formatConstant(result.requireValue())));
            return ExitCode.OK;
        }
    }
}
