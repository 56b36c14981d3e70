package io.cinnabar.benchmark.retention;

/**
 * The size of a {@link RetentionBenchmark}.
 *
 * @param commandCount first attempts, summed over the engines
 * @param dayCount of log time
 * @param trainCount of each engine; every train departs once a day
 * @param engineCount independent engines, each on its own thread
 */
public record RetentionSettings(long seed, long commandCount, int dayCount, int trainCount, int engineCount) {
    public RetentionSettings {
        if (dayCount < 6 || trainCount < 1 || engineCount < 1 || commandCount < (long) dayCount * engineCount) {
            throw new IllegalArgumentException(
                    "expected dayCount=%d of at least 6, positive trainCount=%d and engineCount=%d, and commandCount=%d for each day and engine"
                            .formatted(dayCount, trainCount, engineCount, commandCount));
        }
    }

    long getDailyCommandCount() {
        return Math.ceilDiv(commandCount, (long) dayCount * engineCount);
    }
}
