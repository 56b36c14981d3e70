package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.PinnedFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedLogTests {
    @TempDir
    Path directory;

    private DiskFileSystem disk;
    private List<String> outdatedNames;
    private long lastIndex;

    @BeforeEach
    void appendBeyondTheListedFiles() {
        disk = new DiskFileSystem(directory);
        Log.format(disk);
        outdatedNames = Log.listFileNames(disk);
        Queue<Runnable> tasks = new ArrayDeque<>();
        try (Log log = Log.open(disk, new LogSettings(1 << 20, 8 << 20, 16 << 20), LogPoint.ORIGIN)
                .log()) {
            log.start(tasks::add, tasks::add, _ -> {});
            while (lastIndex < 40) {
                lastIndex++;
                log.append(
                        lastIndex,
                        List.of(new LogEntry(lastIndex, 1, lastIndex, EntryType.COMMANDS, new byte[100_000])),
                        lastIndex);
                while (!tasks.isEmpty()) {
                    tasks.remove().run();
                }
            }
        }
    }

    @Test
    void filesThatAreCreatedAndDeletedAfterTheListingAreNoDamage() {
        AtomicInteger listingCount = new AtomicInteger();
        try (PinnedFileSystem files = new PinnedFileSystem(directory)) {
            OpenedLog opened = PinnedLog.openLog(
                    files,
                    () -> {
                        if (listingCount.incrementAndGet() == 1) {
                            return outdatedNames;
                        }
                        disk.delete(outdatedNames.getFirst());
                        return Log.listFileNames(disk);
                    },
                    LogPoint.ORIGIN);

            assertThat(opened.damage()).isNull();
            assertThat(opened.getLastIndex()).isEqualTo(lastIndex);
            assertThat(BackupSource.readEntriesAfter(opened, 0).getFirst().index())
                    .isEqualTo(1);
        }
    }

    /** The first attempt sees a header that is newer than its file's length. */
    @Test
    void fileThatIsExtendedWhileItIsOpenedIsNoDamage() {
        List<String> names = Log.listFileNames(disk);
        try (FileHandle file = disk.open(names.get(1));
                PinnedFileSystem files = new PinnedFileSystem(directory)) {
            long formerSize = file.getSize() / 2;
            ByteBuffer extension = ByteBuffer.allocate(Math.toIntExact(file.getSize() - formerSize));
            file.read(formerSize, extension);
            file.truncate(formerSize);
            AtomicInteger listingCount = new AtomicInteger();

            OpenedLog opened = PinnedLog.openLog(
                    files,
                    () -> {
                        if (listingCount.incrementAndGet() == 2) {
                            file.write(formerSize, extension.flip());
                        }
                        return names;
                    },
                    LogPoint.ORIGIN);

            assertThat(opened.damage()).isNull();
            assertThat(opened.getLastIndex()).isEqualTo(lastIndex);
        }
    }

    @Test
    void missingFilesAreDamage() {
        Log.listFileNames(disk).stream().skip(outdatedNames.size()).forEach(disk::delete);
        try (PinnedFileSystem files = new PinnedFileSystem(directory)) {
            assertThat(PinnedLog.openLog(files, () -> Log.listFileNames(disk), LogPoint.ORIGIN)
                            .damage())
                    .contains("is missing");
        }
    }
}
