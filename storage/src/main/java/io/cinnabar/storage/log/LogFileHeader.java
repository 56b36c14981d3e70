package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.StorageException;

/**
 * The payload of each sector of a log file's first block.
 *
 * @param firstIndex the index of the first entry; entries of older files from this index on are removed
 * @param resetTerm the term at {@code firstIndex - 1} if this file replaces all older files, or {@link #NO_RESET}
 * @param previousEndSector where the data of the preceding file ends
 * @param sectorCount the synced size of the file; sectors beyond it were never acknowledged
 */
record LogFileHeader(long firstIndex, long commitIndex, long resetTerm, int previousEndSector, int sectorCount) {
    static final long NO_RESET = -1;
    static final long ORIGIN_TERM = 0;

    private static final int FORMAT_VERSION = 1;

    static LogFileHeader decode(byte[] payload, String path) {
        ByteReader reader = new ByteReader(payload);
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new StorageException("file=%s has an unknown format: expected version=%d, actual version=%d"
                    .formatted(path, FORMAT_VERSION, version));
        }
        return new LogFileHeader(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readInt(), reader.readInt());
    }

    byte[] encode() {
        return new ByteWriter()
                .writeInt(FORMAT_VERSION)
                .writeLong(firstIndex)
                .writeLong(commitIndex)
                .writeLong(resetTerm)
                .writeInt(previousEndSector)
                .writeInt(sectorCount)
                .finish();
    }

    boolean isReset() {
        return resetTerm != NO_RESET;
    }

    LogFileHeader withSectorCount(int newSectorCount) {
        return new LogFileHeader(firstIndex, commitIndex, resetTerm, previousEndSector, newSectorCount);
    }
}
