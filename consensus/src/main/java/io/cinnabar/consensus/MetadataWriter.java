package io.cinnabar.consensus;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMetadata.DiskState;
import io.cinnabar.protocol.wire.Lineage;

/**
 * Changes {@link RaftMetadata} and tracks what of it is durable. The term, the vote, the membership, the disk state
 * and the force records must be durable before any later message or log write. A new term of the lineage delays only
 * log writes, and counters delay nothing.
 */
final class MetadataWriter {
    private final RaftMetadata metadata;
    private final RaftOutput output;
    private boolean isSaveRequested;
    private boolean hasUnsavedWitness;
    private long writtenSequence;
    private long syncedSequence;
    private long requiredSequence;
    private long lineageSequence;
    private boolean isLineageStored;
    private long writeStartMillis;
    private long writtenCounter;
    private long durableCounter;
    private long writtenCounterMillis;
    private long durableCounterMillis;

    /** The members of which a counter is being written, and is durable. */
    private ReplicaSet writtenWitnessedIds = ReplicaSet.EMPTY;

    private ReplicaSet durableWitnessedIds = ReplicaSet.EMPTY;

    MetadataWriter(RaftMetadata metadata, RaftOutput output) {
        this.metadata = metadata;
        this.output = output;
        durableCounter = metadata.counter;
        durableCounterMillis = metadata.counterMillis;
    }

    long getTerm() {
        return metadata.term;
    }

    int getVotedFor() {
        return metadata.votedFor;
    }

    void setTermAndVote(long term, int votedFor) {
        if (term != metadata.term || votedFor != metadata.votedFor) {
            metadata.term = term;
            metadata.votedFor = votedFor;
            requireSave();
        }
    }

    Membership getMembership() {
        return metadata.membership;
    }

    void setMembership(Membership membership) {
        metadata.membership = membership;
        requireSave();
    }

    DiskState getDiskState() {
        return metadata.diskState;
    }

    void setDiskState(DiskState diskState) {
        metadata.diskState = diskState;
        requireSave();
    }

    long getForceId() {
        return metadata.forceId;
    }

    ForceRecords getForceRecords() {
        return metadata.forceRecords;
    }

    void mergeForceRecords(ForceRecords records) {
        ForceRecords merged = metadata.forceRecords.merge(records);
        if (!merged.equals(metadata.forceRecords)) {
            metadata.forceRecords = merged;
            requireSave();
        }
    }

    /** Returns whether the cluster's version has term ids and stored lineages. */
    boolean isLineageStored() {
        return isLineageStored;
    }

    void enableLineage() {
        isLineageStored = true;
    }

    /** A lineage without a new term reaches the disk with the next write. */
    @SuppressWarnings("ReferenceEquality") // Runs at each flush, and each new term replaces the list.
    void setLineage(CurrentLineage current) {
        if (!isLineageStored) {
            return;
        }
        Lineage lineage = current.get();
        if (lineage.starts() != metadata.lineage.starts() && !lineage.starts().equals(metadata.lineage.starts())) {
            isSaveRequested = true;
            lineageSequence = writtenSequence + 1;
        }
        metadata.lineage = lineage;
        metadata.isLineagePinned = current.isPinned();
    }

    boolean isLineageDurable() {
        return syncedSequence >= lineageSequence;
    }

    private void requireSave() {
        isSaveRequested = true;
        requiredSequence = writtenSequence + 1;
    }

    long getCounter() {
        return metadata.counter;
    }

    long getDurableCounter() {
        return durableCounter;
    }

    void raiseCounter(long counter) {
        metadata.counter = Math.max(metadata.counter, counter);
        isSaveRequested = true;
    }

    long getCounterMillis() {
        return metadata.counterMillis;
    }

    long getDurableCounterMillis() {
        return durableCounterMillis;
    }

    void setCounterMillis(long counterMillis) {
        metadata.counterMillis = counterMillis;
        isSaveRequested = true;
    }

    long getWitnessedMillis(int peerId) {
        return metadata.witnessedMillis[peerId];
    }

    long getWitnessedCounter(int peerId) {
        return metadata.witnessedCounters[peerId];
    }

    /** Records a peer's counter. It reaches the disk with the next write, or after {@link #saveWitnesses}. */
    void witnessCounter(int peerId, long counter, long counterMillis) {
        if (counter > metadata.witnessedCounters[peerId]) {
            metadata.witnessedCounters[peerId] = counter;
            // The last time instead of the highest, so that a clock that was ahead has no lasting effect.
            metadata.witnessedMillis[peerId] = counterMillis;
            hasUnsavedWitness = true;
        }
    }

    boolean hasDurableWitness(int peerId) {
        return durableWitnessedIds.contains(peerId);
    }

    void saveWitnesses() {
        isSaveRequested |= hasUnsavedWitness;
    }

    boolean isDurable() {
        return syncedSequence >= requiredSequence;
    }

    void flush(long nowMillis) {
        if (isSaveRequested && syncedSequence == writtenSequence) {
            isSaveRequested = false;
            hasUnsavedWitness = false;
            writtenCounter = metadata.counter;
            writtenWitnessedIds = metadata.membership.getMembers().filter(id -> metadata.witnessedCounters[id] > 0);
            writtenCounterMillis = metadata.counterMillis;
            writeStartMillis = nowMillis;
            output.saveMetadata(++writtenSequence, metadata.encode());
        }
    }

    long getWriteStartMillis() {
        return writeStartMillis;
    }

    void onSynced(long sequence) {
        if (sequence != writtenSequence) {
            throw new IllegalArgumentException(
                    "metadata sequence=%d, expected %d".formatted(sequence, writtenSequence));
        }
        syncedSequence = sequence;
        durableCounter = writtenCounter;
        durableWitnessedIds = writtenWitnessedIds;
        durableCounterMillis = writtenCounterMillis;
    }
}
