package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.log.PayloadLocation;

/**
 * Resolves the records of a run whose details stay in a log file. Each is a {@link DetailsRecords} record of a locator:
 * {@code i32 payload offset, i32 length, i32 CRC-32C}. After the offset {@link #INLINE}, the details follow the locator. An
 * instance serves one read of one thread.
 */
public final class DetailsLocators {
    public static final int INLINE = -1;

    private static final int LOCATOR_BYTES = 3 * Integer.BYTES;
    private static final int BULK_READ_BYTES = 512 << 10;
    private static final ThreadLocal<ByteWriter> WINDOWS = ThreadLocal.withInitial(ByteWriter::new);

    private final DataFile logFile;
    private final int minReadBytes;
    private final long endPosition;
    private final ByteWriter window = WINDOWS.get();
    private long windowStart;
    private long windowEnd;

    /** @param endPosition the end in {@code logFile} of the run's details */
    DetailsLocators(DataFile logFile, long endPosition, boolean isBulkRead) {
        this.logFile = logFile;
        this.endPosition = endPosition;
        minReadBytes = isBulkRead ? BULK_READ_BYTES : 0;
    }

    /** Appends a locator, and returns the argument for {@link #finishRecord}, which follows any inline details. */
    public static int beginRecord(ByteWriter target, int payloadOffset, int length, int checksum) {
        int recordOffset = target.reserve(DetailsRecords.HEADER_BYTES);
        target.writeInt(payloadOffset).writeInt(length).writeInt(checksum);
        return recordOffset;
    }

    public static void finishRecord(ByteWriter target, int recordOffset, long id) {
        DetailsRecords.fillHeader(target.getArray(), recordOffset, target.getLength(), id);
    }

    /** Returns the length of the details that the record at {@code offset} locates. */
    static int getDetailsLength(byte[] array, int offset) {
        return Bytes.getInt(array, offset + DetailsRecords.HEADER_BYTES + Integer.BYTES);
    }

    /** Returns the end in the log file of those details, or 0 if they are inline. */
    static long getEndPosition(byte[] array, int offset) {
        int payloadOffset = getPayloadOffset(array, offset);
        return payloadOffset == INLINE
                ? 0
                : PayloadLocation.toFilePosition(payloadOffset + getDetailsLength(array, offset) - 1) + 1;
    }

    /**
     * Appends the verified record of the details that the intact record at {@code offset} locates. Blocks.
     *
     * @throws DamagedFileException after appending nothing
     */
    void appendDetailsRecord(byte[] array, int offset, ByteWriter target) {
        long id = DetailsRecords.getId(array, offset);
        int locatorOffset = offset + DetailsRecords.HEADER_BYTES;
        int payloadOffset = getPayloadOffset(array, offset);
        int length = getDetailsLength(array, offset);
        long position = payloadOffset == INLINE ? 0 : PayloadLocation.toFilePosition(payloadOffset);
        if (payloadOffset != INLINE) {
            loadWindow(position, getEndPosition(array, offset));
        }
        int recordOffset = target.getLength();
        DetailsRecords.writeHeader(target, id, length, Bytes.getInt(array, locatorOffset + 2 * Integer.BYTES));
        if (payloadOffset == INLINE) {
            target.writeBytes(array, locatorOffset + LOCATOR_BYTES, length);
        } else {
            int targetOffset = target.reserve(length);
            PayloadLocation.copyPayload(
                    window.getArray(), windowStart, payloadOffset, target.getArray(), targetOffset, length);
        }
        if (!DetailsRecords.isIntact(target.getArray(), recordOffset)) {
            target.truncate(recordOffset);
            throw logFile.reportDamage(position, "the details with id=%d fail their checksum".formatted(id));
        }
    }

    private static int getPayloadOffset(byte[] array, int offset) {
        return Bytes.getInt(array, offset + DetailsRecords.HEADER_BYTES);
    }

    /** Bypasses the page cache, whose read-ahead would race with the direct writes of the log to the same file. */
    private void loadWindow(long fromPosition, long toPosition) {
        if (fromPosition < windowStart || toPosition > windowEnd) {
            int byteCount =
                    (int) (Math.max(toPosition, Math.min(endPosition, fromPosition + minReadBytes)) - fromPosition);
            windowEnd = 0;
            window.truncate(0);
            window.reserve(byteCount);
            logFile.read(fromPosition, window.getArray(), byteCount, /* isCached= */ false);
            windowStart = fromPosition;
            windowEnd = fromPosition + byteCount;
        }
    }
}
