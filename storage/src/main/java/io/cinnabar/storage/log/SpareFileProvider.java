package io.cinnabar.storage.log;

import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Creates, recycles and deletes log files off the append path, in short steps of one {@link SerialTask}. */
final class SpareFileProvider implements AutoCloseable {
    private final FileSystem fileSystem;
    private final LogFileSet files;
    private final SerialTask task = new SerialTask(this::runStep);
    private final Deque<String> obsoleteNames;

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
        } else if (newFile != null) {
            fillNewFile(newFile);
        } else if (files.getNextSpareFile() == null) {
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
