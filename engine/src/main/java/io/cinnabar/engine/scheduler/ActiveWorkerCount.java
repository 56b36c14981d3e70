package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;

/**
 * How many workers get new work. Waking a thread costs more than a few dozen requests, so a light load stays on one.
 * The count doubles as soon as requests accumulate, and halves only after many batches that did not need it.
 */
final class ActiveWorkerCount {
    private static final int SHRINK_BATCH_COUNT = 64;

    private final int maxCount;
    private final long requestsPerWorker;
    private int count = 1;
    private int underloadedBatchCount;

    ActiveWorkerCount(EngineSettings settings) {
        maxCount = settings.workerCount();
        requestsPerWorker = settings.requestsPerWorker();
    }

    /** Takes the accesses in flight, a new batch included, and returns the count for that batch. */
    int update(long accessCount) {
        while (count < maxCount && accessCount > count * requestsPerWorker) {
            count = Math.min(maxCount, 2 * count);
        }
        underloadedBatchCount = accessCount <= count / 2 * requestsPerWorker ? underloadedBatchCount + 1 : 0;
        if (underloadedBatchCount == SHRINK_BATCH_COUNT) {
            underloadedBatchCount = 0;
            count /= 2;
        }
        return count;
    }
}
