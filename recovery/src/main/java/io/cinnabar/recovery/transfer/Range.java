package io.cinnabar.recovery.transfer;

/** Bytes of one part's details, or of a head if {@code part} is {@code RangeQuery.HEAD}. */
record Range(int part, int offset, int length) {}
