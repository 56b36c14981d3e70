package io.cinnabar.backup;

import io.cinnabar.storage.file.DamagedFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns an archive into one backup: replays its log on a base up to a time, and applies the erasures that were accepted
 * after that time. It holds one state without its details in memory, and only reads the archive, which may be running.
 */
public final class ArchiveRestore {
    /**
     * What a restore has reached.
     *
     * @param checkedLogTime the archive's end, up to which erasures are applied
     * @param erasedCount the bookings whose details were erased after the restored time
     * @param gaps the ranges after the restored time whose erasures are unknown
     */
    public record Outcome(BackupHeader header, long checkedLogTime, int erasedCount, List<String> gaps) {}

    /** The entries before both this index and this log time are restored. */
    public record End(long index, long logTime) {
        public static final End NONE = new End(Long.MAX_VALUE, Long.MAX_VALUE);

        boolean includesEntry(long entryIndex, long entryLogTime) {
            return entryIndex < index && entryLogTime < logTime;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRestore.class);

    private final ArchiveDirectory archive;
    private final End end;
    private final Path workDirectory;
    private final boolean acceptsGaps;

    /** {@code workDirectory} is empty, and is deleted by the caller. */
    public ArchiveRestore(Path archive, End end, Path workDirectory, boolean acceptsGaps) {
        this.archive = new ArchiveDirectory(archive);
        this.end = end;
        this.workDirectory = workDirectory;
        this.acceptsGaps = acceptsGaps;
    }

    /** Creates {@code file}, which at no time has erased details. */
    public Outcome writeBackup(Path file) throws IOException {
        OptionalLong syncedIndex = archive.readSyncedIndex();
        List<ArchiveDirectory.Base> bases = archive.listBases();
        List<ArchiveDirectory.Base> earlierBases = bases.stream()
                .filter(base -> end.includesEntry(base.index(), base.logTime()))
                .toList();
        if (earlierBases.isEmpty()) {
            throw new IOException(
                    bases.isEmpty()
                            ? "directory=%s has no base backup".formatted(archive.path())
                            : "the archive's oldest base is at %s, so it restores only later times"
                                    .formatted(Instant.ofEpochMilli(
                                            bases.getFirst().logTime())));
        }
        archive.requireOwnFiles();
        try (LoadedBase loaded = new LoadedBase(workDirectory);
                LaterErasures erasures = new LaterErasures(workDirectory)) {
            ArchiveDirectory.Base base = loadIntactBase(earlierBases, loaded);
            ArchiveReplay replay = new ArchiveReplay(archive, bases, end, acceptsGaps, loaded, erasures);
            long restoredIndex = replay.replayToEnd(syncedIndex);
            if (!loaded.isAtIndex(restoredIndex)) {
                loaded.loadBase(base);
                replayUntil(restoredIndex, loaded.getSource());
            }
            int erasedCount = erasures.applyErasures(loaded.getSource());
            return new Outcome(
                    loaded.writeBackup(file, archive.hasUsedTls(base.index())),
                    replay.getLastLogTime(),
                    erasedCount,
                    replay.listGaps());
        }
    }

    /** Loads the newest of {@code bases} that is not damaged. */
    private static ArchiveDirectory.Base loadIntactBase(List<ArchiveDirectory.Base> bases, LoadedBase loaded)
            throws IOException {
        for (ArchiveDirectory.Base base : bases.subList(1, bases.size()).reversed()) {
            try {
                loaded.loadBase(base);
                return base;
            } catch (DamagedFileException e) {
                LOGGER.warn("the restore starts from an earlier base: {}", e.getMessage());
            }
        }
        loaded.loadBase(bases.getFirst());
        return bases.getFirst();
    }

    /** Repeats the first part of the {@link ArchiveReplay}, whose search for erasures has changed the state. */
    private void replayUntil(long lastIndex, BackupSource source) throws IOException {
        archive.readLogFrom(
                source.getPoint().index(), () -> source.getPoint().index() < lastIndex, (segment, entry) -> {
                    if (entry.index() <= lastIndex
                            && segment.isNextEntry(entry, source.getPoint().index())) {
                        source.replayEntry(entry, /* isCommitted= */ true);
                    }
                });
        if (source.getPoint().index() != lastIndex) {
            throw new IOException(
                    "the archive's log before index=%d was deleted during the restore".formatted(lastIndex));
        }
    }
}
