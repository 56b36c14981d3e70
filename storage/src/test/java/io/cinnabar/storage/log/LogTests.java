package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntries;
import static io.cinnabar.storage.log.LogFixture.createEntry;
import static io.cinnabar.storage.log.LogFixture.createPoint;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.StorageException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTests {
    private static final int FILE_BYTES = 32768;
    private static final int RETENTION_BYTES = 8 * FILE_BYTES;

    private final LogFixture fixture = new LogFixture(1, new LogSettings(FILE_BYTES, FILE_BYTES, RETENTION_BYTES));
    private final MemoryFileSystem fileSystem = fixture.fileSystem;

    @Test
    void expiryOnAShortDiskLeavesMostOfTheFreeSpace() {
        LogFixture growing = new LogFixture(1, new LogSettings(FILE_BYTES, 32 * FILE_BYTES, Long.MAX_VALUE));
        growing.openAndStart(LogPoint.ORIGIN);
        growing.appendEach(createEntries(1, 100, 1, FILE_BYTES));
        long freeBytes = 80L * FILE_BYTES;
        growing.fileSystem.setCapacityBytes(growing.fileSystem.getUsedBytes() + freeBytes);

        growing.log.expireFiles();
        growing.appendEach(createEntries(101, 110, 1, 10));

        assertThat(growing.fileSystem.getFreeBytes()).isGreaterThan(freeBytes * 3 / 4);
    }

    @Test
    void aScrubOnAnotherThreadReusesTheBuffer() throws Exception {
        int scrubBytes = 1 << 20;
        LogFixture large = new LogFixture(1, new LogSettings(4 * scrubBytes, 4 * scrubBytes, 0));
        large.openAndStart(LogPoint.ORIGIN);
        large.append(createEntries(1, 1, 1, scrubBytes), 0);
        large.runTasks();
        assertThat(large.log.scrub(scrubBytes)).isTrue();

        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            Future<Long> allocatedBytes = thread.submit(() -> {
                large.log.scrub(scrubBytes);
                return threads.getCurrentThreadAllocatedBytes();
            });
            assertThat(allocatedBytes.get()).isLessThan(scrubBytes);
        }
    }

    @Test
    void reopenReturnsTheRecordedCommitIndexAndTheTail() {
        fixture.openAndStart(LogPoint.ORIGIN);
        List<LogEntry> entries = createEntries(1, 100, 3, 900);
        fixture.append(entries, 40);
        fixture.runTasks();
        assertThat(fixture.syncedSequence).isEqualTo(1);
        fileSystem.losePower();

        OpenedLog opened = fixture.open(createPoint(10, 3));

        assertThat(opened.firstIndex()).isEqualTo(1);
        assertThat(opened.committedIndex()).isEqualTo(40);
        assertThat(opened.committedTerm()).isEqualTo(3);
        assertThat(opened.committedLogTime()).isEqualTo(400);
        assertThat(describe(opened.tail())).isEqualTo(describe(entries.subList(40, 100)));
    }

    @Test
    void spareFileIsFilledInStepWithAppendsUntilATruncationNeedsIt() {
        int fileBytes = 16 * FileSystem.BACKGROUND_WRITE_BYTES;
        LogFixture large = new LogFixture(1, new LogSettings(fileBytes, fileBytes, 8L * fileBytes));
        large.openAndStart(LogPoint.ORIGIN);
        large.appendEach(createEntries(1, 4, 1, fileBytes / 64));
        long initialBytes = large.fileSystem.open(NewLogFile.TEMPORARY_NAME).getSize();

        large.append(createEntries(5, 20, 1, fileBytes / 64), 4);
        large.runTasks();
        assertThat(large.fileSystem.open(NewLogFile.TEMPORARY_NAME).getSize())
                .isBetween(initialBytes + 1, fileBytes / 2L);

        large.append(createEntries(6, 6, 2, 10), 4);
        large.runTasks();
        assertThat(large.syncedSequence).isEqualTo(6);
    }

    @Test
    void largeWritesExtendFilesAndSmallWritesFindThemFilled() {
        int fileBytes = 16 * FileSystem.BACKGROUND_WRITE_BYTES;

        assertThat(measureLargestFileBytes(fileBytes, 16 << 10)).isEqualTo(fileBytes);
        assertThat(measureLargestFileBytes(fileBytes, 128 << 10)).isStrictlyBetween(2L * fileBytes, 7L * fileBytes / 2);
    }

    private static long measureLargestFileBytes(int fileBytes, int entryBytes) {
        LogFixture large = new LogFixture(1, new LogSettings(fileBytes, fileBytes, 64L * fileBytes));
        large.openAndStart(LogPoint.ORIGIN);
        large.appendEach(createEntries(1, 8 * fileBytes / entryBytes, 1, entryBytes));
        return large.fileSystem.listFiles().stream()
                .mapToLong(name -> large.fileSystem.open(name).getSize())
                .max()
                .orElseThrow();
    }

    @Test
    void expiredFilesAreDeletedInsteadOfRecycled() {
        fixture.openAndStart(LogPoint.ORIGIN);
        appendWithCheckpoints(1, 500);
        List<FileIdentity> expiredIdentities = fileSystem.listFiles().stream()
                .filter(name -> name.startsWith("log-"))
                .map(fileSystem::getIdentity)
                .toList();

        fixture.log.expireFiles();
        assertThat(fixture.log.hasExpiredFiles()).isTrue();
        appendWithCheckpoints(501, 506);

        assertThat(fixture.log.hasExpiredFiles()).isFalse();
        assertThat(listIdentities()).doesNotContainAnyElementsOf(expiredIdentities);
    }

    @Test
    void logWithoutTheCheckpointTermIsReset() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.append(createEntries(1, 10, 1, 10), 2);
        fixture.runTasks();

        assertThat(fixture.open(createPoint(5, 1)).getLastIndex()).isEqualTo(10);
        OpenedLog opened = fixture.open(createPoint(5, 2));

        assertThat(opened.damage()).isNull();
        assertThat(opened.firstIndex()).isEqualTo(6);
        assertThat(opened.getLastIndex()).isEqualTo(5);
    }

    @Test
    void entriesThatAQueuedTruncationReplacesAreNotReadable() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.append(createEntries(1, 10, 1, 10), 2);
        fixture.runTasks();

        fixture.append(createEntries(3, 10, 2, 10), 2);
        fixture.log.advanceCommitIndex(10);
        assertThat(fixture.readFrom(3)).isEmpty();

        fixture.runTasks();
        assertThat(describe(fixture.readFrom(3))).isEqualTo(describe(createEntries(3, 10, 2, 10)));
    }

    @Test
    void queuedAppendsShareOneWriteAndOneSync() {
        fixture.openAndStart(LogPoint.ORIGIN);
        long operationCount = fileSystem.getOperationCount();
        for (LogEntry entry : createEntries(1, 10, 1, 71)) {
            fixture.append(List.of(entry), 0);
        }
        assertThat(fixture.log.getQueuedBytes()).isEqualTo(1000);

        fixture.runTasks();
        assertThat(fileSystem.getOperationCount()).isEqualTo(operationCount + 2);
        assertThat(fixture.syncedSequence).isEqualTo(10);

        fixture.append(List.of(), 10);
        fixture.runTasks();
        assertThat(fixture.syncedSequence).isEqualTo(11);
    }

    @Test
    void largestEntriesExtendASmallFile() {
        fixture.openAndStart(LogPoint.ORIGIN);
        List<LogEntry> entries = createEntries(1, 3, 1, LogEntry.MAX_PAYLOAD_BYTES);
        fixture.append(entries, 2);
        fixture.runTasks();
        fileSystem.losePower();

        assertThat(describe(fixture.readAbove(0, fixture.open(LogPoint.ORIGIN))))
                .isEqualTo(describe(entries));
    }

    @Test
    void invalidAppendsAreRejected() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.append(createEntries(1, 5, 1, 10), 3);

        assertThatIllegalArgumentException().isThrownBy(() -> fixture.append(createEntries(7, 7, 1, 10), 3));
        assertThatIllegalArgumentException().isThrownBy(() -> fixture.append(createEntries(3, 7, 2, 10), 3));
        assertThatIllegalArgumentException().isThrownBy(() -> fixture.log.append(1, createEntries(6, 6, 1, 10), 3));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> fixture.append(List.of(createEntry(6, 1, 10), createEntry(8, 1, 10)), 3));
    }

    @Test
    void retentionHonorsTheCheckpointThenTheLeaseThenTheBudget() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.appendEach(createEntries(1, 1000, 1, 900));
        assertThat(fixture.log.estimateBytes(101, 600)).isCloseTo(500 * 929L, withinPercentage(10));

        discardBefore(100, Long.MAX_VALUE);
        assertThat(fixture.log.getFirstIndex()).isBetween(70L, 100L);

        discardBefore(1000, 1);
        assertThat(getUsedFileBytes()).isBetween(2L * RETENTION_BYTES - FILE_BYTES, 2L * RETENTION_BYTES + FILE_BYTES);

        discardBefore(1000, 700);
        assertThat(fixture.log.getFirstIndex()).isBetween(670L, 700L);

        discardBefore(1000, Long.MAX_VALUE);
        assertThat(getUsedFileBytes())
                .isBetween((long) RETENTION_BYTES - FILE_BYTES, RETENTION_BYTES + (long) FILE_BYTES);
        assertThat(fixture.log.read(1, 1000, 1000).isEmpty()).isTrue();
        assertThat(fixture.log.getDiskBytes()).isEqualTo(fileSystem.getUsedBytes());
    }

    @Test
    void freeingSpaceTakesTheSpareFilesOnlyWhenNoOldFileIsLeft() {
        fixture.openAndStart(LogPoint.ORIGIN);
        appendWithCheckpoints(1, 500);
        fixture.log.close();
        LogPoint checkpoint = LogFixture.createPoint(490, 1);

        for (int count = 0; count < 2; count++) {
            fileSystem.setCapacityBytes(fileSystem.getUsedBytes());
            Log.freeSpace(fileSystem, fixture.settings, checkpoint, FILE_BYTES);
            assertThat(fileSystem.getFreeBytes()).isGreaterThan(FILE_BYTES);
        }

        fileSystem.losePower();
        OpenedLog opened = fixture.open(checkpoint);
        assertThat(opened.damage()).isNull();
        assertThat(fixture.readAbove(490, opened)).hasSize(10);
    }

    @Test
    void fullLogRecyclesItsFiles() {
        fixture.openAndStart(LogPoint.ORIGIN);
        appendWithCheckpoints(1, 500);
        List<FileIdentity> identities = listIdentities();

        appendWithCheckpoints(501, 1500);

        assertThat(listIdentities()).isSubsetOf(identities);
        fixture.log.close();
        assertThat(fileSystem.getOpenHandleCount()).isZero();
    }

    @Test
    void fullLogRecyclesFilesThatLargeWritesHaveExtended() {
        LogFixture large = new LogFixture(1, new LogSettings(1 << 20, 1 << 20, 12 << 20));
        large.openAndStart(LogPoint.ORIGIN);
        Set<FileIdentity> identities = new HashSet<>();
        int settledFileCount = 0;
        for (long index = 1; index <= 2000; index++) {
            large.appendEach(createEntries(index, index, 1, 60_000));
            large.log.discardBefore(index, Long.MAX_VALUE);
            large.runTasks();
            large.fileSystem.listFiles().forEach(name -> identities.add(large.fileSystem.getIdentity(name)));
            settledFileCount = index == 1000 ? identities.size() : settledFileCount;
        }

        assertThat(identities).hasSize(settledFileCount);
    }

    @Test
    void nothingIsWrittenOrReportedAfterAFailedSync() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fileSystem.failNextSync("log-");
        fixture.append(createEntries(1, 1, 1, 10), 1);
        assertThatThrownBy(fixture::runTasks)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("sync of file=memory/log-0000000001");
        long operationCount = fileSystem.getOperationCount();

        fixture.appendEach(createEntries(2, 2, 1, 10));

        assertThat(fixture.syncedSequence).isZero();
        assertThat(fixture.log.getLastReadableIndex()).isZero();
        assertThat(fileSystem.getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void readsOnDiskAreCorrectDuringAppendsTruncationsAndRecycling(@TempDir Path directory) throws Exception {
        FileSystem disk = new DiskFileSystem(directory);
        Log.format(disk);
        LogSettings settings = new LogSettings(FILE_BYTES, FILE_BYTES, 0);
        int lastIndex = 1000;
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger readCount = new AtomicInteger();
        Semaphore syncs = new Semaphore(0);
        try (Log log = Log.open(disk, settings, LogPoint.ORIGIN).log();
                ExecutorService pool = Executors.newFixedThreadPool(4)) {
            log.start(pool, pool, _ -> syncs.release());
            Future<?> reader = pool.submit(() -> {
                while (isRunning.get()) {
                    EncodedEntries read = log.read(log.getFirstIndex(), Long.MAX_VALUE, 50_000);
                    assertThat(describe(read.decode()))
                            .isEqualTo(describe(createEntries(read.firstIndex(), read.getLastIndex(), 2, 3000)));
                    readCount.addAndGet(read.entryCount());
                    log.scrub(10_000);
                }
            });
            try {
                for (int index = 1; index <= lastIndex; index += 10) {
                    log.append(index, createEntries(index, index + 11, 1, 100), index - 1);
                    assertThat(syncs.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
                    log.append(index + 1, createEntries(index, index + 9, 2, 3000), index + 9);
                    assertThat(syncs.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
                    log.discardBefore(index, Long.MAX_VALUE);
                }
                await().atMost(Duration.ofSeconds(30)).until(() -> readCount.get() > 0 && log.getFirstIndex() > 900);
            } finally {
                isRunning.set(false);
            }
            reader.get();
        }
        OpenedLog opened = Log.open(disk, settings, createPoint(lastIndex - 9, 2));
        opened.log().close();
        assertThat(opened.damage()).isNull();
        assertThat(opened.committedIndex()).isEqualTo(lastIndex);
    }

    private void appendWithCheckpoints(long firstIndex, long lastIndex) {
        for (LogEntry entry : createEntries(firstIndex, lastIndex, 1, 900)) {
            fixture.appendEach(List.of(entry));
            discardBefore(entry.index(), Long.MAX_VALUE);
        }
    }

    private void discardBefore(long checkpointIndex, long retainIndex) {
        fixture.log.discardBefore(checkpointIndex, retainIndex);
        fixture.runTasks();
    }

    private long getUsedFileBytes() {
        return fileSystem.getUsedBytes() - 2 * FILE_BYTES;
    }

    private List<FileIdentity> listIdentities() {
        return fileSystem.listFiles().stream().map(fileSystem::getIdentity).toList();
    }
}
