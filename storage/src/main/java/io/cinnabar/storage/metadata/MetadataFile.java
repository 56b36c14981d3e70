package io.cinnabar.storage.metadata;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.StoredMetadata.Condition;

/**
 * One small, opaque value that is replaced atomically. Every write creates a new file that records its own identity,
 * so a restored backup shows as a copy even if it overwrote the file in place. Calls block and must not overlap.
 */
public final class MetadataFile {
    static final String NAME = "metadata";

    private static final String TEMPORARY_NAME = "metadata.tmp";
    private static final ChecksummedContent FORMAT = new ChecksummedContent(0x4154_454d, 1);
    private static final int IDENTITY_BYTES = 2 * Long.BYTES;

    private final FileSystem fileSystem;

    public MetadataFile(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    public StoredMetadata read() {
        if (!fileSystem.exists(NAME)) {
            return new StoredMetadata(Condition.ABSENT, new byte[0]);
        }
        ByteReader reader = FORMAT.read(fileSystem, NAME);
        if (reader == null || reader.getRemaining() < IDENTITY_BYTES) {
            return new StoredMetadata(Condition.DAMAGED, new byte[0]);
        }
        long inode = reader.readLong();
        long birthTimeNanos = reader.readLong();
        FileIdentity identity = fileSystem.getIdentity(NAME);
        boolean isOriginal = identity.inode() == inode && identity.birthTimeNanos() == birthTimeNanos;
        return new StoredMetadata(
                isOriginal ? Condition.INTACT : Condition.COPY, reader.readBytes(reader.getRemaining()));
    }

    /** Returns when {@code content} is durable. A crash leaves the old or the new content. */
    public void write(byte[] content) {
        try (FileHandle file = fileSystem.create(TEMPORARY_NAME)) {
            FileIdentity identity = fileSystem.getIdentity(TEMPORARY_NAME);
            ByteWriter writer = FORMAT.begin()
                    .writeLong(identity.inode())
                    .writeLong(identity.birthTimeNanos())
                    .writeBytes(content);
            byte[] bytes = FORMAT.finish(writer);
            file.write(0, bytes, 0, bytes.length);
            file.sync();
        }
        fileSystem.rename(TEMPORARY_NAME, NAME);
        fileSystem.syncDirectory();
    }
}
