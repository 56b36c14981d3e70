package io.cinnabar.client.named;

import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.events.EventCursor;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Reads the pages of one snapshot scan, one call at a time. */
public final class SnapshotCursor<T> {
    /** Creates the read of one page. */
    public interface PageReads<T> {
        Operation<ScanPage<T>> createRead(long scanId, int pageIndex);
    }

    private static final long MAX_POLL_DELAY_MILLIS = 50;

    private final OperationSubmitter replica;
    private final Executor executor;
    private final IntFunction<Operation<ScanPage<T>>> readsByPageIndex;
    private int pageIndex;
    private EventCursor eventCursor = EventCursor.ORIGIN;

    /** {@code replica} must send every read to one replica. {@code executor} repeats a read whose page is pending. */
    public SnapshotCursor(OperationSubmitter replica, Executor executor, PageReads<T> reads) {
        UUID random = UUID.randomUUID();
        long scanId = random.getMostSignificantBits() ^ random.getLeastSignificantBits();
        this.replica = replica;
        this.executor = executor;
        readsByPageIndex = index -> reads.createRead(scanId, index);
    }

    /**
     * Returns the next page, whose status is {@code MORE} or {@code LAST}. Fails with {@link RejectedExecutionException}
     * if the replica has ended the scan.
     */
    public CompletableFuture<ScanPage<T>> readNextPage() {
        CompletableFuture<ScanPage<T>> result = new CompletableFuture<>();
        pollPage(replica.submit(readsByPageIndex.apply(pageIndex), null), 0, result);
        return result;
    }

    /** Frees the replica's snapshot of a scan whose last page will not be read. Otherwise it expires. */
    public void endScan() {
        replica.submit(readsByPageIndex.apply(ScanPage.END_INDEX), null).exceptionally(ignored -> null);
    }

    private void pollPage(
            CompletableFuture<ScanPage<T>> read, long delayMillis, CompletableFuture<ScanPage<T>> result) {
        read.whenComplete((page, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (page.status() == ScanPage.Status.PENDING) {
                Executor delayed = delayMillis == 0
                        ? executor
                        : CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, executor);
                pollPage(
                        CompletableFuture.completedFuture(readsByPageIndex.apply(pageIndex))
                                .thenComposeAsync(next -> replica.submit(next, null), delayed),
                        Math.min(delayMillis + 1, MAX_POLL_DELAY_MILLIS),
                        result);
            } else if (page.status() == ScanPage.Status.EXPIRED
                    || (pageIndex > 0 && !page.cursor().equals(eventCursor))) {
                result.completeExceptionally(new RejectedExecutionException(
                        "the replica has no capacity for the list's snapshot, or it has expired, at pageIndex=%d; repeat the list"
                                .formatted(pageIndex)));
            } else {
                pageIndex++;
                eventCursor = page.cursor();
                result.complete(page);
            }
        });
    }
}
