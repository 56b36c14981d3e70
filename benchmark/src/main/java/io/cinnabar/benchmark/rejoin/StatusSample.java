package io.cinnabar.benchmark.rejoin;

/**
 * One status reply of the measured replica.
 *
 * @param lagNanos for how long the oldest entry that it had not applied had been committed; an upper bound
 * @param isMember whether it served, voted and needed no state or log from its peers
 */
record StatusSample(long nanos, long lagNanos, boolean isVoting, boolean isMember) {}
