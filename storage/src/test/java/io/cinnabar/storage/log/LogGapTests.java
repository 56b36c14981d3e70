package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntries;
import static io.cinnabar.storage.log.LogFixture.createPoint;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log that has skipped from a checkpoint at index 5 to index 100. {@link LogCrashTests} covers power loss. */
class LogGapTests {
    private static final LogPoint OLD_CHECKPOINT = createPoint(5, 1);
    private static final SkipPoint GAP_END = new SkipPoint(100, 2, LogFixture.getLogTime(100));

    private final LogFixture fixture = new LogFixture(1, new LogSettings(16384, 16384, 32768));

    @BeforeEach
    void skipEntries() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.appendEach(createEntries(1, 10, 1, 100));
        fixture.log.skip(++fixture.lastSequence, GAP_END);
        fixture.runTasks();
    }

    @Test
    void reopenContinuesAfterTheGap() {
        OpenedLog opened = reopen(OLD_CHECKPOINT);

        assertThat(opened.damage()).isNull();
        assertThat(opened.gapEnd()).isEqualTo(GAP_END);
        assertThat(new SkipPoint(opened.committedIndex(), opened.committedTerm(), opened.committedLogTime()))
                .isEqualTo(GAP_END);
        assertThat(fixture.readFrom(6)).isEmpty();
    }

    @Test
    void committedEntriesBeforeASkipStayReadableUntilACheckpointPassesThem() {
        List<LogEntry> committed = createEntries(101, 130, 2, 3000);
        fixture.appendEach(committed);
        fixture.log.append(++fixture.lastSequence, createEntries(131, 133, 2, 100), 130);
        fixture.log.skip(++fixture.lastSequence, new SkipPoint(500, 3, LogFixture.getLogTime(500)));
        fixture.appendEach(createEntries(501, 600, 3, 3000));
        fixture.log.discardBefore(100, Long.MAX_VALUE);
        fixture.runTasks();

        assertThat(describe(fixture.readFrom(101))).isEqualTo(describe(committed));
        assertThat(fixture.log.findLastReadableIndex(101)).isEqualTo(130);
        assertThat(fixture.log.findLastReadableIndex(200)).isEqualTo(199);
        assertThat(fixture.log.findLastReadableIndex(501)).isEqualTo(600);

        fixture.log.discardBefore(500, Long.MAX_VALUE);
        fixture.runTasks();

        assertThat(fixture.readFrom(101)).isEmpty();
    }

    @Test
    void resetRemovesTheEntriesBeforeASkip() {
        assertThat(fixture.log.findLastReadableIndex(1)).isEqualTo(10);

        fixture.log.reset(++fixture.lastSequence, 50, 2);
        fixture.runTasks();

        assertThat(fixture.readFrom(1)).isEmpty();
    }

    @Test
    void skipDoesNotWaitUntilALargeSpareFileIsFilled() {
        LogFixture large = new LogFixture(1, new LogSettings(16 << 20, 16 << 20, 1L << 30));
        Queue<Runnable> fileTasks = new ArrayDeque<>();
        large.open(LogPoint.ORIGIN);
        large.log.start(Runnable::run, fileTasks::add, sequence -> large.syncedSequence = sequence);
        large.log.skip(1, GAP_END);

        int stepCount = 0;
        for (; large.syncedSequence == 0; stepCount++) {
            fileTasks.remove().run();
        }

        assertThat(stepCount).isLessThanOrEqualTo(2);
    }

    @Test
    void keepsEveryEntryAfterTheGapBeyondTheRetention() {
        List<LogEntry> entries = createEntries(101, 200, 2, 3000);
        fixture.appendEach(entries);
        fixture.log.discardBefore(OLD_CHECKPOINT.index(), Long.MAX_VALUE);
        fixture.runTasks();

        assertThat(reopen(OLD_CHECKPOINT).gapEnd()).isEqualTo(GAP_END);
        assertThat(describe(fixture.readFrom(101))).isEqualTo(describe(entries));
    }

    @Test
    void onlyACheckpointAtOrAboveItsEndClosesTheGap() {
        List<LogEntry> entries = createEntries(101, 103, 2, 100);
        fixture.appendEach(entries);

        assertThat(reopen(createPoint(99, 2)).gapEnd()).isEqualTo(GAP_END);
        assertThat(reopen(createPoint(100, 2)).gapEnd()).isEqualTo(SkipPoint.NONE);
        assertThat(describe(fixture.readFrom(101))).isEqualTo(describe(entries));
    }

    @Test
    void lossOfTheCheckpointThatClosedTheGapIsDamage() {
        fixture.log.closeGap();
        fixture.runTasks();

        assertThat(reopen(OLD_CHECKPOINT).damage()).contains("the log starts at index=101");
    }

    @Test
    void reopenRemovesAMarkerThatTheCheckpointHasReached() {
        reopen(createPoint(100, 2));

        assertThat(reopen(OLD_CHECKPOINT).damage()).contains("the log starts at index=101");
    }

    @Test
    void lossOfTheFirstFileAfterTheGapIsDamage() {
        String firstName = fixture.getLastUsedFileName();
        fixture.appendEach(createEntries(101, 120, 2, 3000));
        fixture.fileSystem.delete(firstName);
        fixture.fileSystem.syncDirectory();

        OpenedLog opened = reopen(OLD_CHECKPOINT);

        assertThat(opened.damage()).contains("the log starts at index=104");
        assertThat(opened.gapEnd()).isEqualTo(SkipPoint.NONE);
        assertThat(opened.getLastIndex()).isEqualTo(OLD_CHECKPOINT.index());
    }

    @Test
    void headerWithoutAGapKeepsTheFormatOfVersion1() {
        LogFileHeader header = new LogFileHeader(7, 6, 2, 9, 32, SkipPoint.NONE);
        byte[] version1 = HexFormat.of()
                .parseHex(
                        "01000000" + "0700000000000000" + "0600000000000000" + "0200000000000000" + "0900000020000000");

        assertThat(header.encode()).isEqualTo(version1);
        assertThat(LogFileHeader.decode(version1, "log")).isEqualTo(header);
    }

    private OpenedLog reopen(LogPoint checkpoint) {
        fixture.fileSystem.losePower();
        return fixture.openAndStart(checkpoint);
    }
}
