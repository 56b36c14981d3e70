package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.StateMachine;

/** Which commands the state's memory admits, from all to fewest up to {@link #EXHAUSTED}. Ordinals are sent, so constants may only be appended. */
public enum MemoryPressure {
    NONE,
    /** The state is at its limit, so commands that add to it are refused. */
    FULL,
    /** The stored results of the remaining commands have used up the margin, so they need the admin role. */
    EXHAUSTED,
    /** In place of {@link #NONE} once opaque ids have used up their budget. Each replica decides alone, so it is never sent. */
    OPAQUE_IDS_FULL;

    MemoryPressure max(MemoryPressure other) {
        return compareTo(other) >= 0 ? this : other;
    }

    /** Returns whether the valid command at {@code offset} may enter the log. */
    public boolean admitsCommand(StateMachine stateMachine, byte[] array, int offset) {
        if (this == OPAQUE_IDS_FULL) {
            return !stateMachine.needsOpaqueIdBudget(array, offset);
        }
        return this == NONE
                || (!stateMachine.canGrowState(array, offset)
                        && (this == FULL || stateMachine.isAdministrative(array, offset)));
    }
}
