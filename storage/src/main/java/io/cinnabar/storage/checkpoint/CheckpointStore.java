package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The replica's one durable checkpoint. A new one shares the unchanged bytes of the old and replaces it atomically, so
 * a crash at any step leaves one of the two complete. Thread-safe; only methods that say so do I/O.
 */
public final class CheckpointStore implements AutoCloseable {
    public static final String MANIFEST_NAME = "checkpoint.manifest";
    static final String PROGRESS_NAME = "checkpoint.progress";

    /** An empty file, whose presence makes {@link #open} verify every extent. */
    static final String SUSPECT_NAME = "checkpoint.suspect";

    private static final String TEMPORARY_NAME = "checkpoint.tmp";

    private final FileSystem fileSystem;
    private final StoreSettings settings;
    private final DataFiles dataFiles;

    /** Orders changes to the manifest files. Taken before the lock of a writer or of this store. */
    private final Object manifestLock = new Object();

    // Guarded by this.

    private Checkpoint current;
    private @Nullable Checkpoint progress;
    private @Nullable DamagedFileException damage;

    /** The files of a damaged checkpoint, which are kept until it is replaced. */
    private List<DataFile> quarantinedFiles = List.of();

    private CheckpointStore(FileSystem fileSystem, StoreSettings settings, DataFiles dataFiles) {
        this.fileSystem = fileSystem;
        this.settings = settings;
        this.dataFiles = dataFiles;
        this.current = createEmpty();
    }

    /**
     * Reads the manifest, with blocking I/O, and removes the files of interrupted writers in the background. A store
     * whose manifest or {@linkplain #markSuspect suspect data} is damaged, or that lacks a file, opens empty, and reports it by {@link #getDamage}.
     *
     * @throws StorageException if the directory is unreadable or the format version is unknown
     */
    public static CheckpointStore open(FileSystem fileSystem, StoreSettings settings, Executor background) {
        List<String> names = fileSystem.listFiles();
        TreeSet<Long> fileIds = new TreeSet<>();
        for (String name : names) {
            long id = DataFile.parseId(name);
            if (id >= 0) {
                fileIds.add(id);
            }
        }
        DataFiles dataFiles = new DataFiles(fileSystem, background, fileIds.isEmpty() ? 1 : fileIds.last() + 1);
        CheckpointStore store = new CheckpointStore(fileSystem, settings, dataFiles);
        store.load(names, fileIds);
        return store;
    }

    /** Returns whether a file of this name holds heads or details. Once a manifest lists it, it never changes. */
    public static boolean isDataFile(String name) {
        return DataFile.parseId(name) >= 0;
    }

    /** Returns why the stored checkpoint was unusable when opened, until it is replaced. */
    public synchronized @Nullable DamagedFileException getDamage() {
        return damage;
    }

    /** Returns the point of the stored checkpoint, or {@link LogPoint#ORIGIN} if there is none. */
    public synchronized LogPoint getPoint() {
        return current.getPoint();
    }

    /** Returns the stored checkpoint, which has no segments if there is none. The caller must close it. */
    public synchronized Checkpoint acquire() {
        return current.retain();
    }

    /**
     * Returns the best base for a transfer: the {@linkplain CheckpointWriter#saveProgress saved progress} of an
     * interrupted one, whose segments are from different points, or else the stored checkpoint. The caller must close it.
     */
    public synchronized Checkpoint acquireReusable() {
        return (progress == null ? current : progress).retain();
    }

    /** Starts a checkpoint that shares bytes with {@code base}, and holds its own reference to it. */
    public CheckpointWriter createWriter(Checkpoint base) {
        return new CheckpointWriter(this, base, dataFiles, base.getSettings().ioBytes());
    }

    /** Is {@link #createWriter} with shorter writes, which give a tenth less throughput but delay the log less. */
    public CheckpointWriter createBackgroundWriter(Checkpoint base) {
        int writeBytes = Math.min(base.getSettings().ioBytes(), FileSystem.BACKGROUND_WRITE_BYTES);
        return new CheckpointWriter(this, base, dataFiles, writeBytes);
    }

    /** Has the next checkpoints replace every current file, so that no byte remains that the state has dropped. */
    public void expireFiles() {
        dataFiles.expireAll();
    }

    /** Returns whether a file remains from before the last {@link #expireFiles}. */
    public boolean hasExpiredFiles() {
        return dataFiles.hasExpiredFiles();
    }

    /** Returns the size of all data files, including those that only readers and writers still use. */
    public long getDiskBytes() {
        return dataFiles.getTotalBytes();
    }

    /**
     * Makes the next {@link #open} verify all bytes, with blocking I/O. A reader whose failure may stop the process
     * calls it first, so that the next process repairs the damage instead of failing in the same read.
     */
    public void markSuspect() {
        synchronized (manifestLock) {
            fileSystem.create(SUSPECT_NAME).close();
            fileSystem.syncDirectory();
        }
    }

    /** Closes all files. No task may be running. */
    @Override
    public void close() {
        dataFiles.close();
    }

    boolean publishCheckpoint(CheckpointWriter writer, Manifest manifest) {
        synchronized (manifestLock) {
            // The log before the stored point may be gone.
            if (manifest.point().index() < getPoint().index()) {
                return false;
            }
            Checkpoint checkpoint = replaceManifest(writer, MANIFEST_NAME, manifest);
            if (checkpoint != null) {
                setCurrent(checkpoint);
                // Ending the writer under the lock keeps a concurrent saveProgress from publishing older segments.
                writer.abort();
            }
            return checkpoint != null;
        }
    }

    void publishProgress(CheckpointWriter writer, Manifest manifest) {
        synchronized (manifestLock) {
            Checkpoint checkpoint = replaceManifest(writer, PROGRESS_NAME, manifest);
            if (checkpoint != null) {
                setProgress(checkpoint);
            }
        }
    }

    /** Returns null, and changes nothing, if the writer has ended. */
    private @Nullable Checkpoint replaceManifest(CheckpointWriter writer, String name, Manifest manifest) {
        if (writer.isEnded()) {
            return null;
        }
        try (FileHandle file = fileSystem.create(TEMPORARY_NAME)) {
            ManifestFile.write(file, manifest, settings.ioBytes());
            file.sync();
        } catch (StorageException e) {
            fileSystem.delete(TEMPORARY_NAME);
            throw e;
        }
        // From here on the disk may hold either manifest, so a failure must keep the files of both.
        Checkpoint checkpoint = new Checkpoint(manifest, settings, dataFiles, fileSystem.getPath(name));
        try {
            // The names of the data files must be durable before a manifest that lists them.
            fileSystem.syncDirectory();
            fileSystem.rename(TEMPORARY_NAME, name);
            if (name.equals(MANIFEST_NAME)) {
                fileSystem.delete(PROGRESS_NAME);
            }
            fileSystem.syncDirectory();
        } catch (StorageException e) {
            throw new UncertainCommitException(fileSystem.getPath(name), e);
        }
        return checkpoint;
    }

    private synchronized void load(List<String> names, Set<Long> fileIds) {
        boolean isSuspect = names.contains(SUSPECT_NAME);
        if (names.contains(MANIFEST_NAME)) {
            loadCurrent(fileIds, isSuspect);
        }
        if (names.contains(PROGRESS_NAME) && (isSuspect || !tryLoadProgress(fileIds))) {
            fileSystem.delete(PROGRESS_NAME);
        }
        if (isSuspect && damage == null) {
            fileSystem.delete(SUSPECT_NAME);
        }
        if (names.contains(TEMPORARY_NAME)) {
            fileSystem.delete(TEMPORARY_NAME);
        }
        // After a kill, the rename of a manifest may be visible but not durable, and the old one needs its files.
        fileSystem.syncDirectory();
        List<DataFile> files = new ArrayList<>();
        for (long id : fileIds) {
            files.add(dataFiles.retain(id, 0));
        }
        if (damage == null) {
            dataFiles.release(files);
        } else {
            quarantinedFiles = files;
            current.close();
            current = createEmpty();
        }
    }

    private synchronized void loadCurrent(Set<Long> fileIds, boolean isSuspect) {
        try {
            current = readCheckpoint(MANIFEST_NAME, fileIds);
            if (isSuspect) {
                new CheckpointReader(current).verifyChecksums();
            }
        } catch (DamagedFileException e) {
            damage = e;
        }
    }

    /** Saved progress only saves time, so its damage is not reported. */
    private synchronized boolean tryLoadProgress(Set<Long> fileIds) {
        try {
            progress = readCheckpoint(PROGRESS_NAME, fileIds);
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }

    private Checkpoint readCheckpoint(String name, Set<Long> fileIds) {
        Manifest manifest;
        try (FileHandle file = fileSystem.open(name)) {
            manifest = ManifestFile.read(file, settings.ioBytes());
        }
        for (int row = 0; row < manifest.files().getRowCount(); row++) {
            long id = manifest.files().get(row, Manifest.FILE_ID);
            if (!fileIds.contains(id)) {
                throw new DamagedFileException(fileSystem.getPath(DataFile.formatName(id)), 0, "the file is missing");
            }
        }
        return new Checkpoint(manifest, settings, dataFiles, fileSystem.getPath(name));
    }

    private synchronized void setCurrent(Checkpoint checkpoint) {
        current.close();
        current = checkpoint;
        damage = null;
        dataFiles.release(quarantinedFiles);
        quarantinedFiles = List.of();
        setProgress(null);
    }

    private synchronized void setProgress(@Nullable Checkpoint checkpoint) {
        if (progress != null) {
            progress.close();
        }
        progress = checkpoint;
    }

    private Checkpoint createEmpty() {
        Manifest manifest = Manifest.allocate(LogPoint.ORIGIN, 0, 0, 0, 0);
        return new Checkpoint(manifest, settings, dataFiles, fileSystem.getPath(MANIFEST_NAME));
    }
}
