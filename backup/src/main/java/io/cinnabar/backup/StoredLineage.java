package io.cinnabar.backup;

import io.cinnabar.consensus.Lineages;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import io.cinnabar.replica.storage.StoredRaftMetadata;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.EntryRun;
import io.cinnabar.storage.log.LogFragment;
import io.cinnabar.storage.log.ScannedLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * What one file or log of a stopped replica says about the committed history.
 *
 * @param directoryPath names the replica in an error
 */
record StoredLineage(String directoryPath, Lineage lineage) {
    static StoredLineage fromCheckpoint(FileSystem files, LogPoint point) {
        return new StoredLineage(
                files.getDirectoryPath(), Lineage.fromPoint(new Point(point.index(), point.term(), point.logTime())));
    }

    /** Omits the terms that the replica has only heard of, and which a forced vote may have abandoned. It blocks. */
    static StoredLineage readMetadata(FileSystem files, ScannedLog log, LogPoint checkpoint) {
        List<TermStart> starts = RaftMetadata.readLineage(StoredRaftMetadata.peekMetadata(files)).starts().stream()
                .filter(start -> start.point().index() <= checkpoint.index() || hasReached(log, start.point()))
                .toList();
        return new StoredLineage(
                files.getDirectoryPath(),
                new Lineage(
                        starts,
                        starts.isEmpty() ? Point.ORIGIN : starts.getLast().point()));
    }

    private static boolean hasReached(ScannedLog log, Point point) {
        return log.getFragments().stream().anyMatch(fragment -> fragment.getCommitIndex() >= point.index())
                || log.streamRuns()
                        .anyMatch(run -> run.getFirstIndex() == point.index() && run.getTerm() == point.term());
    }

    /** Reads the first entry of each committed term, and the last committed entry, with blocking I/O. */
    static List<StoredLineage> readLog(FileSystem files, ScannedLog log) {
        List<StoredLineage> lineages = new ArrayList<>();
        for (LogFragment fragment : log.getFragments()) {
            Lineage lineage = Lineage.EMPTY;
            List<EntryRun> runs = fragment.getRuns().stream()
                    .filter(run -> run.getFirstIndex() <= fragment.getCommitIndex())
                    .toList();
            for (int index = 0; index < runs.size(); index++) {
                EntryRun run = runs.get(index);
                EntryRun previous = runs.get(Math.max(0, index - 1));
                boolean isFirstOfTerm =
                        previous.getTerm() != run.getTerm() && previous.getLastIndex() + 1 == run.getFirstIndex();
                if (isFirstOfTerm) {
                    lineage = lineage.merge(Lineages.fromEntry(run.readEntries().getFirst(), previous.getTerm()));
                }
            }
            if (!runs.isEmpty()) {
                EntryRun run = runs.getLast();
                long lastIndex = Math.min(run.getLastIndex(), fragment.getCommitIndex());
                LogEntry last = run.readEntries().get((int) (lastIndex - run.getFirstIndex()));
                lineage = lineage.merge(Lineages.fromEntry(last, last.term()));
            }
            lineages.add(new StoredLineage(files.getDirectoryPath(), lineage));
        }
        return lineages;
    }

    /** @throws io.cinnabar.storage.file.StorageException if any two are of different histories */
    static void requireOneHistory(List<StoredLineage> lineages) {
        for (int index = 0; index < lineages.size(); index++) {
            StoredLineage stored = lineages.get(index);
            for (StoredLineage other : lineages.subList(0, index)) {
                if (stored.lineage.contradicts(other.lineage)) {
                    throw LogHistory.createConflictError("%s, but %s".formatted(other.describe(), stored.describe()));
                }
            }
        }
    }

    private String describe() {
        Point end = lineage.end();
        return "directory=%s has committed index=%d in term=%d at logTime=%s"
                .formatted(directoryPath, end.index(), end.term(), Instant.ofEpochMilli(end.logTime()));
    }
}
