package io.cinnabar.cli.bench;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives the demonstrations departures that are on sale. A feed's may have left already. */
final class FutureDepartures {
    /** A service date this far ahead has not begun in any time zone. */
    private static final int LEAD_DAY_COUNT = 2;

    private FutureDepartures() {}

    /** Returns the first departure whose service date has certainly not begun. */
    static Optional<DepartureDefinition> findFirst(List<DepartureDefinition> timetable, LocalDate today) {
        return timetable.stream()
                .filter(definition -> countMissingDays(definition, today) <= 0)
                .findFirst();
    }

    /** Postpones all departures by the same number of days, so that no service date has begun. */
    static List<DepartureDefinition> postponeAll(List<DepartureDefinition> timetable, LocalDate today) {
        long dayCount = timetable.stream()
                .mapToLong(definition -> countMissingDays(definition, today))
                .reduce(0, Math::max);
        return timetable.stream()
                .map(definition -> postpone(definition, dayCount))
                .toList();
    }

    private static long countMissingDays(DepartureDefinition definition, LocalDate today) {
        return ChronoUnit.DAYS.between(definition.id().getServiceDate(), today.plusDays(LEAD_DAY_COUNT));
    }

    private static DepartureDefinition postpone(DepartureDefinition definition, long dayCount) {
        DepartureId id = definition.id();
        return new DepartureDefinition(
                new DepartureId(id.getTrain(), id.getServiceDate().plusDays(dayCount)),
                definition.stops().stream()
                        .map(stop -> new Stop(
                                stop.code(),
                                stop.name(),
                                addDays(stop.arrivalTime(), dayCount),
                                addDays(stop.departureTime(), dayCount),
                                stop.pickupAllowed(),
                                stop.dropOffAllowed()))
                        .toList(),
                definition.coaches(),
                addDays(definition.salesCloseTime(), dayCount),
                addDays(definition.retireTime(), dayCount));
    }

    private static @Nullable Instant addDays(@Nullable Instant time, long dayCount) {
        return time == null ? null : time.plus(Duration.ofDays(dayCount));
    }
}
