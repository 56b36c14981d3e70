package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.csv.InputException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reads and validates a whole feed. It needs no cluster, and throws {@link InputException} for an unusable feed. */
public final class GtfsImport {
    private final ImportSettings settings;
    private final int marginDayCount;
    private final DateRange comparedDates;
    private final Warnings warnings = new Warnings();

    private GtfsImport(ImportSettings settings, int marginDayCount) {
        this.settings = settings;
        this.marginDayCount = marginDayCount;
        comparedDates = settings.dates().addMargin(marginDayCount);
    }

    public static Timetable readTimetable(Feed feed, ImportSettings settings) {
        return new GtfsImport(settings, 1).read(feed);
    }

    /** Returns up to {@code dayCount} dates from the agency's date at {@code now} if the feed is valid then, else from its start. */
    public static DateRange suggestDates(Feed feed, Instant now, int dayCount) {
        LocalDate today = LocalDate.ofInstant(now, readTimeZone(feed));
        DateRange validity = ServiceCalendar.readValidity(feed);
        LocalDate first = today.isBefore(validity.first()) || today.isAfter(validity.last()) ? validity.first() : today;
        return new DateRange(first, Collections.min(List.of(first.plusDays(dayCount - 1L), validity.last())));
    }

    /**
     * Returns the trains that run together on any date from the first imported one, so that an import asks about all at
     * once. An error in a trip of another date stops only the import of that date, and yields no pairs here.
     */
    public static List<List<Train>> listCalendarOverlaps(Feed feed, ImportSettings settings) {
        LocalDate firstDate = settings.dates().first();
        DateRange dates = new DateRange(firstDate, firstDate.plusDays(ImportSettings.MAX_DAY_COUNT));
        try {
            return CoupledTrains.findPairsOfRuns(
                    new TripReader(feed, new Warnings()).readRuns(settings, dates),
                    dates,
                    readTimeZone(feed),
                    settings.assignedNames());
        } catch (InputException e) {
            return List.of();
        }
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
        List<Run> runs = tripReader.readRuns(settings, comparedDates);
        if (tripReader.getMarginDayCount() > marginDayCount) {
            // Only the stop times show that a train of an earlier date is still running on the imported ones.
            return new GtfsImport(settings, tripReader.getMarginDayCount()).read(feed);
        }
        List<Train> trains = listTrains(runs, zone);
        List<Train> importedTrains = trains.stream()
                .filter(train -> settings.dates().contains(train.getDate()))
                .toList();
        importedTrains.forEach(settings.assignedNames()::requireAdjacentDates);
        DateRange validity = ServiceCalendar.readValidity(feed);
        // Dates without trains within the validity are withdrawn; see Timetable.requireDepartures.
        if (importedTrains.isEmpty()
                && (tripReader.getTrainNumbers().isEmpty()
                        || settings.dates().listDates().stream().noneMatch(validity::contains))) {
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
        Set<String> names = new HashSet<>(tripReader.getTrainNumbers());
        trains.forEach(train -> names.add(train.getName()));
        Set<LocalDate> coveredDates = new HashSet<>(comparedDates.listDates());
        coveredDates.removeIf(date -> !validity.contains(date));
        trains.forEach(train -> coveredDates.add(train.getDate()));
        CompositionNames compositionNames = new CompositionNames(trains);
        return new Timetable(
                settings,
                comparedDates,
                trains,
                names,
                coveredDates,
                compositionNames,
                tripReader.mapTimeZones(zone),
                summarize(importedTrains, compositionNames, zone));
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

    private List<Train> listTrains(List<Run> runs, ZoneId zone) {
        long departureCount = runs.stream()
                .mapToLong(run -> run.days()
                        .get(
                                marginDayCount,
                                comparedDates.indexOf(settings.dates().last()) + 1)
                        .cardinality())
                .sum();
        if (departureCount > Timetable.MAX_DEPARTURE_COUNT) {
            throw new InputException("the feed has %d departures from=%s to=%s; the limit of one import is %d"
                    .formatted(
                            departureCount,
                            settings.dates().first(),
                            settings.dates().last(),
                            Timetable.MAX_DEPARTURE_COUNT));
        }
        List<Train> trips = new ArrayList<>();
        for (LocalDate date : comparedDates.listDates()) {
            int dayIndex = comparedDates.indexOf(date);
            for (Run run : runs) {
                if (run.days().get(dayIndex)) {
                    trips.add(Train.create(run, date, zone, settings.assignedNames()));
                }
            }
        }
        List<Train> trains = OverlappingTrips.merge(trips, settings.dates(), marginDayCount, warnings);
        trains.sort(Comparator.comparing(Train::getDate));
        trains.stream()
                .collect(Collectors.groupingBy(Train::getDate, TreeMap::new, Collectors.toList()))
                .forEach((date, trainsOfDate) -> TrainNames.assignNames(
                        trainsOfDate, settings.dates().contains(date) ? warnings : new Warnings()));
        return trains;
    }

    /** Builds every definition once, so that none can fail its constructor after the load has begun. */
    private Timetable.Summary summarize(List<Train> trains, CompositionNames compositionNames, ZoneId zone) {
        IntSummaryStatistics stopCounts = new IntSummaryStatistics();
        Set<String> tripIds = new HashSet<>();
        long seatCount = 0;
        for (Train train : trains) {
            DepartureDefinition definition;
            try {
                definition = settings.createDefinition(
                        train, new DepartureId(train.getName(), train.getDate()), compositionNames);
            } catch (IllegalArgumentException e) {
                throw train.getRun()
                        .location()
                        .createError("trip_id", train.getTripId(), "is invalid: " + e.getMessage());
            }
            tripIds.add(train.getTripId());
            stopCounts.accept(definition.stops().size());
            for (Coach coach : definition.coaches()) {
                seatCount += coach.seatLabels().size();
            }
        }
        return new Timetable.Summary(
                trains.size(),
                tripIds.size(),
                stopCounts.getSum(),
                trains.isEmpty() ? 0 : stopCounts.getMin(),
                trains.isEmpty() ? 0 : stopCounts.getMax(),
                seatCount,
                settings.dates().first(),
                settings.dates().last(),
                zone.getId(),
                warnings.listMessages());
    }
}
