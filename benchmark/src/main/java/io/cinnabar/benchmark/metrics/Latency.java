package io.cinnabar.benchmark.metrics;

/** The latency distributions of an {@link Interval}. Each counts from the intended send time. */
public enum Latency {
    /** Commands with a result, rejections included. */
    COMMAND,
    /** Commands that were refused or timed out. */
    FAILED_COMMAND,
    READ
}
