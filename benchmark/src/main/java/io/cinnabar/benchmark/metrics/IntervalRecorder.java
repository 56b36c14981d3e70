package io.cinnabar.benchmark.metrics;

/** One thread's current interval, which it adds to a {@link Timeline} when the interval ends. */
public final class IntervalRecorder {
    private final Timeline timeline;
    private Interval interval = new Interval();
    private long startNanos = Timeline.getIntervalStart(EpochClock.getNanos());

    public IntervalRecorder(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Returns the interval that contains {@code nanos}, or the current one if that has already been published. */
    public Interval getInterval(long nanos) {
        if (nanos - startNanos >= Timeline.INTERVAL_NANOS) {
            timeline.add(startNanos, interval);
            interval = new Interval();
            startNanos = Timeline.getIntervalStart(nanos);
        }
        return interval;
    }

    public Interval getCurrentInterval() {
        return interval;
    }
}
