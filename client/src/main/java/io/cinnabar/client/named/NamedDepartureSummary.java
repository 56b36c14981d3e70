package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link DepartureSummary} and its {@link DepartureState}, as HTTP and the command line show them. */
public record NamedDepartureSummary(
        String train,
        LocalDate date,
        DepartureState.Status status,
        boolean salesOpen,
        boolean hasBookings,
        int delayMinutes,
        int definitionHash,
        DepartureState.Origin origin,
        @Nullable String importSource,
        boolean removedFromTimetable,
        boolean cancelled,
        @Nullable List<Integer> cancelledStopIndexes) {

    public static NamedDepartureSummary from(DepartureSummary summary) {
        DepartureState state = summary.state();
        return new NamedDepartureSummary(
                summary.id().getTrain(),
                summary.id().getServiceDate(),
                state.status(),
                summary.salesOpen(),
                summary.hasBookings(),
                state.delayMinutes(),
                state.definitionHash(),
                state.origin(),
                state.importSource().isEmpty() ? null : state.importSource(),
                state.removedFromTimetable(),
                state.cancellation().isWhole(),
                state.cancellation().stopIndexes().isEmpty()
                        ? null
                        : state.cancellation().stopIndexes());
    }
}
