package io.cinnabar.engine.event;

/** Whether the events up to a transferred state are durable, so that the state may replace the log that emits them. */
public enum TransferDurability {
    /** This replica or a majority has them, or no replica can supply them. */
    DURABLE,

    /** They are being fetched or confirmed. */
    PENDING,

    /** No connected peer supplies them, so the transfer must yield to a replay. */
    NEEDS_REPLAY
}
