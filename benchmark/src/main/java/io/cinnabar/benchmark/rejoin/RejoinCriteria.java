package io.cinnabar.benchmark.rejoin;

import io.cinnabar.benchmark.metrics.EpochClock;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * The definition of a completed rejoin: the start of the first window in which the replica
 *
 * <ol>
 *   <li>answers 99.9% of the probes, and 99% within {@code latencyLimitNanos};
 *   <li>is never more than 100 ms behind, and answers 99.9% of the probes of recent bookings;
 *   <li>is a member in every status sample.
 * </ol>
 *
 * A window starts with a healthy status sample followed by a fast probe, so the tolerances cannot move it earlier.
 *
 * @param isProbed false for a system whose followers answer no reads, which has rejoined at its first healthy
 *     sample, whatever follows in the window
 */
record RejoinCriteria(long windowNanos, long latencyLimitNanos, boolean isProbed) {
    static final long MAX_LAG_NANOS = 100 * EpochClock.NANOS_PER_MILLI;

    private static final long MIN_LATENCY_LIMIT_NANOS = 5 * EpochClock.NANOS_PER_MILLI;
    private static final double MIN_ANSWERED_SHARE = 0.999;
    private static final double MIN_FAST_SHARE = 0.99;

    static long computeLatencyLimitNanos(long normalP99Nanos) {
        return Math.max(2 * normalP99Nanos, MIN_LATENCY_LIMIT_NANOS);
    }

    static boolean isHealthy(StatusSample sample) {
        return sample.isMember() && sample.lagNanos() <= MAX_LAG_NANOS;
    }

    /**
     * Returns the start of the first window that meets the criteria and ends by {@code completeUntilNanos}. Both lists
     * are in time order and complete up to that time.
     */
    OptionalLong findWindowStart(List<Probe> probes, List<StatusSample> samples, long completeUntilNanos) {
        ProbeCounts counts = new ProbeCounts(probes);
        long[] nextUnhealthyNanos = findNextUnhealthyNanos(samples);
        int firstProbe = 0;
        int endProbe = 0;
        for (int index = 0; index < samples.size(); index++) {
            long startNanos = samples.get(index).nanos();
            long endNanos = startNanos + windowNanos;
            if (endNanos > completeUntilNanos) {
                break;
            }
            firstProbe = findFirstProbeFrom(probes, firstProbe, startNanos);
            endProbe = findFirstProbeFrom(probes, endProbe, endNanos);
            if (isProbed
                    ? nextUnhealthyNanos[index] >= endNanos && counts.areAcceptable(firstProbe, endProbe)
                    : isHealthy(samples.get(index))) {
                return OptionalLong.of(startNanos);
            }
        }
        return OptionalLong.empty();
    }

    /** A sample is unhealthy too if none follows it: the replica is known to be healthy only up to its last one. */
    private static long[] findNextUnhealthyNanos(List<StatusSample> samples) {
        long[] nanos = new long[samples.size()];
        for (int index = samples.size() - 1; index >= 0; index--) {
            StatusSample sample = samples.get(index);
            nanos[index] = isHealthy(sample) && index < samples.size() - 1 ? nanos[index + 1] : sample.nanos();
        }
        return nanos;
    }

    private static int findFirstProbeFrom(List<Probe> probes, int fromIndex, long nanos) {
        int index = fromIndex;
        while (index < probes.size() && probes.get(index).intendedNanos() < nanos) {
            index++;
        }
        return index;
    }

    private boolean isFast(Probe probe) {
        return probe.isAnswered() && probe.latencyNanos() <= latencyLimitNanos;
    }

    /** Prefix sums, so that each candidate window costs constant time. */
    private final class ProbeCounts {
        private final int[] answered;
        private final int[] fast;
        private final int[] recent;
        private final int[] recentAnswered;

        ProbeCounts(List<Probe> probes) {
            answered = sumPrefixes(probes, Probe::isAnswered);
            fast = sumPrefixes(probes, RejoinCriteria.this::isFast);
            recent = sumPrefixes(probes, Probe::isOfRecentBooking);
            recentAnswered = sumPrefixes(probes, probe -> probe.isOfRecentBooking() && probe.isAnswered());
        }

        boolean areAcceptable(int first, int end) {
            int recentCount = recent[end] - recent[first];
            return recentCount > 0
                    && fast[first + 1] > fast[first]
                    && answered[end] - answered[first] >= MIN_ANSWERED_SHARE * (end - first)
                    && fast[end] - fast[first] >= MIN_FAST_SHARE * (end - first)
                    && recentAnswered[end] - recentAnswered[first] >= MIN_ANSWERED_SHARE * recentCount;
        }

        private static int[] sumPrefixes(List<Probe> probes, Predicate<Probe> predicate) {
            int[] sums = new int[probes.size() + 1];
            for (int index = 0; index < probes.size(); index++) {
                sums[index + 1] = sums[index] + (predicate.test(probes.get(index)) ? 1 : 0);
            }
            return sums;
        }
    }
}
