package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every intact batch of a stopped replica's log, whereas {@link Log} has one readable range. It changes no file. Not
 * thread-safe.
 */
public final class ScannedLog implements AutoCloseable {
    private final List<LogFile> files = new ArrayList<>();
    private final List<LogFragment> fragments = new ArrayList<>();

    /** The index of the entry that the scan expects, or 0 before the first used file. */
    private long nextIndex;

    private long lastMissingIndex;
    private int lastUsedNumber;
    private @Nullable String damage;
    private boolean isEndDamaged;

    private ScannedLog() {}

    /**
     * Reads all log files, with blocking I/O.
     *
     * @throws UnreadableFileException if a read fails
     */
    public static ScannedLog scan(FileSystem fileSystem) {
        ScannedLog log = new ScannedLog();
        try {
            log.scanFiles(fileSystem);
            return log;
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** Returns the fragments by ascending index. A reset, a lost file and a lost header each begin one. */
    public List<LogFragment> getFragments() {
        return Collections.unmodifiableList(fragments);
    }

    /** Returns the runs of all fragments, by ascending index. */
    public Stream<EntryRun> streamRuns() {
        return fragments.stream().flatMap(fragment -> fragment.getRuns().stream());
    }

    /** Returns the last entry that damage hides, or 0. If {@link #isEndDamaged}, it is a lower bound. */
    public long getLastMissingIndex() {
        return lastMissingIndex;
    }

    /** Returns whether synced entries may have followed the last intact one. That includes a log without used files. */
    public boolean isEndDamaged() {
        return isEndDamaged;
    }

    /** Describes the last damage, or returns null if there is none. */
    public @Nullable String getDamage() {
        return damage;
    }

    @Override
    public void close() {
        files.forEach(LogFile::close);
    }

    private void scanFiles(FileSystem fileSystem) {
        boolean isFollowedBySpare = false;
        for (int number : LogFile.listNumbers(fileSystem)) {
            LogFile file = LogFile.open(fileSystem, number);
            files.add(file);
            String fileDamage = findDamage(file::loadHeader);
            if (fileDamage != null) {
                file.includePartialBlock();
            }
            boolean hasStoredHeader = !file.isSpare();
            if (hasStoredHeader || (fileDamage != null && file.deriveHeader())) {
                boolean isNextFile = number == lastUsedNumber + 1;
                if (nextIndex > 0 && !file.getHeader().isReset() && file.getFirstIndex() > nextIndex) {
                    lastMissingIndex = file.getFirstIndex() - 1;
                    damage = isNextFile && isEndDamaged ? damage : describeLostFile(fileSystem, number - 1);
                }
                beginFile(file.getHeader(), hasStoredHeader && isNextFile);
                scanBatches(file, fileDamage);
                lastUsedNumber = number;
                isFollowedBySpare = false;
            } else if (number == lastUsedNumber + 1) {
                isFollowedBySpare = fileDamage == null;
            }
        }
        if (fragments.isEmpty()) {
            recordEndDamage("directory=%s has no log".formatted(fileSystem.getDirectoryPath()), 0);
        } else if (!isFollowedBySpare) {
            recordEndDamage(describeLostFile(fileSystem, lastUsedNumber + 1), nextIndex);
        }
    }

    private void beginFile(LogFileHeader header, boolean continuesPreviousFile) {
        fragments.forEach(fragment -> fragment.beginFile(header));
        if (fragments.isEmpty() || header.isReset() || !continuesPreviousFile) {
            fragments.add(new LogFragment(header));
        }
        fragments.getLast().raiseCommitIndex(Math.min(header.commitIndex(), header.firstIndex() - 1));
        nextIndex = header.firstIndex();
        isEndDamaged = false;
        if (lastMissingIndex >= nextIndex) {
            lastMissingIndex = findLastIndexWithoutEntry();
        }
    }

    /** Returns the highest index below {@link #nextIndex} that the last fragment lacks, unless a reset explains that. */
    private long findLastIndexWithoutEntry() {
        long index = nextIndex - 1;
        for (EntryRun run : fragments.getLast().getRuns().reversed()) {
            if (run.getLastIndex() == index) {
                index = run.getFirstIndex() - 1;
            }
        }
        return index == fragments.getLast().getBaseIndex() ? 0 : index;
    }

    /** @param fileDamage not null if the file may be truncated */
    private void scanBatches(LogFile file, @Nullable String fileDamage) {
        BatchLocation start = new BatchLocation(LogFile.FIRST_DATA_SECTOR, file.getFirstIndex());
        while (start != null) {
            if (start.firstIndex() > nextIndex) {
                lastMissingIndex = start.firstIndex() - 1;
            }
            isEndDamaged = false;
            BatchReader batches = new BatchReader(file, start, file.getSectorCount(), file.getSectorCount());
            String batchDamage = findDamage(() -> readBatches(file, batches));
            nextIndex = batches.getNextIndex();
            int sector = batches.getNextSector();
            if (batchDamage == null) {
                if (fileDamage != null && findEmptySector(file, sector) == file.getSectorCount()) {
                    recordEndDamage(fileDamage, nextIndex);
                }
                return;
            }
            recordEndDamage(batchDamage, nextIndex + readMinEntryCount(file, sector) - 1);
            start = file.findBatchAfter(sector);
        }
    }

    /** Reads until the end of the written sectors, or a torn write. */
    private void readBatches(LogFile file, BatchReader batches) {
        ByteWriter encoded = new ByteWriter();
        BatchLocation batch = new BatchLocation(batches.getNextSector(), batches.getNextIndex());
        for (; batches.readBatch(encoded); encoded.truncate(0)) {
            fragments.getLast().addBatch(file, batch, batches.getNextSector(), EntryRun.decodeEntries(encoded));
            fragments.getLast().raiseCommitIndex(batches.getCommitIndex());
            batch = new BatchLocation(batches.getNextSector(), batches.getNextIndex());
        }
        int endSector = batch.sector();
        BiPredicate<Sectors, Integer> isOfLaterWrite = (sectors, sector) ->
                sectors.isLive(sector, file.getNumber()) && sectors.getWriteStart(sector) > endSector;
        if (file.findSector(endSector, isOfLaterWrite) < file.getSectorCount()) {
            throw file.reportDamage(endSector, "a synced batch is missing");
        }
    }

    private static int findEmptySector(LogFile file, int fromSector) {
        return file.findSector(fromSector, (sectors, sector) -> !sectors.isLive(sector, file.getNumber()));
    }

    /** Returns the entry count of a damaged batch if its first sector is intact, and otherwise 1. */
    private static int readMinEntryCount(LogFile file, int sector) {
        Sectors sectors = file.read(sector, sector + 1);
        if (!sectors.isLive(sector, file.getNumber()) || sectors.getBatchStart(sector) != sector) {
            return 1;
        }
        byte[] count = new byte[Integer.BYTES];
        sectors.copyPayload(sector, BatchReader.ENTRY_COUNT_OFFSET, count, 0, count.length);
        return Bytes.getInt(count, 0);
    }

    private void recordEndDamage(String description, long missingIndex) {
        damage = description;
        isEndDamaged = true;
        lastMissingIndex = Math.max(lastMissingIndex, missingIndex);
    }

    private static String describeLostFile(FileSystem fileSystem, int number) {
        return "file=%s is missing or damaged".formatted(fileSystem.getPath(LogFile.getName(number)));
    }

    private static @Nullable String findDamage(Runnable read) {
        try {
            read.run();
            return null;
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
