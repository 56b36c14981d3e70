package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies consecutive batches of one file. It uses the calling thread's {@link Sectors} between calls.
 *
 * <pre>
 *  0  i32  length of the entries
 *  4  i32  entry count
 *  8  i64  commit index, at most the index of the batch's last entry
 * 16  entries, as LogEntry.encode writes them, then zeros up to the end of the sector
 * </pre>
 */
final class BatchReader {
    static final int HEADER_BYTES = 16;
    static final int ENTRY_COUNT_OFFSET = 4;
    static final int COMMIT_INDEX_OFFSET = 8;

    private static final int MAX_ENTRY_BYTES = LogEntry.HEADER_BYTES + LogEntry.MAX_PAYLOAD_BYTES;
    private static final int MIN_READ_SECTORS = 128;
    private static final int MAX_READ_SECTORS = 4096;

    private final LogFile file;
    private final int limitSector;
    private final int expectedEndSector;
    private final byte[] header = new byte[HEADER_BYTES];
    private @Nullable Sectors window;
    private int nextSector;
    private long nextIndex;
    private long commitIndex;

    /** Reads ahead up to {@code expectedEndSector}, and never beyond {@code limitSector}. */
    BatchReader(LogFile file, BatchLocation start, int expectedEndSector, int limitSector) {
        this.file = file;
        this.expectedEndSector = expectedEndSector;
        this.limitSector = limitSector;
        nextSector = start.sector();
        nextIndex = start.firstIndex();
    }

    /** Returns the length of the encoded entry at {@code offset}, which ends with its sized payload. */
    static int getEntryLength(byte[] array, int offset) {
        return LogEntry.HEADER_BYTES + Bytes.getInt(array, offset + LogEntry.HEADER_BYTES - Integer.BYTES);
    }

    int getNextSector() {
        return nextSector;
    }

    long getNextIndex() {
        return nextIndex;
    }

    /** Returns the commit index of the last batch read, or 0. */
    long getCommitIndex() {
        return commitIndex;
    }

    /**
     * Appends the entries of the next batch to {@code output}, which is unspecified after a failure.
     *
     * @return false if a sector of the batch was never written
     * @throws io.cinnabar.storage.file.DamagedFileException if the batch is damaged
     */
    boolean readBatch(ByteWriter output) {
        Sectors sectors = loadLiveSector(nextSector);
        if (sectors == null) {
            return false;
        }
        sectors.copyPayload(nextSector, 0, header, 0, HEADER_BYTES);
        int length = Bytes.getInt(header, 0);
        int entryCount = Bytes.getInt(header, ENTRY_COUNT_OFFSET);
        long batchCommitIndex = Bytes.getLong(header, COMMIT_INDEX_OFFSET);
        if (length <= 0 || length > MAX_ENTRY_BYTES || batchCommitIndex >= nextIndex + entryCount) {
            throw file.reportDamage(nextSector, "the batch header is malformed");
        }
        int start = output.reserve(length);
        int sector = nextSector;
        for (int copiedBytes = 0, payloadOffset = HEADER_BYTES; copiedBytes < length; payloadOffset = 0, sector++) {
            sectors = sector == nextSector ? sectors : loadLiveSector(sector);
            if (sectors == null) {
                return false;
            }
            int byteCount = Math.min(Sectors.PAYLOAD_BYTES - payloadOffset, length - copiedBytes);
            sectors.copyPayload(sector, payloadOffset, output.getArray(), start + copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
        verifyEntries(output.getArray(), start, start + length, entryCount);
        file.recordLocation(new BatchLocation(nextSector, nextIndex));
        nextSector = sector;
        nextIndex += entryCount;
        commitIndex = batchCommitIndex;
        return true;
    }

    private @Nullable Sectors loadLiveSector(int sector) {
        if (sector >= limitSector) {
            return null;
        }
        if (window == null || sector >= window.getEndSector()) {
            int sectorCount = Math.clamp(expectedEndSector - sector, MIN_READ_SECTORS, MAX_READ_SECTORS);
            window = file.read(sector, Math.min(limitSector, sector + sectorCount));
        }
        if (!window.isLive(sector, file.getNumber())) {
            if (window.isValid(sector)) {
                return null;
            }
            throw file.reportDamage(sector, "the sector's checksum is wrong");
        }
        if (window.getBatchStart(sector) != nextSector
                || file.getFirstIndex() + window.getEntryOffset(sector) != nextIndex) {
            throw file.reportDamage(sector, "the sector does not belong to the batch at index=" + nextIndex);
        }
        return window;
    }

    private void verifyEntries(byte[] array, int start, int end, int entryCount) {
        int offset = start;
        int verifiedCount = 0;
        while (end - offset >= LogEntry.HEADER_BYTES && Bytes.getLong(array, offset) == nextIndex + verifiedCount) {
            int entryLength = getEntryLength(array, offset);
            if (entryLength < LogEntry.HEADER_BYTES || entryLength > end - offset) {
                break;
            }
            offset += entryLength;
            verifiedCount++;
        }
        if (offset != end || verifiedCount != entryCount) {
            throw file.reportDamage(nextSector, "the entry at index=" + (nextIndex + verifiedCount) + " is malformed");
        }
    }
}
