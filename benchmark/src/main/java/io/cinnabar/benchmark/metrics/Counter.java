package io.cinnabar.benchmark.metrics;

/** What an {@link Interval} counts. */
public enum Counter {
    /** Commands that changed state. */
    CHANGED,
    /** Holds on the hot train that were rejected because it was sold out. */
    SOLD_OUT,
    /** Commands that the state machine rejected for any other reason. */
    REJECTED,
    /** Commands that failed and were certainly not applied. */
    NOT_APPLIED,
    /** Those of them that a client refused because of its backlog. */
    BACKPRESSURE,
    /** Commands that failed with an unknown outcome. */
    UNKNOWN,

    NAMED_HOLDS_SENT,
    BEST_AVAILABLE_HOLDS_SENT,
    MULTI_TRAIN_HOLDS_SENT,
    PURCHASES_SENT,
    RELEASES_SENT,
    CANCELLATIONS_SENT,

    /** Commands whose encoded size was measured, and the sum of those sizes. */
    SIZE_SAMPLES,
    SIZE_SAMPLE_BYTES,

    READS,
    FAILED_READS
}
