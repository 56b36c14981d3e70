package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRun;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the garbage that a transfer leaves in the stored details. The replica never executes the commands that released
 * them, so they would look live and never be collected. Details with several references count once for each, which
 * only lowers the estimate. Thread-safe.
 */
public final class GarbageRecount {
    private final FileDetailsStore store;
    private final List<DetailsRun> runs;
    private final RunRanges ranges;
    /** By run: the bytes that counted as live at the start, less those that the partitions refer to. */
    private final long[] unreferencedBytes;

    /** It precedes the first command on the transferred state. */
    public GarbageRecount(FileDetailsStore store) {
        this.store = store;
        runs = store.listRuns();
        ranges = new RunRanges(runs);
        unreferencedBytes = runs.stream()
                .mapToLong(run -> run.getDetailsBytes() - run.getGarbageBytes())
                .toArray();
    }

    /** Counts the references of one partition, which {@code lister} passes to its argument. */
    public void addPartition(Consumer<DetailsConsumer> lister) {
        long[] referencedBytes = new long[runs.size()];
        lister.accept((id, length) -> {
            int index = ranges.findRunIndex(id);
            if (index >= 0) {
                referencedBytes[index] += length;
            }
        });
        synchronized (this) {
            Arrays.setAll(unreferencedBytes, index -> unreferencedBytes[index] - referencedBytes[index]);
        }
    }

    /** Adds the result to the store's estimates, once all partitions are counted. */
    public synchronized void finish() {
        for (int index = 0; index < runs.size(); index++) {
            if (unreferencedBytes[index] > 0) {
                store.release(runs.get(index).getFirstId(), (int) unreferencedBytes[index], false, 0);
            }
        }
    }
}
