package io.cinnabar.client.named;

import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ScanPage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Reads the pages of one snapshot scan, one call at a time. */
public final class SnapshotCursor<T> {
    private static final long MAX_POLL_DELAY_MILLIS = 50;

    private final OperationSubmitter replica;
    private final Executor executor;
    private final IntFunction<Operation<ScanPage<T>>> readsByPageIndex;
    private int pageIndex;
    private long logIndex;

    /** {@code replica} must send every read to one replica. {@code executor} repeats a read whose page is pending. */
    SnapshotCursor(
            OperationSubmitter replica, Executor executor, IntFunction<Operation<ScanPage<T>>> readsByPageIndex) {
        this.replica = replica;
        this.executor = executor;
        this.readsByPageIndex = readsByPageIndex;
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
            } else if (page.status() == ScanPage.Status.EXPIRED || (pageIndex > 0 && page.logIndex() != logIndex)) {
                result.completeExceptionally(new RejectedExecutionException(
                        "the replica has no capacity for the list's snapshot, or it has expired, at pageIndex=%d; repeat the list"
                                .formatted(pageIndex)));
            } else {
                pageIndex++;
                logIndex = page.logIndex();
                result.complete(page);
            }
        });
    }
}
