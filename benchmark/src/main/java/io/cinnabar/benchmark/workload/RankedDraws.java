package io.cinnabar.benchmark.workload;

import java.util.SplittableRandom;

/**
 * Draws departures by rank, each with a random element of it, such as a seat. It draws many at a time and loads their
 * memory in one loop, in which the cache misses overlap. Not thread-safe.
 */
final class RankedDraws {
    /** Reads the memory that the user of a draw will access. */
    @FunctionalInterface
    interface Loader {
        /** Returns any value that depends on that memory. */
        long loadDraw(int departure, int fraction);
    }

    private static final int BATCH_COUNT = 32;

    /** Bounds the time for which the draws follow an earlier hot set. */
    private static final long MAX_AGE_NANOS = 10_000_000;

    private final DepartureCatalog catalog;
    private final SplittableRandom random;
    private final Loader loader;
    private final int[] departures = new int[BATCH_COUNT];
    private final int[] fractions = new int[BATCH_COUNT];
    private int index = BATCH_COUNT;
    private long drawNanos;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    RankedDraws(DepartureCatalog catalog, SplittableRandom random, Loader loader) {
        this.catalog = catalog;
        this.random = random;
        this.loader = loader;
    }

    /** Returns the element among {@code count} that {@code fraction}, in units of 2^-32, selects. */
    static int selectIndex(int fraction, int count) {
        return (int) ((Integer.toUnsignedLong(fraction) * count) >>> Integer.SIZE);
    }

    int drawDeparture(long nowNanos) {
        if (++index >= BATCH_COUNT || (catalog.hasMovingHotSet() && nowNanos - drawNanos > MAX_AGE_NANOS)) {
            drawBatch(nowNanos);
        }
        return departures[index];
    }

    /** Returns the uniform fraction that belongs to the last departure. */
    int getFraction() {
        return fractions[index];
    }

    private void drawBatch(long nowNanos) {
        for (int drawIndex = 0; drawIndex < BATCH_COUNT; drawIndex++) {
            departures[drawIndex] = catalog.drawRankedDeparture(random, nowNanos);
            fractions[drawIndex] = random.nextInt();
        }
        long sum = 0;
        for (int drawIndex = 0; drawIndex < BATCH_COUNT; drawIndex++) {
            sum += loader.loadDraw(departures[drawIndex], fractions[drawIndex]);
        }
        loadedSum += sum;
        index = 0;
        drawNanos = nowNanos;
    }
}
