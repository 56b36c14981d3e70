package io.cinnabar.engine.event;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.events.EventBlock;
import java.util.List;

/** The events of one executed entry, in a buffer for each worker. Any thread may put them in order. Immutable. */
public final class EntryEvents {
    @FunctionalInterface
    public interface Visitor {
        /** {@code key} is {@link EventBlock#NO_KEY} unless the bytes are an attachment. */
        void visitEvent(byte[] callerName, long key, byte[] array, int offset, int length);
    }

    public static final EntryEvents NONE = new EntryEvents(List.of(), 0, CallerRuns.NONE);

    /** Is for an entry whose format version records no events, although it may have changed the state. */
    public static final EntryEvents UNRECORDED = new EntryEvents(List.of(), 0, CallerRuns.NONE);

    // An item of a buffer is: u16 index of the operation, i32 length << 1 | has key, i64 key if it has one, the bytes.
    private static final int FIELDS_OFFSET = Short.BYTES;
    private static final int HEADER_BYTES = FIELDS_OFFSET + Integer.BYTES;

    private final List<ByteWriter> buffers;
    private final int operationCount;
    private final CallerRuns callers;

    /** The items of one operation are adjacent in one of {@code buffers}. */
    public EntryEvents(List<ByteWriter> buffers, int operationCount, CallerRuns callers) {
        this.buffers = buffers;
        this.operationCount = operationCount;
        this.callers = callers;
    }

    public static void writeItem(ByteWriter buffer, int operation, long key, ByteWriter content) {
        boolean hasKey = key != EventBlock.NO_KEY;
        buffer.writeShort(operation).writeInt(content.getLength() << 1 | (hasKey ? 1 : 0));
        if (hasKey) {
            buffer.writeLong(key);
        }
        buffer.writeBytes(content.getArray(), 0, content.getLength());
    }

    @SuppressWarnings("ReferenceEquality") // Only its identity distinguishes UNRECORDED from NONE.
    public boolean isRecorded() {
        return this != UNRECORDED;
    }

    /** Returns the memory of the buffers, which is 0 if there are no events. */
    public long getByteCount() {
        long byteCount = 0;
        for (ByteWriter buffer : buffers) {
            byteCount += buffer.getArray().length;
        }
        return byteCount;
    }

    /** Passes the events in the order of a sequential execution. */
    public void visitEvents(Visitor visitor) {
        // By operation: the index of its buffer plus 1, above the offset of its first item.
        long[] locations = new long[operationCount];
        for (int bufferIndex = 0; bufferIndex < buffers.size(); bufferIndex++) {
            ByteWriter buffer = buffers.get(bufferIndex);
            for (int offset = 0; offset < buffer.getLength(); offset = getItemEnd(buffer.getArray(), offset)) {
                int operation = Bytes.getUnsignedShort(buffer.getArray(), offset);
                if (locations[operation] == 0) {
                    locations[operation] = (bufferIndex + 1L) << Integer.SIZE | offset;
                }
            }
        }
        for (int operation = 0; operation < operationCount; operation++) {
            long location = locations[operation];
            if (location != 0) {
                visitOperation(buffers.get((int) (location >>> Integer.SIZE) - 1), (int) location, operation, visitor);
            }
        }
    }

    private void visitOperation(ByteWriter buffer, int firstOffset, int operation, Visitor visitor) {
        byte[] array = buffer.getArray();
        byte[] callerName = callers.getName(operation);
        for (int offset = firstOffset;
                offset < buffer.getLength() && Bytes.getUnsignedShort(array, offset) == operation; ) {
            int fields = Bytes.getInt(array, offset + FIELDS_OFFSET);
            long key = (fields & 1) == 0 ? EventBlock.NO_KEY : Bytes.getLong(array, offset + HEADER_BYTES);
            offset = getItemEnd(array, offset);
            visitor.visitEvent(callerName, key, array, offset - (fields >>> 1), fields >>> 1);
        }
    }

    private static int getItemEnd(byte[] array, int offset) {
        int fields = Bytes.getInt(array, offset + FIELDS_OFFSET);
        return offset + HEADER_BYTES + (fields & 1) * Long.BYTES + (fields >>> 1);
    }
}
