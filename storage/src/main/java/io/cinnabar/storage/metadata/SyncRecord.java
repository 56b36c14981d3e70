package io.cinnabar.storage.metadata;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.cinnabar.storage.file.FileSystem;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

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

    private final MemorySegment words;

    SyncRecord(FileSystem fileSystem, DirectoryIdentity identity) {
        words = fileSystem.mapRuntimeMemory(
                "synced-" + identity.clusterId() + "-" + identity.replicaId(), WORD_COUNT * Long.BYTES);
    }

    long getDurableGeneration() {
        return getWord(DURABLE_GENERATION_INDEX);
    }

    void setDurableGeneration(long generation) {
        setWord(DURABLE_GENERATION_INDEX, generation);
    }

    void setPendingGeneration(long generation) {
        setWord(PENDING_GENERATION_INDEX, generation);
    }

    /** Is false if the directory has since run without this record, as on another machine. */
    boolean isCurrent(long generation) {
        return generation > 0
                && (generation == getDurableGeneration() || generation == getWord(PENDING_GENERATION_INDEX));
    }

    EntryId getEntry() {
        int slotIndex = getSlotIndex(getWord(SEQUENCE_INDEX));
        return new EntryId(getWord(slotIndex), getWord(slotIndex + 1));
    }

    void setEntry(EntryId entry) {
        long sequence = getWord(SEQUENCE_INDEX) + 1;
        setWord(getSlotIndex(sequence), entry.index());
        setWord(getSlotIndex(sequence) + 1, entry.term());
        setWord(SEQUENCE_INDEX, sequence);
    }

    private static int getSlotIndex(long sequence) {
        return FIRST_SLOT_INDEX + 2 * (int) (sequence & 1);
    }

    private long getWord(int index) {
        return words.getAtIndex(JAVA_LONG, index);
    }

    private void setWord(int index, long value) {
        words.setAtIndex(JAVA_LONG, index, value);
        VarHandle.storeStoreFence();
    }
}
