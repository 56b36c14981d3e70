package io.cinnabar.storage.metadata;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.RuntimeMemory;
import java.util.List;

/**
 * What a replica has last synced, in memory that outlasts its process and that no restore of its disk affects. It is
 * consistent after every store, so the process may be killed at any time. One thread may set the generations while
 * another sets the entry. An absent record reads as zeros.
 */
final class SyncRecord {
    private static final int DURABLE_GENERATION_INDEX = 0;
    private static final int PENDING_GENERATION_INDEX = 1;

    /** The lowest bit of this word selects the current one of two slots, each with an index and a term. */
    private static final int SEQUENCE_INDEX = 2;

    private static final int FIRST_SLOT_INDEX = 3;
    private static final int WORD_COUNT = FIRST_SLOT_INDEX + 4;

    private final RuntimeMemory memory;

    SyncRecord(FileSystem fileSystem, DirectoryIdentity identity) {
        this(fileSystem.mapRuntimeMemory("synced-" + identity.clusterId() + "-" + identity.replicaId(), WORD_COUNT));
    }

    private SyncRecord(RuntimeMemory memory) {
        this.memory = memory;
    }

    RuntimeMemory getMemory() {
        return memory;
    }

    /** Returns the records of the other paths at which this replica has written metadata on this machine. */
    List<SyncRecord> readSiblings() {
        return memory.readSiblings().stream()
                .map(SyncRecord::new)
                .filter(sibling -> sibling.getDurableGeneration() > 0)
                .toList();
    }

    /** Takes over what {@code sibling} knows of {@code generation}, unless this record knows of a later state. */
    void adoptSibling(SyncRecord sibling, long generation) {
        boolean isLater = isCurrent(generation)
                ? getEntry().index() >= sibling.getEntry().index()
                : getDurableGeneration() > generation;
        if (!isLater) {
            setEntry(sibling.getEntry());
            setDurableGeneration(generation);
        }
    }

    /** Compares the logs first, since the generations start again in an empty directory. An absent record is never later. */
    boolean isLaterThan(SyncRecord sibling) {
        EntryId entry = getEntry();
        EntryId siblingEntry = sibling.getEntry();
        boolean areTermsKnown = entry.term() != EntryId.ANY_TERM && siblingEntry.term() != EntryId.ANY_TERM;
        int order = areTermsKnown && entry.term() != siblingEntry.term()
                ? Long.compare(entry.term(), siblingEntry.term())
                : Long.compare(entry.index(), siblingEntry.index());
        return getDurableGeneration() > 0
                && (order > 0 || (order == 0 && getDurableGeneration() > sibling.getDurableGeneration()));
    }

    long getDurableGeneration() {
        return memory.getWord(DURABLE_GENERATION_INDEX);
    }

    void setDurableGeneration(long generation) {
        memory.setWord(DURABLE_GENERATION_INDEX, generation);
    }

    void setPendingGeneration(long generation) {
        memory.setWord(PENDING_GENERATION_INDEX, generation);
    }

    /** Is false if the directory has since run without this record, as on another machine. */
    boolean isCurrent(long generation) {
        return generation > 0
                && (generation == getDurableGeneration() || generation == memory.getWord(PENDING_GENERATION_INDEX));
    }

    EntryId getEntry() {
        int slotIndex = getSlotIndex(memory.getWord(SEQUENCE_INDEX));
        return new EntryId(memory.getWord(slotIndex), memory.getWord(slotIndex + 1));
    }

    void setEntry(EntryId entry) {
        long sequence = memory.getWord(SEQUENCE_INDEX) + 1;
        memory.setWord(getSlotIndex(sequence), entry.index());
        memory.setWord(getSlotIndex(sequence) + 1, entry.term());
        memory.setWord(SEQUENCE_INDEX, sequence);
    }

    private static int getSlotIndex(long sequence) {
        return FIRST_SLOT_INDEX + 2 * (int) (sequence & 1);
    }
}
