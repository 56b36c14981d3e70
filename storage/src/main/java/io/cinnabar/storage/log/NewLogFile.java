package io.cinnabar.storage.log;

import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;

/** A file that is being filled with empty sectors, under a temporary name. Not thread-safe. */
final class NewLogFile implements AutoCloseable {
    static final String TEMPORARY_NAME = "log.tmp";

    static final int SECTORS_PER_STEP = FileSystem.BACKGROUND_WRITE_BYTES / FileSystem.SECTOR_BYTES;

    private final FileSystem fileSystem;
    private final FileHandle handle;
    private int sectorCount;
    private int filledSectorCount;

    NewLogFile(FileSystem fileSystem, int fileBytes) {
        this.fileSystem = fileSystem;
        sectorCount = Sectors.alignDown(fileBytes / FileSystem.SECTOR_BYTES);
        handle = fileSystem.create(TEMPORARY_NAME);
    }

    static LogFile createSmallest(FileSystem fileSystem, int fileNumber) {
        try (NewLogFile file = new NewLogFile(fileSystem, LogSettings.SMALLEST_FILE_BYTES)) {
            file.fillNextSectors();
        }
        return renameToSpare(fileSystem, TEMPORARY_NAME, fileNumber);
    }

    /** Durably renames a file, all of whose sectors are valid, to a number under which none of them is live. */
    static LogFile renameToSpare(FileSystem fileSystem, String sourceName, int fileNumber) {
        fileSystem.rename(sourceName, LogFile.getName(fileNumber));
        fileSystem.syncDirectory();
        return LogFile.open(fileSystem, fileNumber);
    }

    void limitRemainingBytes(int byteCount) {
        sectorCount = Math.min(sectorCount, filledSectorCount + Sectors.alignDown(byteCount / FileSystem.SECTOR_BYTES));
    }

    /** Does one step, and returns whether the file is now complete and synced. */
    boolean fillNextSectors() {
        int toSector = Math.min(sectorCount, filledSectorCount + SECTORS_PER_STEP);
        Sectors sectors = Sectors.acquire(filledSectorCount, toSector);
        sectors.putEmpty(filledSectorCount, toSector);
        try {
            handle.write(Sectors.toBytes(filledSectorCount), sectors.getBytes(toSector));
            filledSectorCount = toSector;
            if (toSector == sectorCount) {
                handle.sync();
            }
        } catch (StorageException e) {
            deletePartialFile(e);
            throw e;
        }
        return toSector == sectorCount;
    }

    @Override
    public void close() {
        handle.close();
    }

    private void deletePartialFile(StorageException cause) {
        try {
            fileSystem.delete(TEMPORARY_NAME);
        } catch (StorageException e) {
            cause.addSuppressed(e);
        }
    }
}
