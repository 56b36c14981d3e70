package io.cinnabar.engine;

/** A segment and its share, as a fraction of 1, of the recent commands and reads. */
public record HotSegment(long key, double share) {}
