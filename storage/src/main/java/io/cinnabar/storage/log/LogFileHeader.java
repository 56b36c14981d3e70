package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.StorageException;

/**
 * The payload of each sector of a log file's first block.
 *
 * @param firstIndex the index of the first entry; entries of older files from this index on are removed
 * @param resetTerm the term at {@code firstIndex - 1} if this file replaces all older files, or {@link #NO_RESET}
 * @param previousEndSector where the data of the preceding file ends
 * @param sectorCount the synced size of the file; sectors beyond it were never acknowledged
 * @param gapEnd the gap marker: the last skipped entry while no checkpoint has reached it, or {@link SkipPoint#NONE}.
 *     Only that of the log's last file counts.
 */
record LogFileHeader(
        long firstIndex, long commitIndex, long resetTerm, int previousEndSector, int sectorCount, SkipPoint gapEnd) {
    static final long NO_RESET = -1;
    static final long ORIGIN_TERM = 0;

    /** The format of releases 0.1.x, which has no gap marker. */
    private static final int VERSION_WITHOUT_GAP = 1;

    private static final int VERSION_WITH_GAP = 2;

    static LogFileHeader decode(byte[] payload, String path) {
        ByteReader reader = new ByteReader(payload);
        int version = reader.readInt();
        if (version != VERSION_WITHOUT_GAP && version != VERSION_WITH_GAP) {
            throw new StorageException("file=%s has an unknown format: expected version=%d or %d, actual version=%d"
                    .formatted(path, VERSION_WITHOUT_GAP, VERSION_WITH_GAP, version));
        }
        return new LogFileHeader(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                version == VERSION_WITH_GAP ? SkipPoint.decode(reader) : SkipPoint.NONE);
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeInt(hasGap() ? VERSION_WITH_GAP : VERSION_WITHOUT_GAP)
                .writeLong(firstIndex)
                .writeLong(commitIndex)
                .writeLong(resetTerm)
                .writeInt(previousEndSector)
                .writeInt(sectorCount);
        return (hasGap() ? gapEnd.encode(writer) : writer).finish();
    }

    boolean isReset() {
        return resetTerm != NO_RESET;
    }

    boolean hasGap() {
        return gapEnd.index() > 0;
    }

    LogFileHeader withSectorCount(int newSectorCount) {
        return new LogFileHeader(firstIndex, commitIndex, resetTerm, previousEndSector, newSectorCount, gapEnd);
    }

    LogFileHeader withoutGap() {
        return new LogFileHeader(firstIndex, commitIndex, resetTerm, previousEndSector, sectorCount, SkipPoint.NONE);
    }
}
