package io.cinnabar.timetable.load;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.match.SuspensionMarker;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hashes the departures around a departure. The hash changes if anyone creates, reopens, extends or moves one of them,
 * but not by sales, nor if one given import suspends them or its suspensions are undone.
 */
final class NeighborHashes {
    /** The distance in service dates within which two runs can be on adjacent dates. */
    static final int MARGIN_DAY_COUNT = Timetable.MAX_RUN_DAY_COUNT + 1;

    private final Map<LocalDate, Long> hashesByDate = new HashMap<>();

    /** {@code summaries} must include {@link #MARGIN_DAY_COUNT} dates around those that are looked up. */
    NeighborHashes(List<DepartureSummary> summaries, long importId) {
        for (DepartureSummary summary : summaries) {
            DepartureState state = summary.state();
            SuspensionMarker marker = SuspensionMarker.find(state);
            boolean isInTimetable = !state.removedFromTimetable()
                    || state.status() == DepartureState.Status.OPEN
                    || (marker != null && marker.importId() == importId);
            long hash = Hashes.hashId(
                    Hashes.hashId(summary.id().getSegmentKey(), state.definitionHash()),
                    isInTimetable ? 0 : state.status().name().hashCode());
            getRunDates(summary).listDates().forEach(date -> hashesByDate.merge(date, hash, Long::sum));
        }
    }

    long computeHash(DepartureSummary summary) {
        return getRunDates(summary).addMargin(1).listDates().stream()
                .mapToLong(date -> hashesByDate.getOrDefault(date, 0L))
                .reduce(0, Hashes::hashId);
    }

    private static DateRange getRunDates(DepartureSummary summary) {
        LocalDate date = summary.id().getServiceDate();
        Instant arrivalTime = summary.arrivalTime();
        long dayCount = arrivalTime == null
                ? 0
                : LocalDate.ofInstant(arrivalTime, ZoneOffset.UTC).toEpochDay() - date.toEpochDay();
        return new DateRange(date, date.plusDays(Math.clamp(dayCount, 0, Timetable.MAX_RUN_DAY_COUNT)));
    }
}
