package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.GuardedFileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.file.RuntimeDirectoryTests.TmpfsFactory;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.metadata.DataDirectory.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An entry that is recorded and never appended stands for one that a volume snapshot lacks. */
@EnabledOnOs(OS.LINUX)
class SyncRecordTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 2, 5);

    @TempDir(factory = TmpfsFactory.class)
    Path runtimePath;

    @TempDir
    Path root;

    private FileSystem files;

    @BeforeEach
    void formatDirectory() {
        DataDirectory.format(new DiskFileSystem(root.resolve("data")), IDENTITY);
    }

    @Test
    void recordThatIsDeletedWhileRunningStillExposesARollback() {
        try (DataDirectory directory = startRun("data")) {
            deleteRecords();
            files.restoreLostFiles(_ -> true);
            directory.recordSyncedEntry(1, 1);
        }

        try (DataDirectory directory = startRun("data")) {
            assertThat(directory.getRollback()).contains("index=1 term=1");
        }
    }

    @Test
    void recordThatIsDeletedWhileStoppedMakesACopyUntilTheNextMetadata() {
        startRun("data").close();
        assumeTrue(files.mapRuntimeMemory("probe", 1).getDirectoryId().isPresent(), "the tmpfs records no birth times");
        deleteRecords();

        assertCopyUntilNextMetadata("data", "was deleted from the runtime directory");
    }

    @Test
    void newRuntimeDirectoryEqualsAReboot() throws IOException {
        startRun("data").close();

        runtimePath = Files.createDirectory(runtimePath.resolve("new"));

        assertThat(readCondition("data")).isEqualTo(Condition.INTACT);
    }

    @Test
    void forcedDirectoryNeedsNoRecord() {
        try (DataDirectory directory = startRun("data")) {
            directory.writeForcedMetadata(new byte[] {1});
        }
        deleteRecords();

        assertThat(readCondition("data")).isEqualTo(Condition.INTACT);
    }

    @Test
    void movedDirectoryKeepsItsRecord() throws IOException {
        startRun("data").close();
        Files.move(root.resolve("data"), root.resolve("moved"));
        try (DataDirectory directory = startRun("moved")) {
            assertThat(directory.getCondition()).isEqualTo(Condition.INTACT);
            directory.recordSyncedEntry(1, 1);
        }
        Files.move(root.resolve("moved"), root.resolve("data"));

        try (DataDirectory directory = startRun("data")) {
            assertThat(directory.getRollback()).contains("index=1 term=1");
        }
    }

    @Test
    void directoryThatDidNotRunLastIsACopyUntilTheNextMetadata() {
        startRun("data").close();
        DataDirectory.format(new DiskFileSystem(root.resolve("other")), IDENTITY);

        assertCopyUntilNextMetadata("other", "at another path");
        assertCopyUntilNextMetadata("data", "at another path");
    }

    /** Release 0.3 leaves the record of a former path, whose generation is higher if the replica was rebuilt since. */
    @ParameterizedTest
    @CsvSource({"0, 1, INTACT", "1, 0, COPY"})
    void leftoverRecordCountsOnlyIfItsLogIsLater(long leftoverIndex, long ownIndex, Condition expected)
            throws IOException {
        try (DataDirectory directory = startRun("data")) {
            for (int writeCount = 0; writeCount < 5; writeCount++) {
                directory.writeMetadata(new byte[] {1}, 0);
            }
            directory.recordSyncedEntry(leftoverIndex, leftoverIndex);
        }
        FileSystem records = new DiskFileSystem(runtimePath);
        String leftoverName = records.listFiles().getFirst();
        byte[] leftover = records.readFile(leftoverName);
        deleteRecords();
        DataDirectory.format(new DiskFileSystem(root.resolve("other")), IDENTITY);
        try (DataDirectory directory = startRun("other")) {
            directory.recordSyncedEntry(ownIndex, ownIndex);
        }
        Files.write(runtimePath.resolve(leftoverName), leftover);

        try (DataDirectory directory = DataDirectory.open(files, IDENTITY)) {
            assertThat(directory.getCondition()).isEqualTo(expected);
        }
    }

    private void assertCopyUntilNextMetadata(String name, String expectedCause) {
        assertThat(readCondition(name)).isEqualTo(Condition.COPY);
        try (DataDirectory directory = startRun(name)) {
            assertThat(directory.getCopyCause()).contains(expectedCause);
            directory.writeMetadata(new byte[] {1}, 0);
        }
        assertThat(readCondition(name)).isEqualTo(Condition.INTACT);
    }

    private Condition readCondition(String name) {
        try (DataDirectory directory = startRun(name)) {
            return directory.getCondition();
        }
    }

    private void deleteRecords() {
        FileSystem records = new DiskFileSystem(runtimePath);
        records.listFiles().forEach(records::delete);
    }

    private DataDirectory startRun(String name) {
        files = new GuardedFileSystem(
                new DiskFileSystem(root.resolve(name)), new RuntimeDirectory(runtimePath), _ -> false);
        DataDirectory directory = DataDirectory.open(files, IDENTITY);
        OpenedLog opened = Log.open(files, LogSettings.DEFAULT, LogPoint.ORIGIN);
        directory.examineLog(opened, opened.isDamaged());
        directory.markRunning();
        opened.log().close();
        return directory;
    }
}
