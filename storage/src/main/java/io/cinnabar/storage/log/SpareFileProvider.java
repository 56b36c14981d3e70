package io.cinnabar.storage.log;

import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Creates, recycles and deletes log files off the append path, in short steps of one {@link SerialTask}. */
final class SpareFileProvider implements AutoCloseable {
    /** A paced fill advances this many times as fast as the log, so it ends long before the file is needed. */
    private static final int FILL_SPEEDUP = 3;

    private static final long UNLIMITED_CREDIT = Long.MAX_VALUE / 2;

    private final FileSystem fileSystem;
    private final LogFileSet files;
    private final SerialTask task = new SerialTask(this::runStep);
    private final Deque<String> obsoleteNames;

    /** The sectors that may be filled now. */
    private final AtomicLong creditSectors = new AtomicLong(UNLIMITED_CREDIT);

    private Runnable onSpareAdded = () -> {};
    private int nextFileNumber;
    private @Nullable NewLogFile newFile;
    private volatile boolean isExpiryRequested;

    /** Deletes the files in {@code obsoleteNames}, which are not part of the log and may hold invalid sectors. */
    SpareFileProvider(FileSystem fileSystem, LogFileSet files, int nextFileNumber, List<String> obsoleteNames) {
        this.fileSystem = fileSystem;
        this.files = files;
        this.nextFileNumber = nextFileNumber;
        this.obsoleteNames = new ArrayDeque<>(obsoleteNames);
    }

    void start(Executor executor, Runnable onSpareAdded) {
        this.onSpareAdded = onSpareAdded;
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

    /** Provides the next spare as fast as possible. */
    void scheduleUnpaced() {
        creditSectors.set(UNLIMITED_CREDIT);
        task.schedule();
    }

    /** Provides the next spare in step with {@link #onSectorsWritten}, since a burst would delay the log's syncs. */
    void schedulePaced() {
        creditSectors.set(NewLogFile.SECTORS_PER_STEP);
        task.schedule();
    }

    void onSectorsWritten(int sectorCount) {
        long addedSectors = (long) FILL_SPEEDUP * sectorCount;
        long previousSectors = creditSectors.getAndAdd(addedSectors);
        if (previousSectors <= 0 && previousSectors + addedSectors > 0) {
            task.schedule();
        }
    }

    @Override
    public void close() {
        if (newFile != null) {
            newFile.close();
        }
    }

    private boolean runStep() {
        if (isExpiryRequested) {
            files.expireFilesBefore(nextFileNumber);
            isExpiryRequested = false;
        } else if (newFile != null && creditSectors.get() > 0) {
            creditSectors.addAndGet(-NewLogFile.SECTORS_PER_STEP);
            fillNewFile(newFile);
        } else if (newFile == null && files.getNextSpareFile() == null) {
            provideSpareFile();
        } else if (!obsoleteNames.isEmpty() && files.getLastUsedFile() != null) {
            // Until a pending reset is durable, deleting the old files would make an intact log look lost.
            fileSystem.delete(obsoleteNames.removeFirst());
        } else {
            LogFile excessFile = files.removeExcessFile(0);
            if (excessFile == null) {
                return false;
            }
            excessFile.close();
            fileSystem.deleteUnused(LogFile.getName(excessFile.getNumber()));
        }
        return true;
    }

    private void provideSpareFile() {
        int fileBytes = files.getNewFileBytes();
        LogFile excessFile = files.removeExcessFile(fileBytes);
        if (excessFile == null) {
            // This replaces the file of an interrupted fill, whose name must not be deleted while the new fill pauses.
            obsoleteNames.remove(NewLogFile.TEMPORARY_NAME);
            newFile = new NewLogFile(fileSystem, fileBytes);
            return;
        }
        excessFile.close();
        String name = LogFile.getName(excessFile.getNumber());
        if (files.isExpired(excessFile)) {
            fileSystem.deleteUnused(name);
        } else if (excessFile.isDamaged() || Sectors.toBytes(excessFile.getSectorCount()) < fileBytes / 2) {
            fileSystem.delete(name);
        } else {
            addSpareFile(name);
        }
    }

    private void fillNewFile(NewLogFile file) {
        if (file.fillNextSectors()) {
            file.close();
            newFile = null;
            addSpareFile(NewLogFile.TEMPORARY_NAME);
        }
    }

    private void addSpareFile(String sourceName) {
        files.addSpareFile(NewLogFile.renameToSpare(fileSystem, sourceName, nextFileNumber));
        nextFileNumber = Math.incrementExact(nextFileNumber);
        onSpareAdded.run();
    }
}
