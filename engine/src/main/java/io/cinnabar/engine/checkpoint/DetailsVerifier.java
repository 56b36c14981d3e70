package io.cinnabar.engine.checkpoint;

import static io.cinnabar.engine.segment.DetailsRecords.RECORD_HEADER_BYTES;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.checkpoint.DetailsVersion;

/** Checks details against their hash from consecutive chunks that may split records. Not thread-safe. */
final class DetailsVerifier {
    private final DetailsVersion expected;

    /** The start of a record whose end has not arrived. */
    private final ByteWriter partialRecord = new ByteWriter(0);

    private int hashedLength;
    private long hash;

    /** Starts after a prefix of whole records whose hash is known. */
    DetailsVerifier(DetailsVersion expected, int prefixLength, long prefixHash) {
        this.expected = expected;
        this.hashedLength = prefixLength;
        this.hash = prefixHash;
    }

    DetailsVersion getExpected() {
        return expected;
    }

    /** Returns the details offset of the next chunk. */
    int getOffset() {
        return hashedLength + partialRecord.getLength();
    }

    /** Adds the next chunk, and throws {@link DamagedSegmentException} if it is the last and the hash differs. */
    void addChunk(byte[] array, int offset, int length) {
        if (partialRecord.getLength() == 0) {
            int hashedBytes = hashWholeRecords(array, offset, length);
            partialRecord.writeBytes(array, offset + hashedBytes, length - hashedBytes);
        } else {
            byte[] joined = partialRecord.writeBytes(array, offset, length).getArray();
            int hashedBytes = hashWholeRecords(joined, 0, partialRecord.getLength());
            int remainingBytes = partialRecord.getLength() - hashedBytes;
            System.arraycopy(joined, hashedBytes, joined, 0, remainingBytes);
            partialRecord.truncate(remainingBytes);
        }
        if (getOffset() == expected.length() && (hashedLength != expected.length() || hash != expected.hash())) {
            throw new DamagedSegmentException(
                    "%s has hash=%d and whole records up to offset=%d".formatted(expected, hash, hashedLength));
        }
    }

    private int hashWholeRecords(byte[] array, int offset, int length) {
        int wholeBytes = 0;
        while (length - wholeBytes >= RECORD_HEADER_BYTES) {
            int contentLength = Bytes.getInt(array, offset + wholeBytes);
            if (contentLength < 0 || contentLength > length - wholeBytes - RECORD_HEADER_BYTES) {
                break;
            }
            wholeBytes += RECORD_HEADER_BYTES + contentLength;
        }
        hash += DetailsRecords.hashRange(hashedLength, array, offset, wholeBytes);
        hashedLength += wholeBytes;
        return wholeBytes;
    }
}
