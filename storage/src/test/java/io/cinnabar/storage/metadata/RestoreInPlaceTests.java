package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.DataDirectory.Condition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that keep the inodes, and changes of owner or mode, which look the same. */
class RestoreInPlaceTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 2, 5);
    private static final byte[] CONTENT = {1};

    private final MemoryFileSystem disk = new MemoryFileSystem(1);

    /** The storage calls of one process of a replica. */
    private record ReplicaRun(DataDirectory directory, Log log) implements AutoCloseable {
        void appendEntry(long index, long term) {
            directory.limitSyncedEntry(index - 1);
            log.append(100 * term + index, List.of(new LogEntry(index, term, 0, EntryType.TIME, new byte[0])), 0);
            directory.recordSyncedEntry(index, term);
        }

        @Override
        public void close() {
            log.close();
            directory.close();
        }
    }

    @Test
    void changeOfModeOnDiskIsACopyUnlessTheReplicaStoppedCleanly(@TempDir Path path) {
        DiskFileSystem fileSystem = new DiskFileSystem(path);
        try (ReplicaRun run = startFirstRun(fileSystem)) {
            run.directory().markStopped();
        }
        reapplyMetadataMode(fileSystem);
        try (ReplicaRun run = startRun(fileSystem)) {
            assertThat(run.directory().getCondition()).isEqualTo(Condition.INTACT);
        }

        reapplyMetadataMode(fileSystem);

        try (ReplicaRun run = startRun(fileSystem)) {
            assertThat(run.directory().getCondition()).isEqualTo(Condition.COPY);
            assertThat(run.directory().getCopyCause()).contains("owner, mode or link count");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void changeOfOwnerIsHarmlessAfterAKillDuringAMetadataWrite(int operationCount) {
        crashInMetadataWrite(operationCount);

        changeOwner();

        assertThat(startRun(disk).directory().getCondition()).isEqualTo(Condition.INTACT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void copyFromAnyStepOfAMetadataWriteIsDetectedAfterAReboot(int operationCount) {
        crashInMetadataWrite(operationCount);

        disk.restore(disk.copy(), RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(startRun(disk).directory().getCondition()).isEqualTo(Condition.COPY);
    }

    @Test
    void directoryWithoutASealIsACopy() {
        startFirstRun(disk).close();
        disk.listFiles().stream().filter(name -> name.contains(".seal-")).forEach(disk::delete);
        disk.syncDirectory();
        disk.losePower();

        assertThat(startRun(disk).directory().getCondition()).isEqualTo(Condition.COPY);
    }

    @ParameterizedTest
    @EnumSource
    void restoreOfOnlyTheLogIsExposedWithoutAReboot(RestoreMode mode) {
        ReplicaRun run = startFirstRun(disk);
        Image image = disk.copy();
        run.appendEntry(2, 1);

        disk.restoreWithoutReboot(image, mode);

        assertRollbackAtEveryStart("index=2 term=1");
    }

    @Test
    void restoreOfATruncatedEntryIsExposedByItsTerm() {
        ReplicaRun run = startFirstRun(disk);
        Image image = disk.copy();
        run.appendEntry(1, 2);

        disk.restoreWithoutReboot(image, RestoreMode.ROLL_BACK_BLOCKS);

        assertRollbackAtEveryStart("index=1 term=2");
    }

    @Test
    void snapshotOfAStoppedReplicaIsExposedUntilItIsForced() {
        startFirstRun(disk).directory().markStopped();
        disk.restart();
        Image image = disk.copy();
        startRun(disk).directory().writeMetadata(CONTENT, 0);
        disk.restoreWithoutReboot(image, RestoreMode.ROLL_BACK_BLOCKS);
        assertRollbackAtEveryStart("generation=");

        try (DataDirectory directory = DataDirectory.open(disk, IDENTITY)) {
            directory.writeForcedMetadata(CONTENT);
        }
        changeOwner();

        assertThat(startRun(disk).directory().getCondition()).isEqualTo(Condition.INTACT);
    }

    @Test
    void cleanStopExposesAnOlderLogAfterAReboot() {
        ReplicaRun run = startFirstRun(disk);
        Image older = disk.copy();
        run.appendEntry(2, 1);
        run.directory().markStopped();
        var files = new TreeMap<>(disk.copy().files());
        files.putAll(older.files().subMap("log", "m"));

        disk.restore(new Image(files), RestoreMode.ROLL_BACK_BLOCKS);

        assertRollbackAtEveryStart("index=2 term=1");
    }

    @Test
    void cleanStopProvesNothingAfterTheNextStart() {
        startFirstRun(disk).directory().markStopped();
        disk.restart();
        Image image = disk.copy();
        startRun(disk).appendEntry(2, 1);

        disk.restore(image, RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(startRun(disk).directory().getCondition()).isEqualTo(Condition.COPY);
    }

    private void assertRollbackAtEveryStart(String expectedEvidence) {
        for (int startCount = 0; startCount < 2; startCount++) {
            DataDirectory directory = startRun(disk).directory();
            assertThat(directory.getCondition()).isEqualTo(Condition.COPY);
            assertThat(directory.getRollback()).contains("rolled back", expectedEvidence);
            disk.restart();
        }
    }

    private void crashInMetadataWrite(int operationCount) {
        DataDirectory directory = startFirstRun(disk).directory();
        disk.crashAfter(operationCount);
        assertThatThrownBy(() -> directory.writeMetadata(CONTENT, 0)).isInstanceOf(SimulatedCrashException.class);
        disk.restart();
    }

    /** Moves the change time of every file. */
    private void changeOwner() {
        disk.restoreWithoutReboot(disk.copy(), RestoreMode.OVERWRITE_IN_PLACE);
    }

    private static void reapplyMetadataMode(FileSystem fileSystem) {
        String name = new MetadataFile(fileSystem).read().name();
        Path file = Path.of(fileSystem.getPath(name));
        long sealedTime = fileSystem.getIdentity(name).changeTimeNanos();
        // The file system's clock advances only every few milliseconds.
        await().until(() -> {
            Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(file));
            return fileSystem.getIdentity(name).changeTimeNanos() != sealedTime;
        });
    }

    private static ReplicaRun startFirstRun(FileSystem fileSystem) {
        DataDirectory.format(fileSystem, IDENTITY);
        ReplicaRun run = startRun(fileSystem);
        run.appendEntry(1, 1);
        return run;
    }

    private static ReplicaRun startRun(FileSystem fileSystem) {
        DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY);
        OpenedLog opened = Log.open(fileSystem, LogSettings.DEFAULT, LogPoint.ORIGIN);
        directory.examineLog(opened, opened.isDamaged());
        directory.markRunning();
        opened.log().start(Runnable::run, _ -> {}, _ -> {});
        return new ReplicaRun(directory, opened.log());
    }
}
