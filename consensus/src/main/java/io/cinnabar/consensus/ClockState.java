package io.cinnabar.consensus;

/** Whether a leader may serve at its log time. Ordinals are sent. */
public enum ClockState {
    /** The replica is no leader, or expects the readings that decide it shortly. */
    UNKNOWN,
    ESTABLISHED,
    /** The wall clocks disagree, and no running process bounds the time since the last entry; or their step awaits a confirmation. */
    UNSYNCHRONIZED
}
