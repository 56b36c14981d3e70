package io.cinnabar.backup;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns an archive into one backup: replays its log on a base up to a time, and applies the erasures that were accepted
 * after that time. It holds the state in memory, and only reads the archive, which may be running.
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

    private static final BackupProgress NO_PROGRESS = (_, _) -> {};

    private final ArchiveDirectory archive;
    private final End end;
    private final Path workDirectory;
    private final boolean acceptsGaps;
    private final Set<BookingId> erasedIds = new HashSet<>();
    private final List<String> gaps = new ArrayList<>();
    private @Nullable BackupHeader restored;
    private long checkedLogTime;
    private int loadCount;

    /** {@code workDirectory} is empty, and is deleted by the caller. */
    public ArchiveRestore(Path archive, End end, Path workDirectory, boolean acceptsGaps) {
        this.archive = new ArchiveDirectory(archive);
        this.end = end;
        this.workDirectory = workDirectory;
        this.acceptsGaps = acceptsGaps;
    }

    /** Creates {@code file}. */
    public Outcome writeBackup(Path file) throws IOException {
        long syncedIndex = archive.readSyncedIndex();
        List<ArchiveDirectory.Base> bases = archive.listBases();
        ArchiveDirectory.Base base = bases.reversed().stream()
                .filter(candidate -> end.includesEntry(candidate.index(), candidate.logTime()))
                .findFirst()
                .orElseThrow(() -> new IOException(
                        bases.isEmpty()
                                ? "directory=%s has no base backup".formatted(archive.path())
                                : "the archive's oldest base is at %s, so it restores only later times"
                                        .formatted(Instant.ofEpochMilli(
                                                bases.getFirst().logTime()))));
        archive.requireOwnFiles();
        while (base != null) {
            base = replayFrom(base, bases, syncedIndex, file);
        }
        BackupHeader header = Objects.requireNonNull(restored);
        return erasedIds.isEmpty() ? new Outcome(header, checkedLogTime, 0, gaps) : eraseDetails(file);
    }

    /** Returns the base after a gap, from which the search for erasures continues, or null at the end. */
    private ArchiveDirectory.@Nullable Base replayFrom(
            ArchiveDirectory.Base base, List<ArchiveDirectory.Base> bases, long syncedIndex, Path file)
            throws IOException {
        try (LoadedBackup loaded = loadBackup(base.file())) {
            BackupSource source = loaded.source;
            AtomicLong lastIndex = new AtomicLong(syncedIndex);
            for (ArchiveLog.Segment segment : ArchiveLog.listSegmentsFrom(archive.path(), base.index())) {
                ArchiveLog.readSegment(segment, entry -> {
                    lastIndex.accumulateAndGet(entry.index(), Math::max);
                    replayEntry(segment, entry, loaded, file);
                });
            }
            LogPoint reached = source.getPoint();
            checkedLogTime = reached.logTime();
            ArchiveDirectory.Base next = bases.stream()
                    .filter(candidate -> candidate.index() > reached.index())
                    .findFirst()
                    .orElse(null);
            if (next != null || lastIndex.get() > reached.index()) {
                recordGap(reached);
            }
            if (restored == null) {
                if (!end.equals(End.NONE)) {
                    throw new IOException("the archive's log reaches only %s, which is before the requested time"
                            .formatted(Instant.ofEpochMilli(reached.logTime())));
                }
                restored = loaded.writeBackup(file);
            }
            return next;
        }
    }

    private void recordGap(LogPoint reached) throws IOException {
        String gap = "the archive's log has a gap or is damaged after index=%d, at %s"
                .formatted(reached.index(), Instant.ofEpochMilli(reached.logTime()));
        if (!acceptsGaps) {
            throw new IOException(
                    gap + "; a restore would lack its changes, and could revive details that were erased in"
                            + " it. --accept-gap restores a time before it nevertheless");
        }
        gaps.add(gap);
    }

    private void replayEntry(ArchiveLog.Segment segment, LogEntry entry, LoadedBackup loaded, Path file)
            throws IOException {
        BackupSource source = loaded.source;
        LogPoint point = source.getPoint();
        if (entry.index() == point.index() && !ArchiveLog.isSameEntry(entry, point)) {
            throw new IOException("the archive has two histories at index=" + entry.index());
        }
        if (!segment.isNextEntry(entry, point.index())) {
            return;
        }
        if (restored == null && !end.includesEntry(entry.index(), entry.logTime())) {
            restored = loaded.writeBackup(file);
        }
        if (restored == null) {
            source.replayEntry(entry, /* isCommitted= */ true);
            return;
        }
        if (EntryFormats.getVersion(entry) != EntryFormats.NO_VERSION
                && !EngineRules.forVersion(EntryFormats.getVersion(entry)).recordsEvents()) {
            throw new IOException("the entry at index=%d precedes the finalized upgrade, so its erasures are unknown"
                    .formatted(entry.index()));
        }
        for (EventBlockReader reader = source.replayWithEvents(entry).openReader(); reader.advance(); ) {
            if (reader.getKey() == InventoryEvent.ERASURE_KEY) {
                ByteReader id = reader.openContent();
                erasedIds.add(new BookingId(id.readLong(), id.readLong()));
            }
        }
    }

    private Outcome eraseDetails(Path file) throws IOException {
        try (LoadedBackup loaded = loadBackup(file)) {
            Collection<BookingReference> references = listErasedBookings(loaded.source);
            references.forEach(reference ->
                    loaded.source.executeCommand(new Command.EraseDetails(reference, Command.ANY_VERSION)));
            if (!listErasedBookings(loaded.source).isEmpty()) {
                throw new IOException("the restored state has refused an erasure");
            }
            Files.delete(file);
            return new Outcome(loaded.writeBackup(file), checkedLogTime, references.size(), gaps);
        }
    }

    /** Returns the bookings that have details and an erased id. */
    private Collection<BookingReference> listErasedBookings(BackupSource source) {
        Set<BookingReference> references = new LinkedHashSet<>();
        source.forEachShare(share -> {
            if (share.getDetailsLength() > 0 && erasedIds.contains(share.getId())) {
                references.add(new BookingReference(
                        share.getId(),
                        share.listReferenceKeys().stream()
                                .map(key -> new BookingReference.Key(key.segmentKey(), Parts.ALL_COACHES))
                                .toList()));
            }
        });
        return references;
    }

    private LoadedBackup loadBackup(Path file) throws IOException {
        FileSystem files = new DiskFileSystem(workDirectory.resolve("state-" + ++loadCount));
        return new LoadedBackup(BackupReader.restore(file, files, NO_PROGRESS), files);
    }

    /** A backup as a checkpoint in a directory of its own, whose files are deleted at the end. */
    private static final class LoadedBackup implements AutoCloseable {
        final BackupSource source;
        private final BackupHeader header;
        private final FileSystem files;
        private final CheckpointStore store;
        private final Checkpoint checkpoint;

        LoadedBackup(BackupHeader header, FileSystem files) {
            this.header = header;
            this.files = files;
            store = CheckpointStore.open(files, StoreSettings.DEFAULT, Runnable::run);
            checkpoint = store.acquire();
            source = new BackupSource(store, checkpoint);
        }

        BackupHeader writeBackup(Path file) throws IOException {
            return BackupWriter.write(source, header.clusterId(), header.isUnauthenticated(), file, NO_PROGRESS);
        }

        @Override
        public void close() {
            source.close();
            checkpoint.close();
            store.close();
            files.listFiles().forEach(files::delete);
        }
    }
}
