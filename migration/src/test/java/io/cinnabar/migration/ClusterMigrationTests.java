package io.cinnabar.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three replicas of release 0.1: the first two have a checkpoint and the whole log, and the third only half of the log. */
class ClusterMigrationTests {
    private static final ClusterMigration MIGRATION = new ClusterMigration(false, Long.MAX_VALUE);
    private static final ClusterMigration LOSSY_MIGRATION = new ClusterMigration(true, Long.MAX_VALUE);

    private final RecordedHistory history;
    private final List<LogEntry> entries;
    private final List<MemoryFileSystem> disks = new ArrayList<>();

    ClusterMigrationTests() throws IOException {
        history = RecordedHistory.readAll().getFirst();
        entries = history.entries();
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            MemoryFileSystem disk = new MemoryFileSystem("replica-" + replicaId, replicaId);
            disks.add(disk);
            ReplicaStorage.format(disk, getIdentity(replicaId));
            appendEntries(replicaId, replicaId == 3 ? entries.subList(0, entries.size() / 2) : entries);
            if (replicaId < 3) {
                MemoryFileSystem checkpoint = history.copyCheckpoint(0);
                checkpoint.listFiles().forEach(name -> disk.replaceFile(name, checkpoint.readFile(name)));
            }
            setVersion(replicaId, FormatVersion.V2);
        }
    }

    @Test
    void laggingDirectoryGetsTheUncommittedEntriesOfTheOtherInItsMajority() {
        assertThat(convertDirectories(MIGRATION, 3, 1)).isEqualTo(2);

        assertConverted(FormatVersion.CURRENT, 1, 3);
        assertThatThrownBy(() -> openStorage(2)).hasMessageContaining("cinnabar migrate");
        assertThat(convertDirectories(MIGRATION, 1, 3)).isZero();
    }

    /** Without that file, a replica answers 503 instead of 410 for earlier events while a peer is down. */
    @Test
    @ExpectedToFail(value = "a conversion does not call ChangeFeed.format", withExceptions = AssertionError.class)
    void convertedDirectoryRecordsTheStartOfItsFeed() {
        convertDirectories(MIGRATION, 1, 2, 3);

        assertThat(getDisk(1).listFiles()).anyMatch(name -> name.startsWith("events-start-"));
    }

    @Test
    void omittedDirectoryLaterCopiesAConvertedOne() {
        convertDirectories(MIGRATION, 1, 2);

        assertRefused(() -> convertDirectories(MIGRATION, 3), "only replicaIds=[3]");
        assertThat(convertDirectories(MIGRATION, 3, 1)).isOne();

        assertConverted(FormatVersion.CURRENT, 1, 2, 3);
    }

    @Test
    void omittedDirectoryDropsItsUncommittedEntries() {
        appendEntries(2, List.of(createNextSweep(FormatVersion.V2)));
        convertDirectories(MIGRATION, 1, 3);

        convertDirectories(MIGRATION, 1, 2, 3);

        assertConverted(FormatVersion.CURRENT, 1, 2, 3);
        try (ReplicaStorage storage = openStorage(2)) {
            assertThat(storage.restartState().tail()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V1, FormatVersion.V2, FormatVersion.V3, FormatVersion.V6})
    void startAndForceChangeNothingAndNameTheCommand(int version) {
        for (int replicaId : List.of(1, 3)) {
            setVersion(replicaId, version);

            assertRefused(() -> openStorage(replicaId), "cinnabar migrate");
            assertRefused(
                    () -> ReplicaStorage.forceVoting(getDisk(replicaId), getIdentity(replicaId), 0),
                    "cinnabar migrate");
        }
    }

    @Test
    void unexpiredResultsAreRefused() {
        ClusterMigration migration =
                new ClusterMigration(true, entries.getLast().logTime());

        assertRefused(() -> convertDirectories(migration, 1, 2, 3), "--retries-ended");
    }

    @Test
    void salvageRefusesUnexpiredResults(@TempDir Path directory) {
        assertThatThrownBy(() -> ConvertingSalvage.runSalvage(
                        List.copyOf(disks),
                        directory.resolve("backup"),
                        entries.getLast().logTime(),
                        _ -> fail("the backup was written")))
                .hasMessageContaining("--retries-ended");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void backupIsRefusedUntilItsResultsHaveExpired(@TempDir Path directory) throws IOException {
        Path backup = Files.write(directory.resolve("backup"), history.backup());
        long lastLogTime = entries.getLast().logTime();

        assertThatThrownBy(() -> ConvertingBackupReader.requireEndedRetries(backup, lastLogTime))
                .hasMessageContaining("--retries-ended");
        ConvertingBackupReader.requireEndedRetries(backup, lastLogTime + TimeUnit.DAYS.toMillis(2));
    }

    @Test
    void logThatMayHaveMetAFullTableIsRefused() {
        ClusterMigration migration = new ClusterMigration(true, Long.MAX_VALUE, /* maxTableBytes= */ 1000);

        assertRefused(() -> convertDirectories(migration, 1, 2, 3), "cinnabar checkpoint");
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "log-"})
    void directoryThatHasLostFilesCompletesNoMajority(String namePrefix) {
        getDisk(1).listFiles().stream()
                .filter(name -> name.startsWith(namePrefix))
                .forEach(getDisk(1)::delete);

        assertRefused(() -> convertDirectories(MIGRATION, 1, 2), "--accept-data-loss");
        convertDirectories(LOSSY_MIGRATION, 1, 2);

        assertConverted(FormatVersion.CURRENT, 2);
        try (ReplicaStorage storage = openStorage(1)) {
            assertThat(storage.restartState().isDamaged()).isTrue();
        }
    }

    @Test
    void damagedCheckpointsAreReplacedByTheLog() {
        getDisk(1).flipBit(OldManifest.NAME, 1000);
        getDisk(2).listFiles().stream().filter(name -> name.endsWith(".data")).forEach(getDisk(2)::delete);

        convertDirectories(MIGRATION, 1, 2);

        assertConverted(FormatVersion.CURRENT, 1, 2);
    }

    @Test
    void halfConvertedDirectoriesGetTheBytesOfThatReleaseAndKeepItsEntries() {
        LogEntry sweep = createNextSweep(FormatVersion.V6);
        appendEntries(2, List.of(sweep));
        IntStream.rangeClosed(1, 3).forEach(replicaId -> setVersion(replicaId, FormatVersion.V6));

        convertDirectories(MIGRATION, 1, 2, 3);

        assertConverted(FormatVersion.V6, 1, 2, 3);
        try (ReplicaStorage storage = openStorage(2)) {
            assertThat(storage.restartState().tail())
                    .extracting(LogEntry::index)
                    .containsExactly(sweep.index());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void powerLossAtAnyWriteLetsOnlyConvertedDirectoriesStartAndIsRepairedByARepetition(int crashingId) {
        List<MemoryFileSystem> originals = List.copyOf(disks);
        for (int successCount = 0; ; successCount++) {
            IntStream.range(0, 3)
                    .forEach(index -> disks.set(index, originals.get(index).copySyncedData()));
            getDisk(crashingId).crashAfter(successCount);
            Throwable failure = catchThrowable(() -> convertDirectories(MIGRATION, 1, 3));
            if (!getDisk(crashingId).isCrashed()) {
                assertThat(failure).isNull();
                assertThat(successCount).isGreaterThan(20);
                return;
            }
            disks.forEach(MemoryFileSystem::losePower);
            for (int replicaId : List.of(1, 3)) {
                if (catchThrowable(() -> openStorage(replicaId).close()) == null) {
                    assertConverted(FormatVersion.CURRENT, replicaId);
                }
            }

            convertDirectories(MIGRATION, 3, 1);

            assertConverted(FormatVersion.CURRENT, 1, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fullDiskLosesNothing(int fullId) {
        getDisk(fullId).setCapacityBytes(getDisk(fullId).getUsedBytes() + 8192);
        assertThatThrownBy(() -> convertDirectories(MIGRATION, 1, 2)).isInstanceOf(StorageException.class);
        getDisk(fullId).setCapacityBytes(Long.MAX_VALUE);

        convertDirectories(MIGRATION, 1, 2);

        assertConverted(FormatVersion.CURRENT, 1, 2);
    }

    private LogEntry createNextSweep(int formatVersion) {
        byte[] payload = SweepEntry.encode(0);
        Bytes.putInt(payload, 0, (formatVersion - 1) << Short.SIZE);
        LogEntry last = entries.getLast();
        return new LogEntry(last.index() + 1, last.term() + 1, last.logTime(), EntryType.SWEEP, payload);
    }

    private int convertDirectories(ClusterMigration migration, int... replicaIds) {
        SequencedMap<FileSystem, DirectoryIdentity> identities = new LinkedHashMap<>();
        IntStream.of(replicaIds).forEach(replicaId -> identities.put(getDisk(replicaId), getIdentity(replicaId)));
        return migration.convertDirectories(identities);
    }

    private void assertConverted(int formatVersion, int... replicaIds) {
        long expectedDigest = ConversionTests.computeDigest(history, formatVersion);
        for (int replicaId : replicaIds) {
            CheckpointStore.markSuspect(getDisk(replicaId));
            try (ReplicaStorage storage = openStorage(replicaId);
                    Checkpoint checkpoint = storage.checkpoints().acquire()) {
                assertThat(checkpoint.getPoint().index()).isEqualTo(entries.size());
                assertThat(checkpoint.getDigest()).isEqualTo(expectedDigest);
                assertThat(storage.restartState().isDamaged()).isFalse();
            }
            assertThat(getDisk(replicaId).listFiles())
                    .noneMatch(name -> name.endsWith(".data") || name.endsWith(".manifest"));
        }
    }

    private void assertRefused(Runnable operation, String expectedMessage) {
        Map<String, ByteBuffer> expected = readContents();
        assertThatThrownBy(operation::run).hasMessageContaining(expectedMessage);
        assertThat(readContents()).isEqualTo(expected);
    }

    private Map<String, ByteBuffer> readContents() {
        Map<String, ByteBuffer> contents = new HashMap<>();
        for (MemoryFileSystem disk : disks) {
            disk.listFiles().forEach(name -> contents.put(disk.getPath(name), ByteBuffer.wrap(disk.readFile(name))));
        }
        return contents;
    }

    private void appendEntries(int replicaId, List<LogEntry> appended) {
        try (Log log = Log.open(getDisk(replicaId), LogSettings.DEFAULT, LogPoint.ORIGIN)
                .log()) {
            log.append(1, appended, /* commitIndex= */ 0);
            log.start(Runnable::run, Runnable::run, _ -> {});
        }
    }

    private void setVersion(int replicaId, int version) {
        byte[] identity = getDisk(replicaId).readFile("identity");
        Bytes.putInt(identity, Integer.BYTES, version);
        CRC32C checksum = new CRC32C();
        checksum.update(identity, 0, identity.length - Integer.BYTES);
        Bytes.putInt(identity, identity.length - Integer.BYTES, (int) checksum.getValue());
        getDisk(replicaId).replaceFile("identity", identity);
    }

    private ReplicaStorage openStorage(int replicaId) {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);
        return ReplicaStorage.open(
                getDisk(replicaId), getIdentity(replicaId), settings, InventoryStateMachine::create, Runnable::run);
    }

    private MemoryFileSystem getDisk(int replicaId) {
        return disks.get(replicaId - 1);
    }

    private static DirectoryIdentity getIdentity(int replicaId) {
        return new DirectoryIdentity(new UUID(1, 2), replicaId, 3);
    }
}
