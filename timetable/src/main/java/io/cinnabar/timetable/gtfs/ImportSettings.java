package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.rollingstock.RollingStock;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which trips of a feed become departures, and how.
 *
 * @param routeTypes the values of {@code route_type} to import
 * @param closeBefore sales close this long before the train leaves its last stop with pickup; null for never
 * @param retireAfter a departure is removed this long after its last arrival; null for never
 */
public record ImportSettings(
        DateRange dates,
        RollingStock rollingStock,
        Set<Integer> routeTypes,
        @Nullable Duration closeBefore,
        @Nullable Duration retireAfter) {

    /** Rail in the reference, and the railway services of the extended route types. */
    public static final Set<Integer> RAIL_ROUTE_TYPES = IntStream.concat(
                    IntStream.of(2), IntStream.rangeClosed(100, 117))
            .boxed()
            .collect(Collectors.toUnmodifiableSet());
}
