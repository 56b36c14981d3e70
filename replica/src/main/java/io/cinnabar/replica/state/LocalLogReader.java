package io.cinnabar.replica.state;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.log.Log;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the local log ahead of execution, several stripes at a time. Confined to the core thread. */
final class LocalLogReader {
    private static final int MAX_CONCURRENT_READS = 3;

    /** The disk prefers larger requests than the network. */
    private static final int STRIPE_CHUNKS = 2;

    private static final int MAX_STRIPE_COUNT = 16;

    private final Log log;
    private final int stripeBytes;
    private final Executor core;
    private final Executor background;
    private final Consumer<DamagedFileException> damageHandler;
    private final TreeMap<Long, List<LogEntry>> stripesByFirstIndex = new TreeMap<>();
    private List<LogEntry> currentStripe = List.of();
    private long nextReadIndex;
    private int activeReadCount;
    private boolean isClosed;

    LocalLogReader(
            Log log, int chunkBytes, Executor core, Executor background, Consumer<DamagedFileException> damageHandler) {
        this.log = log;
        this.stripeBytes = STRIPE_CHUNKS * chunkBytes;
        this.core = core;
        this.background = background;
        this.damageHandler = damageHandler;
    }

    /** Returns the entry if it has been read, and reads ahead up to {@code lastIndex}. Indexes must not decrease. */
    @Nullable
    LogEntry getEntry(long index, long lastIndex) {
        if (currentStripe.isEmpty() || currentStripe.getLast().index() < index) {
            currentStripe = pollStripe(index);
            readAhead(index, lastIndex);
        }
        return currentStripe.isEmpty()
                ? null
                : currentStripe.get((int) (index - currentStripe.getFirst().index()));
    }

    void close() {
        isClosed = true;
    }

    private List<LogEntry> pollStripe(long index) {
        Map.Entry<Long, List<LogEntry>> stripe = stripesByFirstIndex.floorEntry(index);
        if (stripe == null) {
            return List.of();
        }
        List<LogEntry> entries = stripe.getValue();
        stripesByFirstIndex.headMap(index, true).clear();
        return entries.getLast().index() < index ? List.of() : entries;
    }

    private void readAhead(long index, long lastIndex) {
        if (currentStripe.isEmpty() && activeReadCount == 0 && nextReadIndex > index) {
            // A read returned nothing, so its range is missing.
            stripesByFirstIndex.clear();
            nextReadIndex = index;
        }
        nextReadIndex = Math.max(nextReadIndex, index);
        while (nextReadIndex <= lastIndex
                && activeReadCount < MAX_CONCURRENT_READS
                && activeReadCount + stripesByFirstIndex.size() < MAX_STRIPE_COUNT) {
            long lastStripeIndex = findStripeEnd(nextReadIndex, lastIndex);
            startRead(nextReadIndex, lastStripeIndex, 2 * stripeBytes);
            nextReadIndex = lastStripeIndex + 1;
        }
    }

    private long findStripeEnd(long firstIndex, long lastIndex) {
        long endIndex = lastIndex;
        long byteCount;
        while (endIndex > firstIndex && (byteCount = log.estimateBytes(firstIndex, endIndex)) > stripeBytes) {
            endIndex = firstIndex + (long) ((double) (endIndex - firstIndex) * stripeBytes / (double) (byteCount + 1));
        }
        return endIndex;
    }

    private void startRead(long firstIndex, long lastIndex, int maxBytes) {
        activeReadCount++;
        background.execute(() -> {
            try {
                List<LogEntry> entries =
                        log.read(firstIndex, lastIndex, maxBytes).decode();
                core.execute(() -> finishRead(entries, lastIndex, maxBytes));
            } catch (DamagedFileException e) {
                core.execute(() -> {
                    if (!isClosed) {
                        damageHandler.accept(e);
                    }
                });
            }
        });
    }

    private void finishRead(List<LogEntry> entries, long lastIndex, int maxBytes) {
        activeReadCount--;
        if (isClosed || entries.isEmpty()) {
            return;
        }
        stripesByFirstIndex.put(entries.getFirst().index(), entries);
        if (entries.getLast().index() < lastIndex) {
            startRead(entries.getLast().index() + 1, lastIndex, maxBytes);
        }
    }
}
