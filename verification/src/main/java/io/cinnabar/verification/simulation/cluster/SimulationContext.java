package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.verification.simulation.check.Counters;
import io.cinnabar.verification.simulation.check.Oracle;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of one simulation share.
 *
 * @param random the only source of randomness
 * @param traceListener receives a line for each fault and each start or end of a process
 */
public record SimulationContext(
        SplittableRandom random,
        EventQueue events,
        Counters counters,
        Oracle oracle,
        @Nullable Consumer<String> traceListener) {

    public static SimulationContext create(long seed, @Nullable Consumer<String> traceListener) {
        Counters counters = new Counters();
        return new SimulationContext(
                new SplittableRandom(seed), new EventQueue(), counters, new Oracle(counters), traceListener);
    }

    /** Returns true with the given probability. */
    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Draws from {@code min} to {@code max} so that every order of magnitude is equally likely. */
    public long drawLogUniform(long min, long max) {
        return Math.round((double) min * StrictMath.pow((double) max / (double) min, random.nextDouble()));
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Draws a delay that is mostly below {@code typicalNanos}, and sometimes up to 16 times that. */
    public long drawDelay(long typicalNanos) {
        long bits = random.nextLong();
        long limitNanos = (bits & 31) == 0 ? 16 * typicalNanos : typicalNanos;
        return 1 + (((bits >>> 48) * limitNanos) >>> 16);
    }

    public void trace(String format, Object... arguments) {
        if (traceListener != null) {
            traceListener.accept(String.format(Locale.ROOT, "%9.3f s  ", events.getNanos() / 1e9)
                    + String.format(Locale.ROOT, format, arguments));
        }
    }
}
