package io.cinnabar.engine;

/**
 * Tuning of an {@link Engine}. None of it affects replies or state.
 *
 * @param workerCount how many of the worker executors to use
 * @param quantum the operations after which a worker task resubmits itself, at the end of a group
 * @param spinCount how often a worker that expects work from another one yields and polls before its task ends; 0 in simulations
 * @param requestsPerWorker n workers are used for up to n * n times this many requests in flight
 * @param steadyWorkerCount more workers than this are used only for a backlog, since they would delay the other threads
 * @param windowBytes bounds the entries in flight, and separately the reads, with their scheduling records
 * @param loadingWindowBytes replaces {@code windowBytes} while partitions are pending, so that requests overtake.
 *     It also bounds the entries in flight together with those whose details are not yet in their store
 * @param maxBatchCount half of it bounds the entries since the oldest incomplete one, and half the batches of reads
 * @param maxReadResultBytes once a batch of reads has produced this much, its remaining reads are skipped; so
 *     are all reads while the undelivered batches together hold twice as much
 */
public record EngineSettings(
        SchedulerKind scheduler,
        int workerCount,
        int quantum,
        int spinCount,
        int requestsPerWorker,
        int steadyWorkerCount,
        long windowBytes,
        long loadingWindowBytes,
        int maxBatchCount,
        int maxReadResultBytes) {
    public static final int MAX_WORKER_COUNT = 127;

    /** What consensus, the log, the network and checkpoints need near saturation. See journal/write-path.md. */
    private static final int OTHER_CORE_COUNT = 4;

    private static final int BACKLOG_FACTOR = 2;

    public static final EngineSettings DEFAULT = new EngineSettings(
            /* scheduler= */ SchedulerKind.CHAIN,
            /* workerCount= */ 8,
            /* quantum= */ 4096,
            /* spinCount= */ 30,
            /* requestsPerWorker= */ 256,
            /* steadyWorkerCount= */ computeSteadyWorkerCount(
                    Runtime.getRuntime().availableProcessors()),
            /* windowBytes= */ 4L << 20,
            /* loadingWindowBytes= */ 128L << 20,
            /* maxBatchCount= */ 1 << 16,
            /* maxReadResultBytes= */ 8 << 20);

    /** For simulations: small allocations, every worker in use, and an interleaving point after each group. */
    public static final EngineSettings TINY = new EngineSettings(
            /* scheduler= */ SchedulerKind.CHAIN,
            /* workerCount= */ 3,
            /* quantum= */ 1,
            /* spinCount= */ 0,
            /* requestsPerWorker= */ 1,
            /* steadyWorkerCount= */ MAX_WORKER_COUNT,
            /* windowBytes= */ 16L << 10,
            /* loadingWindowBytes= */ 256L << 10,
            /* maxBatchCount= */ 256,
            /* maxReadResultBytes= */ 1 << 20);

    public EngineSettings {
        requireRange("workerCount", workerCount, 1, MAX_WORKER_COUNT);
        requireRange("quantum", quantum, 1, Integer.MAX_VALUE);
        requireRange("spinCount", spinCount, 0, Integer.MAX_VALUE);
        requireRange("requestsPerWorker", requestsPerWorker, 1, Integer.MAX_VALUE);
        requireRange("steadyWorkerCount", steadyWorkerCount, 1, Integer.MAX_VALUE);
        requireRange("windowBytes", windowBytes, 1, loadingWindowBytes);
        requireRange("maxBatchCount", maxBatchCount, 8, Integer.MAX_VALUE);
        requireRange("maxReadResultBytes", maxReadResultBytes, 1, 1 << 30);
    }

    public EngineSettings withScheduler(SchedulerKind newScheduler, int newWorkerCount) {
        return new EngineSettings(
                newScheduler,
                newWorkerCount,
                quantum,
                spinCount,
                requestsPerWorker,
                steadyWorkerCount,
                windowBytes,
                loadingWindowBytes,
                maxBatchCount,
                maxReadResultBytes);
    }

    public EngineSettings withPacing(int newQuantum, int newSpinCount, int newRequestsPerWorker) {
        return new EngineSettings(
                scheduler,
                workerCount,
                newQuantum,
                newSpinCount,
                newRequestsPerWorker,
                steadyWorkerCount,
                windowBytes,
                loadingWindowBytes,
                maxBatchCount,
                maxReadResultBytes);
    }

    public EngineSettings withWindow(long newWindowBytes, long newLoadingWindowBytes, int newMaxBatchCount) {
        return new EngineSettings(
                scheduler,
                workerCount,
                quantum,
                spinCount,
                requestsPerWorker,
                steadyWorkerCount,
                newWindowBytes,
                newLoadingWindowBytes,
                newMaxBatchCount,
                maxReadResultBytes);
    }

    /** Returns the heap for events and releases of details. It exceeds what the windows admit of ordinary commands. */
    public long getMaxOutputHeapBytes() {
        return Math.min(2 * loadingWindowBytes, Runtime.getRuntime().maxMemory() / 8);
    }

    /** Returns a number of requests in flight at which {@code activeCount} workers are active, on any machine. */
    public long countRequestsForWorkers(int activeCount) {
        return (long) BACKLOG_FACTOR * activeCount * requestsPerWorker;
    }

    /**
     * Returns how many workers should execute {@code inFlightCount} incomplete requests. Few busy workers take less
     * processor time than many that wait for each other; see journal/peak-throughput.md.
     */
    public int computeActiveWorkerCount(long inFlightCount) {
        long shareCount = Math.ceilDiv(inFlightCount, requestsPerWorker);
        long steadyCount = Math.min(steadyWorkerCount, (long) Math.ceil(Math.sqrt((double) shareCount)));
        return Math.clamp(Math.max(steadyCount, shareCount / BACKLOG_FACTOR), 1, workerCount);
    }

    static int computeSteadyWorkerCount(int coreCount) {
        return Math.max(Math.ceilDiv(coreCount, 2), coreCount - OTHER_CORE_COUNT);
    }

    private static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s=%d is outside %d..%d".formatted(name, value, min, max));
        }
    }
}
