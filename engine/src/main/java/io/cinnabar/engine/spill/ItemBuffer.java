package io.cinnabar.engine.spill;

import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The items that one worker produces for one batch. Those of one operation are adjacent. Not thread-safe.
 *
 * <pre>
 * item  u16 index of the operation, i32 length &lt;&lt; 1 | has key, i64 key if it has one, the bytes
 * </pre>
 */
public final class ItemBuffer {
    /** Is the key of an item without one. */
    public static final long NO_KEY = 0;

    static final int FIELDS_OFFSET = Short.BYTES;
    static final int HEADER_BYTES = FIELDS_OFFSET + Integer.BYTES;

    private static final byte[] NO_BYTES = {};

    final SpillStore store;

    private final int initialCapacity;
    private final List<Chunk> chunks = new ArrayList<>();
    private byte[] array;
    private int length;
    private long chunkBytes;

    /** What the store counts for the array. The common buffer never grows, and so does not write to that shared counter. */
    private int countedBytes;

    /** The caller bounds the sum of all {@code initialCapacity}, and {@code store} the rest. */
    public ItemBuffer(SpillStore store, int initialCapacity) {
        this.store = store;
        this.initialCapacity = initialCapacity;
        array = new byte[initialCapacity];
    }

    public void addItem(int operation, long key, byte[] content, int contentLength) {
        boolean hasKey = key != NO_KEY;
        int headerBytes = hasKey ? HEADER_BYTES + Long.BYTES : HEADER_BYTES;
        if (headerBytes + contentLength > array.length - length) {
            ensureCapacity(headerBytes + contentLength);
        }
        Bytes.putShort(array, length, operation);
        Bytes.putInt(array, length + FIELDS_OFFSET, contentLength << 1 | (hasKey ? 1 : 0));
        if (hasKey) {
            Bytes.putLong(array, length + HEADER_BYTES, key);
        }
        System.arraycopy(content, 0, array, length + headerBytes, contentLength);
        length += headerBytes + contentLength;
    }

    /** Spills a buffer that has grown, if the heap is full. Call it before turning to another buffer. */
    public void trimHeap() {
        if (array.length > initialCapacity && store.isHeapFull()) {
            spillArray();
            resizeArray(initialCapacity);
        }
    }

    /** Returns the memory and the disk space of the chunks of {@link #finishChunks}. */
    long getChunkBytes() {
        return chunkBytes;
    }

    /** Ends the buffer, and returns its chunks. */
    List<Chunk> finishChunks() {
        moveArrayToChunk();
        return chunks;
    }

    private void ensureCapacity(int itemBytes) {
        int maxCapacity = store.getChunkBytes();
        int capacity = Math.min(2 * array.length, maxCapacity);
        if (length > 0 && length + itemBytes > maxCapacity) {
            if (store.isHeapFull()) {
                spillArray();
            } else {
                moveArrayToChunk();
            }
        }
        if (length + itemBytes > array.length) {
            resizeArray(Math.max(length + itemBytes, capacity));
        }
    }

    private void spillArray() {
        if (length > 0) {
            chunks.add(store.spillChunk(array, length));
            chunkBytes += length;
            length = 0;
        }
    }

    private void moveArrayToChunk() {
        byte[] bytes = array;
        int heapBytes = countedBytes;
        chunks.add(new Chunk(length, () -> bytes, heapBytes == 0 ? () -> {} : () -> store.addHeapBytes(-heapBytes)));
        chunkBytes += bytes.length;
        array = NO_BYTES;
        countedBytes = 0;
        length = 0;
    }

    private void resizeArray(int capacity) {
        array = Arrays.copyOf(array, capacity);
        store.addHeapBytes(capacity - countedBytes);
        countedBytes = capacity;
    }
}
