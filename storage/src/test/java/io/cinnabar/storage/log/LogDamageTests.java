package io.cinnabar.storage.log;

import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;
import static io.cinnabar.storage.log.LogFixture.createEntries;
import static io.cinnabar.storage.log.LogFixture.createPoint;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.StorageException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogDamageTests {
    private static final int LAST_INDEX = 39;

    private final LogFixture fixture = new LogFixture(1, new LogSettings(16384, 16384, 1 << 20));
    private final MemoryFileSystem fileSystem = fixture.fileSystem;
    private final List<LogEntry> entries = createEntries(1, LAST_INDEX, 1, 1200);
    private Image beforeLastEntries;
    private Image image;
    private String lastFileName;

    @BeforeEach
    void writeEntries() {
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.appendEach(entries.subList(0, LAST_INDEX - 2));
        beforeLastEntries = fileSystem.copy();
        fixture.appendEach(entries.subList(LAST_INDEX - 2, LAST_INDEX));
        image = fileSystem.copy();
        lastFileName = fixture.getLastUsedFileName();
        fileSystem.restart();
    }

    @Test
    void bitFlipInAnySectorIsReportedOrHarmless() {
        int reportedCount = 0;
        for (String name : image.files().keySet()) {
            for (int offset = 0; offset < image.files().get(name).content().length; offset += SECTOR_BYTES) {
                fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
                fileSystem.flipBit(name, 8L * offset + fixture.random.nextInt(8 * SECTOR_BYTES));
                reportedCount += isDamageReported(name) ? 1 : 0;
            }
        }
        assertThat(reportedCount).isGreaterThanOrEqualTo(3 * LAST_INDEX);
    }

    @Test
    void zeroedSectorsAndTruncatedFilesAreReportedOrHarmless() {
        for (String name : image.files().keySet()) {
            for (int offset = 0; offset < image.files().get(name).content().length; offset += SECTOR_BYTES) {
                fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
                overwrite(name, offset, new byte[8 * SECTOR_BYTES]);
                isDamageReported(name);

                fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
                try (FileHandle file = fileSystem.open(name)) {
                    file.truncate(offset);
                }
                isDamageReported(name);
            }
        }
    }

    @Test
    void missingFilesAreReportedUnlessASpareRemains() {
        List<String> names = List.copyOf(image.files().keySet());
        for (int from = 0; from < names.size(); from++) {
            for (int to = from + 1; to <= names.size(); to++) {
                fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
                names.subList(from, to).forEach(fileSystem::delete);
                assertThat(isDamageReported("memory")).isEqualTo(from < names.size() - 2);
            }
        }
    }

    /** Only a file after a spare is provably a spare. The lowest spare may have been the last used file. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true"})
    void damagedSpareFileCostsNoEntry(int rankFromEnd, boolean isDamaged) {
        List<String> names = List.copyOf(image.files().keySet());
        overwrite(names.get(names.size() - rankFromEnd), 0, new byte[8 * SECTOR_BYTES]);

        OpenedLog opened = fixture.openAndStart(LogPoint.ORIGIN);
        assertThat(opened.isDamaged()).isEqualTo(isDamaged);
        fixture.appendEach(createEntries(opened.getLastIndex() + 1, LAST_INDEX + 20, 2, 900));
        fileSystem.losePower();

        OpenedLog reopened = fixture.open(LogPoint.ORIGIN);
        assertThat(reopened.damage()).isNull();
        assertThat(reopened.getLastIndex()).isEqualTo(LAST_INDEX + 20);
        assertThat(describe(fixture.readAbove(0, reopened)))
                .startsWith(describe(entries).toArray(String[]::new));
    }

    @Test
    void damagedHeaderOfTheLastUsedFileKeepsTheOlderFiles() {
        overwrite(lastFileName, 0, new byte[8 * SECTOR_BYTES]);

        OpenedLog opened = fixture.open(LogPoint.ORIGIN);

        assertThat(opened.damage()).contains(lastFileName);
        assertThat(opened.getLastIndex()).isBetween(1L, LAST_INDEX - 1L);
    }

    @Test
    void bitFlipInLastSyncedEntryIsDamageAndKeepsThePrefix() {
        int offset = findFirstChangedOffset() + 5 * SECTOR_BYTES;
        fileSystem.flipBit(lastFileName, 8L * offset);
        Image damagedImage = fileSystem.copy();

        OpenedLog opened = fixture.open(LogPoint.ORIGIN);

        assertThat(opened.damage()).contains(lastFileName, "offset=" + offset);
        assertThat(opened.getLastIndex()).isEqualTo(LAST_INDEX - 1);
        assertThat(fileSystem.copy()).usingRecursiveComparison().isEqualTo(damagedImage);
    }

    @Test
    void unwrittenSectorIsATornTailOnlyInTheLastWrite() {
        int offset = findFirstChangedOffset();

        revertSector(offset + 4 * SECTOR_BYTES);
        OpenedLog torn = fixture.open(LogPoint.ORIGIN);
        assertThat(torn.damage()).isNull();
        assertThat(torn.getLastIndex()).isEqualTo(LAST_INDEX - 1);

        revertSector(offset + SECTOR_BYTES);
        assertThat(fixture.open(LogPoint.ORIGIN).damage()).contains(lastFileName, "offset=" + offset);
    }

    @Test
    void scrubReportsDamageOnceAndACheckpointRemovesIt() {
        String name = LogFile.getName(3);
        fileSystem.flipBit(name, 8L * 4096);
        assertThat(fixture.openAndStart(LogPoint.ORIGIN).damage()).isNull();

        assertThatThrownBy(this::scrubLog).isInstanceOfSatisfying(DamagedFileException.class, e -> {
            assertThat(e.getPath()).endsWith(name);
            assertThat(e.getOffset()).isEqualTo(4096);
        });
        scrubLog();
        fixture.log.discardBefore(LAST_INDEX, 1);
        fixture.runTasks();

        assertThat(fileSystem.exists(name)).isFalse();
        assertThat(fixture.readFrom(fixture.log.getFirstIndex()).getLast().index())
                .isEqualTo(LAST_INDEX);
    }

    @Test
    void missingFileBelowTheCheckpointIsNotDamage() {
        fileSystem.delete(LogFile.getName(3));

        OpenedLog opened = fixture.openAndStart(createPoint(30, 1));

        assertThat(opened.damage()).isNull();
        assertThat(opened.getLastIndex()).isEqualTo(LAST_INDEX);
        assertThat(fileSystem.exists(LogFile.getName(2))).isFalse();
    }

    @Test
    void deletedLogIsReportedAndContinuesFromTheCheckpoint() {
        LogFile.listNumbers(fileSystem).forEach(fileNumber -> fileSystem.delete(LogFile.getName(fileNumber)));
        fileSystem.syncDirectory();

        OpenedLog opened = fixture.openAndStart(createPoint(30, 1));
        fixture.appendEach(createEntries(31, 32, 1, 10));

        assertThat(opened.isDamaged()).isTrue();
        assertThat(fixture.open(createPoint(30, 1)).getLastIndex()).isEqualTo(32);
    }

    @Test
    void malformedSectorsWithValidChecksumsFailWithTypedExceptions() {
        List<String> names = List.copyOf(image.files().keySet());
        int[] fieldOffsets = {0, 4, 8, 12, 16, 20, 24, 28, 32, 40, 41, 496, 500, 502, 504};
        int failureCount = 0;
        for (int i = 0; i < 4000; i++) {
            fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
            String name = names.get(fixture.random.nextInt(names.size() - 2));
            byte[] content = fileSystem.readFile(name);
            int sector = fixture.random.nextBoolean() ? 0 : fixture.random.nextInt(content.length / SECTOR_BYTES);
            int offset = sector * SECTOR_BYTES;
            int value = fixture.random.nextInt() >> fixture.random.nextInt(32);
            Bytes.putInt(content, offset + fieldOffsets[fixture.random.nextInt(fieldOffsets.length)], value);
            CRC32C crc = new CRC32C();
            crc.update(content, offset, SECTOR_BYTES - 4);
            Bytes.putInt(content, offset + SECTOR_BYTES - 4, (int) crc.getValue() ^ sector);
            overwrite(name, 0, content);
            try {
                failureCount += fixture.openAndStart(LogPoint.ORIGIN).isDamaged() ? 1 : 0;
                fixture.readFrom(1);
            } catch (StorageException | MalformedMessageException e) {
                failureCount++;
            }
        }
        assertThat(failureCount).isGreaterThan(1000);
    }

    /** Also verifies that the log has all entries if nothing is reported, and accepts appends after a repair. */
    private boolean isDamageReported(String expectedName) {
        OpenedLog opened = fixture.open(LogPoint.ORIGIN);
        if (opened.isDamaged()) {
            assertThat(opened.damage()).contains(expectedName);
            fixture.start();
            List<LogEntry> newEntries = createEntries(opened.getLastIndex() + 1, opened.getLastIndex() + 3, 2, 900);
            fixture.appendEach(newEntries);
            fileSystem.losePower();
            assertThat(fixture.open(LogPoint.ORIGIN).damage()).isNull();
            assertThat(describe(fixture.readFrom(opened.getLastIndex() + 1))).isEqualTo(describe(newEntries));
            return true;
        }
        assertThat(opened.getLastIndex()).isEqualTo(LAST_INDEX);
        try {
            assertThat(describe(fixture.readAbove(0, opened))).isEqualTo(describe(entries));
            return false;
        } catch (DamagedFileException e) {
            assertThat(e.getPath()).contains(expectedName);
            return true;
        }
    }

    private void scrubLog() {
        while (!fixture.log.scrub(2000)) {}
    }

    /** Returns the offset of the second to last entry. Each entry has three sectors. */
    private int findFirstChangedOffset() {
        int offset = Arrays.mismatch(
                beforeLastEntries.files().get(lastFileName).content(),
                image.files().get(lastFileName).content());
        assertThat(offset).isGreaterThanOrEqualTo(4096);
        return offset / SECTOR_BYTES * SECTOR_BYTES;
    }

    private void revertSector(int offset) {
        byte[] content = beforeLastEntries.files().get(lastFileName).content();
        overwrite(lastFileName, offset, Arrays.copyOfRange(content, offset, offset + SECTOR_BYTES));
    }

    private void overwrite(String name, int offset, byte[] bytes) {
        try (FileHandle file = fileSystem.open(name)) {
            file.write(offset, bytes, 0, (int) Math.min(bytes.length, file.getSize() - offset));
            file.sync();
        }
    }
}
