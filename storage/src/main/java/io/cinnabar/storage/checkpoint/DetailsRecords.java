package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;

/**
 * The form in which files, transfers and backups hold details: {@code i64 id, i32 length, i32 checksum}, then the
 * bytes. The checksum is their CRC-32C, XORed with a hash of the id, so a record verifies itself.
 */
public final class DetailsRecords {
    public static final int HEADER_BYTES = 16;

    private static final int LENGTH_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 12;
    private static final long ID_FACTOR = 0x9E3779B97F4A7C15L;

    private DetailsRecords() {}

    /** Appends a header. {@code checksum} is the CRC-32C of the {@code length} bytes that must follow. */
    public static void writeHeader(ByteWriter target, long id, int length, int checksum) {
        target.writeLong(id).writeInt(length).writeInt(checksum ^ hashId(id));
    }

    /** Writes the header at {@code offset} for the bytes that follow it up to {@code endOffset}. */
    static void fillHeader(byte[] array, int offset, int endOffset, long id) {
        int length = endOffset - offset - HEADER_BYTES;
        Bytes.putLong(array, offset, id);
        Bytes.putInt(array, offset + LENGTH_OFFSET, length);
        Bytes.putInt(
                array,
                offset + CHECKSUM_OFFSET,
                Extent.computeChecksum(array, offset + HEADER_BYTES, length) ^ hashId(id));
    }

    public static long getId(byte[] array, int offset) {
        return Bytes.getLong(array, offset);
    }

    /** Returns the length of the details, without the header. */
    public static int getLength(byte[] array, int offset) {
        return Bytes.getInt(array, offset + LENGTH_OFFSET);
    }

    public static int getRecordBytes(byte[] array, int offset) {
        return HEADER_BYTES + getLength(array, offset);
    }

    /** Returns the CRC-32C that the details must have. */
    public static int getChecksum(byte[] array, int offset) {
        return Bytes.getInt(array, offset + CHECKSUM_OFFSET) ^ hashId(getId(array, offset));
    }

    /** Throws {@link MalformedMessageException} unless the range consists of intact records with ascending ids. */
    public static void verify(byte[] array, int offset, int byteCount) {
        long lastId = 0;
        for (int next = offset, end = offset + byteCount; next < end; next += getRecordBytes(array, next)) {
            if (!isComplete(array, next, end) || getId(array, next) <= lastId || !isIntact(array, next)) {
                throw new MalformedMessageException(
                        "the details record after id=%d is damaged or out of order".formatted(lastId));
            }
            lastId = getId(array, next);
        }
    }

    /** Returns whether a header and the bytes that it announces lie between the offsets. */
    static boolean isComplete(byte[] array, int offset, int endOffset) {
        int room = endOffset - offset - HEADER_BYTES;
        return room > 0 && getLength(array, offset) > 0 && getLength(array, offset) <= room;
    }

    static boolean isIntact(byte[] array, int offset) {
        return Extent.computeChecksum(array, offset + HEADER_BYTES, getLength(array, offset))
                == getChecksum(array, offset);
    }

    private static int hashId(long id) {
        return (int) ((id * ID_FACTOR) >>> Integer.SIZE);
    }
}
