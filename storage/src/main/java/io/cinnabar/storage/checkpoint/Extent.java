package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;

/** Bytes of a data file with their CRC-32C. They are readable while the file is retained. */
public record Extent(DataFile file, int offset, int length, int checksum) {
    static final int ENCODED_BYTES = Long.BYTES + 3 * Integer.BYTES;

    /** Bounds the allocation for an extent of a damaged or forged manifest. */
    static final int MAX_LENGTH = 1 << 28;

    public static int computeChecksum(byte[] array, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(array, offset, length);
        return (int) crc.getValue();
    }

    /**
     * Replaces the content of {@code target} by these bytes, with blocking I/O.
     *
     * @throws DamagedFileException if they cannot be read or fail their checksum
     */
    public void read(ByteWriter target) {
        target.truncate(0);
        target.reserve(length);
        file.read(offset, target.getArray(), length, /* isCached= */ false);
        if (computeChecksum(target.getArray(), 0, length) != checksum) {
            throw file.reportDamage(offset, "an extent of length=%d fails its checksum".formatted(length));
        }
    }

    /** Makes these bytes durable, with blocking I/O unless they are. */
    public void sync() {
        file.sync(getEndOffset());
    }

    long getEndOffset() {
        return (long) offset + length;
    }

    void encode(ByteWriter writer) {
        writer.writeLong(file.getId()).writeInt(offset).writeInt(length).writeInt(checksum);
    }

    static Extent decode(ByteReader reader, LongFunction<DataFile> filesById) {
        long fileId = reader.readLong();
        int offset = reader.readInt();
        int length = reader.readInt();
        Manifest.require(fileId >= 0 && offset >= 0 && length > 0 && length <= MAX_LENGTH, "an extent");
        Extent extent = new Extent(filesById.apply(fileId), offset, length, reader.readInt());
        extent.file.includeStoredBytes(extent.getEndOffset());
        return extent;
    }
}
