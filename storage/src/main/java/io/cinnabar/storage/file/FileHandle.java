package io.cinnabar.storage.file;

import java.nio.ByteBuffer;
import org.agrona.BitUtil;

/**
 * An open file with positional I/O. Thread-safe.
 *
 * <p>Any position, length and buffer work. A write is fast if its position and length are multiples of {@link
 * FileSystem#BLOCK_BYTES}; I/O also avoids a copy if its buffer is native memory at such an address.
 */
public interface FileHandle extends AutoCloseable {
    /** Returns the location at which the file was opened, for messages. */
    String getPath();

    long getSize();

    /** Fills {@code target} up to its limit or the end of the file, and returns the number of bytes read. */
    int read(long position, ByteBuffer target);

    /** Is {@link #read} through the page cache, for small reads that may recur. */
    default int readCached(long position, ByteBuffer target) {
        return read(position, target);
    }

    /** Writes the remaining bytes of {@code source}, extending the file if necessary. */
    void write(long position, ByteBuffer source);

    /** Shortens the file to at most {@code size} bytes. */
    void truncate(long size);

    /** Makes the content and size durable. After a failure the unsynced writes may be lost, so never retry it. A running
     * replica's file waits instead if the disk is full. */
    void sync();

    @Override
    void close();

    /** Fills {@code target}, and throws {@link DamagedFileException} if the file is too short or unreadable. */
    default void readFully(long position, ByteBuffer target) {
        int expectedBytes = target.remaining();
        int start = target.position();
        int actualBytes =
                UnreadableFileException.readWithRetry(this, position, () -> read(position, target.position(start)));
        if (actualBytes != expectedBytes) {
            throw new DamagedFileException(
                    getPath(),
                    position + actualBytes,
                    "the file ends %d bytes early".formatted(expectedBytes - actualBytes));
        }
    }

    default void readFully(long position, byte[] target, int offset, int length) {
        readFully(position, ByteBuffer.wrap(target, offset, length));
    }

    /** Writes at a multiple of {@link FileSystem#BLOCK_BYTES}, and fills the last block with zeros. */
    default void writePadded(long position, byte[] source, int offset, int length) {
        ByteBuffer padded = ByteBuffer.allocate(BitUtil.align(length, FileSystem.BLOCK_BYTES));
        write(position, padded.put(0, source, offset, length));
    }

    default void write(long position, byte[] source, int offset, int length) {
        write(position, ByteBuffer.wrap(source, offset, length));
    }
}
