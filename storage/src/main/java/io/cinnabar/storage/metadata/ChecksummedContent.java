package io.cinnabar.storage.metadata;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The framing of a small file, the same in every version: i32 magic, i32 version, body, i32 CRC32C of all these. */
public record ChecksummedContent(int magic, int version) {
    static final int MAX_FILE_BYTES = 1 << 20;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Returns a writer for the body. */
    public ByteWriter begin() {
        return new ByteWriter().writeInt(magic).writeInt(version);
    }

    public byte[] finish(ByteWriter writer) {
        if (writer.getLength() + Integer.BYTES > MAX_FILE_BYTES) {
            throw new IllegalArgumentException(
                    "length=%d exceeds %d bytes".formatted(writer.getLength(), MAX_FILE_BYTES));
        }
        return writer.writeInt(computeChecksum(writer.getArray(), writer.getLength()))
                .finish();
    }

    /**
     * Returns a reader of the body, or null if the file is damaged.
     *
     * @throws StorageException if the file is intact but has a later version
     */
    public @Nullable ByteReader read(FileSystem fileSystem, String name) {
        byte[] content;
        try (FileHandle file = fileSystem.open(name)) {
            long size = file.getSize();
            if (size < HEADER_BYTES + Integer.BYTES || size > MAX_FILE_BYTES) {
                return null;
            }
            content = new byte[(int) size];
            file.readFully(0, content, 0, content.length);
        }
        int checksumOffset = content.length - Integer.BYTES;
        ByteReader reader = new ByteReader(content, 0, checksumOffset);
        if (Bytes.getInt(content, checksumOffset) != computeChecksum(content, checksumOffset)
                || reader.readInt() != magic) {
            return null;
        }
        int actualVersion = reader.readInt();
        if (actualVersion < 1 || actualVersion > version) {
            throw new StorageException(
                    "file=%s has an unknown format, which needs a later release: expected version=%d, actual version=%d"
                            .formatted(fileSystem.getPath(name), version, actualVersion));
        }
        return reader;
    }

    /** Returns the version of an intact file. */
    static int readVersion(FileSystem fileSystem, String name) {
        byte[] header = new byte[HEADER_BYTES];
        try (FileHandle file = fileSystem.open(name)) {
            file.readFully(0, header, 0, HEADER_BYTES);
        }
        return Bytes.getInt(header, Integer.BYTES);
    }

    private static int computeChecksum(byte[] content, int length) {
        CRC32C crc = new CRC32C();
        crc.update(content, 0, length);
        return (int) crc.getValue();
    }
}
