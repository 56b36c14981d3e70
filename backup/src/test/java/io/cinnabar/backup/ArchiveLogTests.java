package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ArchiveLogTests {
    private final MemoryFileSystem files = new MemoryFileSystem(1);

    @Test
    void appendsOnAFullDiskLeaveNoFilesAndResume() throws IOException {
        try (ArchiveLog log = openLog()) {
            appendEntry(log, 1);
            files.setCapacityBytes(files.getUsedBytes());
            for (int attempt = 0; attempt < 3; attempt++) {
                assertThatThrownBy(() -> appendEntry(log, 2)).isInstanceOf(StorageException.class);
            }
            assertThat(files.listFiles()).hasSize(1);
            files.setCapacityBytes(Long.MAX_VALUE);

            appendEntry(log, 2);
        }
        assertThat(findDurableIndex()).isEqualTo(2);
    }

    @Test
    void entriesOfAFailedSyncAreWrittenAgain() throws IOException {
        try (ArchiveLog log = openLog()) {
            appendEntry(log, 1);
            files.failNextSync("log-");
            assertThatThrownBy(() -> appendEntry(log, 2)).isInstanceOf(StorageException.class);

            appendEntry(log, 2);
            appendEntry(log, 3);
        }
        assertThat(findDurableIndex()).isEqualTo(3);
    }

    @Test
    void restartSyncsWhatAKilledProcessHasWritten() throws IOException {
        try (ArchiveLog log = openLog()) {
            appendEntry(log, 1);
        }
        try (FileHandle file = files.open(files.listFiles().getFirst())) {
            ByteWriter page = ArchiveSegment.encodePage(List.of(createEntry(2, 100), createEntry(3, 100)));
            file.write(file.getSize(), page.getArray(), 0, page.getLength());
        }

        try (ArchiveLog log = openLog()) {
            appendEntry(log, 4);
        }
        assertThat(findDurableIndex()).isEqualTo(4);
    }

    @Test
    void restartContinuesBeforeAnUnreadableSegment() throws IOException {
        try (ArchiveLog log = openLog()) {
            appendEntry(log, 1);
            log.endSegment();
            appendEntry(log, 2);
        }
        files.setUnreadableFiles(files.listFiles().getLast()::equals);

        try (ArchiveLog log = openLog()) {
            assertThat(log.getLastEntry()).extracting(LogEntry::index).isEqualTo(1L);
        }
    }

    @Test
    void replicasPageHasTwoEntriesOfTheLargestSize() {
        Log.format(files);
        try (Log log = Log.open(files, LogSettings.DEFAULT, LogPoint.ORIGIN).log()) {
            log.append(
                    1,
                    List.of(createEntry(1, LogEntry.MAX_PAYLOAD_BYTES), createEntry(2, LogEntry.MAX_PAYLOAD_BYTES)),
                    /* commitIndex= */ 2);
            log.start(Runnable::run, Runnable::run, _ -> {});
            ByteWriter page = new ByteWriter();

            ArchiveSource.readLog(log, Lineage.EMPTY, 1, page);

            assertThat(new ByteReader(page.getArray(), 2 * Long.BYTES, Integer.BYTES).readInt())
                    .isEqualTo(2);
        }
    }

    /** The replica's log is empty, as if it were behind the archive or had discarded its last entry. */
    @Test
    void pageWithoutEntriesShowsAnotherHistory() {
        LogEntry last = new LogEntry(500, 2, 1000, EntryType.TIME, new byte[0]);
        Log.format(files);
        try (Log log = Log.open(files, LogSettings.DEFAULT, LogPoint.ORIGIN).log()) {
            for (long startMillis : new long[] {900, 2000}) {
                ByteWriter page = new ByteWriter();
                Lineage lineage =
                        Lineage.fromStart(new Lineage.TermStart(new Lineage.Point(100, 2, startMillis), 1, 7));
                ArchiveSource.readLog(log, lineage, last.index(), page);

                assertThat(LogFollower.Page.decode(last.index(), new ByteReader(page.finish()))
                                .contradictsEntry(last))
                        .isEqualTo(startMillis > last.logTime());
            }
        }
    }

    private ArchiveLog openLog() throws IOException {
        return new ArchiveLog(files, ArchiveFixture.CLUSTER_ID, /* usesTls= */ false);
    }

    /** Returns the last index that follows 1 without a gap after a power loss. */
    private long findDurableIndex() throws IOException {
        MemoryFileSystem synced = files.copySyncedData();
        AtomicLong index = new AtomicLong(1);
        for (ArchiveSegment segment : ArchiveSegment.listSegments(synced)) {
            segment.readEntries(
                    new ReadOnlyFileSystem(synced),
                    entry -> index.addAndGet(segment.isNextEntry(entry, index.get()) ? 1 : 0));
        }
        return index.get();
    }

    private static void appendEntry(ArchiveLog log, long index) {
        log.appendEntries(List.of(createEntry(index, 10_000)));
    }

    private static LogEntry createEntry(long index, int payloadBytes) {
        return new LogEntry(index, 1, index, EntryType.COMMANDS, new byte[payloadBytes]);
    }
}
