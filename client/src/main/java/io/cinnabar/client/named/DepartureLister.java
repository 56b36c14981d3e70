package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureScan;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists the cluster's departures. Thread-safe. */
public final class DepartureLister {
    /** The most rows of a page. With the longest names they take 1.5 MB. */
    public static final int MAX_CONSISTENT_ROW_COUNT = 4096;

    private static final int MAX_SCAN_ATTEMPT_COUNT = 5;
    private static final long SCAN_RETRY_DELAY_MILLIS = 100;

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

    /** Returns all departures that match at one log position, by service date and then by train number. */
    public CompletableFuture<List<DepartureSummary>> listAll(DepartureFilter filter) {
        return scanWithRetries(filter, 1)
                .thenApplyAsync(rows -> rows.stream().sorted(BY_DATE_AND_TRAIN).toList());
    }

    /**
     * Returns the unsorted rows of {@link #listAll} in pages. The submitter must reach only one replica, as a result of
     * {@link OperationSubmitter#pinReplica} does. {@code executor} repeats the reads whose page is not ready.
     */
    public SnapshotCursor<DepartureSummary> openCursor(DepartureFilter filter, Executor executor) {
        return new SnapshotCursor<>(
                submitter, executor, (scanId, pageIndex) -> new DepartureScan(filter, scanId, pageIndex));
    }

    /**
     * Returns the next {@code maxCount} departures that match, at most {@link #MAX_CONSISTENT_ROW_COUNT}, in the order of
     * the cursor. The rows of a page are from one log position, and a departure that exists throughout is on exactly one page.
     */
    public CompletableFuture<Page> listPage(DepartureFilter filter, long cursor, int maxCount) {
        if (maxCount < 1) {
            throw new IllegalArgumentException("maxCount=%d is below 1".formatted(maxCount));
        }
        List<DepartureSummary> found = new ArrayList<>();
        return visitRows(
                        filter,
                        cursor,
                        Math.min(maxCount, MAX_CONSISTENT_ROW_COUNT),
                        row -> found.add(row.withoutDefinition()))
                .thenCompose(nextCursor -> (found.size() <= 1
                                ? completedFuture(found)
                                : readSummaries(
                                        found.stream().map(DepartureSummary::id).toList()))
                        .thenApply(rows -> new Page(
                                rows.stream().map(NamedDepartureSummary::from).toList(), nextCursor.orElse(null))));
    }

    /** A snapshot exists on one replica, so a scan starts again if that one fails or ends it. */
    private CompletableFuture<List<DepartureSummary>> scanWithRetries(DepartureFilter filter, int attemptNumber) {
        return submitter
                .pinReplica()
                .thenCompose(replica -> collectRows(
                                new DepartureLister(replica).openCursor(filter, Runnable::run), new ArrayList<>())
                        .exceptionallyComposeAsync(
                                failure -> attemptNumber < MAX_SCAN_ATTEMPT_COUNT
                                                && CinnabarException.isTransient(failure.getCause())
                                        ? scanWithRetries(filter, attemptNumber + 1)
                                        : CompletableFuture.failedFuture(failure),
                                CompletableFuture.delayedExecutor(
                                        SCAN_RETRY_DELAY_MILLIS << (attemptNumber - 1), TimeUnit.MILLISECONDS)));
    }

    private static CompletableFuture<List<DepartureSummary>> collectRows(
            SnapshotCursor<DepartureSummary> cursor, List<DepartureSummary> rows) {
        return cursor.readNextPage().thenCompose(page -> {
            rows.addAll(page.rows());
            return page.status() == ScanPage.Status.LAST ? completedFuture(rows) : collectRows(cursor, rows);
        });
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
