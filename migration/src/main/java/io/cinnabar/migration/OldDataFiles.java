package io.cinnabar.migration;

import io.cinnabar.migration.OldManifest.Extent;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Reads the data files of a checkpoint of release 0.1 through a cache of large blocks. Each checkpoint appended its
 * extents by ascending key, so reading them in that order reads each file about once.
 */
final class OldDataFiles implements AutoCloseable {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int MAX_BLOCK_COUNT = 512;

    private record BlockId(long fileId, int blockNumber) {}

    private final FileSystem fileSystem;
    private final Map<Long, FileHandle> filesById = new HashMap<>();
    private final LinkedHashMap<BlockId, ByteBuffer> blocks = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    OldDataFiles(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /** Returns the verified bytes of an extent. */
    byte[] readExtent(Extent extent) {
        byte[] bytes = new byte[extent.length()];
        read(extent.fileId(), extent.offset(), bytes, 0, bytes.length);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        if ((int) checksum.getValue() != extent.checksum()) {
            throw createDamage(extent.fileId(), extent.offset(), "checksum mismatch");
        }
        return bytes;
    }

    /** Reads without verifying. */
    void read(long fileId, int fileOffset, byte[] target, int targetOffset, int length) {
        for (int doneBytes = 0; doneBytes < length; ) {
            int position = fileOffset + doneBytes;
            ByteBuffer block = getBlock(new BlockId(fileId, position / BLOCK_BYTES));
            int byteCount = Math.min(length - doneBytes, block.position() - position % BLOCK_BYTES);
            if (byteCount <= 0) {
                throw createDamage(fileId, position, "the file ends early");
            }
            block.get(position % BLOCK_BYTES, target, targetOffset + doneBytes, byteCount);
            doneBytes += byteCount;
        }
    }

    @Override
    public void close() {
        filesById.values().forEach(FileHandle::close);
        filesById.clear();
        blocks.clear();
    }

    private ByteBuffer getBlock(BlockId id) {
        ByteBuffer block = blocks.get(id);
        if (block == null) {
            block = blocks.size() < MAX_BLOCK_COUNT
                    ? ByteBuffer.allocate(BLOCK_BYTES)
                    : blocks.pollFirstEntry().getValue().clear();
            filesById.computeIfAbsent(id.fileId(), this::openFile).read((long) id.blockNumber() * BLOCK_BYTES, block);
            blocks.put(id, block);
        }
        return block;
    }

    private FileHandle openFile(long fileId) {
        if (!fileSystem.exists(formatName(fileId))) {
            throw createDamage(fileId, 0, "the file is missing");
        }
        return fileSystem.open(formatName(fileId));
    }

    private DamagedFileException createDamage(long fileId, int offset, String reason) {
        return new DamagedFileException(fileSystem.getPath(formatName(fileId)), offset, reason);
    }

    private static String formatName(long fileId) {
        return "checkpoint-" + fileId + ".data";
    }
}
