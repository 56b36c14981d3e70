package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The writes to one file since its last sync. The kernel may drop their data when a sync finds no space, and then reports
 * success for the next one, so they must be written again first. Thread-safe.
 */
final class UnsyncedWrites {
    /** These bound the memory for a file that is never synced. */
    private static final int MAX_WRITE_COUNT = 1 << 14;

    private static final int MAX_COPY_BYTES = 16 << 20;

    /** @param copy is null for a write that bypasses the page cache, which is read back instead */
    private record Write(
            long position,
            int length,
            long checksum,
            @Nullable ByteBuffer copy) {}

    private final List<Write> writes = new ArrayList<>();
    private long recordedCount;
    private long syncedCount;

    /** The {@link #recordedCount} after the last write that exceeded the limits. */
    private long omittedCount;

    private int copyBytes;

    /** Follows the write of the remaining bytes of {@code content}, which it consumes. */
    synchronized void recordWrite(long position, ByteBuffer content, boolean isDirect) {
        recordedCount++;
        int length = content.remaining();
        if (omittedCount > syncedCount || writes.size() == MAX_WRITE_COUNT) {
            omittedCount = recordedCount;
            writes.clear();
            copyBytes = 0;
        } else if (isDirect || length > MAX_COPY_BYTES - copyBytes) {
            writes.add(new Write(position, length, computeChecksum(content), null));
        } else {
            writes.add(
                    new Write(position, length, 0, ByteBuffer.allocate(length).put(content)));
            copyBytes += length;
        }
    }

    /** Returns the argument of {@link #recordSync} for a sync that begins now. */
    synchronized long getRecordedCount() {
        return recordedCount;
    }

    synchronized void recordSync(long coveredCount) {
        syncedCount = coveredCount;
        List<Write> synced = writes.subList(0, (int) Math.max(0, writes.size() - (recordedCount - coveredCount)));
        for (Write write : synced) {
            copyBytes -= write.copy() == null ? 0 : write.length();
        }
        synced.clear();
    }

    /**
     * Writes the same bytes again. No other write may overlap with the call.
     *
     * @throws StorageException without the cause of a full disk, if bytes are lost
     */
    synchronized void repeatWrites(FileHandle file) {
        if (omittedCount > syncedCount) {
            throw createLossError(file, "it has more than %d unsynced writes".formatted(MAX_WRITE_COUNT));
        }
        for (Write write : writes) {
            ByteBuffer copy = write.copy();
            file.write(write.position(), copy == null ? readVerified(file, write) : copy.clear());
        }
    }

    private static ByteBuffer readVerified(FileHandle file, Write write) {
        ByteBuffer content = ByteBuffer.allocate(write.length());
        if (file.read(write.position(), content) != write.length()
                || computeChecksum(content.flip()) != write.checksum()) {
            throw createLossError(file, "the write at offset=%d is lost".formatted(write.position()));
        }
        return content.clear();
    }

    private static long computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }

    private static StorageException createLossError(FileHandle file, String reason) {
        return new StorageException("a sync of file=%s was refused, and %s".formatted(file.getPath(), reason));
    }
}
