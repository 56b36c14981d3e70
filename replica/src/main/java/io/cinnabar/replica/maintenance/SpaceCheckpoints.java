package io.cinnabar.replica.maintenance;

import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.storage.DiskBudget;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica stores a checkpoint without a marker. Only a checkpoint frees the log and lets garbage be
 * collected, and markers follow the growth of the log, which a full disk slows or stops. Confined to the core thread.
 */
final class SpaceCheckpoints {
    /** The first checkpoint may only correct the estimates of garbage by which the second plans a collection. */
    private static final int CHECKPOINTS_PER_CHANGE = 2;

    /** The pause after a checkpoint is the shortest interval of markers divided by this, and after a failure times this. */
    private static final int PAUSE_FACTOR = 4;

    private final long intervalNanos;
    private final ReplicaStorage storage;
    private final StateHolder state;
    private int usefulCount = CHECKPOINTS_PER_CHANGE;
    private boolean isSpaceNeeded;
    private long busyNanos;

    /** The index of the stored checkpoint when the last of these began. */
    private long formerIndex = -1;

    SpaceCheckpoints(MaintenanceSettings settings, ReplicaStorage storage, StateHolder state) {
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(settings.minCheckpointMillis());
        this.storage = storage;
        this.state = state;
    }

    void onDispatched(LogEntry entry) {
        if (entry.type() == EntryType.COMMANDS) {
            usefulCount = CHECKPOINTS_PER_CHANGE;
        }
    }

    /** See {@link DiskBudget#needsCheckpoint}. */
    void setSpaceNeeded(boolean isNeeded) {
        isSpaceNeeded = isNeeded;
    }

    /** Returns whether the caller must start a checkpoint now. */
    boolean pollCheckpoint(long nowNanos) {
        if (state.isCollecting()) {
            // A checkpoint that begins during a collection may plan none.
            usefulCount = Math.max(usefulCount, 1);
        }
        if (state.isCheckpointing()) {
            busyNanos = nowNanos;
            return false;
        }
        if (!storage.log().isLowOnSpace() && !(isSpaceNeeded && usefulCount > 0)) {
            return false;
        }
        long storedIndex = storage.checkpoints().getPoint().index();
        long pauseNanos = storedIndex == formerIndex ? intervalNanos * PAUSE_FACTOR : intervalNanos / PAUSE_FACTOR;
        if (Math.abs(nowNanos - busyNanos) < pauseNanos) {
            return false;
        }
        formerIndex = storedIndex;
        busyNanos = nowNanos;
        usefulCount = Math.max(0, usefulCount - 1);
        return true;
    }
}
