package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntries;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogSpaceTests {
    private static final int FILE_BYTES = 32768;
    private static final LogSettings SETTINGS = new LogSettings(FILE_BYTES, FILE_BYTES, 8 * FILE_BYTES);

    private final LogFixture fixture = new LogFixture(1, SETTINGS);
    private final MemoryFileSystem disk = fixture.fileSystem;

    enum Shortage {
        BLOCKS,
        INODES,
        BUDGET
    }

    @ParameterizedTest
    @EnumSource
    void logUsesItsReserveAndThenWaitsForSpace(Shortage shortage) {
        startWithoutSpace(shortage);

        fixture.appendEach(createEntries(101, 1000, 1, 900));

        assertThat(fixture.syncedSequence).isBetween(100L + FILE_BYTES / 1024, 999L);
        assertThat(fixture.log.isOutOfSpace()).isTrue();
        assertThat(disk.exists(NewLogFile.TEMPORARY_NAME)).isFalse();

        provideSpace(fixture);

        assertThat(fixture.log.isLowOnSpace()).isFalse();
        assertThat(describe(fixture.readFrom(1))).isEqualTo(describe(createEntries(1, 1000, 1, 900)));
    }

    @ParameterizedTest
    @EnumSource
    void checkpointsKeepALogRunningInItsOwnFiles(Shortage shortage) {
        startWithoutSpace(shortage);
        // Entries that are queued during a wait record only the commit index from before it.
        fixture.append(createEntries(101, 2000, 1, 900), 100);
        fixture.log.advanceCommitIndex(2000);

        for (int round = 0; round < 100; round++) {
            fixture.log.discardBefore(fixture.log.getLastReadableIndex(), Long.MAX_VALUE);
            fixture.runTasks();
            takeSpace(shortage);
        }

        assertThat(fixture.log.getLastReadableIndex()).isEqualTo(2000);
    }

    @ParameterizedTest
    @EnumSource(names = {"BLOCKS", "BUDGET"})
    void skipDoesNotWaitBehindEntriesThatFindNoSpace(Shortage shortage) {
        startWithoutSpace(shortage);
        fixture.appendEach(createEntries(101, 1000, 1, 900));

        fixture.log.skip(++fixture.lastSequence, new SkipPoint(5000, 1, LogFixture.getLogTime(5000)));
        fixture.appendEach(createEntries(5001, 5050, 1, 900));
        fixture.log.setSizeLimit(0);
        takeSpace(shortage);
        fixture.runTasks();

        assertThat(fixture.syncedSequence).isEqualTo(fixture.lastSequence);
        assertThat(fixture.log.getQueuedBytes()).isZero();
    }

    @Test
    void releasedSpareMakesRoomAndLeavesTheReserve() {
        startWithoutSpace(Shortage.BLOCKS);

        fixture.log.releaseSpareSpace();
        fixture.runTasks();

        assertThat(disk.getFreeBytes()).isGreaterThan(FILE_BYTES / 2);
        takeSpace(Shortage.BLOCKS);
        fixture.appendEach(createEntries(101, 150, 1, 900));
        assertThat(fixture.syncedSequence).isEqualTo(150);
    }

    @Test
    void callerThatCannotWaitGetsTheFailure() {
        fixture.open(LogPoint.ORIGIN);
        disk.setCapacityBytes(disk.getUsedBytes());

        assertThatThrownBy(() -> fixture.log.start(Runnable::run, Runnable::run, _ -> {}))
                .isInstanceOf(DiskFullException.class);
    }

    @Test
    void refusedWritesNeverCostASyncedEntryOrLookLikeDamage() {
        int refusedWriteCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            LogFixture subject = new LogFixture(seed, SETTINGS);
            List<LogEntry> entries = new ArrayList<>();
            subject.openAndStart(LogPoint.ORIGIN);
            for (int step = 0; step < 100; step++) {
                runRandomStep(subject, entries);
            }
            if (seed % 2 == 0) {
                provideSpace(subject);
                assertThat(describe(subject.readFrom(1))).as("seed=%d", seed).isEqualTo(describe(entries));
            }
            subject.fileSystem.losePower();

            OpenedLog opened = subject.open(LogPoint.ORIGIN);

            assertThat(opened.damage()).as("seed=%d", seed).isNull();
            assertThat(opened.getLastIndex()).isGreaterThanOrEqualTo(subject.syncedSequence);
            assertThat(describe(subject.readAbove(0, opened)))
                    .isEqualTo(describe(entries.subList(0, (int) opened.getLastIndex())));
            refusedWriteCount += subject.refusedWriteCount;
        }
        assertThat(refusedWriteCount).isGreaterThan(200);
    }

    private static void runRandomStep(LogFixture subject, List<LogEntry> entries) {
        entries.add(LogFixture.createEntry(entries.size() + 1, 1, subject.random.nextInt(12_000)));
        subject.append(List.of(entries.getLast()), entries.size());
        if (subject.random.nextInt(4) == 0) {
            subject.fileSystem.setCapacityBytes(subject.fileSystem.getUsedBytes() + subject.random.nextInt(40_000));
            subject.log.setMaxBytes(Long.MAX_VALUE);
        }
        if (subject.random.nextInt(20) == 0) {
            subject.log.releaseSpareSpace();
        }
        for (int count = subject.random.nextInt(6); count > 0; count--) {
            subject.runTask();
        }
    }

    private void startWithoutSpace(Shortage shortage) {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.appendEach(createEntries(1, 100, 1, 900));
        takeSpace(shortage);
    }

    private void takeSpace(Shortage shortage) {
        disk.setCapacityBytes(shortage == Shortage.BLOCKS ? disk.getUsedBytes() : Long.MAX_VALUE);
        disk.setMaxFileCount(shortage == Shortage.INODES ? disk.listFiles().size() : Integer.MAX_VALUE);
        fixture.log.setMaxBytes(shortage == Shortage.BUDGET ? fixture.log.getDiskBytes() : Long.MAX_VALUE);
    }

    private static void provideSpace(LogFixture subject) {
        subject.fileSystem.setCapacityBytes(Long.MAX_VALUE);
        subject.fileSystem.setMaxFileCount(Integer.MAX_VALUE);
        subject.log.setMaxBytes(Long.MAX_VALUE);
        subject.runTasks();
    }
}
