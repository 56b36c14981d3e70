package io.cinnabar.engine.scheduler;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The batches of reads whose details must first arrive from a peer. They leave the {@link ResultBudget} of the other
 * reads, and have one of their own. A batch beyond it gives up its results, and is delivered as skipped when another one
 * has made room, so that its sender repeats it no faster than details arrive. Confined to core.
 */
final class MissingDetailsQueue {
    private final long maxBytes;
    private final ArrayDeque<Runnable> skippedCallbacks = new ArrayDeque<>();
    private long waitingBytes;

    MissingDetailsQueue(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** @param copier fills in the details, and then runs its argument on core */
    void add(Batch batch, Consumer<Runnable> copier, Runnable callback) {
        long byteCount = batch.getBudget().refund();
        if (waitingBytes >= maxBytes) {
            batch.output.skipAll();
            skippedCallbacks.add(callback);
            return;
        }
        waitingBytes += byteCount;
        copier.accept(() -> {
            waitingBytes -= byteCount;
            callback.run();
            int releasedCount = waitingBytes == 0 ? skippedCallbacks.size() : Math.min(1, skippedCallbacks.size());
            for (int number = 0; number < releasedCount; number++) {
                skippedCallbacks.remove().run();
            }
        });
    }
}
