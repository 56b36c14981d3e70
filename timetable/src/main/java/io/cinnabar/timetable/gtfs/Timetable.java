package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The validated trains of a feed.
 *
 * @param comparedDates the imported dates and their margin: the dates whose trains may run within {@link #NEARBY_SECONDS} of theirs
 * @param trains in order of date, on {@code comparedDates}
 * @param trainNames the names of {@code trains}, and the numbers or trip ids of the feed's trains on any date
 * @param coveredDates those of these dates on which the feed is valid or has a train
 */
public record Timetable(
        ImportSettings settings,
        DateRange comparedDates,
        List<Train> trains,
        Set<String> trainNames,
        Set<LocalDate> coveredDates,
        CompositionNames compositionNames,
        Map<String, String> timeZonesByCode,
        Summary summary) {
    public static final int MAX_DEPARTURE_COUNT = 1_000_000;

    /** The hours of a stop time have at most three digits. */
    public static final int MAX_RUN_DAY_COUNT = 42;

    /** A train that runs within this time of a departure may be that departure, whatever their service dates. */
    public static final int NEARBY_SECONDS = 12 * 3600;

    /** {@code stopCount} and {@code seatCount} are summed over departures; {@code tripCount} counts distinct trips. */
    public record Summary(
            int departureCount,
            int tripCount,
            long stopCount,
            int minStopCount,
            int maxStopCount,
            long seatCount,
            LocalDate from,
            LocalDate to,
            String timeZone,
            List<String> warnings) {}

    /** Throws if the imported dates have no train. Such a timetable can only withdraw departures. */
    public void requireDepartures() {
        if (summary.departureCount() == 0) {
            throw new InputException("the feed has no departure from=%s to=%s, although it is valid then"
                    .formatted(summary.from(), summary.to()));
        }
    }

    /** Throws for a composition whose train is neither in the feed nor one of the cluster's {@code loadedNames}. */
    public void requireKnownCompositions(Set<String> loadedNames) {
        Set<String> names = new HashSet<>(trainNames);
        names.addAll(loadedNames);
        settings.rollingStock().requireKnownTrains(names, settings.dates().listDates());
    }

    /** Throws if rows would merge one of {@code newTrains} with another trip, but for the spelling of their names. */
    public void requireDistinctNames(List<Train> newTrains) {
        OverlappingTrips.requireDistinctNames(newTrains, trains, getMarginDayCount());
    }

    public int getMarginDayCount() {
        return comparedDates.indexOf(settings.dates().first());
    }

    /** Returns the pairs of trains that run together, of which at least one is imported. */
    public List<List<Train>> listOverlaps() {
        return CoupledTrains.findPairs(trains, this::isEitherImported);
    }

    /** The same for the selected pairs of the selected trains, which need no equal time on their common section. */
    public List<List<Train>> listNearPairs(Predicate<Train> isSelected, BiPredicate<Train, Train> isPairSelected) {
        return CoupledTrains.findPairs(
                trains.stream().filter(isSelected).toList(),
                PossibleDuplicates.MIN_NUMBER_REUSE_SECONDS,
                (first, second) -> isEitherImported(first, second)
                        && !first.getTripId().equals(second.getTripId())
                        && isPairSelected.test(first, second),
                Alignment::hasCommonSection);
    }

    private boolean isEitherImported(Train first, Train second) {
        return settings.dates().contains(first.getDate()) || settings.dates().contains(second.getDate());
    }

    /** Returns the definition of {@code train} as the departure {@code id}, whose name an earlier edition may have set. */
    public DepartureDefinition createDefinition(Train train, DepartureId id) {
        return settings.createDefinition(train, id, compositionNames);
    }

    /** Moves an itinerary of {@code date}. Keeps the feed's local times, also across a change of daylight saving time. */
    public Itinerary shiftDate(Itinerary itinerary, LocalDate date, LocalDate newDate) {
        ZoneId zone = ZoneId.of(summary.timeZone());
        return itinerary.shiftTimes(Duration.between(
                        date.atTime(LocalTime.NOON).atZone(zone),
                        newDate.atTime(LocalTime.NOON).atZone(zone))
                .toSeconds());
    }

    /** Returns the departures that an import into an empty cluster creates. */
    public List<DepartureDefinition> listDepartures() {
        requireDepartures();
        requireKnownCompositions(Set.of());
        requireDistinctNames(trains.stream()
                .filter(train -> settings.dates().contains(train.getDate()))
                .toList());
        return trains.stream()
                .filter(train -> settings.dates().contains(train.getDate()))
                .map(train -> createDefinition(train, new DepartureId(train.getName(), train.getDate())))
                .toList();
    }
}
