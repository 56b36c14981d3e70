package io.cinnabar.verification.simulation.cluster;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run in the order of their times, and equal times in the order of scheduling. */
public final class EventQueue {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1000 * MILLISECOND;

    private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos == other.nanos ? Long.compare(sequence, other.sequence) : Long.compare(nanos, other.nanos);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long scheduledCount;
    private long stepCount;
    private long fingerprint;

    public long getNanos() {
        return nowNanos;
    }

    public long getStepCount() {
        return stepCount;
    }

    /** Returns a hash of the times of all steps so far, and of the values passed to {@link #addToFingerprint}. */
    public long getFingerprint() {
        return fingerprint;
    }

    void addToFingerprint(long value) {
        fingerprint = Long.rotateLeft(fingerprint ^ value, 23) * 0x9e37_79b9_7f4a_7c15L;
    }

    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, scheduledCount++, action));
    }

    /** Runs events until {@code condition} holds, which is tested after each. Returns false after the timeout. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long endNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.nanos() > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            events.remove();
            nowNanos = event.nanos();
            stepCount++;
            addToFingerprint(nowNanos);
            event.action().run();
        }
        return true;
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }
}
