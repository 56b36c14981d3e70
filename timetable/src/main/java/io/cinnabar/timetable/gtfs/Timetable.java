package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;

/**
 * The validated departures of a feed in a range of dates.
 *
 * @param departures in order of date; each element is built when it is read, so the list takes little memory
 * @param trains every train number that the feed has, on any date, and every number that got a suffix
 */
public record Timetable(DateRange dates, List<DepartureDefinition> departures, Set<String> trains, Summary summary) {
    public static final int MAX_DEPARTURE_COUNT = 1_000_000;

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
}
