package io.cinnabar.recovery;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** A change that {@link Recovery#poll} asks of its replica, which applies all of them in order before any other task. */
public sealed interface RecoveryEffect {
    /** Adopt a peer's term if it is higher. */
    record ObserveTerm(long term) implements RecoveryEffect {}

    /** While true, the leader sends this replica no entries, and it does not campaign. */
    record SetCatchingUp(boolean isCatchingUp) implements RecoveryEffect {}

    /** Restart the log at the leader's skip point, which leaves a gap. */
    record Skip() implements RecoveryEffect {}

    /**
     * Append and commit consecutive entries, the first at the commit index plus 1.
     *
     * @param sourceTerm the highest current term of the peers that sent them
     */
    record AppendCommitted(long sourceTerm, List<LogEntry> entries) implements RecoveryEffect {}

    /** Ask the leader to append a {@code SNAPSHOT} entry with this payload. Best effort. */
    record ProposeSnapshot(byte[] payload) implements RecoveryEffect {}

    /** Replace the state by the stored checkpoint, whose partitions load while the entries after it execute. */
    record LoadCheckpoint() implements RecoveryEffect {}

    /**
     * Replace the state by one at {@code point} whose partitions are all pending.
     *
     * @param base has the details that the new state starts with
     * @param demandListener receives the partitions that requests are waiting for
     * @param startListener receives, at once, the means to fill the new state
     */
    record LoadSnapshot(
            LogPoint point,
            Checkpoint base,
            IntConsumer demandListener,
            BiConsumer<PartitionInstaller, FileDetailsStore> startListener)
            implements RecoveryEffect {}

    /** The snapshot is now the durable checkpoint. Reset the log to {@code point}, unless it contains that entry. */
    record InstallSnapshot(long sourceTerm, LogPoint point) implements RecoveryEffect {}

    /** Stop executing entries, because the transfer that was filling the state has failed. */
    record DiscardState() implements RecoveryEffect {}

    /** Queue consecutive committed entries that the local log lacks, the first at {@link StateView#nextIndex}. */
    record Execute(List<LogEntry> entries) implements RecoveryEffect {}

    /** Store a checkpoint without waiting for a marker and without pacing. */
    record StoreCheckpoint() implements RecoveryEffect {}
}
