package io.cinnabar.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} writes. Bad input throws {@link MalformedMessageException}. Not thread-safe. */
public final class ByteReader {
    private byte[] array;
    private int offset;
    private int limit;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.limit = offset + length;
    }

    /** Points this reader at other bytes, so that a hot path allocates nothing. */
    public ByteReader wrap(byte[] newArray, int newOffset, int length) {
        if (array != newArray) { // The test avoids a garbage collector barrier.
            array = newArray;
        }
        offset = newOffset;
        limit = newOffset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return limit - offset;
    }

    /** Consumes {@code byteCount} bytes and returns their offset in {@link #getArray}. */
    public int skip(int byteCount) {
        int start = offset;
        if (byteCount < 0 || byteCount > limit - start) {
            throw new MalformedMessageException(
                    "expected byteCount=%d at offset=%d, but remaining=%d".formatted(byteCount, start, limit - start));
        }
        offset = start + byteCount;
        return start;
    }

    public int readUnsignedByte() {
        return Byte.toUnsignedInt(array[skip(Byte.BYTES)]);
    }

    public boolean readBoolean() {
        return readUnsignedByte() != 0;
    }

    public int readUnsignedShort() {
        return Bytes.getUnsignedShort(array, skip(Short.BYTES));
    }

    public int readInt() {
        return Bytes.getInt(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return Bytes.getLong(array, skip(Long.BYTES));
    }

    /** Reads a 32-bit element count, refusing one that the remaining bytes cannot hold. */
    public int readCount(int minimumElementBytes) {
        int count = readInt();
        if (count < 0 || (long) count * minimumElementBytes > getRemaining()) {
            throw new MalformedMessageException(
                    "count=%d does not fit in remaining=%d bytes".formatted(count, getRemaining()));
        }
        return count;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readUnsignedByte();
        if (ordinal >= constants.length) {
            throw new MalformedMessageException("unknown %s=%d"
                    .formatted(constants.getClass().getComponentType().getSimpleName(), ordinal));
        }
        return constants[ordinal];
    }

    public byte[] readBytes(int byteCount) {
        int start = skip(byteCount);
        return Arrays.copyOfRange(array, start, start + byteCount);
    }

    public byte[] readSizedBytes() {
        return readBytes(readInt());
    }

    public String readString() {
        int byteCount = readUnsignedShort();
        return new String(array, skip(byteCount), byteCount, StandardCharsets.UTF_8);
    }

    public <T> List<T> readList(Function<ByteReader, T> elementDecoder) {
        List<T> elements = new ArrayList<>();
        for (int remaining = readCount(1); remaining > 0; remaining--) {
            elements.add(elementDecoder.apply(this));
        }
        return Collections.unmodifiableList(elements);
    }

    public void requireEnd() {
        if (offset != limit) {
            throw new MalformedMessageException("%d unexpected trailing bytes".formatted(limit - offset));
        }
    }
}
