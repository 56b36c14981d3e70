package io.cinnabar.engine.segment;

import io.cinnabar.protocol.Bytes;
import org.agrona.UnsafeApi;

/**
 * The format of details: records of {@code [i32 length][bytes]}. Their hash is the wrapping sum of one hash per record,
 * which covers the record's offset. So the hashes of adjacent ranges add up, and a suffix verifies without its prefix.
 */
public final class DetailsRecords {
    public static final int RECORD_HEADER_BYTES = Integer.BYTES;

    private DetailsRecords() {}

    /**
     * Returns the hash of the whole records that start at {@code detailsOffset} of their details.
     *
     * @throws DamagedSegmentException if the range does not end at a record boundary
     */
    public static long hashRange(int detailsOffset, byte[] array, int offset, int length) {
        long hash = 0;
        for (int position = 0; position < length; ) {
            int remaining = length - position - RECORD_HEADER_BYTES;
            int recordLength = remaining < 0 ? 0 : Bytes.getInt(array, offset + position);
            checkRecordLength(detailsOffset + position, recordLength, remaining);
            hash += hashRecord(detailsOffset + position, array, offset + position + RECORD_HEADER_BYTES, recordLength);
            position += RECORD_HEADER_BYTES + recordLength;
        }
        return hash;
    }

    /** Throws {@link DamagedSegmentException} unless {@link #hashRange} of the range is {@code expectedHash}. */
    public static void verifyRange(int detailsOffset, byte[] array, int offset, int length, long expectedHash) {
        checkHash(detailsOffset, length, hashRange(detailsOffset, array, offset, length), expectedHash);
    }

    /** Returns the length of the whole records at the start of {@code length} bytes. */
    static int countWholeRecordBytes(byte[] array, int length) {
        int position = 0;
        while (length - position >= RECORD_HEADER_BYTES
                && Integer.compareUnsigned(Bytes.getInt(array, position), length - position - RECORD_HEADER_BYTES)
                        <= 0) {
            position += RECORD_HEADER_BYTES + Bytes.getInt(array, position);
        }
        return position;
    }

    static long hashRecord(int detailsOffset, byte[] content, int contentOffset, int contentLength) {
        return Hashes.hashPair(detailsOffset, Hashes.hashBytes(content, contentOffset, contentLength));
    }

    /** Is {@link #hashRange} for native memory. */
    static long hashMemory(int detailsOffset, long address, int length) {
        long hash = 0;
        for (int position = 0; position < length; ) {
            int remaining = length - position - RECORD_HEADER_BYTES;
            int recordLength = remaining < 0 ? 0 : UnsafeApi.getInt(address + position);
            checkRecordLength(detailsOffset + position, recordLength, remaining);
            long contentHash = Hashes.hashMemory(address + position + RECORD_HEADER_BYTES, recordLength);
            hash += Hashes.hashPair(detailsOffset + position, contentHash);
            position += RECORD_HEADER_BYTES + recordLength;
        }
        return hash;
    }

    static void checkHash(int detailsOffset, int length, long actualHash, long expectedHash) {
        if (actualHash != expectedHash) {
            throw new DamagedSegmentException("details at detailsOffset=%d with length=%d have hash=%x, expected %x"
                    .formatted(detailsOffset, length, actualHash, expectedHash));
        }
    }

    /** A wrong length must fail on every replica, because one that lacks the record relies on it. */
    static void checkStatedLength(int statedLength, int contentLength) {
        if (statedLength != contentLength) {
            throw new IllegalArgumentException(
                    "statedLength=%d, but the record has contentLength=%d".formatted(statedLength, contentLength));
        }
    }

    private static void checkRecordLength(int detailsOffset, int recordLength, int remaining) {
        if (recordLength < 0 || recordLength > remaining) {
            throw new DamagedSegmentException("record at detailsOffset=%d has length=%d, but remaining=%d"
                    .formatted(detailsOffset, recordLength, remaining));
        }
    }
}
