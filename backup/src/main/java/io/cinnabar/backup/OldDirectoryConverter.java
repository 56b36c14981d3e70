package io.cinnabar.backup;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.migration.InventoryMigration;
import io.cinnabar.replica.storage.Migration;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Converts the checkpoint of release 0.1 in a data directory into a temporary directory, and changes nothing in the former. */
final class OldDirectoryConverter implements AutoCloseable {
    private final Path temporaryDirectory;
    private final DiskFileSystem disk;
    private final PinnedFileSystem files;

    /** The temporary directory is in {@code parentDirectory}, and only its owner can read it. */
    OldDirectoryConverter(Path dataDirectory, Path parentDirectory) throws IOException {
        files = new PinnedFileSystem(dataDirectory);
        disk = new DiskFileSystem(dataDirectory);
        temporaryDirectory = Files.createTempDirectory(parentDirectory, "cinnabar-conversion-");
    }

    static boolean isNeeded(Path dataDirectory) {
        DiskFileSystem disk = new DiskFileSystem(dataDirectory);
        return InventoryMigration.hasOldCheckpoint(disk) && !disk.exists(CheckpointStore.MANIFEST_NAME);
    }

    /** Writes a backup of the old checkpoint and the whole log after it. */
    BackupHeader copyState(OnlineBackup backup, Path file, BackupProgress progress) throws IOException {
        pinFiles();
        try (InventoryMigration migration = new InventoryMigration(files)) {
            DamagedFileException damage = migration.getDamage();
            if (damage != null) {
                throw damage;
            }
            // Reading the manifest has ended its pin, and the conversion reads it again.
            pinFiles();
            OpenedLog opened = PinnedLog.openLog(files, () -> Log.listFileNames(disk), migration.getPoint());
            try (Log _ = opened.log()) {
                long committedLogTime = storeCheckpoint(migration, opened);
                try (PinnedCheckpoint pinned = new PinnedCheckpoint(temporaryDirectory);
                        BackupSource source = pinned.createSource()) {
                    source.replayLog(opened, committedLogTime);
                    return BackupWriter.write(source, backup.clusterId(), backup.isUnauthenticated(), file, progress);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        files.close();
        DiskFileSystem temporaryFiles = new DiskFileSystem(temporaryDirectory);
        temporaryFiles.listFiles().forEach(temporaryFiles::delete);
        Files.delete(temporaryDirectory);
    }

    private void pinFiles() {
        files.close();
        InventoryMigration.listFileNames(disk).forEach(files::tryPinFile);
    }

    /** Stores the state before the first entry of a later release. Returns the time of its last committed entry. */
    private long storeCheckpoint(InventoryMigration migration, OpenedLog opened) {
        long logTime = migration.getPoint().logTime();
        try (Migration.Conversion conversion = migration.startConversion();
                CheckpointStore store = CheckpointStore.open(
                        new DiskFileSystem(temporaryDirectory), StoreSettings.DEFAULT, Runnable::run)) {
            long index = migration.getPoint().index();
            for (List<LogEntry> entries = readOldEntries(opened, index);
                    !entries.isEmpty();
                    entries = readOldEntries(opened, index)) {
                for (LogEntry entry : entries) {
                    conversion.replayEntry(entry);
                    index = entry.index();
                    logTime = index <= opened.committedIndex() ? entry.logTime() : logTime;
                }
            }
            conversion.storeCheckpoint(store, FormatVersion.CURRENT);
            return logTime;
        } catch (Migration.UncertainReplayException e) {
            throw new StorageException(
                    "the log cannot be converted; back it up with release 0.1: " + e.getMessage(), e);
        }
    }

    private static List<LogEntry> readOldEntries(OpenedLog opened, long lastIndex) {
        return BackupSource.readEntriesAfter(opened, lastIndex).stream()
                .takeWhile(entry -> FormatVersion.needsConversion(Migration.findFormatVersion(entry)))
                .toList();
    }
}
