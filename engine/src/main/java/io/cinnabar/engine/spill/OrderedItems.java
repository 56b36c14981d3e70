package io.cinnabar.engine.spill;

import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the items of a complete batch once, in the order of their operations, and frees them as it goes. One thread at a
 * time uses it. Iterating may do I/O.
 */
public final class OrderedItems implements AutoCloseable {
    private static final byte[] NO_BYTES = {};

    /** The chunks of one buffer, of which one is loaded. */
    private static final class Source {
        final List<Chunk> chunks;
        int chunkIndex = -1;
        byte[] array = NO_BYTES;

        Source(List<Chunk> chunks) {
            this.chunks = chunks;
        }

        Chunk loadChunk(int index) {
            if (index != chunkIndex) {
                array = chunks.get(index).loadBytes();
                chunkIndex = index;
            }
            return chunks.get(index);
        }
    }

    // The fields of a location.
    private static final int OFFSET_BITS = 24;

    private static final int CHUNK_BITS = 32;

    private final SpillStore store;
    private final List<Source> sources = new ArrayList<>();
    private final int operationCount;
    private final long byteCount;
    private boolean isStoreRetained;

    /** By operation, of its first item: the index of the source, the index of the chunk, and the offset. */
    private long[] firstLocations = {};

    /** By operation. */
    private int[] itemCounts = {};

    private int operation = -1;
    private int remainingCount;
    private @Nullable Source source;
    private byte[] array = NO_BYTES;
    private int endOffset;
    private int length;
    private long key;

    /** Takes over {@code buffers}, which are not empty, and share one store. */
    public OrderedItems(List<ItemBuffer> buffers, int operationCount) {
        this.operationCount = operationCount;
        store = buffers.getFirst().store;
        long chunkBytes = 0;
        for (ItemBuffer buffer : buffers) {
            sources.add(new Source(buffer.finishChunks()));
            chunkBytes += buffer.getChunkBytes();
        }
        byteCount = chunkBytes;
    }

    /** Returns the memory and the disk space that the items had at first. Thread-safe. */
    public long getByteCount() {
        return byteCount;
    }

    /** Keeps the items readable until {@link #close}, even if their store's creator closes it. */
    public void retainStore() {
        // Without a second chunk nothing was spilled.
        for (int index = 0; index < sources.size() && !isStoreRetained; index++) {
            if (sources.get(index).chunks.size() > 1) {
                isStoreRetained = true;
                store.retain();
            }
        }
    }

    /** Returns whether {@link #advance} may be called. It invalidates the current item. */
    public boolean hasNext() {
        if (operation < 0) {
            locateOperations();
        }
        while (remainingCount == 0) {
            if (operation + 1 == operationCount) {
                return false;
            }
            beginOperation(operation + 1);
        }
        return true;
    }

    /** Moves to the next item. */
    public void advance() {
        Source current = Objects.requireNonNull(source);
        Chunk chunk = current.chunks.get(current.chunkIndex);
        if (endOffset == chunk.length) {
            chunk = current.loadChunk(current.chunkIndex + 1);
            endOffset = 0;
        }
        array = current.array;
        int offset = endOffset;
        int fields = Bytes.getInt(array, offset + ItemBuffer.FIELDS_OFFSET);
        key = (fields & 1) == 0 ? ItemBuffer.NO_KEY : Bytes.getLong(array, offset + ItemBuffer.HEADER_BYTES);
        length = fields >>> 1;
        endOffset = getItemEnd(array, offset);
        chunk.markRead(endOffset - offset);
        remainingCount--;
    }

    public int getOperation() {
        return operation;
    }

    public long getKey() {
        return key;
    }

    /** Returns the array that has the current item's bytes. */
    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return endOffset - length;
    }

    public int getLength() {
        return length;
    }

    /** Frees the unread items. */
    @Override
    public void close() {
        sources.forEach(closed -> closed.chunks.forEach(Chunk::release));
        if (isStoreRetained) {
            isStoreRetained = false;
            store.close();
        }
    }

    private void beginOperation(int newOperation) {
        operation = newOperation;
        remainingCount = itemCounts[operation];
        if (remainingCount > 0) {
            long location = firstLocations[operation];
            source = sources.get((int) (location >>> (CHUNK_BITS + OFFSET_BITS)));
            source.loadChunk((int) (location >>> OFFSET_BITS));
            endOffset = (int) location & ((1 << OFFSET_BITS) - 1);
        }
    }

    private void locateOperations() {
        firstLocations = new long[operationCount];
        itemCounts = new int[operationCount];
        for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
            Source scanned = sources.get(sourceIndex);
            for (int chunkIndex = 0; chunkIndex < scanned.chunks.size(); chunkIndex++) {
                int chunkLength = scanned.loadChunk(chunkIndex).length;
                for (int offset = 0; offset < chunkLength; offset = getItemEnd(scanned.array, offset)) {
                    int itemOperation = Bytes.getUnsignedShort(scanned.array, offset);
                    if (itemCounts[itemOperation]++ == 0) {
                        firstLocations[itemOperation] =
                                ((long) sourceIndex << CHUNK_BITS | chunkIndex) << OFFSET_BITS | offset;
                    }
                }
            }
        }
    }

    private static int getItemEnd(byte[] array, int offset) {
        int fields = Bytes.getInt(array, offset + ItemBuffer.FIELDS_OFFSET);
        return offset + ItemBuffer.HEADER_BYTES + (fields & 1) * Long.BYTES + (fields >>> 1);
    }
}
