package io.cinnabar.migration;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.BackupProgress;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;

/** Is {@link BackupReader} for the backups of all releases. */
public final class ConvertingBackupReader {
    private ConvertingBackupReader() {}

    public static BackupHeader verify(Path file, BackupProgress progress) throws IOException {
        BackupHeader header = BackupReader.findUnconvertedHeader(file);
        if (header == null) {
            return BackupReader.verify(file, progress);
        }
        try (OldBackup backup = new OldBackup(file, header)) {
            backup.verify(doneBytes -> progress.onProgress(doneBytes, header.stateBytes()));
        }
        return header;
    }

    /** Refuses a {@linkplain #verify verified} backup of release 0.1 with results that outlast {@code nowMillis}. */
    public static void requireEndedRetries(Path file, long nowMillis) throws IOException {
        BackupHeader header = BackupReader.findUnconvertedHeader(file);
        if (header != null) {
            try (InventoryConversion conversion =
                    new InventoryConversion(new OldBackup(file, header), CapacityGuard.MAX_TABLE_BYTES)) {
                conversion.requireEndedRetries(nowMillis);
            }
        }
    }

    /** Makes the backup the checkpoint of a data directory that has none. */
    public static BackupHeader restore(Path file, FileSystem dataDirectory, BackupProgress progress)
            throws IOException {
        if (BackupReader.findUnconvertedHeader(file) == null) {
            return BackupReader.restore(file, dataDirectory, progress);
        }
        BackupHeader header = verify(file, progress);
        try (OldBackup backup = new OldBackup(file, header);
                CheckpointStore store = CheckpointStore.open(dataDirectory, StoreSettings.DEFAULT, Runnable::run)) {
            backup.restore(store);
        }
        return header;
    }
}
