package io.cinnabar.benchmark.rejoin;

/** One linearizable read that was sent to the measured replica alone. */
record Probe(long intendedNanos, long latencyNanos, boolean isOfRecentBooking, boolean isAnswered) {}
