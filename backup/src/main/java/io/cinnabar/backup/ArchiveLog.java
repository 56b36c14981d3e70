package io.cinnabar.backup;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the {@link ArchiveSegment}s of an archive. A segment is never changed once a later one exists, and starts
 * with the last entry of the one before it unless there is a gap. Confined to one thread, except where noted.
 */
final class ArchiveLog implements AutoCloseable {
    private static final long SEGMENT_BYTES = 256 << 20;

    /** Retention deletes whole segments. */
    private static final long SEGMENT_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final FileSystem files;
    private final UUID clusterId;
    private final boolean usesTls;
    private final SequencedMap<ArchiveSegment, Long> sizesBySegment = new LinkedHashMap<>();

    /** Of the last segment. */
    private @Nullable FileHandle file;

    private long fileStartTime;
    private long lastNumber;
    private volatile boolean isSegmentEnded;
    private volatile @Nullable LogEntry lastEntry;

    /** Finds the last entry that is intact on the disk. A torn record stays, and ends its segment. */
    ArchiveLog(FileSystem files, UUID clusterId, boolean usesTls) throws IOException {
        this.files = files;
        this.clusterId = clusterId;
        this.usesTls = usesTls;
        List<ArchiveSegment> segments = ArchiveSegment.listSegments(files);
        segments.forEach(segment -> sizesBySegment.put(segment, segment.readSize(files)));
        for (ArchiveSegment segment : segments.reversed()) {
            lastNumber = Math.max(lastNumber, segment.number());
            if (lastEntry == null) {
                // The previous process may have ended between a write and its sync.
                try (FileHandle unsynced = files.open(segment.getName())) {
                    unsynced.sync();
                }
                segment.readEntries(new ReadOnlyFileSystem(files), entry -> lastEntry = entry);
            }
        }
    }

    /** Returns whether both are the same entry of one history. */
    static boolean isSameEntry(LogEntry entry, LogPoint point) {
        return entry.index() == point.index() && entry.term() == point.term() && entry.logTime() == point.logTime();
    }

    /** Thread-safe. */
    @Nullable
    LogEntry getLastEntry() {
        return lastEntry;
    }

    /** Makes the next append begin a segment. Thread-safe. */
    void endSegment() {
        isSegmentEnded = true;
    }

    /**
     * Durably appends consecutive entries, which continue the last entry or follow a gap, and reads them back.
     *
     * @throws StorageException if none is appended; a repetition writes to a new segment
     */
    void appendEntries(List<LogEntry> entries) {
        LogEntry previous = lastEntry;
        boolean isContinued = previous != null && entries.getFirst().index() == previous.index() + 1;
        FileHandle target = file;
        if (target != null
                && isContinued
                && !isSegmentEnded
                && sizesBySegment.lastEntry().getValue() < SEGMENT_BYTES
                && entries.getFirst().logTime() - fileStartTime < SEGMENT_MILLIS) {
            try {
                writeRecords(target, sizesBySegment.lastEntry().getKey(), ArchiveSegment.encodePage(entries));
            } catch (StorageException e) {
                close();
                throw e;
            }
        } else {
            List<LogEntry> written = new ArrayList<>(entries);
            if (isContinued) {
                written.addFirst(previous);
            }
            createSegment(written);
        }
        lastEntry = entries.getLast();
    }

    /** Returns whether a segment with entries from {@code minIndex} on was deleted or resized since the last call. */
    boolean detectChange(long minIndex) {
        Set<String> names = Set.copyOf(files.listFiles());
        boolean isChanged = false;
        for (ArchiveSegment segment : ArchiveSegment.selectSegments(List.copyOf(sizesBySegment.keySet()), minIndex)) {
            Long size = names.contains(segment.getName()) ? segment.readSize(files) : -1;
            isChanged |= !size.equals(sizesBySegment.put(segment, size));
        }
        sizesBySegment.keySet().removeIf(segment -> !names.contains(segment.getName()));
        if (isChanged) {
            close();
        }
        return isChanged;
    }

    @Override
    public void close() {
        FileHandle closed = file;
        file = null;
        if (closed != null) {
            closed.close();
        }
    }

    /** Leaves no file after a failure, so that repetitions on a full disk accumulate none. */
    private void createSegment(List<LogEntry> entries) {
        close();
        isSegmentEnded = false;
        ArchiveSegment segment =
                new ArchiveSegment(lastNumber + 1, entries.getFirst().index());
        try {
            FileHandle created = files.create(segment.getName());
            file = created;
            writeRecords(
                    created,
                    segment,
                    segment.encodeLabel(clusterId, usesTls)
                            .writeBytes(ArchiveSegment.encodePage(entries).toByteArray()));
            files.syncDirectory();
        } catch (StorageException e) {
            sizesBySegment.remove(segment);
            close();
            files.delete(segment.getName());
            throw e;
        }
        lastNumber++;
        fileStartTime = entries.getFirst().logTime();
    }

    private void writeRecords(FileHandle target, ArchiveSegment segment, ByteWriter records) {
        long position = sizesBySegment.getOrDefault(segment, 0L);
        target.write(position, records.getArray(), 0, records.getLength());
        target.sync();
        byte[] stored = new byte[records.getLength()];
        target.readFully(position, stored, 0, stored.length);
        if (!Arrays.equals(stored, 0, stored.length, records.getArray(), 0, stored.length)) {
            throw new DamagedFileException(target.getPath(), position, "it differs from the bytes that were written");
        }
        sizesBySegment.put(segment, position + stored.length);
    }
}
