package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.UnreadableFileException;
import org.jspecify.annotations.Nullable;

/**
 * The end of the last used file, found by a binary search and a scan of the last write.
 *
 * @param endSector the end of the complete batches
 * @param tornEndSector the end of the live sectors beyond {@code endSector}
 * @param damage if not null, synced data follows {@code endSector}
 */
record TailScan(
        int endSector,
        long lastIndex,
        long commitIndex,
        int tornEndSector,
        @Nullable DamagedFileException damage) {
    static TailScan scan(LogFile file) {
        int syncedEndSector = findSyncedEndSector(file);
        // The batch before the last write holds the indexes if that write is torn in its first batch.
        BatchLocation start =
                syncedEndSector > LogFile.FIRST_DATA_SECTOR ? file.readLocation(syncedEndSector - 1) : null;
        if (start == null) {
            start = new BatchLocation(LogFile.FIRST_DATA_SECTOR, file.getFirstIndex());
        }
        // A process that is appending to the file makes the end of one read look damaged in the next. Real damage
        // stays.
        TailScan scan = scanFrom(file, start, syncedEndSector, file.getHeader().commitIndex());
        while (scan.damage != null) {
            TailScan rescan = scanFrom(
                    file, new BatchLocation(scan.endSector, scan.lastIndex + 1), syncedEndSector, scan.commitIndex);
            if (rescan.endSector == scan.endSector) {
                break;
            }
            scan = rescan;
            if (scan.damage == null) {
                file.clearDamage();
            }
        }
        return scan;
    }

    private static TailScan scanFrom(LogFile file, BatchLocation start, int syncedEndSector, long minCommitIndex) {
        BatchReader reader =
                new BatchReader(file, start, syncedEndSector + 2 * LogFile.SEARCH_STRIDE, file.getSectorCount());
        int tornEndSector = 0;
        DamagedFileException damage = null;
        try {
            ByteWriter entries = new ByteWriter();
            while (reader.readBatch(entries)) {
                entries.truncate(0);
            }
            tornEndSector = findTornEndSector(file, reader.getNextSector(), syncedEndSector);
        } catch (UnreadableFileException e) {
            throw e; // The sectors after it may hold acknowledged entries.
        } catch (DamagedFileException e) {
            damage = e;
        }
        long commitIndex = Math.max(reader.getCommitIndex(), minCommitIndex);
        return new TailScan(reader.getNextSector(), reader.getNextIndex() - 1, commitIndex, tornEndSector, damage);
    }

    /** Returns the start of a write near the end of the file. Everything before it was synced. */
    private static int findSyncedEndSector(LogFile file) {
        int writeStart = LogFile.FIRST_DATA_SECTOR;
        int low = 1;
        int high = (file.getSectorCount() - 1) / LogFile.SEARCH_STRIDE;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int sector = middle * LogFile.SEARCH_STRIDE;
            Sectors sectors = file.read(sector, sector + 1);
            if (sectors.isLive(sector, file.getNumber())) {
                writeStart = Math.max(writeStart, sectors.getWriteStart(sector));
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return writeStart;
    }

    /** Examines all that a torn write can reach. A sector of a later write there proves that the sectors before it were synced. */
    private static int findTornEndSector(LogFile file, int endSector, int syncedEndSector) {
        int limitSector = Math.min(file.getSectorCount(), endSector + Sectors.MAX_PER_WRITE + 1);
        Sectors sectors = file.read(endSector, limitSector);
        int lastWriteStart = syncedEndSector;
        int tornEndSector = endSector;
        for (int sector = endSector; sector < limitSector; sector++) {
            if (sectors.isLive(sector, file.getNumber())) {
                lastWriteStart = Math.max(lastWriteStart, sectors.getWriteStart(sector));
                tornEndSector = sector + 1;
            }
        }
        if (lastWriteStart > endSector) {
            throw file.reportDamage(endSector, "a synced batch is missing");
        }
        return tornEndSector;
    }
}
