package io.cinnabar.storage.log;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates, recycles and deletes log files off the append path, in short steps of one {@link SerialTask}. */
final class SpareFileProvider implements AutoCloseable {
    /** A paced fill advances this many times as fast as the log. A faster one saturates a busy disk in bursts. */
    private static final double FILL_SPEEDUP = 1.25;

    /**
     * A fill doubles the bytes written, so that a sync need not change the file's length. That pays only for small
     * writes. Larger ones let the fill fall behind, and extend the last file meanwhile.
     */
    private static final int MAX_SMALL_WRITE_SECTORS = (48 << 10) / FileSystem.SECTOR_BYTES;

    /** A fill at this speed still ends before the last file reaches its limit. */
    private static final double SLOW_FILL_SPEEDUP = FILL_SPEEDUP / LogSettings.MAX_EXTENSION_FACTOR;

    private static final long UNLIMITED_CREDIT = Long.MAX_VALUE / 2;

    private final FileSystem fileSystem;
    private final LogFileSet files;

    /** Deleted before anything else, because new spare files take their numbers. */
    private final ArrayDeque<String> droppedNames;

    private final SerialTask task = new SerialTask(this::runStep);
    private final Deque<String> obsoleteNames;

    /** The sectors that may be filled now. */
    private final AtomicLong creditSectors = new AtomicLong(UNLIMITED_CREDIT);

    private Runnable scheduleWriter = () -> {};
    private Consumer<DiskFullException> onDiskFull = _ -> {};
    private int nextFileNumber;
    private @Nullable NewLogFile newFile;
    /** A complete file that is in no list, and becomes the next spare. */
    private @Nullable String readyName;

    private volatile boolean isExpiryRequested;
    private volatile boolean isReleaseRequested;

    /** Whether the last attempt to provide a spare found no space. */
    private volatile boolean isOutOfSpace;

    /** Whether the disk has refused a write since {@link #resumeGrowth}. */
    private volatile boolean isGrowthSuspended;

    private volatile boolean isWriterBlocked;

    /** Deletes the files in {@code obsoleteNames}, which are not part of the log and may hold invalid sectors. */
    SpareFileProvider(
            FileSystem fileSystem,
            LogFileSet files,
            int nextFileNumber,
            List<String> droppedNames,
            List<String> obsoleteNames) {
        this.droppedNames = new ArrayDeque<>(droppedNames);
        this.fileSystem = fileSystem;
        this.files = files;
        this.nextFileNumber = nextFileNumber;
        this.obsoleteNames = new ArrayDeque<>(obsoleteNames);
    }

    void setDiskFullListener(Consumer<DiskFullException> listener) {
        onDiskFull = listener;
    }

    void start(Executor executor, Runnable scheduleWriter) {
        this.scheduleWriter = scheduleWriter;
        task.start(executor);
    }

    void schedule() {
        task.schedule();
    }

    /** The task marks the files itself, because one that it is recycling is in no list meanwhile. */
    void requestExpiry() {
        isExpiryRequested = true;
        task.schedule();
    }

    boolean isExpiryRequested() {
        return isExpiryRequested;
    }

    /** See {@link Log#releaseSpareSpace}. */
    void requestRelease() {
        isReleaseRequested = true;
        task.schedule();
    }

    boolean isOutOfSpace() {
        return isOutOfSpace;
    }

    boolean isGrowthSuspended() {
        return isGrowthSuspended;
    }

    /** Keeps the log within its present files until {@link #resumeGrowth}. */
    void suspendGrowth(DiskFullException cause) {
        isGrowthSuspended = true;
        onDiskFull.accept(cause);
    }

    void resumeGrowth() {
        isGrowthSuspended = false;
        if (isOutOfSpace) {
            task.schedule();
        }
    }

    /** Provides the next spare as fast as possible. */
    void scheduleUnpaced() {
        creditSectors.set(UNLIMITED_CREDIT);
        task.schedule();
    }

    /** Provides the next spare at once, however small that leaves it. */
    void scheduleForBlockedWriter() {
        isWriterBlocked = true;
        scheduleUnpaced();
    }

    /** Provides the next spare in step with {@link #onSectorsWritten}, since a burst would delay the log's syncs. */
    void schedulePaced() {
        creditSectors.set(NewLogFile.SECTORS_PER_STEP);
        task.schedule();
    }

    void onSectorsWritten(int sectorCount) {
        double speedup = sectorCount <= MAX_SMALL_WRITE_SECTORS ? FILL_SPEEDUP : SLOW_FILL_SPEEDUP;
        long addedSectors = (long) Math.ceil(speedup * sectorCount);
        long previousSectors = creditSectors.getAndAdd(addedSectors);
        if (previousSectors <= 0 && previousSectors + addedSectors > 0) {
            task.schedule();
        }
    }

    /** Blocks, and is only for a provider that has not started. */
    void deleteUnneededFiles() {
        for (boolean isDeleted = true; isDeleted; ) {
            isDeleted = deleteUnneededFile();
        }
    }

    @Override
    public void close() {
        if (newFile != null) {
            newFile.close();
        }
    }

    private boolean runStep() {
        try {
            return changeNextFile();
        } catch (DiskFullException e) {
            close();
            newFile = null;
            suspendGrowth(e);
            markOutOfSpace();
            return true;
        }
    }

    /** Returns false if there is nothing to do. */
    private boolean changeNextFile() {
        if (!droppedNames.isEmpty()) {
            fileSystem.delete(droppedNames.removeFirst());
        } else if (isReleaseRequested) {
            isReleaseRequested = false;
            shrinkHighestSpare();
        } else if (readyName != null) {
            if (isGrowthSuspended) {
                return deleteUnneededFile();
            }
            addSpareFile(readyName);
        } else if (isExpiryRequested) {
            files.expireFilesBefore(nextFileNumber);
            isExpiryRequested = false;
        } else if (newFile != null && creditSectors.get() > 0) {
            creditSectors.addAndGet(-NewLogFile.SECTORS_PER_STEP);
            fillNewFile(newFile);
        } else if (newFile == null && files.needsSpareFile()) {
            return tryProvideSpareFile() || deleteUnneededFile();
        } else {
            return deleteUnneededFile();
        }
        return true;
    }

    /** Returns false if there is none. */
    private boolean deleteUnneededFile() {
        if (!obsoleteNames.isEmpty() && files.getLastUsedFile() != null) {
            // Until a pending reset is durable, deleting the old files would make an intact log look lost.
            fileSystem.delete(obsoleteNames.removeFirst());
            return true;
        }
        LogFile excessFile = files.removeExcessFile(0, /* isOutOfSpace= */ false);
        if (excessFile != null) {
            excessFile.close();
            fileSystem.deleteUnused(LogFile.getName(excessFile.getNumber()));
        }
        return excessFile != null;
    }

    /** The writer never takes the highest spare, and only this task adds a higher one. */
    private void shrinkHighestSpare() {
        List<LogFile> spareFiles = files.listSpareFiles();
        if (!spareFiles.isEmpty()) {
            spareFiles.getLast().shrinkSpare(LogSettings.SMALLEST_FILE_BYTES);
        }
    }

    private void markOutOfSpace() {
        if (!isOutOfSpace) {
            isOutOfSpace = true;
            scheduleWriter.run();
        }
    }

    private boolean tryProvideSpareFile() {
        if (isWriterBlocked && !isGrowthSuspended && fileSystem.getFreeBytes() < LogSettings.SMALLEST_FILE_BYTES) {
            shrinkHighestSpare();
        }
        int fileBytes = files.getNewFileBytes(fileSystem.getFreeBytes());
        // Deleting an extended file would leave none to recycle, and the next file would be extended too.
        LogFile excessFile = files.removeExcessFile(Math.max(fileBytes, files.getOldestFileBytes()), isOutOfSpace);
        // A blocked truncation or reset takes a small file, and too few files would never become obsolete.
        boolean canCreate = !isGrowthSuspended
                && (files.getAllowedGrowthBytes() >= fileBytes || isWriterBlocked || files.hasTooFewFiles());
        if (excessFile == null && !canCreate) {
            markOutOfSpace();
            return false;
        }
        if (excessFile == null) {
            // This replaces the file of an interrupted fill, whose name must not be deleted while the new fill pauses.
            obsoleteNames.remove(NewLogFile.TEMPORARY_NAME);
            newFile = new NewLogFile(fileSystem, fileBytes);
            return true;
        }
        excessFile.close();
        String name = LogFile.getName(excessFile.getNumber());
        if (files.isExpired(excessFile)) {
            fileSystem.deleteUnused(name);
        } else if (excessFile.isSuspect()
                || (canCreate && Sectors.toBytes(excessFile.getSectorCount()) < fileBytes / 2)
                || fileSystem.isShared(name)) {
            fileSystem.delete(name);
        } else {
            addSpareFile(name);
        }
        return true;
    }

    private void fillNewFile(NewLogFile file) {
        // The free space may have fallen since the fill began.
        file.limitRemainingBytes(
                isWriterBlocked
                        ? FileSystem.BACKGROUND_WRITE_BYTES
                        : LogFileSet.getMaxNewBytes(fileSystem.getFreeBytes()));
        if (file.fillNextSectors()) {
            file.close();
            newFile = null;
            addSpareFile(NewLogFile.TEMPORARY_NAME);
        }
    }

    private void addSpareFile(String sourceName) {
        readyName = sourceName;
        LogFile file = NewLogFile.renameToSpare(fileSystem, sourceName, nextFileNumber);
        readyName = null;
        file.shrinkSpare(files.getMaxRecycledFileBytes(Sectors.toBytes(file.getSectorCount())));
        files.addSpareFile(file);
        isOutOfSpace = false;
        nextFileNumber = Math.incrementExact(nextFileNumber);
        isWriterBlocked = false;
        scheduleWriter.run();
    }
}
