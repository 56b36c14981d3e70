package io.cinnabar.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growable, reusable output buffer. Not thread-safe. */
public final class ByteWriter {
    private byte[] array;
    private int length;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    /** Appends {@code byteCount} unspecified bytes and returns their offset. Call it before {@link #getArray}. */
    public int reserve(int byteCount) {
        int offset = length;
        int newLength = Math.addExact(offset, byteCount);
        if (newLength > array.length) {
            array = Arrays.copyOf(array, Math.max(newLength, 2 * array.length));
        }
        length = newLength;
        return offset;
    }

    public ByteWriter writeByte(int value) {
        int offset = reserve(Byte.BYTES);
        array[offset] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeShort(int value) {
        int offset = reserve(Short.BYTES);
        Bytes.putShort(array, offset, value);
        return this;
    }

    public ByteWriter writeInt(int value) {
        int offset = reserve(Integer.BYTES);
        Bytes.putInt(array, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserve(Long.BYTES);
        Bytes.putLong(array, offset, value);
        return this;
    }

    /** Writes an enum constant as its ordinal, so constants of a serialized enum may only be appended. */
    public ByteWriter writeEnum(Enum<?> value) {
        return writeByte(value.ordinal());
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeBytes(byte[] source, int sourceOffset, int byteCount) {
        int offset = reserve(byteCount);
        System.arraycopy(source, sourceOffset, array, offset, byteCount);
        return this;
    }

    /** Writes a 32-bit length and the bytes. */
    public ByteWriter writeSizedBytes(byte[] source) {
        return writeInt(source.length).writeBytes(source);
    }

    /** Writes a 16-bit length and UTF-8. */
    public ByteWriter writeString(String value) {
        byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
        if (encoded.length > 0xFFFF) {
            throw new IllegalArgumentException("string length=%d exceeds 65535 bytes".formatted(encoded.length));
        }
        return writeShort(encoded.length).writeBytes(encoded);
    }

    /** Writes a 32-bit count and the elements. */
    public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> elementEncoder) {
        writeInt(elements.size());
        elements.forEach(element -> elementEncoder.accept(element, this));
        return this;
    }

    /** Returns the written bytes; the backing array itself if it is exactly full, so do not reuse the writer. */
    public byte[] finish() {
        return length == array.length ? array : toByteArray();
    }

    /** Returns a copy of the written bytes. */
    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }
}
