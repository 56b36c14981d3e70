package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.rollingstock.RollingStock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which trips of a feed become departures, and how.
 *
 * @param routeTypes the values of {@code route_type} to import
 * @param trainColumn the column of {@code trips.txt} or {@code routes.txt} with the train number; null for {@code
 *     trip_short_name}, which may be absent
 * @param closeBefore sales close this long before the train leaves its last stop with pickup; null for never
 * @param retireAfter a departure is removed this long after its latest stop time; null for never
 */
public record ImportSettings(
        DateRange dates,
        RollingStock rollingStock,
        Set<Integer> routeTypes,
        @Nullable String trainColumn,
        AssignedNames assignedNames,
        @Nullable Duration closeBefore,
        @Nullable Duration retireAfter) {

    /** Rail in the reference, and the railway services of the extended route types. */
    public static final Set<Integer> RAIL_ROUTE_TYPES = IntStream.concat(
                    IntStream.of(2), IntStream.rangeClosed(100, 117))
            .boxed()
            .collect(Collectors.toUnmodifiableSet());

    public static final String LAYOUTS_FLAG = "--layouts";

    static final int MAX_DAY_COUNT = 1100;

    public ImportSettings {
        long dayCount = ChronoUnit.DAYS.between(dates.first(), dates.last()) + 1;
        if (dayCount < 1
                || dayCount > MAX_DAY_COUNT
                || dates.first().getYear() < 1971
                || dates.last().getYear() > 9998) {
            throw new IllegalArgumentException("from=%s and to=%s must span 1 to %d days in the years 1971 to 9998"
                    .formatted(dates.first(), dates.last(), MAX_DAY_COUNT));
        }
    }

    /** Returns the definition of {@code train} as the departure {@code id}, whose name an earlier edition may have set. */
    DepartureDefinition createDefinition(Train train, DepartureId id, CompositionNames names) {
        Itinerary itinerary = train.getItinerary();
        return new DepartureDefinition(
                id,
                itinerary.toStops(),
                rollingStock.getCoaches(names.listNames(train, id), train.getDate()),
                computeCloseTime(itinerary),
                computeRetireTime(
                        itinerary.toInstant(itinerary.calls().getLast().departureSeconds())));
    }

    /** Counts from the last timed stop with pickup, or else from the first stop. Returns null without a flag or that time. */
    public @Nullable Instant computeCloseTime(Itinerary itinerary) {
        List<Call> calls = itinerary.calls();
        int index = calls.size() - 2;
        while (index > 0
                && !(calls.get(index).pickupAllowed() && calls.get(index).hasTime())) {
            index--;
        }
        return closeBefore == null || !calls.get(index).hasTime()
                ? null
                : itinerary.toInstant(calls.get(index).departureSeconds()).minus(closeBefore);
    }

    public @Nullable Instant computeRetireTime(Instant latestStopTime) {
        return retireAfter == null ? null : latestStopTime.plus(retireAfter);
    }

    /** Returns the values of the flags that every later import needs, by name. That of a file is empty. */
    public Map<String, String> listFlags() {
        Map<String, String> flags = new TreeMap<>();
        if (rollingStock.hasLayoutsFile()) {
            flags.put(LAYOUTS_FLAG, "");
        }
        if (rollingStock.hasCompositionsFile()) {
            flags.put("--compositions", "");
        }
        if (closeBefore != null) {
            flags.put("--close-before", closeBefore.toSeconds() + "s");
        }
        if (retireAfter != null) {
            flags.put("--retire-after", retireAfter.toSeconds() + "s");
        }
        if (trainColumn != null) {
            flags.put("--train-column", trainColumn);
        }
        if (!routeTypes.equals(RAIL_ROUTE_TYPES)) {
            flags.put(
                    "--route-types",
                    routeTypes.stream().sorted().map(String::valueOf).collect(Collectors.joining(",")));
        }
        return flags;
    }
}
