package io.cinnabar.replica.maintenance;

/** Turns a fraction of the memory limit into a {@link MemoryPressure}. Not thread-safe. */
final class PressureHysteresis {
    /** The fraction of the limit that must be freed before growth resumes, and that stored results may add to it. */
    static final double MARGIN = 1.0 / 32;

    /** Commands that were admitted below the limit execute within this time, and are not charged to the margin. */
    private static final long SETTLING_NANOS = 1_000_000_000;

    private MemoryPressure pressure = MemoryPressure.NONE;
    private double fullUtilization;
    private long fullNanos;

    MemoryPressure getPressure() {
        return pressure;
    }

    /** Returns whether the pressure has changed. */
    boolean update(double utilization, long nowNanos) {
        MemoryPressure previous = pressure;
        pressure = computePressure(utilization, nowNanos);
        return pressure != previous;
    }

    private MemoryPressure computePressure(double utilization, long nowNanos) {
        boolean wasFull = pressure != MemoryPressure.NONE;
        if (utilization < (wasFull ? 1 - MARGIN : 1)) {
            return MemoryPressure.NONE;
        }
        if (!wasFull) {
            fullNanos = nowNanos;
            fullUtilization = utilization;
        } else if (nowNanos - fullNanos < SETTLING_NANOS) {
            fullUtilization = Math.max(fullUtilization, utilization);
        }
        // The margin counts from there, so a replica that starts far above its limit still admits cancellations.
        return utilization < fullUtilization + MARGIN ? MemoryPressure.FULL : MemoryPressure.EXHAUSTED;
    }
}
