package io.cinnabar.migration;

import io.cinnabar.engine.details.DetailsStore;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The details that replayed commands store, in native memory. An id is an address, so no index is needed: the caller
 * executes each command at the position {@link #getNextId}. Not thread-safe.
 */
final class ReplayDetails implements DetailsStore, AutoCloseable {
    private static final int CHUNK_BYTES = 1 << 20;

    private final Arena arena = Arena.ofShared();
    private final List<MemorySegment> chunks = new ArrayList<>();
    private final long firstId;
    private long byteCount;

    ReplayDetails(long firstId) {
        this.firstId = firstId;
    }

    long getNextId() {
        return firstId + byteCount;
    }

    @Override
    public void append(long id, byte[] array, int offset, int length, int checksum) {
        byteCount += length;
        while ((long) chunks.size() * CHUNK_BYTES < byteCount) {
            chunks.add(arena.allocate(CHUNK_BYTES));
        }
        for (int doneBytes = 0; doneBytes < length; ) {
            MemorySegment slice = getSlice(id + doneBytes, length - doneBytes);
            MemorySegment.copy(array, offset + doneBytes, slice, ValueLayout.JAVA_BYTE, 0, (int) slice.byteSize());
            doneBytes += (int) slice.byteSize();
        }
    }

    @Override
    public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        for (int doneBytes = 0; doneBytes < length; ) {
            MemorySegment slice = getSlice(id + doneBytes, length - doneBytes);
            MemorySegment.copy(
                    slice, ValueLayout.JAVA_BYTE, 0, target, targetOffset + doneBytes, (int) slice.byteSize());
            doneBytes += (int) slice.byteSize();
        }
        return CompletableFuture.completedFuture(true);
    }

    /** Frees nothing: the log after the checkpoint bounds the size. */
    @Override
    public void release(long id, int garbageBytes, boolean isLastReference, long position) {}

    @Override
    public void setRetainedPosition(long position) {}

    @Override
    public long getLiveBytes() {
        return byteCount;
    }

    @Override
    public void close() {
        arena.close();
    }

    private MemorySegment getSlice(long address, int maxLength) {
        int offset = (int) ((address - firstId) % CHUNK_BYTES);
        return chunks.get((int) ((address - firstId) / CHUNK_BYTES))
                .asSlice(offset, Math.min(maxLength, CHUNK_BYTES - offset));
    }
}
