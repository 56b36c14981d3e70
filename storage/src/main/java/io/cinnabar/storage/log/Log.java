package io.cinnabar.storage.log;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable log of one replica. Thread-safe.
 *
 * <p>The static methods, {@link #read} and {@link #scrub} block on I/O; the others do not. Appends and resets become
 * durable in the order of their calls, and a crash keeps a prefix of them. A failed write or sync throws from the
 * executor's task, and nothing is written or reported afterwards.
 *
 * <p>A log that cannot grow continues in its reserve, which is a spare file, and in the files that checkpoints make
 * obsolete. When those run out, its operations wait.
 */
public final class Log implements AutoCloseable {
    private final LogFileSet files;
    private final LogReader reader;
    private final WriteQueue queue;
    private final LogWriter writer;
    private final SpareFileProvider spareFileProvider;
    private final AtomicLong oldestAppendedTime = new AtomicLong(Long.MAX_VALUE);

    Log(LogFileSet files, LogReader reader, WriteQueue queue, LogWriter writer, SpareFileProvider spareFileProvider) {
        this.files = files;
        this.reader = reader;
        this.queue = queue;
        this.writer = writer;
        this.spareFileProvider = spareFileProvider;
    }

    /** Creates an empty log. Without it, {@link #open} reports the log as missing. */
    public static void format(FileSystem fileSystem) {
        try (LogFile file = NewLogFile.createSmallest(fileSystem, 1)) {
            file.begin(1, 0, LogFileHeader.ORIGIN_TERM, 0, SkipPoint.NONE);
        }
        NewLogFile.createSmallest(fileSystem, 2).close();
    }

    public static List<String> listFileNames(FileSystem fileSystem) {
        return LogFile.listNumbers(fileSystem).stream().map(LogFile::getName).toList();
    }

    /**
     * Finds the end of the log without modifying any file. A log that does not contain the checkpoint's index and term
     * is reset to the checkpoint, unless it has a gap that ends above the checkpoint.
     *
     * @throws UnreadableFileException if an I/O error hides entries that the checkpoint lacks
     */
    public static OpenedLog open(FileSystem fileSystem, LogSettings settings, LogPoint checkpoint) {
        return new LogLoader(fileSystem, settings, checkpoint, /* allowsLaterStart= */ false).load();
    }

    /**
     * Is {@link #open} for a replica that has no usable checkpoint. A log that starts after the first entry is reported
     * as damaged, but kept: it may be the only copy of its entries, and can continue a peer's snapshot.
     */
    public static OpenedLog openWithoutCheckpoint(FileSystem fileSystem, LogSettings settings) {
        return new LogLoader(fileSystem, settings, LogPoint.ORIGIN, /* allowsLaterStart= */ true).load();
    }

    /**
     * Frees what it can of a log that is not open, and writes no data: deletes the files that {@code checkpoint} makes
     * obsolete. If that leaves less than {@code minFreeBytes}, it shrinks as many spare files as necessary.
     */
    public static void freeSpace(FileSystem fileSystem, LogSettings settings, LogPoint checkpoint, long minFreeBytes) {
        OpenedLog opened = open(fileSystem, settings, checkpoint);
        try (Log log = opened.log()) {
            if (opened.damage() == null) {
                log.files.setSizeLimit(0);
                log.spareFileProvider.deleteUnneededFiles();
            }
            for (LogFile file : log.files.listSpareFiles().reversed()) {
                if (fileSystem.getFreeBytes() < minFreeBytes) {
                    file.shrinkSpare(LogSettings.SMALLEST_FILE_BYTES);
                }
            }
        }
    }

    /**
     * Asynchronously removes a torn or damaged tail, and then writes what is appended.
     *
     * @param writerExecutor runs the writes, one task at a time
     * @param backgroundExecutor prepares, recycles and deletes files
     * @param onSynced receives, on {@code writerExecutor}, the highest sequence that is durable; may skip sequences
     * @param onDiskFull receives, on either executor, each write that the disk refuses; {@link #setMaxBytes} repeats it
     */
    public void start(
            Executor writerExecutor,
            Executor backgroundExecutor,
            LongConsumer onSynced,
            Consumer<DiskFullException> onDiskFull) {
        spareFileProvider.setDiskFullListener(onDiskFull);
        writer.start(writerExecutor, onSynced);
        spareFileProvider.start(backgroundExecutor, writer::schedule);
    }

    /** Starts a log for a caller that cannot wait for space: a full disk throws like any other failure. */
    public void start(Executor writerExecutor, Executor backgroundExecutor, LongConsumer onSynced) {
        start(writerExecutor, backgroundExecutor, onSynced, failure -> {
            throw failure;
        });
    }

    /**
     * Queues consecutive entries. If the first is at or below the last index, the conflicting suffix is removed first,
     * and a crash may keep only the removal. The caller bounds the unsynced bytes.
     *
     * @param sequence increases with every append, reset and skip
     * @param commitIndex the commit index that is valid for the log including {@code entries}
     */
    public void append(long sequence, List<LogEntry> entries, long commitIndex) {
        if (!entries.isEmpty()) {
            oldestAppendedTime.accumulateAndGet(entries.getFirst().logTime(), Math::min);
        }
        queue.append(sequence, entries, commitIndex);
        writer.schedule();
    }

    /** Returns the lowest log time that was appended since the previous call, or {@code Long.MAX_VALUE}. */
    public long pollOldestAppendedTime() {
        return oldestAppendedTime.getAndSet(Long.MAX_VALUE);
    }

    /** Queues the removal of all entries. The log continues after {@code index}, which a durable checkpoint holds. */
    public void reset(long sequence, long index, long term) {
        queue.reset(sequence, index, term, SkipPoint.NONE);
        writer.schedule();
    }

    /**
     * Queues the removal of all entries. The log continues after {@code point}, which no local checkpoint holds, so
     * there is a gap between the two. One sector write both removes the entries and marks the gap. Those that are
     * readable by then stay so in this process, until {@link #discardBefore} passes them.
     */
    public void skip(long sequence, SkipPoint point) {
        queue.reset(sequence, point.index(), point.term(), point);
        writer.schedule();
    }

    /**
     * Queues the removal of the gap marker, after a durable checkpoint has reached the gap's end. From then on, {@link
     * #open} reports the loss of that checkpoint as damage.
     */
    public void closeGap() {
        queue.closeGap();
        writer.schedule();
    }

    /** Makes appended entries up to {@code commitIndex} readable once they are synced. Writes nothing. */
    public void advanceCommitIndex(long commitIndex) {
        queue.advanceCommitIndex(commitIndex);
    }

    public RecentPayloads getRecentPayloads() {
        return queue.getRecentPayloads();
    }

    /**
     * Returns the name of the file that holds {@code location}, unless it is obsolete, suspect or expired. The log never
     * overwrites a file that got a second name while this returned one, both before and after.
     */
    public @Nullable String findLinkableName(PayloadLocation location) {
        LogFile file = location.getFile();
        return file == null
                        || file.isClosed()
                        || file.isSuspect()
                        || spareFileProvider.isExpiryRequested()
                        || files.isExpired(file)
                ? null
                : LogFile.getName(file.getNumber());
    }

    /** Returns the encoded length of the appended entries that are not synced yet. */
    public long getQueuedBytes() {
        return queue.getQueuedBytes();
    }

    /** Returns the lowest readable index, apart from the entries before a skip. */
    public long getFirstIndex() {
        return files.getFirstIndex();
    }

    /** Returns the highest index that is both synced and committed. */
    public long getLastReadableIndex() {
        return files.getLastReadableIndex();
    }

    /** Returns the last of the consecutive readable entries from {@code fromIndex} on, or {@code fromIndex} - 1. */
    public long findLastReadableIndex(long fromIndex) {
        return files.findLastReadableIndex(fromIndex);
    }

    /**
     * Reads verified entries from {@code fromIndex} to at most {@code toIndex}, inclusive. The result is empty if
     * {@code fromIndex} is not readable. It exceeds {@code maxBytes} only if it is a single entry.
     *
     * @throws DamagedFileException if the entry at {@code fromIndex} is damaged; later damage shortens the result
     */
    public EncodedEntries read(long fromIndex, long toIndex, int maxBytes) {
        return reader.read(fromIndex, toIndex, maxBytes);
    }

    /** Estimates the size of the stored entries from {@code fromIndex} to {@code toIndex}, inclusive. */
    public long estimateBytes(long fromIndex, long toIndex) {
        return files.estimateBytes(fromIndex, toIndex);
    }

    /** Returns the size of all log files. */
    public long getDiskBytes() {
        return files.getDiskBytes();
    }

    /**
     * Allows files below the durable checkpoint to be recycled, once the log exceeds its retention or holds damage.
     *
     * @param retainIndex entries from this index on are kept up to twice the retention; {@code Long.MAX_VALUE} if no
     *     peer needs any
     */
    public void discardBefore(long checkpointIndex, long retainIndex) {
        if (files.setDiscardLimits(checkpointIndex, retainIndex)) {
            spareFileProvider.schedule();
        }
    }

    /**
     * Overrides the retention and the peers' needs on a small disk. Above {@code byteCount}, the log keeps only its
     * entries from the checkpoint or the last skip on.
     */
    public void setSizeLimit(long byteCount) {
        files.setSizeLimit(byteCount);
        if (files.getDiskBytes() > byteCount) {
            spareFileProvider.schedule();
        }
    }

    /**
     * Limits the growth of all files to about {@code byteCount}, and repeats what has found no space.
     */
    public void setMaxBytes(long byteCount) {
        files.setMaxBytes(byteCount);

        spareFileProvider.resumeGrowth();
        if (isOutOfSpace() || queue.peek() != null) {
            writer.schedule();
        }
    }

    /** Returns whether the log cannot replace a spare file, until a checkpoint makes one obsolete or space is freed. */
    public boolean isLowOnSpace() {
        return spareFileProvider.isOutOfSpace() || isOutOfSpace();
    }

    /** Returns whether the reserve is used up too, so that queued operations wait. */
    public boolean isOutOfSpace() {
        return writer.isOutOfSpace();
    }

    /** Asynchronously frees the space of the highest spare file, which is not the reserve, for a more urgent write. */
    public void releaseSpareSpace() {
        spareFileProvider.requestRelease();
    }

    /**
     * Has every current file deleted, not recycled, so that none of its bytes remains. That takes a few appends, which
     * use up the spare files, and a checkpoint above them.
     */
    public void expireFiles() {
        spareFileProvider.requestExpiry();
    }

    /** Returns whether a file remains from before the last {@link #expireFiles}. */
    public boolean hasExpiredFiles() {
        return spareFileProvider.isExpiryRequested() || files.hasExpiredFiles();
    }

    /**
     * Verifies about {@code maxBytes} of readable entries, continuing after the previous call.
     *
     * @return whether this call completed a pass; the next starts at the first index
     * @throws DamagedFileException once for each damaged file, which a later checkpoint lets {@link #discardBefore}
     *     remove
     */
    public boolean scrub(int maxBytes) {
        return reader.scrub(maxBytes);
    }

    /** Closes the files. Call it after the executors have stopped. */
    @Override
    public void close() {
        spareFileProvider.close();
        files.close();
    }
}
