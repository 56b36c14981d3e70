package io.cinnabar.migration;

import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;

/** Copies and deletes the checkpoint of a store that is not open, with blocking I/O. */
final class CheckpointFiles {
    private static final int BUFFER_BYTES = 1 << 20;

    private CheckpointFiles() {}

    static void deleteCheckpoint(FileSystem files) {
        files.delete(CheckpointStore.MANIFEST_NAME);
        // Without the progress of a transfer, which this mark drops, the store finds every data file unlisted.
        CheckpointStore.markSuspect(files);
        CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run).close();
    }

    /** Replaces the checkpoint of {@code target}, and verifies the copy. */
    static void copyCheckpoint(FileSystem source, FileSystem target) {
        deleteCheckpoint(target);
        source.listFiles().stream().filter(CheckpointStore::isDataFile).forEach(name -> copyFile(source, target, name));
        CheckpointStore.markSuspect(target);
        target.replaceFile(CheckpointStore.MANIFEST_NAME, source.readFile(CheckpointStore.MANIFEST_NAME));
        DamagedFileException damage;
        try (CheckpointStore store = CheckpointStore.open(target, StoreSettings.DEFAULT, Runnable::run)) {
            damage = store.getDamage();
        }
        if (damage != null) {
            deleteCheckpoint(target);
            throw new StorageException(
                    "the checkpoint from directory=%s is damaged, so omit that directory: %s"
                            .formatted(source.getDirectoryPath(), damage.getMessage()),
                    damage);
        }
    }

    private static void copyFile(FileSystem source, FileSystem target, String name) {
        try (FileHandle input = source.open(name);
                FileHandle output = target.create(name)) {
            long size = input.getSize();
            byte[] buffer = new byte[BUFFER_BYTES];
            for (long position = 0; position < size; position += buffer.length) {
                int length = (int) Math.min(buffer.length, size - position);
                input.readFully(position, buffer, 0, length);
                output.write(position, buffer, 0, length);
            }
            output.sync();
        }
    }
}
