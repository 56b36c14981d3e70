package io.cinnabar.backup;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.slf4j.LoggerFactory;

/**
 * One pass over an archive's log from a loaded base. It finds the last entry of the restore, and passes all later ones
 * to {@link LaterErasures}. Between a gap and the next base, it has no state on which to execute them.
 */
final class ArchiveReplay {
    private static final long NO_INDEX = -1;

    private final ArchiveDirectory archive;
    private final List<ArchiveDirectory.Base> bases;
    private final ArchiveRestore.End end;
    private final boolean acceptsGaps;
    private final LoadedBase loaded;
    private final LaterErasures erasures;
    private final List<String> gaps = new ArrayList<>();
    private long restoredIndex = NO_INDEX;

    /** The last entry that was read. Its position is meaningless. */
    private LogPoint point;

    /** Whether the state of {@link #loaded} is at {@link #point}. */
    private boolean isExecuting = true;

    ArchiveReplay(
            ArchiveDirectory archive,
            List<ArchiveDirectory.Base> bases,
            ArchiveRestore.End end,
            boolean acceptsGaps,
            LoadedBase loaded,
            LaterErasures erasures) {
        this.archive = archive;
        this.bases = bases;
        this.end = end;
        this.acceptsGaps = acceptsGaps;
        this.loaded = loaded;
        this.erasures = erasures;
        point = loaded.getSource().getPoint();
    }

    static void requireSameHistory(LogEntry entry, LogPoint point) throws IOException {
        if (entry.index() == point.index() && !ArchiveLog.isSameEntry(entry, point)) {
            throw new IOException("the archive has two histories at index=" + entry.index());
        }
    }

    /** Returns the index of the last entry to restore. {@code syncedIndex} is the archive's end marker. */
    long replayToEnd(OptionalLong syncedIndex) throws IOException {
        archive.readLogFrom(point.index(), () -> true, this::acceptEntry);
        long lastKnownIndex = Math.max(syncedIndex.orElse(0), bases.getLast().index());
        if (lastKnownIndex > point.index()) {
            recordGap("up to at least index=" + lastKnownIndex);
        } else if (syncedIndex.isEmpty()) {
            recordGap("unless it ended there, which only an intact archive.prom can show");
        }
        if (restoredIndex == NO_INDEX) {
            endAtLastEntry();
        }
        return restoredIndex;
    }

    long getLastLogTime() {
        return point.logTime();
    }

    List<String> listGaps() {
        return List.copyOf(gaps);
    }

    private void acceptEntry(ArchiveSegment segment, LogEntry entry) throws IOException {
        requireSameHistory(entry, point);
        if (entry.index() <= point.index()) {
            return;
        }
        if (!segment.isNextEntry(entry, point.index())) {
            recordGap("up to index=%d, at %s".formatted(entry.index(), Instant.ofEpochMilli(entry.logTime())));
            isExecuting = false;
        } else if (restoredIndex == NO_INDEX && !end.includesEntry(entry.index(), entry.logTime())) {
            restoredIndex = point.index();
        }
        point = new LogPoint(entry.index(), entry.term(), entry.logTime(), 0);
        if (restoredIndex == NO_INDEX) {
            loaded.getSource().replayEntry(entry, /* isCommitted= */ true);
        } else if (isExecuting) {
            requireEvents(entry);
            loaded.discardLaterDetails();
            loaded.getSource().replayWithEvents(entry, LaterErasures::isRelevantEvent, erasures::recordCommand);
        } else {
            erasures.recordUnexecutedEntry(entry);
            resumeAtBase(entry);
        }
    }

    private void resumeAtBase(LogEntry entry) throws IOException {
        for (ArchiveDirectory.Base base : bases) {
            if (base.index() == entry.index()) {
                try {
                    loaded.loadBase(base);
                    requireSameHistory(entry, loaded.getSource().getPoint());
                    isExecuting = true;
                } catch (DamagedFileException e) {
                    LoggerFactory.getLogger(ArchiveReplay.class).warn("a later base is skipped: {}", e.getMessage());
                }
            }
        }
    }

    private void recordGap(String extent) throws IOException {
        String gap = "the archive's log has a gap or is damaged after index=%d, at %s, %s"
                .formatted(point.index(), Instant.ofEpochMilli(point.logTime()), extent);
        if (!acceptsGaps) {
            throw new IOException(
                    gap + "; a restore would lack its changes, and could revive details that were erased in"
                            + " it. --accept-gap restores a time before it nevertheless");
        }
        if (restoredIndex == NO_INDEX) {
            endAtLastEntry();
        }
        gaps.add(gap);
        erasures.recordGap();
    }

    private void endAtLastEntry() throws IOException {
        if (!end.equals(ArchiveRestore.End.NONE)) {
            throw new IOException("the archive's log reaches only %s, which is before the requested time"
                    .formatted(Instant.ofEpochMilli(point.logTime())));
        }
        restoredIndex = point.index();
    }

    private static void requireEvents(LogEntry entry) throws IOException {
        if (EntryFormats.getVersion(entry) != EntryFormats.NO_VERSION
                && !EngineRules.forVersion(EntryFormats.getVersion(entry)).recordsEvents()) {
            throw new IOException("the entry at index=%d precedes the finalized upgrade, so its erasures are unknown"
                    .formatted(entry.index()));
        }
    }
}
