package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Consecutive intact entries of one term in one file of a {@link ScannedLog}, few enough to be read at once. */
public final class EntryRun {
    private static final int TARGET_SECTOR_COUNT = 2048;

    private final LogFile file;
    private final BatchLocation firstBatch;
    private final long term;
    private final long firstIndex;
    private final EntryType firstType;
    private long lastIndex;
    private int endSector;

    /** Creates an empty run, which {@code firstEntry} will continue. */
    EntryRun(LogFile file, BatchLocation firstBatch, LogEntry firstEntry) {
        this.file = file;
        this.firstBatch = firstBatch;
        term = firstEntry.term();
        firstIndex = firstEntry.index();
        firstType = firstEntry.type();
        lastIndex = firstIndex - 1;
    }

    public long getTerm() {
        return term;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    public EntryType getFirstType() {
        return firstType;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public boolean hasSameFileAndTerm(EntryRun other) {
        return file == other.file && term == other.term;
    }

    /** Reads all entries again, with blocking I/O. */
    public List<LogEntry> readEntries() {
        BatchReader batches = new BatchReader(file, firstBatch, endSector, endSector);
        ByteWriter encoded = new ByteWriter();
        while (batches.getNextIndex() <= lastIndex) {
            if (!batches.readBatch(encoded)) {
                throw file.reportDamage(batches.getNextSector(), "the batch has changed since it was scanned");
            }
        }
        int skippedCount = (int) (firstIndex - firstBatch.firstIndex());
        return decodeEntries(encoded).subList(skippedCount, skippedCount + (int) (lastIndex + 1 - firstIndex));
    }

    static List<LogEntry> decodeEntries(ByteWriter encoded) {
        ByteReader reader = new ByteReader(encoded.getArray(), 0, encoded.getLength());
        List<LogEntry> entries = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            entries.add(LogEntry.decode(reader));
        }
        return entries;
    }

    boolean canAppend(LogFile entryFile, BatchLocation batch, LogEntry entry) {
        return entryFile == file
                && entry.term() == term
                && entry.index() == lastIndex + 1
                && batch.sector() - firstBatch.sector() < TARGET_SECTOR_COUNT;
    }

    void appendEntry(int batchEndSector) {
        lastIndex++;
        endSector = batchEndSector;
    }

    void removeEntriesFrom(long index) {
        lastIndex = Math.min(lastIndex, index - 1);
    }
}
