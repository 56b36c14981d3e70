package io.cinnabar.storage.log;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * A window of consecutive sectors of a log file, in aligned native memory. Each thread has one, which its next call of
 * {@link #acquire} invalidates.
 *
 * <pre>
 *   0  496 bytes of payload
 * 496  i32  file number; 0 in an empty sector
 * 500  u16  distance in sectors to the start of the batch
 * 502  u16  distance in sectors to the start of the write; everything before it was synced
 * 504  i32  first index of the batch, minus that of the file
 * 508  i32  CRC32C of the preceding bytes, xor the sector number
 * </pre>
 *
 * A power loss leaves each sector old or new, and every old sector is valid with another file number. So a wrong
 * checksum always means damage, and never a torn write.
 */
final class Sectors {
    static final int PAYLOAD_BYTES = 496;
    static final int PER_BLOCK = BLOCK_BYTES / SECTOR_BYTES;

    /** The most sectors that are written between two syncs. */
    static final int MAX_PER_WRITE = 8192;

    private static final int FILE_NUMBER_OFFSET = PAYLOAD_BYTES;
    private static final int BATCH_DISTANCE_OFFSET = 500;
    private static final int WRITE_DISTANCE_OFFSET = 502;
    private static final int ENTRY_OFFSET_OFFSET = 504;
    private static final int CHECKSUM_OFFSET = 508;

    private static final byte[] ZEROS = new byte[CHECKSUM_OFFSET];
    private static final ThreadLocal<Sectors> INSTANCES = ThreadLocal.withInitial(Sectors::new);

    private final CRC32C crc = new CRC32C();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private ByteBuffer view = buffer;
    private int firstSector;
    private int endSector;

    /** Returns the calling thread's window, with unspecified content, over the blocks that hold the given range. */
    static Sectors acquire(int fromSector, int toSector) {
        Sectors sectors = INSTANCES.get();
        sectors.firstSector = alignDown(fromSector);
        sectors.endSector = alignUp(toSector);
        int byteCount = sectors.getOffset(sectors.endSector);
        if (sectors.buffer.capacity() < byteCount) {
            sectors.buffer = ByteBuffer.allocateDirect(Math.max(byteCount, 2 * sectors.buffer.capacity()) + BLOCK_BYTES)
                    .alignedSlice(BLOCK_BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN);
            sectors.view = sectors.buffer.duplicate();
        }
        return sectors;
    }

    static int alignDown(int sector) {
        return sector / PER_BLOCK * PER_BLOCK;
    }

    static int alignUp(int sector) {
        return alignDown(sector + PER_BLOCK - 1);
    }

    static int countForPayload(int payloadBytes) {
        return Math.ceilDiv(payloadBytes, PAYLOAD_BYTES);
    }

    static long toBytes(int sectorCount) {
        return (long) sectorCount * SECTOR_BYTES;
    }

    int getFirstSector() {
        return firstSector;
    }

    int getEndSector() {
        return endSector;
    }

    /** Returns a temporary view of the sectors from the start of the window up to {@code toSector}. */
    ByteBuffer getBytes(int toSector) {
        return view.clear().limit(getOffset(toSector));
    }

    /** Makes the sectors from the given byte offset on invalid, after a read that hit the end of the file. */
    void invalidateFrom(int byteOffset) {
        for (int sector = firstSector + byteOffset / SECTOR_BYTES; sector < endSector; sector++) {
            buffer.putInt(getOffset(sector) + CHECKSUM_OFFSET, ~computeChecksum(sector));
        }
    }

    boolean isValid(int sector) {
        return buffer.getInt(getOffset(sector) + CHECKSUM_OFFSET) == computeChecksum(sector);
    }

    /** Returns whether the sector is valid and was written under {@code fileNumber}. */
    boolean isLive(int sector, int fileNumber) {
        return buffer.getInt(getOffset(sector) + FILE_NUMBER_OFFSET) == fileNumber && isValid(sector);
    }

    int getBatchStart(int sector) {
        return sector - buffer.getChar(getOffset(sector) + BATCH_DISTANCE_OFFSET);
    }

    int getWriteStart(int sector) {
        return sector - buffer.getChar(getOffset(sector) + WRITE_DISTANCE_OFFSET);
    }

    int getEntryOffset(int sector) {
        return buffer.getInt(getOffset(sector) + ENTRY_OFFSET_OFFSET);
    }

    void copyPayload(int sector, int payloadOffset, byte[] target, int targetOffset, int byteCount) {
        buffer.get(getOffset(sector) + payloadOffset, target, targetOffset, byteCount);
    }

    /** Stores {@code length} bytes as a batch in the sectors from {@code batchStart} on, and returns its end. */
    int putBatch(int batchStart, byte[] source, int length, int fileNumber, int writeStart, int entryOffset) {
        int sector = batchStart;
        for (int sourceOffset = 0; sourceOffset < length; sourceOffset += PAYLOAD_BYTES, sector++) {
            int offset = getOffset(sector);
            int byteCount = Math.min(PAYLOAD_BYTES, length - sourceOffset);
            buffer.put(offset, source, sourceOffset, byteCount);
            if (byteCount < PAYLOAD_BYTES) {
                buffer.put(offset + byteCount, ZEROS, 0, PAYLOAD_BYTES - byteCount);
            }
            buffer.putInt(offset + FILE_NUMBER_OFFSET, fileNumber)
                    .putChar(offset + BATCH_DISTANCE_OFFSET, (char) (sector - batchStart))
                    .putChar(offset + WRITE_DISTANCE_OFFSET, (char) (sector - writeStart))
                    .putInt(offset + ENTRY_OFFSET_OFFSET, entryOffset)
                    .putInt(offset + CHECKSUM_OFFSET, computeChecksum(sector));
        }
        return sector;
    }

    void putEmpty(int fromSector, int toSector) {
        crc.reset();
        crc.update(ZEROS);
        int checksum = (int) crc.getValue();
        for (int sector = fromSector; sector < toSector; sector++) {
            buffer.put(getOffset(sector), ZEROS).putInt(getOffset(sector) + CHECKSUM_OFFSET, checksum ^ sector);
        }
    }

    private int computeChecksum(int sector) {
        int offset = getOffset(sector);
        crc.reset();
        crc.update(view.limit(offset + CHECKSUM_OFFSET).position(offset));
        return (int) crc.getValue() ^ sector;
    }

    private int getOffset(int sector) {
        return (sector - firstSector) * SECTOR_BYTES;
    }
}
