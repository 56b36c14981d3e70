package io.cinnabar.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.ScannedLog;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStorageTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 1, 3);
    private static final SkipPoint GAP_END = new SkipPoint(100, 2, 7);
    private static final int ENTRY_COUNT = 40;

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);

    ReplicaStorageTests() {
        ReplicaStorage.format(fileSystem, IDENTITY);
    }

    @Test
    void forcedVoteDropsTheProgressOfATransfer() {
        writeLog(log -> log.skip(1, GAP_END));
        try (ReplicaStorage storage = openStorage();
                Checkpoint base = Checkpoint.createEmpty();
                CheckpointWriter writer =
                        storage.checkpoints().createWriter(base, new LogPoint(100, 2, 7, 5), FormatVersion.CURRENT)) {
            writer.saveProgress(writer.getPoint());
        }

        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);

        fileSystem.losePower();
        try (ReplicaStorage storage = openStorage();
                Checkpoint base = storage.checkpoints().acquireReusable()) {
            assertThat(base.getPoint()).isEqualTo(LogPoint.ORIGIN);
        }
    }

    @Test
    void restoredDirectoryHasItsDataFilesVerified() {
        writeDamagedCheckpoint(1);
        assertThat(restart().isDamaged()).isFalse();

        fileSystem.restore(fileSystem.copy(), MemoryFileSystem.RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(restart().isDamaged()).isTrue();
    }

    @Test
    void logThatIsOlderThanTheMetadataIsDamage() {
        MemoryFileSystem.Image oldLog = fileSystem.copy();
        writeLog(log -> log.append(1, List.of(new LogEntry(1, 1, 0, EntryType.TIME, new byte[0])), 0));
        try (ReplicaStorage storage = openStorage()) {
            storage.directory().writeMetadata(storage.directory().getMetadata(), 1);
        }
        assertThat(restart().isDamaged()).isFalse();

        Log.listFileNames(fileSystem).forEach(fileSystem::delete);
        oldLog.files().forEach((name, file) -> {
            if (name.startsWith("log-")) {
                fileSystem.replaceFile(name, file.content());
            }
        });

        assertThat(restart().isDamaged()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 17, 38, 39, 40})
    void damagedEntryRefusesAForceAndAForcedStart(int damagedIndex) {
        writeEntries();
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        damageEntry(damagedIndex);

        checkForceIsRefused();

        assertThat(listIntactIndexes()).hasSize(ENTRY_COUNT - 1).doesNotContain((long) damagedIndex);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "truncated", "header", "two entries"})
    void damagedFileRefusesAForceAndAForcedStart(String damage) {
        writeEntries();
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        String name = damageEntry(17);
        switch (damage) {
            case "missing" -> fileSystem.delete(name);
            case "two entries" -> damageEntry(30);
            case "truncated" -> {
                byte[] content = fileSystem.copy().files().get(name).content();
                fileSystem.replaceFile(name, Arrays.copyOf(content, content.length / 2));
            }
            default -> {
                for (int offset = 0; offset < FileSystem.BLOCK_BYTES; offset += FileSystem.SECTOR_BYTES) {
                    fileSystem.flipBit(name, 8L * offset);
                }
            }
        }

        checkForceIsRefused();

        assertThat(listIntactIndexes()).contains(1L, 4L, (long) ENTRY_COUNT);
    }

    private void checkForceIsRefused() {
        MemoryFileSystem.Image expected = fileSystem.copy();
        assertThatThrownBy(() -> ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0))
                .hasMessageContaining("cinnabar salvage");
        assertThatThrownBy(this::openStorage).hasMessageContaining("cinnabar salvage");
        // A start that finds the checkpoint intact removes the request to verify it.
        expected.files().keySet().stream()
                .filter(name -> !name.equals("checkpoint.verify"))
                .forEach(name -> assertThat(fileSystem.readFile(name))
                        .isEqualTo(expected.files().get(name).content()));
    }

    private List<Long> listIntactIndexes() {
        try (ScannedLog log = ScannedLog.scan(fileSystem)) {
            return log.streamRuns()
                    .flatMap(run -> run.readEntries().stream())
                    .map(LogEntry::index)
                    .toList();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, ENTRY_COUNT})
    void forcedStartDiscardsADamagedCheckpointThatItsLogCovers(int checkpointIndex) {
        writeEntries();
        writeDamagedCheckpoint(checkpointIndex);
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);

        assertThat(restart().isDamaged()).isFalse();

        writeLog(log -> checkReadableRange(log, 1, ENTRY_COUNT - 1));
        assertThat(restart().tail()).extracting(LogEntry::index).containsExactly((long) ENTRY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"not forced", "short log", "missing log", "damaged entry", "gap"})
    void damagedCheckpointIsKeptUnlessAForcedLogCoversIt(String condition) {
        writeEntries();
        if (condition.equals("gap")) {
            writeLog(log -> log.skip(1, GAP_END));
        }
        writeDamagedCheckpoint(condition.equals("short log") ? ENTRY_COUNT + 1 : 20);
        CheckpointStore.markSuspect(fileSystem);
        if (!condition.equals("not forced")) {
            ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        }
        if (condition.equals("damaged entry")) {
            damageEntry(17);
        } else if (condition.equals("missing log")) {
            Log.listFileNames(fileSystem).forEach(fileSystem::delete);
            fileSystem.syncDirectory();
        }

        if (condition.equals("damaged entry")) {
            checkForceIsRefused();
        } else {
            assertThat(restart().isDamaged()).isTrue();
        }
        assertThat(fileSystem.listFiles())
                .contains(CheckpointStore.MANIFEST_NAME)
                .anyMatch(CheckpointStore::isDataFile);
    }

    private void writeDamagedCheckpoint(long index) {
        try (ReplicaStorage storage = openStorage();
                Checkpoint base = Checkpoint.createEmpty()) {
            CheckpointWriter writer =
                    storage.checkpoints().createWriter(base, new LogPoint(index, 1, 0, 0), FormatVersion.CURRENT);
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                writer.begin(partitionNumber, /* isDelta= */ false);
                writer.addChunk(partitionNumber, new byte[64], 0, partitionNumber == 0 ? 64 : 0);
                writer.finish(partitionNumber, partitionNumber == 0 ? 64 : 0, 0);
            }
            writer.commit(0);
        }
        String name = fileSystem.listFiles().stream()
                .filter(CheckpointStore::isDataFile)
                .findFirst()
                .orElseThrow();
        try (FileHandle file = fileSystem.open(name)) {
            file.truncate(0);
            file.sync();
        }
    }

    /** Writes several files, with one batch for each entry. */
    private void writeEntries() {
        for (int index = 1; index <= ENTRY_COUNT; index++) {
            byte[] payload = new byte[100_000];
            Arrays.fill(payload, (byte) index);
            LogEntry entry = new LogEntry(index, 1, 0, EntryType.COMMANDS, payload);
            writeLog(log -> log.append(1, List.of(entry), entry.index() - 1));
        }
    }

    /** Returns the name of the damaged file. */
    private String damageEntry(int index) {
        for (String name : Log.listFileNames(fileSystem)) {
            int offset = new String(fileSystem.copy().files().get(name).content(), StandardCharsets.ISO_8859_1)
                    .indexOf(Character.toString(index).repeat(64));
            if (offset >= 0) {
                fileSystem.flipBit(name, 8L * offset);
                return name;
            }
        }
        throw new AssertionError("no log file holds index=" + index);
    }

    private static void checkReadableRange(Log log, long firstIndex, long lastIndex) {
        assertThat(log.getFirstIndex()).isEqualTo(firstIndex);
        assertThat(log.getLastReadableIndex()).isEqualTo(lastIndex);
        assertThat(log.read(firstIndex, lastIndex, 1 << 24).decode()).hasSize((int) (lastIndex + 1 - firstIndex));
    }

    private void writeLog(Consumer<Log> operation) {
        try (ReplicaStorage storage = openStorage()) {
            operation.accept(storage.log());
            storage.log().start(Runnable::run, Runnable::run, _ -> {});
        }
    }

    private RestartState restart() {
        fileSystem.losePower();
        try (ReplicaStorage storage = openStorage()) {
            return storage.restartState();
        }
    }

    private ReplicaStorage openStorage() {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 32 << 20);
        return ReplicaStorage.open(fileSystem, IDENTITY, settings, InventoryStateMachine::create, Runnable::run);
    }
}
