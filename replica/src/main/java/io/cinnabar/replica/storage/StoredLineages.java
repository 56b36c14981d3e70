package io.cinnabar.replica.storage;

import io.cinnabar.consensus.Lineages;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.log.EntryRun;
import io.cinnabar.storage.log.LogFragment;
import io.cinnabar.storage.log.ScannedLog;
import io.cinnabar.storage.metadata.DataDirectory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the histories in the metadata, logs and checkpoints of stopped replicas. Its methods block. */
public final class StoredLineages {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredLineages.class);

    /** What one file or entry says about the committed history. */
    private record Part(String directoryPath, Lineage lineage) {
        String describe() {
            Point end = lineage.end();
            return "directory=%s has committed index=%d in term=%d at logTime=%s"
                    .formatted(directoryPath, end.index(), end.term(), Instant.ofEpochMilli(end.logTime()));
        }
    }

    private final List<Part> parts = new ArrayList<>();

    /**
     * Returns whether a directory has files of two histories, as after a restore over existing files. It reads the whole
     * log.
     */
    static boolean hasMixedHistories(FileSystem files) {
        StoredLineages lineages = new StoredLineages();
        ReadOnlyFileSystem view = new ReadOnlyFileSystem(files);
        try (ScannedLog log = ScannedLog.scan(view);
                CheckpointStore store = CheckpointStore.open(view, StoreSettings.DEFAULT, Runnable::run);
                Checkpoint checkpoint = store.acquireReusable()) {
            lineages.addDirectory(files, log, checkpoint.getPoint());
        }
        readMetadata(files).forEach(lineage -> lineages.addPart(files, lineage));
        String fork = lineages.findFork();
        if (fork != null) {
            LOGGER.warn("a restore has mixed the files of two histories: {}", fork);
        }
        return fork != null;
    }

    /** Returns false if {@link #requireOneHistory} has nothing to read. It only lists the directory. */
    public static boolean mayHaveAbandonedFiles(FileSystem files) {
        return files.exists(AbandonedData.MARKER_NAME) || DataDirectory.hasSeveralGenerations(files);
    }

    /** Throws {@link StorageException} if a stopped replica has files of two histories, or is marked as abandoned. */
    public static void requireOneHistory(FileSystem files) {
        try {
            if (!files.exists(AbandonedData.MARKER_NAME)
                    && !(DataDirectory.hasSeveralGenerations(files) && hasMixedHistories(files))) {
                return;
            }
        } catch (UnreadableFileException _) {
            return; // A failing disk also leaves several generations, and its caller may not need that file.
        }
        throw new StorageException(
                "directory=%s has files of an abandoned history; restore a copy into an empty directory instead"
                        .formatted(files.getDirectoryPath()));
    }

    /** Adds the histories of a directory that has {@code log} and {@code checkpoint}. */
    public void addDirectory(FileSystem files, ScannedLog log, LogPoint checkpoint) {
        addPart(files, Lineage.fromPoint(new Point(checkpoint.index(), checkpoint.term(), checkpoint.logTime())));
        for (Lineage stored : readMetadata(files)) {
            // A forced vote may have abandoned the terms of which the replica has only heard.
            List<TermStart> starts = stored.starts().stream()
                    .filter(start -> start.point().index() <= checkpoint.index() || hasReached(log, start.point()))
                    .toList();
            addPart(
                    files,
                    new Lineage(
                            starts,
                            starts.isEmpty() ? Point.ORIGIN : starts.getLast().point()));
        }
        log.getFragments().forEach(fragment -> addFragment(files, fragment));
    }

    private static List<Lineage> readMetadata(FileSystem files) {
        return DataDirectory.readAllGenerations(files).stream()
                .map(StoredRaftMetadata::convertIfNeeded)
                .map(RaftMetadata::readLineage)
                .toList();
    }

    private static boolean hasReached(ScannedLog log, Point point) {
        return log.getFragments().stream().anyMatch(fragment -> fragment.getCommitIndex() >= point.index())
                || log.streamRuns()
                        .anyMatch(run -> run.getFirstIndex() == point.index() && run.getTerm() == point.term());
    }

    /** Reads the committed entries at each end of a term and of a file, where a restore may have joined two logs. */
    private void addFragment(FileSystem files, LogFragment fragment) {
        List<EntryRun> runs = fragment.getRuns().stream()
                .filter(run -> run.getFirstIndex() <= fragment.getCommitIndex())
                .toList();
        for (int index = 0; index < runs.size(); index++) {
            EntryRun run = runs.get(index);
            EntryRun previous = runs.get(Math.max(0, index - 1));
            if (index == 0 || !run.hasSameFileAndTerm(previous)) {
                long previousTerm =
                        previous.getLastIndex() + 1 == run.getFirstIndex() ? previous.getTerm() : run.getTerm();
                addPart(files, Lineages.fromEntry(run.readEntries().getFirst(), previousTerm));
            }
            if (index == runs.size() - 1 || !run.hasSameFileAndTerm(runs.get(index + 1))) {
                long lastIndex = Math.min(run.getLastIndex(), fragment.getCommitIndex());
                LogEntry last = run.readEntries().get((int) (lastIndex - run.getFirstIndex()));
                addPart(files, Lineages.fromEntry(last, last.term()));
            }
        }
    }

    private void addPart(FileSystem files, Lineage lineage) {
        parts.add(new Part(files.getDirectoryPath(), lineage));
    }

    /** Describes two parts that are of different histories, or returns null. */
    public @Nullable String findFork() {
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            for (Part other : parts.subList(0, index)) {
                if (part.lineage().conflictsWith(other.lineage())) {
                    return "%s, but %s".formatted(other.describe(), part.describe());
                }
            }
        }
        return null;
    }
}
