package io.cinnabar.backup;

import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.storage.UnconvertedData;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.OpenedLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The stored checkpoint of a replica that may be running. The bytes that it lists never change, so holding its files open keeps them for
 * as long as a backup takes, at no cost to the replica's memory or latency. It is empty before the replica's first checkpoint.
 */
final class PinnedCheckpoint implements CheckpointCandidates.Candidate {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final PinnedFileSystem files;
    private final CheckpointStore store;
    private final Checkpoint checkpoint;

    PinnedCheckpoint(Path dataDirectory) throws IOException {
        if (CheckpointStore.isDiverged(new DiskFileSystem(dataDirectory))) {
            throw new IOException(
                    "the state in dataDirectory=%s differed from the majority's, so its backup could sell a seat twice: back up another replica"
                            .formatted(dataDirectory));
        }
        files = new PinnedFileSystem(dataDirectory);
        try {
            store = openStore(dataDirectory);
        } catch (IOException | RuntimeException e) {
            files.close();
            throw e;
        }
        checkpoint = store.acquire();
    }

    /** The caller closes it before this. */
    BackupSource createSource() {
        return new BackupSource(store, checkpoint);
    }

    /** Opens the log of {@code dataDirectory} for reading. The caller closes it before this. */
    OpenedLog openLog(Path dataDirectory) {
        return PinnedLog.openLog(
                files, () -> Log.listFileNames(new DiskFileSystem(dataDirectory)), checkpoint.getPoint());
    }

    LogPoint getPoint() {
        return checkpoint.getPoint();
    }

    @Override
    public StateDigest getDigest() {
        return new StateDigest(getPoint().index(), getPoint().position(), checkpoint.getDigest());
    }

    @Override
    public void close() {
        checkpoint.close();
        store.close();
        files.close();
    }

    /** An attempt fails if a newer checkpoint replaces a file of the pinned manifest before that file is pinned. */
    private CheckpointStore openStore(Path dataDirectory) throws IOException {
        for (int attempt = 1; ; attempt++) {
            if (!files.tryPinFile(CheckpointStore.MANIFEST_NAME)) {
                if (UnconvertedData.hasOldCheckpoint(new DiskFileSystem(dataDirectory))) {
                    throw new NoSuchFileException(
                            dataDirectory.toString(),
                            null,
                            "the checkpoint is from release 0.1: use --stored, or run `cinnabar migrate` first");
                }
                return CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
            }
            new DiskFileSystem(dataDirectory)
                    .listFiles().stream().filter(CheckpointStore::isDataFile).forEach(files::tryPinFile);
            CheckpointStore pinnedStore = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
            DamagedFileException damage = pinnedStore.getDamage();
            if (damage == null) {
                return pinnedStore;
            }
            pinnedStore.close();
            files.close();
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw damage;
            }
        }
    }
}
