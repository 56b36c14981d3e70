package io.cinnabar.protocol;

/** Why a replica answered one attempt without results. Ordinals are sent, so constants may only be appended. */
public enum Refusal {
    /** The replica is catching up; another one can answer. */
    RECOVERING,
    /** The replica knows no leader. */
    NO_LEADER,
    /** The replica's request queue is full. */
    OVERLOADED,
    /** The replica is shutting down. */
    DRAINING,
    /** The replica's disk is almost full, or a majority's is, so it accepts no command that can add to the state. */
    DISK_FULL,
    /** The request does not follow its format or exceeds a limit. */
    MALFORMED,
    /** The token's role does not permit the request. */
    FORBIDDEN,
    /** The replica stopped waiting for a command that may be in the log. */
    OUTCOME_UNKNOWN,
    /** The state is at its memory limit. Every replica refuses this command, but may accept others. */
    MEMORY_FULL,
    /** The wall clocks disagree about the length of an outage, so the leader cannot tell what has expired. */
    CLOCK_UNSYNCHRONIZED,
    /** The replica is a reader, and only a voter handles commands, the change feed and archives. */
    READ_ONLY;

    /** Returns the constant that a {@code REFUSED} frame carries, since a client fails on an unknown ordinal. */
    public Refusal getWireValue() {
        return switch (this) {
            case CLOCK_UNSYNCHRONIZED -> NO_LEADER;
            case READ_ONLY -> RECOVERING;
            default -> this;
        };
    }

    /** Returns whether this attempt certainly was not applied. */
    public boolean isNotApplied() {
        return this != OUTCOME_UNKNOWN;
    }
}
