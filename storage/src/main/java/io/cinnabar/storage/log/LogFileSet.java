package io.cinnabar.storage.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a log by role, and the retention policy. Thread-safe; does no I/O except in {@link #close}.
 *
 * <p>Used and spare files have consecutive numbers, and the highest is always a spare. So the loss of the last used
 * file shows without a manifest.
 */
final class LogFileSet implements AutoCloseable {
    /** One to take, one as the reserve for a full disk, and one that remains as the highest file. */
    private static final int SPARE_COUNT = 3;

    /** A new file takes at most this fraction of the free space. */
    private static final int FREE_SPACE_DIVISOR = 20;

    private final LogSettings settings;
    private final List<LogFile> usedFiles = new ArrayList<>();
    private final Deque<LogFile> spareFiles = new ArrayDeque<>();

    /** Files that a reset has replaced, kept for recycling. After a skip, their committed entries stay readable. */
    private final Deque<LogFile> replacedFiles = new ArrayDeque<>();

    private long firstIndex;

    private long examinedReadableIndex;
    private long checkpointIndex;
    private long retainIndex = Long.MAX_VALUE;
    private long sizeLimitBytes = Long.MAX_VALUE;
    private long maxBytes = Long.MAX_VALUE;
    private volatile long lastReadableIndex;
    private volatile int firstUnexpiredNumber;

    LogFileSet(LogSettings settings, long checkpointIndex) {
        this.settings = settings;
        this.checkpointIndex = checkpointIndex;
        firstIndex = checkpointIndex + 1;
    }

    /** Adds a file whose header is durable. It replaces the entries of older files from its first index on. */
    synchronized void addUsedFile(LogFile file) {
        spareFiles.remove(file);
        if (file.getHeader().isReset()) {
            replacedFiles.addAll(usedFiles);
            usedFiles.clear();
            long firstRemovedIndex = file.getHeader().hasGap() ? lastReadableIndex + 1 : 0;
            replacedFiles.forEach(replacedFile -> replacedFile.removeEntriesFrom(firstRemovedIndex));
            lastReadableIndex = file.getFirstIndex() - 1;
        }
        for (LogFile olderFile : usedFiles) {
            olderFile.removeEntriesFrom(file.getFirstIndex());
        }
        usedFiles.add(file);
        updateFirstIndex();
    }

    synchronized void addSpareFile(LogFile file) {
        spareFiles.add(file);
    }

    /** Removes and returns all used files, before a reset to the checkpoint. */
    synchronized List<LogFile> removeUsedFiles() {
        List<LogFile> removedFiles = List.copyOf(usedFiles);
        usedFiles.clear();
        firstIndex = checkpointIndex + 1;
        return removedFiles;
    }

    /** Returns the file that the writer may begin next, or null if it has to wait for one. */
    synchronized @Nullable LogFile getNextSpareFile(boolean mayUseReserve) {
        return spareFiles.size() < SPARE_COUNT - (mayUseReserve ? 1 : 0) ? null : spareFiles.getFirst();
    }

    synchronized boolean needsSpareFile() {
        return spareFiles.size() < SPARE_COUNT;
    }

    /** Returns whether recycling could not supply all spare files, even after a checkpoint. */
    synchronized boolean hasTooFewFiles() {
        return usedFiles.size() + spareFiles.size() + replacedFiles.size() <= SPARE_COUNT;
    }

    synchronized @Nullable LogFile getLastUsedFile() {
        return usedFiles.isEmpty() ? null : usedFiles.getLast();
    }

    synchronized @Nullable LogFile findFile(long index) {
        for (LogFile file : usedFiles.reversed()) {
            if (file.getFirstIndex() <= index) {
                return index <= file.getLastIndex() ? file : null;
            }
        }
        for (LogFile file : replacedFiles) {
            if (file.getFirstIndex() <= index && index <= file.getLastIndex()) {
                return file;
            }
        }
        return null;
    }

    /** See {@link Log#findLastReadableIndex}. */
    synchronized long findLastReadableIndex(long fromIndex) {
        long index = fromIndex - 1;
        for (LogFile file; index < lastReadableIndex && (file = findFile(index + 1)) != null; ) {
            index = Math.min(file.getLastIndex(), lastReadableIndex);
        }
        return index;
    }

    synchronized long getFirstIndex() {
        return firstIndex;
    }

    long getLastReadableIndex() {
        return lastReadableIndex;
    }

    void setLastReadableIndex(long index) {
        lastReadableIndex = index;
    }

    synchronized long estimateBytes(long fromIndex, long toIndex) {
        long byteCount = 0;
        for (LogFile file : usedFiles) {
            byteCount += file.estimateBytes(fromIndex, toIndex);
        }
        for (LogFile file : replacedFiles) {
            byteCount += file.estimateBytes(fromIndex, toIndex);
        }
        return byteCount;
    }

    synchronized long getDiskBytes() {
        return sumFileBytes(usedFiles) + sumFileBytes(spareFiles) + sumFileBytes(replacedFiles);
    }

    /** Returns whether the limits or the log have changed since the previous call. */
    synchronized boolean setDiscardLimits(long newCheckpointIndex, long newRetainIndex) {
        boolean isChanged = newCheckpointIndex != checkpointIndex
                || newRetainIndex != retainIndex
                || lastReadableIndex != examinedReadableIndex;
        examinedReadableIndex = lastReadableIndex;
        checkpointIndex = newCheckpointIndex;
        retainIndex = newRetainIndex;
        return isChanged;
    }

    synchronized void setSizeLimit(long byteCount) {
        sizeLimitBytes = byteCount;
    }

    synchronized void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
    }

    /** Returns by how much the files may grow; see {@link Log#setMaxBytes}. */
    synchronized long getAllowedGrowthBytes() {
        return Math.max(0, maxBytes - getDiskBytes());
    }

    /** Returns the size to which a recycled file is cut. An extended one would hold space that a small disk needs. */
    synchronized int getMaxRecycledFileBytes(long fileBytes) {
        return getDiskBytes() + fileBytes > sizeLimitBytes ? settings.maxFileBytes() : Integer.MAX_VALUE;
    }

    synchronized List<LogFile> listSpareFiles() {
        return List.copyOf(spareFiles);
    }

    void expireFilesBefore(int fileNumber) {
        firstUnexpiredNumber = fileNumber;
    }

    boolean isExpired(LogFile file) {
        return file.getNumber() < firstUnexpiredNumber;
    }

    synchronized boolean hasExpiredFiles() {
        return Stream.of(replacedFiles, usedFiles, spareFiles)
                .flatMap(Collection::stream)
                .anyMatch(this::isExpired);
    }

    synchronized void limitCheckpointIndex(long index) {
        checkpointIndex = Math.min(checkpointIndex, index);
    }

    /** Returns the size for a new file. It grows with the log, so that a small log takes little time and space. */
    synchronized int getNewFileBytes() {
        long dataBytes = 0;
        for (LogFile file : usedFiles) {
            dataBytes += Sectors.toBytes(file.getEndSector());
        }
        return Math.clamp(dataBytes, settings.minFileBytes(), settings.maxFileBytes());
    }

    /** Is {@link #getNewFileBytes()} on a disk that may be short, where a purge creates four files before it frees any. */
    int getNewFileBytes(long freeBytes) {
        return Math.min(getMaxNewBytes(freeBytes), getNewFileBytes());
    }

    static int getMaxNewBytes(long freeBytes) {
        return Math.clamp(
                freeBytes / FREE_SPACE_DIVISOR, LogSettings.SMALLEST_FILE_BYTES, LogSettings.LARGEST_FILE_BYTES);
    }

    synchronized long getOldestFileBytes() {
        return usedFiles.isEmpty() ? 0 : Sectors.toBytes(usedFiles.getFirst().getSectorCount());
    }

    /**
     * Removes and returns the oldest file if it is not needed, given that the log grows by {@code growthBytes}.
     *
     * @param isOutOfSpace whether to act as above the size limit
     */
    synchronized @Nullable LogFile removeExcessFile(long growthBytes, boolean isOutOfSpace) {
        if (usedFiles.isEmpty()) {
            return null;
        }
        LogFile lastFile = usedFiles.getLast();
        long logBytes = growthBytes
                + sumFileBytes(usedFiles)
                + sumFileBytes(replacedFiles)
                - Sectors.toBytes(lastFile.getSectorCount() - lastFile.getEndSector());
        boolean isSpaceNeeded = isOutOfSpace || getDiskBytes() + growthBytes > Math.min(sizeLimitBytes, maxBytes);
        if (!replacedFiles.isEmpty() && isSpaceNeeded) {
            return replacedFiles.removeFirst();
        }
        if (!replacedFiles.isEmpty()
                && replacedFiles.getFirst().getLastIndex() <= checkpointIndex
                && (growthBytes > 0 || logBytes > settings.retentionBytes() || isExpired(replacedFiles.getFirst()))) {
            return replacedFiles.removeFirst();
        }
        LogFile oldestFile = usedFiles.getFirst();
        boolean isRetained = oldestFile.getLastIndex() >= retainIndex;
        boolean isOverLimit = (isRetained ? logBytes / 2 : logBytes) > settings.retentionBytes() || isSpaceNeeded;
        boolean isObsolete = (isExpired(oldestFile) && !isRetained) || hasDiscardableDamage();
        if (!isDiscardable(oldestFile) || !(isOverLimit || isObsolete)) {
            return null;
        }
        usedFiles.removeFirst();
        updateFirstIndex();
        return oldestFile;
    }

    @Override
    public synchronized void close() {
        usedFiles.forEach(LogFile::close);
        spareFiles.forEach(LogFile::close);
        replacedFiles.forEach(LogFile::close);
    }

    /** The entry at the checkpoint stays, so that the next open can match its term. */
    private boolean isDiscardable(LogFile file) {
        return file != usedFiles.getLast() && file.getLastIndex() < Math.min(checkpointIndex, lastReadableIndex);
    }

    private boolean hasDiscardableDamage() {
        return usedFiles.stream().anyMatch(file -> file.isSuspect() && isDiscardable(file));
    }

    private void updateFirstIndex() {
        firstIndex = Long.MAX_VALUE;
        for (LogFile file : usedFiles) {
            firstIndex = Math.min(firstIndex, file.getFirstIndex());
        }
    }

    private static long sumFileBytes(Iterable<LogFile> files) {
        long byteCount = 0;
        for (LogFile file : files) {
            byteCount += Sectors.toBytes(file.getSectorCount());
        }
        return byteCount;
    }
}
