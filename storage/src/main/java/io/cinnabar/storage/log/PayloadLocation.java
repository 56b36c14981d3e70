package io.cinnabar.storage.log;

import io.cinnabar.storage.file.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * Where the log has synced the payload of one entry. A payload offset counts only the payload bytes of a file's sectors.
 * Thread-safe.
 */
public final class PayloadLocation {
    private int offset;
    private volatile @Nullable LogFile file;

    /** Returns whether both payloads are synced, in the same file. */
    public boolean sharesFile(PayloadLocation other) {
        return isSynced() && file == other.file;
    }

    public boolean isSynced() {
        return file != null;
    }

    /** Returns the payload offset of the first byte. The payload must be synced. */
    public int getOffset() {
        return offset;
    }

    /** Returns the position in the file of the byte at {@code payloadOffset}. */
    public static long toFilePosition(int payloadOffset) {
        return Sectors.toBytes(payloadOffset / Sectors.PAYLOAD_BYTES) + payloadOffset % Sectors.PAYLOAD_BYTES;
    }

    /** Copies {@code length} bytes from {@code payloadOffset} on, out of the file's bytes from {@code windowPosition} on. */
    public static void copyPayload(
            byte[] window, long windowPosition, int payloadOffset, byte[] target, int targetOffset, int length) {
        int windowOffset = (int) (toFilePosition(payloadOffset) - windowPosition);
        int sectorRemainder = Sectors.PAYLOAD_BYTES - payloadOffset % Sectors.PAYLOAD_BYTES;
        for (int copiedBytes = 0; copiedBytes < length; sectorRemainder = Sectors.PAYLOAD_BYTES) {
            int byteCount = Math.min(sectorRemainder, length - copiedBytes);
            System.arraycopy(window, windowOffset, target, targetOffset + copiedBytes, byteCount);
            copiedBytes += byteCount;
            windowOffset += byteCount + FileSystem.SECTOR_BYTES - Sectors.PAYLOAD_BYTES;
        }
    }

    @Nullable
    LogFile getFile() {
        return file;
    }

    void markSynced(LogFile newFile, int newOffset) {
        offset = newOffset;
        file = newFile;
    }
}
