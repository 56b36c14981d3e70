package io.cinnabar.backup;

import io.cinnabar.replica.storage.StoredLineages;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.log.ScannedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What remains readable of the logs and checkpoints of stopped replicas. It changes no file. */
public final class StoppedDirectories implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoppedDirectories.class);

    private final List<ScannedLog> logs = new ArrayList<>();
    private final List<CheckpointStore> stores = new ArrayList<>();
    private final List<Checkpoint> checkpoints = new ArrayList<>();

    /**
     * Reads the whole logs and the manifests, with blocking I/O.
     *
     * @throws io.cinnabar.storage.file.StorageException if the directories have different histories
     */
    public StoppedDirectories(List<? extends FileSystem> directories) {
        try {
            StoredLineages lineages = new StoredLineages();
            for (FileSystem files : directories) {
                addLog(files);
                addCheckpoint(files);
                lineages.addDirectory(
                        files, logs.getLast(), checkpoints.getLast().getPoint());
            }
            String fork = lineages.findFork();
            if (fork != null) {
                throw LogHistory.createConflictError(fork);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private void addLog(FileSystem files) {
        ScannedLog log = ScannedLog.scan(new ReadOnlyFileSystem(files));
        logs.add(log);
        if (log.getDamage() != null) {
            LOGGER.warn("a log is damaged: {}", log.getDamage());
        }
    }

    /** Adds the checkpoint of a directory without a log. */
    public void addCheckpoint(FileSystem files) {
        // The markers are hidden, since one of them makes the store reject a whole file for one damaged record.
        ReadOnlyFileSystem view = new ReadOnlyFileSystem(files);
        view.listFiles().stream()
                .filter(name -> !name.equals(CheckpointStore.MANIFEST_NAME) && !CheckpointStore.isDataFile(name))
                .forEach(view::delete);
        if (CheckpointStore.isDiverged(files)) {
            LOGGER.warn(
                    "the checkpoint in directory={} differed from the majority's, and is ignored",
                    files.getDirectoryPath());
            view.delete(CheckpointStore.MANIFEST_NAME);
        }
        CheckpointStore store = CheckpointStore.open(view, StoreSettings.DEFAULT, Runnable::run);
        stores.add(store);
        checkpoints.add(store.acquireReusable());
        DamagedFileException damage = store.getDamage();
        if (damage != null) {
            LOGGER.warn("a checkpoint is damaged: {}", damage.getMessage());
        }
    }

    /** Returns the logs in the order of the directories. */
    public List<ScannedLog> getLogs() {
        return Collections.unmodifiableList(logs);
    }

    /**
     * Returns the unverified checkpoints in the order of the directories, without their parts in missing files. One with
     * an unusable manifest is empty.
     */
    public List<Checkpoint> getCheckpoints() {
        return Collections.unmodifiableList(checkpoints);
    }

    @Override
    public void close() {
        checkpoints.forEach(Checkpoint::close);
        stores.forEach(CheckpointStore::close);
        logs.forEach(ScannedLog::close);
    }
}
