package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.timetable.csv.InputException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads and validates a whole feed. It needs no cluster, and throws {@link InputException} for an unusable feed. */
public final class GtfsImport {
    private final ImportSettings settings;
    private final Warnings warnings = new Warnings();
    private final List<ScheduledRun> scheduledRuns = new ArrayList<>();

    /** {@code origin} is the instant from which the times of the service date count. */
    private record ScheduledRun(DepartureId id, Instant origin, Run run) {}

    private GtfsImport(ImportSettings settings) {
        this.settings = settings;
    }

    public static Timetable readTimetable(Feed feed, ImportSettings settings) {
        return new GtfsImport(settings).read(feed);
    }

    /** Returns up to {@code dayCount} dates from {@code today} if the feed is valid then, otherwise from its start. */
    public static DateRange suggestDates(Feed feed, LocalDate today, int dayCount) {
        ServiceCalendar.Validity validity = ServiceCalendar.readValidity(feed);
        LocalDate first = today.isBefore(validity.first()) || today.isAfter(validity.last()) ? validity.first() : today;
        return new DateRange(first, Collections.min(List.of(first.plusDays(dayCount - 1L), validity.last())));
    }

    private Timetable read(Feed feed) {
        ZoneId zone = readTimeZone(feed);
        for (String fileName : List.of("calendar.txt", "calendar_dates.txt", "frequencies.txt")) {
            if (feed.isEmptyFile(fileName)) {
                throw new InputException(
                        fileName + " is empty, as a failed export leaves it; delete it if the feed has no such rows");
            }
        }
        ServiceCalendar.checkValidity(feed, settings.dates(), warnings);
        TripReader tripReader = new TripReader(feed, warnings);
        scheduleRuns(tripReader.readRuns(settings), zone);
        if (scheduledRuns.isEmpty()) {
            ServiceCalendar.Validity validity = ServiceCalendar.readValidity(feed);
            throw new InputException(
                    "the feed has no departure from=%s to=%s; it is valid from %s to %s, and has %d train numbers of the imported route types%s"
                            .formatted(
                                    settings.dates().first(),
                                    settings.dates().last(),
                                    validity.first(),
                                    validity.last(),
                                    tripReader.getTrainNumbers().size(),
                                    warnings.listMessages().stream()
                                            .map(message -> "\nwarning: " + message)
                                            .collect(Collectors.joining())));
        }
        Set<String> trains = new HashSet<>(tripReader.getTrainNumbers());
        scheduledRuns.forEach(scheduled -> trains.add(scheduled.id().getTrain()));
        // Definitions are built on demand, so a train without coaches must fail here, before anything is sent.
        scheduledRuns.forEach(this::getCoaches);
        settings.rollingStock()
                .reportUnusedCompositions(
                        trains, (location, train) -> warnings.add(location, "train", train, "is not in the feed"));
        List<DepartureDefinition> departures = new AbstractList<>() {
            @Override
            public DepartureDefinition get(int index) {
                return createDefinition(scheduledRuns.get(index));
            }

            @Override
            public int size() {
                return scheduledRuns.size();
            }
        };
        return new Timetable(settings.dates(), departures, trains, summarize(zone));
    }

    private static ZoneId readTimeZone(Feed feed) {
        List<ZoneId> zones = new ArrayList<>();
        feed.readFile("agency.txt", List.of("agency_timezone"), row -> {
            ZoneId zone;
            try {
                zone = ZoneId.of(row.requireText("agency_timezone"));
            } catch (DateTimeException e) {
                throw row.createError("agency_timezone", "is not a time zone such as Europe/Paris");
            }
            if (zones.isEmpty()) {
                zones.add(zone);
            } else if (!zone.getRules().equals(zones.getFirst().getRules())) {
                throw row.createError("agency_timezone", "differs from the first agency's, " + zones.getFirst());
            }
        });
        if (zones.isEmpty()) {
            throw new InputException("agency.txt has a header, but no rows");
        }
        return zones.getFirst();
    }

    private void scheduleRuns(List<Run> runs, ZoneId zone) {
        long departureCount =
                runs.stream().mapToLong(run -> run.days().cardinality()).sum();
        if (departureCount > Timetable.MAX_DEPARTURE_COUNT) {
            throw new InputException("the feed has %d departures from=%s to=%s; the limit of one import is %d"
                    .formatted(
                            departureCount,
                            settings.dates().first(),
                            settings.dates().last(),
                            Timetable.MAX_DEPARTURE_COUNT));
        }
        for (LocalDate date : settings.dates().listDates()) {
            int dayIndex = settings.dates().indexOf(date);
            // This is not midnight on the days on which daylight saving time starts or ends.
            Instant origin =
                    date.atTime(LocalTime.NOON).atZone(zone).toInstant().minus(Duration.ofHours(12));
            TrainNames.assignNames(
                            runs.stream()
                                    .filter(run -> run.days().get(dayIndex))
                                    .toList(),
                            date,
                            warnings)
                    .forEach((train, run) ->
                            scheduledRuns.add(new ScheduledRun(new DepartureId(train, date), origin, run)));
        }
    }

    /** Builds every definition once, so that none can fail its constructor after the load has begun. */
    private Timetable.Summary summarize(ZoneId zone) {
        IntSummaryStatistics stopCounts = new IntSummaryStatistics();
        Set<String> tripIds = new HashSet<>();
        long seatCount = 0;
        for (ScheduledRun scheduled : scheduledRuns) {
            DepartureDefinition definition;
            try {
                definition = createDefinition(scheduled);
            } catch (IllegalArgumentException e) {
                throw scheduled
                        .run()
                        .location()
                        .createError("trip_id", scheduled.run().tripId(), "is invalid: " + e.getMessage());
            }
            tripIds.add(scheduled.run().tripId());
            stopCounts.accept(definition.stops().size());
            for (Coach coach : definition.coaches()) {
                seatCount += coach.seatLabels().size();
            }
        }
        return new Timetable.Summary(
                scheduledRuns.size(),
                tripIds.size(),
                stopCounts.getSum(),
                stopCounts.getMin(),
                stopCounts.getMax(),
                seatCount,
                settings.dates().first(),
                settings.dates().last(),
                zone.getId(),
                warnings.listMessages());
    }

    private List<Coach> getCoaches(ScheduledRun scheduled) {
        return settings.rollingStock()
                .getCoaches(scheduled.id().getTrain(), scheduled.run().number());
    }

    private DepartureDefinition createDefinition(ScheduledRun scheduled) {
        Run run = scheduled.run();
        Instant origin = scheduled.origin().plusSeconds(run.shiftSeconds());
        List<Stop> stops = new ArrayList<>(run.calls().size());
        for (Call call : run.calls()) {
            stops.add(new Stop(
                    call.station().code(),
                    call.station().name(),
                    call.hasTime() ? origin.plusSeconds(call.arrivalSeconds()) : null,
                    call.hasTime() ? origin.plusSeconds(call.departureSeconds()) : null,
                    call.pickupAllowed(),
                    call.dropOffAllowed()));
        }
        Duration closeBefore = settings.closeBefore();
        Duration retireAfter = settings.retireAfter();
        return new DepartureDefinition(
                scheduled.id(),
                stops,
                getCoaches(scheduled),
                closeBefore == null
                        ? null
                        : origin.plusSeconds(findLastPickupSeconds(run.calls())).minus(closeBefore),
                retireAfter == null
                        ? null
                        : origin.plusSeconds(run.calls().getLast().arrivalSeconds())
                                .plus(retireAfter));
    }

    /** Returns the departure time of the last stop with pickup and a time; the terminus has no pickup. */
    private static int findLastPickupSeconds(List<Call> calls) {
        int index = calls.size() - 2;
        while (index > 0
                && !(calls.get(index).pickupAllowed() && calls.get(index).hasTime())) {
            index--;
        }
        return calls.get(index).departureSeconds();
    }
}
