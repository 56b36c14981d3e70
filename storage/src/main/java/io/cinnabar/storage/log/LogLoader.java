package io.cinnabar.storage.log;

import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.log.WriteQueue.BeginFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of {@link Log#open}: reads the file headers, the last write and the uncommitted entries. */
final class LogLoader {
    private static final int TAIL_READ_BYTES = 1 << 20;

    private final FileSystem fileSystem;
    private final LogSettings settings;
    private final LogPoint checkpoint;
    private final boolean allowsLaterStart;
    private final LogFileSet files;
    private final LogReader reader;
    private final List<LogFile> openedFiles = new ArrayList<>();
    private final List<String> obsoleteNames = new ArrayList<>();

    /** The unusable files after the last intact one, and the spare files after those, newest first. */
    private final List<String> droppedNames = new ArrayList<>();

    private int nextFileNumber = 1;
    private int tornEndSector;
    private @Nullable String damage;

    /** Why the files older than the loaded ones are unusable. It is damage only if their entries are needed. */
    private String missingFilesReason;

    /** Set if that reason is an I/O error, which must not cost a needed entry. */
    private @Nullable UnreadableFileException headerReadFailure;

    LogLoader(FileSystem fileSystem, LogSettings settings, LogPoint checkpoint, boolean allowsLaterStart) {
        this.allowsLaterStart = allowsLaterStart;
        this.fileSystem = fileSystem;
        this.settings = settings;
        this.checkpoint = checkpoint;
        files = new LogFileSet(settings, checkpoint.index());
        reader = new LogReader(files);
        missingFilesReason = "directory=".concat(fileSystem.getDirectoryPath()).concat(" lacks log files");
    }

    OpenedLog load() {
        try {
            List<LogFile> usedFiles = openFiles();
            if (usedFiles.isEmpty()) {
                recordDamage(missingFilesReason);
                return resetToCheckpoint();
            }
            // After a process crash, the last write and rename may be visible but not durable.
            usedFiles.getLast().sync();
            fileSystem.syncDirectory();
            return loadEntries(usedFiles);
        } catch (RuntimeException e) {
            openedFiles.forEach(LogFile::close);
            throw e;
        }
    }

    /**
     * Opens the files from the newest intact one back to a reset, a missing file or damage, and returns the used ones,
     * oldest first.
     */
    private List<LogFile> openFiles() {
        List<Integer> numbers = LogFile.listNumbers(fileSystem);
        nextFileNumber = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
        List<LogFile> usedFiles = new ArrayList<>();
        List<LogFile> spareFiles = new ArrayList<>();
        String tailReason = null;
        UnreadableFileException tailReadFailure = null;
        while (!numbers.isEmpty()
                && (usedFiles.isEmpty() || !usedFiles.getLast().getHeader().isReset())) {
            int expectedNumber = nextFileNumber - 1 - usedFiles.size() - spareFiles.size();
            LogFile file = openFile(expectedNumber, numbers.getLast(), usedFiles.isEmpty());
            if (file == null && !usedFiles.isEmpty()) {
                break;
            }
            if (file == null) {
                // The older files are an intact prefix. Spare files must follow it without a hole in their numbers.
                tailReason = missingFilesReason;
                tailReadFailure = headerReadFailure == null ? tailReadFailure : headerReadFailure;
                headerReadFailure = null;
                dropFiles(spareFiles);
                if (numbers.getLast() == expectedNumber) {
                    droppedNames.add(LogFile.getName(numbers.removeLast()));
                }
                nextFileNumber = numbers.isEmpty() ? expectedNumber : numbers.getLast() + 1;
                continue;
            }
            (file.isSpare() ? spareFiles : usedFiles).add(file);
            numbers.removeLast();
        }
        // No used file follows a spare, so a remaining spare proves that the dropped files held no entry.
        if (spareFiles.isEmpty() && tailReadFailure != null) {
            throw tailReadFailure;
        }
        if (spareFiles.isEmpty() && !usedFiles.isEmpty()) {
            recordDamage(tailReason == null ? describeMissingFile(nextFileNumber) : tailReason);
        }
        for (LogFile file : spareFiles.reversed()) {
            files.addSpareFile(file);
        }
        for (int number : numbers) {
            obsoleteNames.add(LogFile.getName(number));
        }
        if (fileSystem.exists(NewLogFile.TEMPORARY_NAME)) {
            obsoleteNames.add(NewLogFile.TEMPORARY_NAME);
        }
        return usedFiles.reversed();
    }

    private void dropFiles(List<LogFile> droppedFiles) {
        for (LogFile file : droppedFiles) {
            file.close();
            droppedNames.add(LogFile.getName(file.getNumber()));
        }
        droppedFiles.clear();
    }

    private @Nullable LogFile openFile(int expectedNumber, int actualNumber, boolean mayBeSpare) {
        if (actualNumber != expectedNumber) {
            missingFilesReason = describeMissingFile(expectedNumber);
            return null;
        }
        LogFile file = LogFile.open(fileSystem, actualNumber);
        openedFiles.add(file);
        try {
            file.loadHeader();
            if (file.isSpare() && !mayBeSpare) {
                throw file.reportDamage(0, "the header is missing");
            }
            return file;
        } catch (DamagedFileException e) {
            missingFilesReason = String.valueOf(e.getMessage());
            headerReadFailure = e instanceof UnreadableFileException failure ? failure : null;
            file.close();
            return null;
        }
    }

    private OpenedLog loadEntries(List<LogFile> usedFiles) {
        for (int i = 0; i + 1 < usedFiles.size(); i++) {
            LogFileHeader nextHeader = usedFiles.get(i + 1).getHeader();
            usedFiles.get(i).setEnd(nextHeader.previousEndSector(), nextHeader.firstIndex() - 1);
        }
        TailScan scan = TailScan.scan(usedFiles.getLast());
        usedFiles.getLast().setEnd(scan.endSector(), scan.lastIndex());
        usedFiles.forEach(files::addUsedFile);
        tornEndSector = scan.tornEndSector();
        if (scan.damage() != null) {
            recordDamage(scan.damage().getMessage());
        }

        LogFileHeader oldestHeader = usedFiles.getFirst().getHeader();
        LogFileHeader newestHeader = usedFiles.getLast().getHeader();
        SkipPoint gapEnd = newestHeader.gapEnd().index() > checkpoint.index() ? newestHeader.gapEnd() : SkipPoint.NONE;
        long startIndex = Math.max(checkpoint.index(), gapEnd.index());
        long baseIndex = files.getFirstIndex() - (oldestHeader.isReset() ? 1 : 0);
        if (baseIndex > startIndex) {
            if (headerReadFailure != null) {
                throw headerReadFailure;
            }
            recordDamage("the log starts at index=%d, after the checkpoint at index=%d: %s"
                    .formatted(files.getFirstIndex(), checkpoint.index(), missingFilesReason));
            boolean keepsLaterStart = allowsLaterStart && gapEnd.index() == 0;
            if (!keepsLaterStart || scan.commitIndex() < baseIndex) {
                return resetToCheckpoint();
            }
        }

        // The entries up to the recorded commit index match the checkpoint; above it, its term has to be compared.
        long commitIndex = Math.max(scan.commitIndex(), startIndex);
        long lastIndex = scan.lastIndex();
        List<LogEntry> entries = readEntries(Math.max(commitIndex, files.getFirstIndex()), lastIndex);
        long term = oldestHeader.resetTerm();
        long logTime = startIndex > checkpoint.index() ? gapEnd.logTime() : checkpoint.logTime();
        if (commitIndex >= files.getFirstIndex()) {
            if (entries.isEmpty()) {
                return resetToCheckpoint();
            }
            LogEntry committedEntry = entries.removeFirst();
            term = committedEntry.term();
            logTime = committedEntry.logTime();
        }
        if (commitIndex == checkpoint.index() && term != checkpoint.term()) {
            return resetToCheckpoint();
        }
        BeginFile repair = null;
        if (damage != null) {
            long firstRemovedIndex = commitIndex + entries.size() + 1;
            usedFiles.forEach(file -> file.removeEntriesFrom(firstRemovedIndex));
            repair = BeginFile.continueAt(firstRemovedIndex);
        }
        OpenedLog opened = createLog(commitIndex, term, logTime, entries, gapEnd, repair);
        if (newestHeader.hasGap() && startIndex == checkpoint.index()) {
            opened.log().closeGap(); // A crash came between the checkpoint and the removal of the marker.
        }
        return opened;
    }

    /** Returns the intact prefix of the inclusive range. */
    private List<LogEntry> readEntries(long fromIndex, long toIndex) {
        List<LogEntry> entries = new ArrayList<>();
        files.setLastReadableIndex(toIndex);
        try {
            while (fromIndex + entries.size() <= toIndex) {
                long index = fromIndex + entries.size();
                if (!entries.addAll(reader.read(index, toIndex, TAIL_READ_BYTES).decode())) {
                    recordDamage("no log file of directory=%s holds index=%d"
                            .formatted(fileSystem.getDirectoryPath(), index));
                    break;
                }
            }
        } catch (UnreadableFileException e) {
            throw e;
        } catch (DamagedFileException e) {
            recordDamage(e.getMessage());
        } catch (MalformedMessageException e) {
            recordDamage("the log of directory=%s is malformed after index=%d: %s"
                    .formatted(fileSystem.getDirectoryPath(), fromIndex + entries.size() - 1, e.getMessage()));
        }
        return entries;
    }

    private OpenedLog resetToCheckpoint() {
        for (LogFile file : files.removeUsedFiles()) {
            file.close();
            obsoleteNames.add(LogFile.getName(file.getNumber()));
        }
        BeginFile reset =
                new BeginFile(WriteQueue.NO_SEQUENCE, checkpoint.index() + 1, checkpoint.term(), SkipPoint.NONE);
        return createLog(checkpoint.index(), checkpoint.term(), checkpoint.logTime(), List.of(), SkipPoint.NONE, reset);
    }

    private OpenedLog createLog(
            long commitIndex,
            long term,
            long logTime,
            List<LogEntry> tail,
            SkipPoint gapEnd,
            @Nullable BeginFile repair) {
        files.setLastReadableIndex(commitIndex);
        WriteQueue queue = new WriteQueue(files, commitIndex + tail.size(), commitIndex, repair);
        SpareFileProvider spareFileProvider =
                new SpareFileProvider(fileSystem, files, nextFileNumber, droppedNames, obsoleteNames);
        LogWriter writer = new LogWriter(settings, files, queue, spareFileProvider, tornEndSector);
        Log log = new Log(files, reader, queue, writer, spareFileProvider);
        return new OpenedLog(log, files.getFirstIndex(), commitIndex, term, logTime, List.copyOf(tail), gapEnd, damage);
    }

    private void recordDamage(@Nullable String description) {
        damage = damage == null ? description : damage;
    }

    private String describeMissingFile(int fileNumber) {
        return "file=" + fileSystem.getPath(LogFile.getName(fileNumber)) + " is missing";
    }
}
