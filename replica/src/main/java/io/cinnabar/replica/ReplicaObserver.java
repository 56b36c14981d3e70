package io.cinnabar.replica;

import io.cinnabar.consensus.VotingState;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.storage.LogEntry;

/** Receives, on the core executor, the decisions of a replica that a checker compares with those of the others. */
public interface ReplicaObserver {
    ReplicaObserver NONE = new ReplicaObserver() {};

    /** The replica has become the leader of {@code term}, or has learned who is. */
    default void onLeaderKnown(long term, int leaderId) {}

    default void onVotingStateChanged(VotingState state) {}

    /** The replica holds the entry to be committed, and executes it. */
    default void onEntryDispatched(LogEntry entry) {}

    default void onDigestComputed(StateDigest digest) {}

    /** The replica holds its state for a peer. {@code gapIndex} is the end of its gap, or 0. */
    default void onSnapshotLeased(long gapIndex) {}

    /** A transfer has failed, and its state is discarded. {@code isServing} says whether the replica then admits requests. */
    default void onTransferFailed(boolean isServing) {}

    /** The replica has found its state damaged or diverged. Its next metadata write records that. */
    default void onRepairStarted() {}

    /** The replica has encoded its Raft metadata for a write. No other such write is in progress. */
    default void onMetadataWriteStarted() {}

    /** The write of the last {@link #onMetadataWriteStarted} is durable. Only this method runs on the metadata executor. */
    default void onMetadataWritten() {}

    /** Reports whether the state uses a damaged file of details, whose reads are skipped. */
    default void onDetailsDamageChanged(boolean isDamaged) {}

    /** Reports that every log and checkpoint file from before the start of a purge is deleted. */
    default void onFilesPurged() {}
}
