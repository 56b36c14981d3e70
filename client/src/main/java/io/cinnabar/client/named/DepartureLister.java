package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the cluster's departures with consecutive {@link Query.ListDepartures} reads. Each row is current as of some
 * moment during the call, and a departure that exists throughout appears exactly once. Thread-safe.
 */
public final class DepartureLister {
    /** The most rows that are read at one log position. With the longest names they take 1.5 MB. */
    public static final int MAX_CONSISTENT_ROW_COUNT = 4096;

    private static final Comparator<DepartureSummary> BY_DATE_AND_TRAIN = Comparator.comparing(
                    (DepartureSummary summary) -> summary.id().getServiceDate())
            .thenComparing(summary -> summary.id().getTrain());

    /** Rows without definitions, so each has a small maximum size. {@code nextCursor} is null on the last page. */
    public record Page(
            List<NamedDepartureSummary> departures,
            @Nullable Long nextCursor) {}

    private final OperationSubmitter submitter;

    public DepartureLister(OperationSubmitter submitter) {
        this.submitter = submitter;
    }

    /** Returns all departures that match, by service date and then by train number. */
    public CompletableFuture<List<DepartureSummary>> listAll(DepartureFilter filter) {
        List<DepartureSummary> rows = new ArrayList<>();
        return visitRows(filter, DeparturePage.FIRST_CURSOR, Integer.MAX_VALUE, rows::add)
                .thenApplyAsync(
                        unused -> rows.stream().sorted(BY_DATE_AND_TRAIN).toList());
    }

    /** Is {@link #scanPage}, but a page of up to {@link #MAX_CONSISTENT_ROW_COUNT} rows is from one log position. */
    public CompletableFuture<Page> listPage(DepartureFilter filter, long cursor, int maxCount) {
        return scanPage(filter, cursor, maxCount).thenCompose(page -> {
            if (!shouldReread(page.departures().size())) {
                return completedFuture(page);
            }
            return readSummaries(page.departures().stream()
                            .map(row -> new DepartureId(row.train(), row.date()))
                            .toList())
                    .thenApply(rows -> new Page(
                            rows.stream().map(NamedDepartureSummary::from).toList(), page.nextCursor()));
        });
    }

    /** Returns the next {@code maxCount} departures that match, in the order of the cursor; fewer on the last page. */
    public CompletableFuture<Page> scanPage(DepartureFilter filter, long cursor, int maxCount) {
        if (maxCount < 1) {
            throw new IllegalArgumentException("maxCount=%d is below 1".formatted(maxCount));
        }
        List<NamedDepartureSummary> rows = new ArrayList<>();
        return visitRows(filter, cursor, maxCount, row -> rows.add(NamedDepartureSummary.from(row)))
                .thenApply(nextCursor -> new Page(List.copyOf(rows), nextCursor.orElse(null)));
    }

    /**
     * Reads {@code rows} again at one log position, without definitions. Returns them unchanged if they exceed {@link
     * #MAX_CONSISTENT_ROW_COUNT}.
     */
    public CompletableFuture<List<DepartureSummary>> rereadRows(List<DepartureSummary> rows) {
        return shouldReread(rows.size())
                ? readSummaries(rows.stream().map(DepartureSummary::id).toList())
                : completedFuture(rows);
    }

    private static boolean shouldReread(int rowCount) {
        return rowCount > 1 && rowCount <= MAX_CONSISTENT_ROW_COUNT;
    }

    /** Finding the rows takes many reads, because one that searched the whole state would delay every sale. */
    private CompletableFuture<List<DepartureSummary>> readSummaries(List<DepartureId> departures) {
        List<Query.GetSummaries> reads = new ArrayList<>();
        for (int index = 0; index < departures.size(); index += Envelope.MAX_KEY_COUNT) {
            reads.add(new Query.GetSummaries(
                    departures.subList(index, Math.min(index + Envelope.MAX_KEY_COUNT, departures.size()))));
        }
        return submitter
                .submitTogether(reads)
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.getValue().stream())
                        .toList());
    }

    /** Returns the cursor of the row after the {@code maxCount} visited ones, if there is one. */
    private CompletableFuture<Optional<Long>> visitRows(
            DepartureFilter filter, long cursor, int maxCount, Consumer<DepartureSummary> visitor) {
        return submitter.submit(new Query.ListDepartures(filter, cursor), null).thenCompose(result -> {
            List<DepartureSummary> rows = result.getValue().departures();
            rows.stream().limit(maxCount).forEach(visitor);
            if (rows.size() > maxCount) {
                return completedFuture(Optional.of(rows.get(maxCount).id().getSegmentKey()));
            }
            Long nextCursor = result.getValue().nextCursor();
            return nextCursor == null
                    ? completedFuture(Optional.empty())
                    : visitRows(filter, nextCursor, maxCount - rows.size(), visitor);
        });
    }
}
