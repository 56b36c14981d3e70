package io.cinnabar.storage.file;

import io.cinnabar.protocol.ByteWriter;
import java.util.zip.CRC32C;

/**
 * A file without a name, so that nothing of it outlives its process. It is never synced. All methods block on I/O. One
 * thread may append while others read.
 */
public final class ScratchFile implements AutoCloseable {
    private static final String NAME = "scratch.tmp";

    private final FileSystem fileSystem;
    private final long reservedBytes;
    private final FileHandle handle;
    private long length;

    /** The bytes of one append. */
    public record Block(ScratchFile file, long position, int length, int checksum) {
        /** Throws {@link DamagedFileException} if the bytes have changed. */
        public byte[] readBytes() {
            byte[] bytes = new byte[length];
            file.handle.readFully(position, bytes, 0, length);
            if (computeChecksum(bytes, length) != checksum) {
                throw new DamagedFileException(file.handle.getPath(), position, "checksum mismatch");
            }
            return bytes;
        }
    }

    /** An append fails rather than leave less than {@code reservedBytes} free. */
    public ScratchFile(FileSystem fileSystem, long reservedBytes) {
        this.fileSystem = fileSystem;
        this.reservedBytes = reservedBytes;
        synchronized (fileSystem) {
            handle = fileSystem.create(NAME);
            try {
                fileSystem.delete(NAME);
            } catch (StorageException e) {
                handle.close();
                throw e;
            }
        }
    }

    public long getLength() {
        return length;
    }

    /** Pads {@code content} for direct I/O, and appends it. */
    public Block appendBlock(ByteWriter content) {
        int byteCount = content.getLength();
        Block block = new Block(this, length, byteCount, computeChecksum(content.getArray(), byteCount));
        content.reserve(Math.floorMod(-byteCount, FileSystem.BLOCK_BYTES));
        if (fileSystem.getFreeBytes() - content.getLength() < reservedBytes) {
            throw new StorageException(
                    "No space for file=%s beside reservedBytes=%d".formatted(handle.getPath(), reservedBytes));
        }
        handle.write(length, content.getArray(), 0, content.getLength());
        length += content.getLength();
        return block;
    }

    @Override
    public void close() {
        handle.close();
    }

    private static int computeChecksum(byte[] bytes, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, byteCount);
        return (int) checksum.getValue();
    }
}
