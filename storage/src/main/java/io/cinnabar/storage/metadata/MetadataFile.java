package io.cinnabar.storage.metadata;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.StoredMetadata.Condition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One small, opaque value that is replaced atomically. Calls block and must not overlap.
 *
 * <p>A restored backup shows as a copy. Every write creates a new file that records its own inode and birth time, which
 * reveals a restore of any earlier file. A restore that overwrites the current file with its own bytes, and rolls back
 * the log beside it, alters only the change time. A file cannot contain that, so the name of an empty seal file does.
 */
public final class MetadataFile {
    static final String NAME = "metadata";

    private static final String TEMPORARY_NAME = "metadata.tmp";
    private static final String SEAL_PREFIX = "metadata.seal-";
    private static final ChecksummedContent FORMAT = new ChecksummedContent(0x4154_454d, 2);
    private static final int IDENTITY_BYTES = 2 * Long.BYTES;

    /** A slower write that a crash leaves without a seal counts as a copy, which is the safe error. */
    private static final long MAX_RENAME_DELAY_NANOS = 5_000_000_000L;

    private final FileSystem fileSystem;
    private @Nullable List<String> sealNames;

    public MetadataFile(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    public StoredMetadata read() {
        if (!fileSystem.exists(NAME)) {
            return new StoredMetadata(Condition.ABSENT, new byte[0], 0);
        }
        ByteReader reader = FORMAT.read(fileSystem, NAME);
        if (reader == null || reader.getRemaining() < IDENTITY_BYTES) {
            return new StoredMetadata(Condition.DAMAGED, new byte[0], 0);
        }
        long inode = reader.readLong();
        long birthTimeNanos = reader.readLong();
        long commitIndex = ChecksummedContent.readVersion(fileSystem, NAME) == 1 ? 0 : reader.readLong();
        FileIdentity identity = fileSystem.getIdentity(NAME);
        boolean isOriginal =
                identity.inode() == inode && identity.birthTimeNanos() == birthTimeNanos && !isSealBroken(identity);
        return new StoredMetadata(
                isOriginal ? Condition.INTACT : Condition.COPY, reader.readBytes(reader.getRemaining()), commitIndex);
    }

    /** Returns when {@code content} is durable. A crash leaves the old or the new content. */
    public void write(byte[] content) {
        write(content, 0);
    }

    /** Also records {@link StoredMetadata#commitIndex}. */
    public void write(byte[] content, long commitIndex) {
        try (FileHandle file = fileSystem.create(TEMPORARY_NAME)) {
            FileIdentity identity = fileSystem.getIdentity(TEMPORARY_NAME);
            ByteWriter writer = FORMAT.begin()
                    .writeLong(identity.inode())
                    .writeLong(identity.birthTimeNanos())
                    .writeLong(commitIndex)
                    .writeBytes(content);
            byte[] bytes = FORMAT.finish(writer);
            file.write(0, bytes, 0, bytes.length);
            file.sync();
        }
        List<String> oldSealNames = sealNames == null ? listSeals(SEAL_PREFIX) : sealNames;
        fileSystem.rename(TEMPORARY_NAME, NAME);
        String sealName = formatSealName(fileSystem.getIdentity(NAME));
        fileSystem.create(sealName).close();
        fileSystem.syncDirectory();
        oldSealNames.stream().filter(name -> !name.equals(sealName)).forEach(fileSystem::delete);
        sealNames = List.of(sealName);
    }

    /** A crash before the seal was durable leaves a file without one, which is intact if its last change can be its rename. */
    private boolean isSealBroken(FileIdentity identity) {
        List<String> names = listSeals(formatSealPrefix(identity));
        if (names.isEmpty()) {
            return identity.birthTimeNanos() != 0
                    && identity.changeTimeNanos() - identity.birthTimeNanos() > MAX_RENAME_DELAY_NANOS;
        }
        return !names.contains(formatSealName(identity));
    }

    private List<String> listSeals(String prefix) {
        return fileSystem.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    private static String formatSealPrefix(FileIdentity identity) {
        return SEAL_PREFIX + Long.toHexString(identity.inode()) + "-" + Long.toHexString(identity.birthTimeNanos())
                + "-";
    }

    private static String formatSealName(FileIdentity identity) {
        return formatSealPrefix(identity) + Long.toHexString(identity.changeTimeNanos());
    }
}
