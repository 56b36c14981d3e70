package io.cinnabar.recovery.transfer;

import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import org.jspecify.annotations.Nullable;

/**
 * The two passes of a transfer over the keys. Confined to the core thread.
 *
 * @param details has no keys unless the transfer is heads-first
 */
record Download(SegmentFetcher segments, DetailsFetcher details, CheckpointWriter writer) implements Fetch.Supplier {

    boolean hasAllHeads() {
        return segments.getPendingCount() == 0;
    }

    /** Returns the number of segments that lack their head or details. */
    int getPendingCount() {
        return Math.max(segments.getPendingCount(), details.getPendingCount());
    }

    long getFirstNeededKey() {
        return Math.min(segments.getFirstNeededKey(), details.getFirstNeededKey());
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        return hasAllHeads() ? details.pollFetch(source) : segments.pollFetch(source);
    }
}
