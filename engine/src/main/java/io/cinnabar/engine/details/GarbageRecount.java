package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRun;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the garbage in the stored details from the references to them. The estimates of the runs lack what a transfer
 * has skipped, and what a state machine does not report, and they include the released shares of details that are
 * still referred to. Thread-safe.
 *
 * <p>A bitmap over each run's id range counts shared details once. In a sparse run two ids may share a bit, which
 * overstates its garbage by at most 3% of its size on average. A race on a word only counts a reference twice.
 */
public final class GarbageRecount {
    private static final int MAX_BITS_PER_RECORD = 32;

    private final FileDetailsStore store;
    private final List<DetailsRun> runs;
    private final RunRanges ranges;
    private final IdBitmap[] countedIds;

    /** By run: the bytes that counted as live at the start. */
    private final long[] estimatedBytes;

    private final long[] referencedBytes;

    /** Counts the runs that end at or before {@code position}, which is that of the state that will be listed. */
    public GarbageRecount(FileDetailsStore store, long position) {
        this.store = store;
        runs = store.listRuns().stream()
                .filter(run -> run.getLastId() <= position)
                .toList();
        ranges = new RunRanges(runs);
        countedIds = new IdBitmap[runs.size()];
        estimatedBytes = new long[runs.size()];
        referencedBytes = new long[runs.size()];
        for (int index = 0; index < runs.size(); index++) {
            DetailsRun run = runs.get(index);
            countedIds[index] = new IdBitmap(run);
            estimatedBytes[index] = (long) run.getDetailsBytes() - run.getGarbageBytes();
        }
    }

    /** Counts the references of one partition, which {@code lister} passes to its argument. */
    public void addPartition(Consumer<DetailsConsumer> lister) {
        long[] addedBytes = new long[runs.size()];
        lister.accept((id, length) -> {
            int index = ranges.findRunIndex(id);
            if (index >= 0 && countedIds[index].add(id)) {
                addedBytes[index] += length;
            }
        });
        synchronized (this) {
            Arrays.setAll(referencedBytes, index -> referencedBytes[index] + addedBytes[index]);
        }
    }

    /** Returns the bytes of the details in {@code run} that no partition refers to, or 0 if it was not counted. */
    public synchronized int getGarbageBytes(DetailsRun run) {
        int index = ranges.findRunIndex(run.getFirstId());
        return index < 0 ? 0 : (int) Math.max(0, run.getDetailsBytes() - referencedBytes[index]);
    }

    /** Corrects the store's estimates once all partitions are counted, and keeps what was released since the start. */
    public synchronized void finish() {
        for (int index = 0; index < runs.size(); index++) {
            long unreferencedBytes = estimatedBytes[index] - referencedBytes[index];
            if (unreferencedBytes != 0) {
                store.release(runs.get(index).getFirstId(), (int) unreferencedBytes, false, 0);
            }
        }
    }

    private static final class IdBitmap {
        private final long firstId;
        private final int shift;
        private final long[] words;

        IdBitmap(DetailsRun run) {
            firstId = run.getFirstId();
            long span = run.getLastId() - firstId;
            shift = Long.SIZE - Long.numberOfLeadingZeros(span / ((long) MAX_BITS_PER_RECORD * run.getRecordCount()));
            words = new long[(int) ((span >>> shift) / Long.SIZE) + 1];
        }

        /** Returns whether the bit of {@code id} was clear. */
        boolean add(long id) {
            long bit = (id - firstId) >>> shift;
            long word = words[(int) (bit / Long.SIZE)];
            words[(int) (bit / Long.SIZE)] = word | 1L << bit;
            return (word & 1L << bit) == 0;
        }
    }
}
