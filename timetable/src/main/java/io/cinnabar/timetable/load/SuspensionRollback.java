package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.match.SuspensionMarker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reopens the departures that an interrupted import has left suspended, unless a departure around them has changed since
 * and so may have one of their sections.
 */
final class SuspensionRollback {
    private SuspensionRollback() {}

    /** Returns the departures of {@code dates} that it has reopened. */
    static List<DepartureId> reopenDepartures(OperationSubmitter submitter, DateRange dates) {
        FencedSubmitter fencedSubmitter = new FencedSubmitter(submitter);
        DepartureReader reader = new DepartureReader(submitter);
        List<DepartureSummary> summaries = reader.listWithNeighbors(dates);
        Map<Long, NeighborHashes> hashesByImportId = new HashMap<>();
        List<DepartureId> reopenedIds = new ArrayList<>();
        Pipeline.run(
                summaries.stream().filter(summary -> {
                    SuspensionMarker marker = SuspensionMarker.find(summary.state());
                    return marker != null
                            && !isCreatedByOperator(summary.state())
                            && dates.contains(summary.id().getServiceDate())
                            && marker.neighborHash()
                                    == hashesByImportId
                                            .computeIfAbsent(marker.importId(), id -> new NeighborHashes(summaries, id))
                                            .computeHash(summary);
                }),
                Pipeline.MANIFEST_WINDOW,
                summary -> reader.readCurrentDefinition(summary)
                        .thenCompose(definition -> fencedSubmitter.submitCommand(new Command.ImportDeparture(
                                definition,
                                SuspensionMarker.removeFrom(summary.state().importSource()),
                                summary.state()))),
                (summary, result) -> {
                    if (result.isAccepted()) {
                        reopenedIds.add(summary.id());
                    }
                });
        return reopenedIds;
    }

    /** An import would erase the origin of such a departure. */
    private static boolean isCreatedByOperator(DepartureState state) {
        return state.origin() == DepartureState.Origin.OPERATOR
                && SuspensionMarker.removeFrom(state.importSource()).isEmpty();
    }
}
