package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the cluster's departures with consecutive {@link Query.ListDepartures} reads. Each row is current as of some
 * moment during the call, and a departure that exists throughout appears exactly once. Thread-safe.
 */
public final class DepartureLister {
    private static final Comparator<DepartureSummary> BY_DATE_AND_TRAIN = Comparator.comparing(
                    (DepartureSummary summary) -> summary.id().getServiceDate())
            .thenComparing(summary -> summary.id().getTrain());

    private final OperationSubmitter submitter;

    public DepartureLister(OperationSubmitter submitter) {
        this.submitter = submitter;
    }

    /** Returns all departures that match, by service date and then by train number. */
    public CompletableFuture<List<DepartureSummary>> listAll(DepartureFilter filter) {
        return listPage(filter, DeparturePage.FIRST_CURSOR, Integer.MAX_VALUE)
                .thenApplyAsync(page ->
                        page.departures().stream().sorted(BY_DATE_AND_TRAIN).toList());
    }

    /** Returns the next {@code maxCount} departures that match, in the order of the cursor; fewer on the last page. */
    public CompletableFuture<DeparturePage> listPage(DepartureFilter filter, long cursor, int maxCount) {
        if (maxCount < 1) {
            throw new IllegalArgumentException("maxCount=%d is below 1".formatted(maxCount));
        }
        return appendRows(filter, cursor, maxCount, new ArrayList<>());
    }

    private CompletableFuture<DeparturePage> appendRows(
            DepartureFilter filter, long cursor, int maxCount, List<DepartureSummary> rows) {
        return submitter.submit(new Query.ListDepartures(filter, cursor), null).thenCompose(result -> {
            rows.addAll(result.getValue().departures());
            if (rows.size() > maxCount) {
                return completedFuture(new DeparturePage(
                        List.copyOf(rows.subList(0, maxCount)),
                        rows.get(maxCount).id().getSegmentKey()));
            }
            Long nextCursor = result.getValue().nextCursor();
            return nextCursor == null
                    ? completedFuture(new DeparturePage(List.copyOf(rows), null))
                    : appendRows(filter, nextCursor, maxCount, rows);
        });
    }
}
