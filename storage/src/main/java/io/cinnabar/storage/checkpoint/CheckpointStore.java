package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.FileAppender.Priority;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replica's one durable checkpoint. A new one shares the unchanged bytes of the old and replaces it atomically, so
 * a crash at any step leaves one of the two complete. Thread-safe; only methods that say so do I/O.
 */
public final class CheckpointStore implements AutoCloseable {
    public static final String MANIFEST_NAME = "checkpoint.index";

    static final String PROGRESS_NAME = "checkpoint.partial";

    /** An empty file, whose presence makes {@link #open} verify every extent. */
    static final String SUSPECT_NAME = "checkpoint.verify";

    /** An empty file, present from {@link #markDiverged} until the next checkpoint. */
    private static final String DIVERGED_NAME = "checkpoint.diverged";

    private static final String TEMPORARY_NAME = "checkpoint.index.tmp";

    private final FileSystem fileSystem;
    private final StoreSettings settings;
    private final DataFiles dataFiles;

    /** Orders changes to the manifest files. Taken before the lock of a writer or of this store. */
    private final Object manifestLock = new Object();

    // Guarded by this.
    private Checkpoint current = Checkpoint.createEmpty();
    private @Nullable DamagedFileException damage;

    /** Saved progress, or else a checkpoint that was damaged when opened. */
    private @Nullable Checkpoint reusable;

    /** The files of a damaged checkpoint, which are kept until it is replaced. */
    private List<DataFile> quarantinedFiles = List.of();

    private CheckpointStore(FileSystem fileSystem, StoreSettings settings, Executor background) {
        this.fileSystem = fileSystem;
        this.settings = settings;
        this.dataFiles = new DataFiles(fileSystem, background);
    }

    /**
     * Reads the manifest, with blocking I/O, and removes the files that it does not list in the background. A store
     * whose manifest or {@linkplain #markSuspect suspect data} is damaged, or that lacks a file, opens empty, and
     * reports it by {@link #getDamage}.
     *
     * @throws StorageException if the directory is unreadable or the manifest has another version; nothing is changed
     */
    public static CheckpointStore open(FileSystem fileSystem, StoreSettings settings, Executor background) {
        CheckpointStore store = new CheckpointStore(fileSystem, settings, background);
        store.load(background, /* acceptsDamagedDetails= */ false);
        return store;
    }

    /** Is {@link #open}, but a checkpoint with only damaged or missing details stays; see {@link #findDetailsDamage}. */
    public static CheckpointStore openWithDamagedDetails(
            FileSystem fileSystem, StoreSettings settings, Executor background) {
        CheckpointStore store = new CheckpointStore(fileSystem, settings, background);
        store.load(background, /* acceptsDamagedDetails= */ true);
        return store;
    }

    /** Returns whether a file of this name holds lines or details. The bytes that a manifest lists never change. */
    public static boolean isDataFile(String name) {
        return DataFile.Kind.LINES.parseId(name) >= 0 || isDetailsFile(name);
    }

    public static boolean isDetailsFile(String path) {
        return parseDetailsFileId(path) >= 0;
    }

    /** Returns the {@link DataFile#getId} of a file of details or of its log file, or -1 for any other path. */
    public static long parseDetailsFileId(String path) {
        String name = path.substring(path.lastIndexOf('/') + 1);
        return Math.max(DataFile.Kind.DETAILS.parseId(name), DataFile.Kind.LOG.parseId(name));
    }

    public StoreSettings getSettings() {
        return settings;
    }

    /** Returns why the stored checkpoint was unusable when opened, until it is replaced. */
    public synchronized @Nullable DamagedFileException getDamage() {
        return damage;
    }

    /** Returns the point of the stored checkpoint, or {@link LogPoint#ORIGIN} if there is none. */
    public synchronized LogPoint getPoint() {
        return current.getPoint();
    }

    /** Returns the stored checkpoint, which is empty if there is none. The caller must close it. */
    public synchronized Checkpoint acquire() {
        return current.retain();
    }

    /**
     * Returns the best base for a transfer to its point or a later one: the {@linkplain CheckpointWriter#saveProgress
     * saved progress} of an interrupted transfer, or else the stored checkpoint, without the images and details in
     * files that are known to be damaged. The caller must close it.
     */
    public synchronized Checkpoint acquireReusable() {
        return new Checkpoint(
                (reusable == null ? current : reusable).getManifest().removeDamagedParts());
    }

    /**
     * Is {@link #acquireReusable} for a transfer of the state at {@code target}, and empty if nothing precedes that.
     * Details are identified only by their position, which a history after a forced vote assigns again, and the local
     * log does not vouch for saved progress.
     *
     * @param isInHistory whether a point is known to be of the same log as {@code target}
     */
    public synchronized Checkpoint acquireBase(LogPoint target, Predicate<LogPoint> isInHistory) {
        if (isProgressBefore(target, isInHistory)) {
            return acquireReusable();
        }
        return current.getPoint().canPrecede(target)
                ? new Checkpoint(current.getManifest().removeDamagedParts())
                : Checkpoint.createEmpty();
    }

    /** Is {@link #acquireBase}, but only ever the progress of transfers that began with nothing. */
    public synchronized Checkpoint acquireIndependentBase(LogPoint target, Predicate<LogPoint> isInHistory) {
        Set<DataFile> storedFiles = new HashSet<>();
        current.getManifest().forEachExtent(extent -> storedFiles.add(extent.file()));
        boolean isIndependent = reusable != null
                && reusable.getCompletePosition() == 0
                && reusable.getDetailsRuns().stream().noneMatch(run -> storedFiles.contains(run.getFile()));
        return isIndependent && isProgressBefore(target, isInHistory) ? acquireReusable() : Checkpoint.createEmpty();
    }

    /** Stops offering the saved progress as a base. */
    public void dropProgress() {
        setReusable(null);
    }

    private synchronized boolean isProgressBefore(LogPoint target, Predicate<LogPoint> isInHistory) {
        return reusable != null
                && isInHistory.test(reusable.getPoint())
                && reusable.getPoint().canPrecede(target);
    }

    /** Returns the known damage of a file of details that a checkpoint or a state still uses, if any. */
    public @Nullable DamagedFileException findDetailsDamage() {
        return dataFiles.findDetailsDamage();
    }

    public boolean hasFailedReads() {
        return !dataFiles.listUnreadableFiles().isEmpty();
    }

    /** Repeats the reads that have failed, with blocking I/O, and clears the mark of each file that is readable again. */
    public void retryFailedReads() {
        dataFiles.listUnreadableFiles().forEach(DataFile::retryFailedRead);
    }

    /** Returns the failed read of a file of details that has not been repeated successfully, if any. */
    public @Nullable UnreadableFileException findUnreadableDetails() {
        for (DataFile file : dataFiles.listUnreadableFiles()) {
            if (file.hasDetailsInUse()) {
                return file.getReadFailure();
            }
        }
        return null;
    }

    /** Starts a checkpoint that shares bytes with {@code base}, and holds its own reference to it. */
    public CheckpointWriter createWriter(Checkpoint base, LogPoint point, int formatVersion) {
        FileAppender appender =
                new FileAppender(dataFiles, DataFile.Kind.LINES, settings, Priority.URGENT, getPurgeEpoch());
        return new CheckpointWriter(this, base, point, formatVersion, appender);
    }

    /** Is {@link #createWriter} with shorter writes, which give a tenth less throughput but delay the log less. */
    public CheckpointWriter createBackgroundWriter(Checkpoint base, LogPoint point, int formatVersion, int purgeEpoch) {
        FileAppender appender =
                new FileAppender(dataFiles, DataFile.Kind.LINES, settings, Priority.BACKGROUND, purgeEpoch);
        return new CheckpointWriter(this, base, point, formatVersion, appender);
    }

    /**
     * Returns an appender for {@link DetailsRun}s, which has short writes unless it {@code isUrgent}.
     *
     * @param purgeEpoch a {@link #getPurgeEpoch} from a time when none of the details were garbage
     */
    public FileAppender createDetailsAppender(boolean isUrgent, int purgeEpoch) {
        Priority priority = isUrgent ? Priority.URGENT : Priority.BACKGROUND;
        return new FileAppender(dataFiles, DataFile.Kind.DETAILS, settings, priority, purgeEpoch);
    }

    /** Is {@link #createDetailsAppender} for garbage collection, which may borrow from the log's reserve. */
    public FileAppender createCollectionAppender(int purgeEpoch) {
        return new FileAppender(dataFiles, DataFile.Kind.DETAILS, settings, Priority.COLLECTION, purgeEpoch);
    }

    /** Lets background writes borrow from the log's reserve, while a checkpoint would free more log than it writes. */
    public void setReserveAvailable(boolean isAvailable) {
        dataFiles.setReserveAvailable(isAvailable);
    }

    /** Returns whether twice the log's reserve is free. Blocks. */
    public boolean hasSpareSpace() {
        return fileSystem.getFreeBytes() >= 2 * settings.getReservedBytes();
    }

    /** Has the next checkpoints replace every current file, so that no byte remains that the state has dropped. */
    public void expireFiles() {
        dataFiles.expireAll();
    }

    /** Returns the number of calls to {@link #expireFiles}. */
    public int getPurgeEpoch() {
        return dataFiles.getPurgeEpoch();
    }

    /** Returns whether a file remains with bytes from before the last {@link #expireFiles}. */
    public boolean hasExpiredFiles() {
        return dataFiles.hasExpiredFiles();
    }

    /** Returns the number of {@link DiskFullException}s so far. */
    public long getRefusedWriteCount() {
        return dataFiles.getRefusedWriteCount();
    }

    /**
     * Durably deletes the stored checkpoint and any saved progress, unless {@code expected} has been replaced, and returns
     * whether it did. Their files are freed once nothing reads them. Blocks.
     */
    public boolean discard(Checkpoint expected) {
        synchronized (manifestLock) {
            try (Checkpoint stored = acquire()) {
                if (stored != expected) {
                    return false;
                }
            }
            fileSystem.delete(PROGRESS_NAME);
            fileSystem.delete(MANIFEST_NAME);
            fileSystem.syncDirectory();
            setCurrent(Checkpoint.createEmpty());
            return true;
        }
    }

    /**
     * Durably deletes the stored checkpoint, and keeps the progress that {@code writer} has saved. Does nothing once that
     * is closed. Blocks.
     */
    public void discardBeforeProgress(CheckpointWriter writer) {
        synchronized (manifestLock) {
            if (writer.isClosed() || getPoint().index() == 0) {
                return;
            }
            fileSystem.delete(MANIFEST_NAME);
            fileSystem.syncDirectory();
            synchronized (this) {
                current.close();
                current = Checkpoint.createEmpty();
            }
        }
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
            markSuspect(fileSystem);
        }
    }

    /** Is {@link #markSuspect()}, but for damaged details the next {@link #open} verifies only their file. */
    public void recordDamage(DamagedFileException foundDamage) {
        long fileId = parseDetailsFileId(foundDamage.getPath());
        if (fileId < 0) {
            markSuspect();
            return;
        }
        synchronized (manifestLock) {
            fileSystem
                    .create(DataFile.getDamageMarkerName(DataFile.Kind.DETAILS.formatName(fileId)))
                    .close();
            fileSystem.syncDirectory();
        }
    }

    /** Is {@link #markSuspect()} for a store that is not open. */
    public static void markSuspect(FileSystem fileSystem) {
        fileSystem.create(SUSPECT_NAME).close();
        fileSystem.syncDirectory();
    }

    /** Records that the stored checkpoint may be wrong although its checksums are right, with blocking I/O. */
    public void markDiverged() {
        synchronized (manifestLock) {
            fileSystem.create(DIVERGED_NAME).close();
            fileSystem.syncDirectory();
        }
    }

    /** Returns whether a store that is not open still has the checkpoint that {@link #markDiverged} marked. */
    public static boolean isDiverged(FileSystem fileSystem) {
        return fileSystem.exists(DIVERGED_NAME) && fileSystem.exists(MANIFEST_NAME);
    }

    /** Closes all files. No task may be running. */
    @Override
    public void close() {
        dataFiles.close();
    }

    /** Stores {@code checkpoint}, whose extents are synced, under {@code name}. Returns false if it is obsolete. */
    boolean publish(CheckpointWriter writer, String name, Checkpoint checkpoint) {
        synchronized (manifestLock) {
            // The log before the stored point may be gone.
            if (writer.isClosed() || checkpoint.getPoint().index() < getPoint().index()) {
                return false;
            }
            try {
                replaceManifest(name, checkpoint);
            } catch (DiskFullException e) {
                dataFiles.countRefusedWrite();
                throw e;
            }
            if (name.equals(MANIFEST_NAME)) {
                setCurrent(checkpoint);
                // Closing the writer under the lock keeps a concurrent saveProgress from publishing older images.
                writer.close();
            } else {
                setReusable(checkpoint);
            }
            return true;
        }
    }

    /** Adds a reference to {@code checkpoint}, unless it throws before the disk may refer to it. */
    private void replaceManifest(String name, Checkpoint checkpoint) {
        Set<String> listedNames = new HashSet<>();
        checkpoint.getManifest().forEachExtent(extent -> {
            listedNames.add(extent.file().getName());
            DataFile logFile = extent.file().getLogFile();
            if (logFile != null) {
                listedNames.add(logFile.getName());
            }
        });
        fileSystem.restoreLostFiles(listedNames::contains);
        try (FileHandle file = fileSystem.create(TEMPORARY_NAME)) {
            checkpoint.getManifest().write(file);
            file.sync();
        } catch (StorageException e) {
            fileSystem.delete(TEMPORARY_NAME);
            throw e;
        }
        // From here on the disk may hold either manifest, so a failure must keep the files of both.
        checkpoint.retain();
        try {
            // The names of the data files must be durable before a manifest that lists them.
            fileSystem.syncDirectory();
            fileSystem.rename(TEMPORARY_NAME, name);
            if (name.equals(MANIFEST_NAME)) {
                fileSystem.delete(PROGRESS_NAME);
            }
            fileSystem.syncDirectory();
            if (name.equals(MANIFEST_NAME) && fileSystem.exists(DIVERGED_NAME)) {
                fileSystem.delete(DIVERGED_NAME);
                fileSystem.syncDirectory();
            }
        } catch (DiskFullException e) {
            // Only the rename needs space, and it has not happened.
            checkpoint.close();
            fileSystem.delete(TEMPORARY_NAME);
            throw e;
        } catch (StorageException e) {
            throw new UncertainCommitException(fileSystem.getPath(name), e);
        }
    }

    private synchronized void load(Executor background, boolean acceptsDamagedDetails) {
        List<String> names = fileSystem.listFiles();
        List<DataFile> files = dataFiles.register(names);
        boolean isSuspect = names.contains(SUSPECT_NAME);
        Set<String> markerNames =
                names.stream().filter(DataFile::isDamageMarker).collect(Collectors.toCollection(TreeSet::new));
        Function<Checkpoint, List<DamagedFileException>> verifier = checkpoint -> isSuspect || !markerNames.isEmpty()
                ? ExtentVerifier.findDamages(
                        checkpoint.getManifest(),
                        file -> isSuspect || markerNames.contains(DataFile.getDamageMarkerName(file.getName())),
                        background)
                : List.of();
        if (names.contains(MANIFEST_NAME)) {
            loadCurrent(files, verifier, acceptsDamagedDetails);
        }
        if (names.contains(PROGRESS_NAME) && (isSuspect || !tryLoadProgress(files, verifier))) {
            fileSystem.delete(PROGRESS_NAME);
        }
        files.stream()
                .filter(DataFile::isDamaged)
                .forEach(file -> markerNames.remove(DataFile.getDamageMarkerName(file.getName())));
        markerNames.forEach(fileSystem::delete);
        if (isSuspect && damage == null && findDetailsDamage() == null && !hasFailedReads()) {
            fileSystem.delete(SUSPECT_NAME);
        }
        if (names.contains(TEMPORARY_NAME)) {
            fileSystem.delete(TEMPORARY_NAME);
        }
        // After a kill, the rename of a manifest may be visible but not durable, and the old one needs its files.
        fileSystem.syncDirectory();
        if (damage == null) {
            files.forEach(DataFile::release);
        } else {
            quarantinedFiles = files;
            // Without a manifest, only the disk knows the space that deleting them would free.
            files.stream().filter(file -> names.contains(file.getName())).forEach(DataFile::measureLength);
        }
    }

    private synchronized void loadCurrent(
            List<DataFile> files,
            Function<Checkpoint, List<DamagedFileException>> verifier,
            boolean acceptsDamagedDetails) {
        List<DamagedFileException> damages = new ArrayList<>();
        try {
            Checkpoint checkpoint = readCheckpoint(MANIFEST_NAME, files, damages);
            damages.addAll(verifier.apply(checkpoint));
            damages.removeIf(found -> acceptsDamagedDetails && isDetailsFile(found.getPath()));
            if (damages.isEmpty()) {
                current = checkpoint;
            } else {
                reusable = checkpoint;
                damage = damages.getFirst();
            }
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            damage = e;
        }
    }

    /** Saved progress only saves time, so its damage is not reported. */
    private synchronized boolean tryLoadProgress(
            List<DataFile> files, Function<Checkpoint, List<DamagedFileException>> verifier) {
        try {
            Checkpoint progress = readCheckpoint(PROGRESS_NAME, files, new ArrayList<>());
            // A power loss can undo the deletion of progress that a commit has superseded.
            boolean isNewer = progress.getPoint().index() > getPoint().index();
            if (isNewer) {
                var _ = verifier.apply(progress);
                setReusable(progress);
            } else {
                progress.close();
            }
            return isNewer;
        } catch (StorageException e) {
            return false;
        }
    }

    /** Adds the files that are missing to {@code files} with one reference each, and reports them in {@code damages}. */
    private Checkpoint readCheckpoint(String name, List<DataFile> files, List<DamagedFileException> damages) {
        int existingCount = files.size();
        try (FileHandle file = fileSystem.open(name)) {
            return new Checkpoint(Manifest.read(file, (kind, id) -> dataFiles.resolve(kind, id, files)));
        } finally {
            for (DataFile missingFile : files.subList(existingCount, files.size())) {
                damages.add(missingFile.reportMissing());
            }
        }
    }

    private synchronized void setCurrent(Checkpoint checkpoint) {
        current.close();
        current = checkpoint;
        damage = null;
        quarantinedFiles.forEach(DataFile::release);
        quarantinedFiles = List.of();
        setReusable(null);
    }

    private synchronized void setReusable(@Nullable Checkpoint checkpoint) {
        if (reusable != null) {
            reusable.close();
        }
        reusable = checkpoint;
    }
}
