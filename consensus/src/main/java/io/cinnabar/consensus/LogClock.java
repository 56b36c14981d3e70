package io.cinnabar.consensus;

/**
 * The leader's log time. It advances with the monotonic clock and is corrected toward the time that a majority of wall
 * clocks has reached: by at most 1% of the elapsed time, or by a forward step, as after an outage of the whole cluster.
 * A minority of wrong clocks can therefore neither expire holds early nor stop their expiry.
 */
final class LogClock {
    private static final double MAX_SLEW_RATE = 0.01;
    private static final long STEP_THRESHOLD_MILLIS = 1_000;

    private final RaftContext context;
    /** The last reading of each replica, by id - 1. Readings are not extrapolated, so they are lower bounds. */
    private final long[] wallReadings;

    private double timeMillis;
    private long lastNanos;

    LogClock(RaftContext context) {
        this.context = context;
        wallReadings = new long[context.replicaCount];
    }

    void observeWallClock(int replicaId, long wallMillis) {
        wallReadings[replicaId - 1] = wallMillis;
    }

    /** Continues from the log, once the voters' clocks have been observed. */
    void start() {
        timeMillis = (double) Math.max(context.log.getLastLogTime(), getMajorityWallMillis());
        lastNanos = context.getMonotonicNanos();
    }

    void tick() {
        double elapsedMillis = Math.max(0, context.getMonotonicNanos() - lastNanos) / 1e6;
        lastNanos = context.getMonotonicNanos();
        timeMillis += elapsedMillis;
        double errorMillis = getMajorityWallMillis() - timeMillis;
        double maxSlewMillis = MAX_SLEW_RATE * elapsedMillis;
        // A single replica has no second clock to tell a jump from a correction.
        boolean isStep = errorMillis > STEP_THRESHOLD_MILLIS && context.replicaCount > 1;
        timeMillis += isStep ? errorMillis : Math.clamp(errorMillis, -maxSlewMillis, maxSlewMillis);
    }

    long getLogTime() {
        return (long) timeMillis;
    }

    private long getMajorityWallMillis() {
        observeWallClock(context.replicaId, context.getWallMillis());
        return context.getQuorumValue(wallReadings.clone());
    }
}
