package io.cinnabar.backup;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The start of a backup file. Frames follow, each an {@code i32 length, i32 CRC-32C} and its bytes. For each partition
 * there is one with the image's {@code i32 length, i64 hash}, one for each chunk of its lines, and an empty one. Then
 * come frames with the records of exactly the details that the images refer to, by ascending id, and an empty one.
 *
 * <p>The header is little-endian: {@code CNBACKUP}, u16 version, u16 flags (1: the cluster had no TLS), cluster id, i64
 * index, term, log time, position, complete log time and digest, i32 segment count, i64 state bytes, CRC-32C.
 *
 * @param formatVersion that of the state and the file, so the previous release restores it until an upgrade is finalized
 * @param clusterId the cluster that the backup was taken from
 * @param isUnauthenticated whether that cluster is known to have run without TLS and tokens; false before version 3
 * @param completeLogTime the backup has every acknowledged command before it; the time of the point before version 4
 * @param stateBytes the bytes of all images and details
 */
public record BackupHeader(
        int formatVersion,
        UUID clusterId,
        boolean isUnauthenticated,
        LogPoint point,
        long completeLogTime,
        long digest,
        int segmentCount,
        long stateBytes) {
    /** The length before version 4. */
    static final int MIN_LENGTH = 84;

    static final int LENGTH = MIN_LENGTH + Long.BYTES;

    /** "CNBACKUP" in ASCII. */
    private static final long MAGIC = 0x50554B4341424E43L;

    private static final int FIRST_IMAGE_VERSION = 3;
    private static final int FIRST_VERSION_WITH_COMPLETE_TIME = 4;

    /** From version 3, two bytes of flags follow the version. */
    private static final int UNAUTHENTICATED_FLAG = 1;

    /** Returns the length of a header from its first {@link #MIN_LENGTH} bytes. */
    static int getLength(byte[] bytes) {
        return Bytes.getUnsignedShort(bytes, Long.BYTES) >= FIRST_VERSION_WITH_COMPLETE_TIME ? LENGTH : MIN_LENGTH;
    }

    static BackupHeader decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        if (reader.readLong() != MAGIC) {
            throw new MalformedMessageException("it is not a Cinnabar backup");
        }
        int version = reader.readUnsignedShort();
        int flags = reader.readUnsignedShort();
        if (version > FormatVersion.CURRENT && !hasOnlyDamagedVersion(bytes)) {
            throw new StorageException(
                    "the backup has format version=%d and needs a later release: this one reads versions 1 to %d"
                            .formatted(version, FormatVersion.CURRENT));
        }
        if (version < 1 || version > FormatVersion.CURRENT) {
            throw new MalformedMessageException("its format version=%d does not match its checksum".formatted(version));
        }
        UUID clusterId = new UUID(reader.readLong(), reader.readLong());
        LogPoint point = LogPoint.decode(reader);
        BackupHeader header = new BackupHeader(
                version,
                clusterId,
                (flags & UNAUTHENTICATED_FLAG) != 0,
                point,
                version >= FIRST_VERSION_WITH_COMPLETE_TIME ? reader.readLong() : point.logTime(),
                reader.readLong(),
                reader.readInt(),
                reader.readLong());
        if (reader.readInt() != computeChecksum(bytes)) {
            throw new MalformedMessageException("its header does not match its checksum");
        }
        return header;
    }

    /** Returns whether a valid header is followed by the format of release 0.1. */
    static boolean hasOldVersion(byte[] bytes) {
        return Bytes.getUnsignedShort(bytes, Long.BYTES) < FIRST_IMAGE_VERSION;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter(LENGTH).writeLong(MAGIC).writeShort(formatVersion);
        writer.writeShort(isUnauthenticated ? UNAUTHENTICATED_FLAG : 0);
        writer.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        point.encode(writer);
        writer.writeLong(completeLogTime)
                .writeLong(digest)
                .writeInt(segmentCount)
                .writeLong(stateBytes);
        return writer.writeInt(computeChecksum(writer.getArray())).finish();
    }

    /** Returns whether the checksum is right for a known version. A later release may lay the header out differently. */
    private static boolean hasOnlyDamagedVersion(byte[] bytes) {
        byte[] repaired = bytes.clone();
        return IntStream.rangeClosed(1, FormatVersion.CURRENT).anyMatch(version -> {
            Bytes.putShort(repaired, Long.BYTES, version);
            return Bytes.getInt(repaired, getLength(repaired) - Integer.BYTES) == computeChecksum(repaired);
        });
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, getLength(bytes) - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
