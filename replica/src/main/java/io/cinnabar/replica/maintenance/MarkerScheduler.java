package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * Decides when the leader appends checkpoint, sweep and digest markers. Every replica follows the dispatched entries, so a
 * new leader continues the schedule, and so do the followers of one that does not execute. Confined to the core thread.
 */
final class MarkerScheduler {
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** How long a proposed checkpoint marker may take to commit before it is presumed lost. */
    private static final long PROPOSAL_TIMEOUT_MILLIS = 5_000;

    /** Only a DIGEST entry hashes every byte. A checkpoint's digest covers the writes, and misses a flipped bit. */
    static final long DIGEST_INTERVAL_MILLIS = 60_000;

    /** A digest would compete with a peer's recovery, but one that stalls begins again without end. */
    private static final long DEFERRED_DIGEST_INTERVAL_MILLIS = 10 * DIGEST_INTERVAL_MILLIS;

    /** A leader that executes appends a sweep far more often. */
    static final long SWEEP_TIMEOUT_MILLIS = 2_000;

    /** A command counts at most this much toward the trigger, since details add nothing to the lines or to a replay. */
    private static final int MAX_COUNTED_COMMAND_BYTES = 128;

    /** Large commands lengthen the log between two checkpoints by at most this factor. */
    private static final int MAX_STRETCH_FACTOR = 4;

    private final MaintenanceSettings settings;
    private final long retentionBytes;
    private final BiConsumer<EntryType, byte[]> proposer;
    private final IntSupplier formatVersion;

    private long logTime;
    private long checkpointTime;
    private long bytesSinceCheckpoint;
    private long countedBytes;
    private long spareLogBytes;
    private long minIntervalBytes;
    private long proposalExpiryTime;
    private long sweepTime;
    private int nextPartition;
    private long dispatchedSweepTime;
    private long substituteSweepTime;
    private int dispatchedPartition;
    private long digestTime;

    MarkerScheduler(
            MaintenanceSettings settings,
            long retentionBytes,
            BiConsumer<EntryType, byte[]> proposer,
            IntSupplier formatVersion) {
        this.formatVersion = formatVersion;
        this.settings = settings;
        this.retentionBytes = retentionBytes;
        this.proposer = proposer;
    }

    void onDispatched(LogEntry entry) {
        logTime = entry.logTime();
        bytesSinceCheckpoint += entry.getEncodedLength();
        if (entry.type() == EntryType.COMMANDS && entry.payload().length > CommandBatch.HEADER_BYTES) {
            countedBytes += Math.min(
                    entry.getEncodedLength(), MAX_COUNTED_COMMAND_BYTES * CommandBatch.getCount(entry.payload()));
        }
        if (entry.type() == EntryType.CHECKPOINT || checkpointTime == 0) {
            long elapsedMillis = Math.max(logTime - checkpointTime, settings.minCheckpointMillis());
            minIntervalBytes = bytesSinceCheckpoint * settings.minCheckpointMillis() / Math.max(1, elapsedMillis);
            checkpointTime = logTime;
            bytesSinceCheckpoint = 0;
            countedBytes = 0;
            proposalExpiryTime = 0;
        }
        if (entry.type() == EntryType.DIGEST || digestTime == 0) {
            digestTime = logTime;
        }
        if (entry.type() == EntryType.SWEEP || dispatchedSweepTime == 0) {
            dispatchedSweepTime = logTime;
        }
        if (entry.type() == EntryType.SWEEP) {
            dispatchedPartition = SweepEntry.getPartitionNumber(entry.payload());
            if (logTime >= sweepTime + settings.sweepMillis()) {
                nextPartition = dispatchedPartition;
            }
        }
    }

    /** Returns the log of the shortest time between two checkpoints, at the recent rate. */
    long getRateBytes() {
        return Math.min(minIntervalBytes, getIntervalBytes());
    }

    /** See {@link io.cinnabar.replica.storage.DiskBudget#getSpareIntervalBytes}. */
    void setSpareLogBytes(long byteCount) {
        spareLogBytes = byteCount;
    }

    /** Returns the log between two checkpoints at the recent rate, on a disk without spare space and if neither is deferred. */
    long getIntervalBytes() {
        return Math.min(Math.max(settings.checkpointLogBytes(), minIntervalBytes), retentionBytes / 2);
    }

    /**
     * Proposes the markers that are due. Called on the leader only.
     *
     * @param isPeerRecovering defers a checkpoint until the limit of time or of log retention requires it
     * @param hasQueuedSweep defers the next sweep, whose partition would be omitted if the leader dropped it
     */
    void proposeDueMarkers(boolean isPeerRecovering, boolean hasQueuedSweep) {
        proposeCheckpointIfDue(isPeerRecovering);
        if (logTime - digestTime >= (isPeerRecovering ? DEFERRED_DIGEST_INTERVAL_MILLIS : DIGEST_INTERVAL_MILLIS)) {
            digestTime = logTime;
            proposer.accept(EntryType.DIGEST, NO_PAYLOAD);
        }
        if (!hasQueuedSweep && logTime - sweepTime >= getSweepIntervalMillis()) {
            sweepTime = logTime;
            nextPartition = (nextPartition + 1) % Partition.COUNT;
            proposer.accept(EntryType.SWEEP, SweepEntry.encode(nextPartition, formatVersion.getAsInt()));
        }
    }

    /** Proposes the markers that a leader omits while it does not execute. Called on the followers. */
    void proposeOverdueMarkers() {
        long timeoutMillis = getSweepIntervalMillis() + SWEEP_TIMEOUT_MILLIS;
        if (logTime - dispatchedSweepTime >= timeoutMillis) {
            proposeCheckpointIfDue(false);
            if (logTime - substituteSweepTime >= timeoutMillis) {
                substituteSweepTime = logTime;
                proposer.accept(
                        EntryType.SWEEP,
                        SweepEntry.encode((dispatchedPartition + 1) % Partition.COUNT, formatVersion.getAsInt()));
            }
        }
    }

    /** Is the part of {@link #proposeDueMarkers} that a follower calls if its disk cannot afford the leader's deferral. */
    void proposeCheckpointIfDue(boolean isPeerRecovering) {
        if (logTime >= proposalExpiryTime && isCheckpointDue(isPeerRecovering)) {
            proposalExpiryTime = logTime + PROPOSAL_TIMEOUT_MILLIS;
            proposer.accept(EntryType.CHECKPOINT, NO_PAYLOAD);
        }
    }

    private long getSweepIntervalMillis() {
        return Math.max(1, settings.sweepMillis() / Partition.COUNT);
    }

    private boolean isCheckpointDue(boolean isPeerRecovering) {
        long elapsedMillis = logTime - checkpointTime;
        return elapsedMillis >= settings.maxCheckpointMillis()
                || bytesSinceCheckpoint >= retentionBytes / 2
                || (!isPeerRecovering && elapsedMillis >= settings.minCheckpointMillis() && hasLogReachedTrigger());
    }

    private boolean hasLogReachedTrigger() {
        long triggerBytes = settings.checkpointLogBytes();
        return countedBytes >= triggerBytes
                || bytesSinceCheckpoint / MAX_STRETCH_FACTOR >= triggerBytes
                || bytesSinceCheckpoint - spareLogBytes >= triggerBytes;
    }
}
