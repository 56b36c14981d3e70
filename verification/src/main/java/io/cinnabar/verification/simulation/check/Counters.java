package io.cinnabar.verification.simulation.check;

import java.util.Arrays;
import java.util.List;

/** A value for each {@link Counter}. Not thread-safe. */
public final class Counters {
    private final long[] values = new long[Counter.values().length];

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        values[counter.ordinal()] += amount;
    }

    public void addAll(Counters other) {
        Arrays.setAll(values, index -> values[index] + other.values[index]);
    }

    public long get(Counter counter) {
        return values[counter.ordinal()];
    }

    /** Omits the counters of a {@link Feature} that no seed with {@code hasUpgrade} enables. */
    public List<Counter> listZeroCounters(boolean hasUpgrade) {
        return Arrays.stream(Counter.values())
                .filter(counter -> get(counter) == 0 && counter.canOccur(hasUpgrade))
                .toList();
    }
}
