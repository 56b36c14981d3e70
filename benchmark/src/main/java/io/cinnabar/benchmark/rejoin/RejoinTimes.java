package io.cinnabar.benchmark.rejoin;

/**
 * What a {@link RejoinMeter} saw. All times are on the epoch clock.
 *
 * @param startNanos when the replica's process was started
 * @param servingNanos when its first answer to a probe arrived
 * @param votingNanos when it first reported that its acknowledgements count
 * @param rejoinNanos the start of the first window that met the criteria
 * @param probeP99Nanos the probes' p99 in that window
 */
public record RejoinTimes(long startNanos, long servingNanos, long votingNanos, long rejoinNanos, long probeP99Nanos) {}
