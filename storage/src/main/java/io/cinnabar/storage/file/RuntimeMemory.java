package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Optional;

/** Words outside a data directory, initially zero. Stores take effect in their order, and never block. Thread-safe. */
public sealed class RuntimeMemory permits RuntimeFile {
    private MemorySegment words;

    /** Lasts only as long as this object. */
    public RuntimeMemory(int wordCount) {
        this(MemorySegment.ofArray(new long[wordCount]));
    }

    RuntimeMemory(MemorySegment words) {
        this.words = words;
    }

    public final synchronized long getWord(int index) {
        return words.getAtIndex(JAVA_LONG, index);
    }

    public final synchronized void setWord(int index, long value) {
        words.setAtIndex(JAVA_LONG, index, value);
        VarHandle.storeStoreFence();
    }

    /** Identifies the directory that holds the memory. A reboot changes it, and so does a new mount or directory. */
    public Optional<String> getDirectoryId() {
        return Optional.empty();
    }

    /** Returns a copy of the memory with the same name of each other data directory. */
    public List<RuntimeMemory> readSiblings() {
        return List.of();
    }

    /** Deletes the memory of {@link #readSiblings}. */
    public void deleteSiblings() {}

    /** Stores the memory under its name again if another program has deleted or replaced it. */
    void restoreIfLost() {}

    /** Continues in {@code target}, with the current content. */
    final synchronized void moveWords(MemorySegment target) {
        words = target.copyFrom(words);
    }
}
