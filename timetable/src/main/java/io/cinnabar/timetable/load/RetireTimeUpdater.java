package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;

import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.match.DepartureRecord;
import io.cinnabar.timetable.match.Field;
import io.cinnabar.timetable.match.LoadedDeparture;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Updates the imported retire times of the departures that an import does not replace, and keeps their status. */
final class RetireTimeUpdater {
    private record Update(
            LoadedDeparture departure,
            DepartureRecord record,
            @Nullable Instant retireTime) {}

    private RetireTimeUpdater() {}

    /** A booked departure that was skipped loses its retire time, because the feed may have postponed its train. */
    static void updateRetireTimes(
            FencedSubmitter submitter,
            DepartureReader reader,
            Timetable timetable,
            ImportPlan plan,
            List<LoadedDeparture> departures) {
        Map<DepartureId, Update> updates = new HashMap<>();
        for (LoadedDeparture departure : plan.resolution.getMatching().unmatched()) {
            Instant retireTime = departure.getRetireTime();
            if (retireTime != null && !departure.isRetired() && plan.resolution.isFrozen(departure)) {
                // It keeps its own margin, because this import's flags may not apply to its date or feed.
                DepartureRecord record = plan.resolution.getRecordWithIgnoredTimes(departure);
                Duration shift = Duration.between(departure.getRecord().latestStopTime(), record.latestStopTime());
                updates.put(departure.getId(), new Update(departure, record, retireTime.plus(shift)));
            }
        }
        for (LoadedDeparture departure : plan.absentDepartures) {
            DepartureRecord record = plan.resolution.getRecordWithIgnoredTimes(departure);
            updates.put(
                    departure.getId(),
                    new Update(departure, record, timetable.settings().computeRetireTime(record.latestStopTime())));
        }
        for (LoadedDeparture departure : departures) {
            Difference difference = plan.differences.get(departure.getId());
            if (difference != null
                    && difference.needsDecision()
                    && departure.hasBookings()
                    && !departure.belongsToOtherFeed(plan.options.feedName())) {
                updates.put(departure.getId(), new Update(departure, departure.getRecord(), null));
            }
        }
        updates.values()
                .removeIf(update ->
                        update.record().getOwnership(Field.RETIRE_TIME).isManual()
                                || Objects.equals(
                                        update.retireTime(), update.departure().getRetireTime()));
        if (updates.isEmpty()) {
            return;
        }
        List<LocalDate> dates = updates.keySet().stream()
                .map(DepartureId::getServiceDate)
                .sorted()
                .toList();
        Pipeline.run(
                reader.listDepartures(new DateRange(dates.getFirst(), dates.getLast())).stream()
                        .filter(summary -> updates.containsKey(summary.id())),
                Pipeline.MANIFEST_WINDOW,
                summary -> {
                    Update update = requireNonNull(updates.get(summary.id()));
                    return reader.readCurrentDefinition(update.departure().getSummary())
                            .thenCompose(definition -> submitUpdate(submitter, update, definition, summary.state()));
                },
                (summary, result) -> {
                    // A lower flag that has already elapsed leaves the later retire time in place.
                    if (!result.isAccepted() && result.getRejection().cause() != Rejection.Cause.RETIRE_TIME_PASSED) {
                        throw new ConcurrentChangeException(summary.id());
                    }
                });
    }

    private static CompletableFuture<Result<Change>> submitUpdate(
            FencedSubmitter submitter, Update update, DepartureDefinition before, DepartureState state) {
        DepartureDefinition after = new DepartureDefinition(
                before.id(), before.stops(), before.coaches(), before.salesCloseTime(), update.retireTime());
        DepartureRecord record =
                update.record().withImportedRetireTime(new Field.Hasher().computeHash(Field.RETIRE_TIME, after));
        return submitter.submitCommand(
                new Command.ImportDeparture(after, state.importSource(), state), record.encode(), true);
    }
}
