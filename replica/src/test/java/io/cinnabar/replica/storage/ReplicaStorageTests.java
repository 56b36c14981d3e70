package io.cinnabar.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicaStorageTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 1, 3);
    private static final SkipPoint GAP_END = new SkipPoint(100, 2, 7);
    private static final int ENTRY_COUNT = 40;

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);

    ReplicaStorageTests() {
        ReplicaStorage.format(fileSystem, IDENTITY);
    }

    @Test
    void discardGapDurablyReturnsToTheCheckpoint() {
        writeLog(log -> log.skip(1, GAP_END));
        try (ReplicaStorage storage = openStorage()) {
            storage.directory().writeMetadata(storage.directory().getMetadata(), GAP_END.index());
        }
        assertThat(restart().gapEnd()).isEqualTo(GAP_END);

        assertThat(ReplicaStorage.discardGap(fileSystem, IDENTITY, _ -> Migration.NONE))
                .isTrue();

        RestartState state = restart();
        assertThat(state.gapEnd()).isEqualTo(SkipPoint.NONE);
        assertThat(state.baseIndex()).isZero();
        assertThat(state.isDamaged()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedVoteDropsTheProgressOfATransfer(boolean discardsGap) {
        writeLog(log -> log.skip(1, GAP_END));
        try (ReplicaStorage storage = openStorage();
                Checkpoint base = Checkpoint.createEmpty();
                CheckpointWriter writer =
                        storage.checkpoints().createWriter(base, new LogPoint(100, 2, 7, 5), FormatVersion.CURRENT)) {
            writer.saveProgress();
        }

        if (discardsGap) {
            ReplicaStorage.discardGap(fileSystem, IDENTITY, _ -> Migration.NONE);
        } else {
            ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        }

        fileSystem.losePower();
        try (ReplicaStorage storage = openStorage();
                Checkpoint base = storage.checkpoints().acquireReusable()) {
            assertThat(base.getPoint()).isEqualTo(LogPoint.ORIGIN);
        }
    }

    @Test
    void discardGapKeepsALogWithoutAGap() {
        writeLog(log -> log.append(1, List.of(new LogEntry(1, 1, 0, EntryType.TIME, new byte[0])), 0));

        assertThat(ReplicaStorage.discardGap(fileSystem, IDENTITY, _ -> Migration.NONE))
                .isFalse();

        assertThat(restart().tail()).hasSize(1);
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
    void forcedLogKeepsBothSidesOfItsDamageUntilTheGapIsDiscarded(int damagedIndex) {
        writeEntries();
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        damageEntry(damagedIndex);
        // The last entry is not known to be committed.
        boolean isFollowedByCommit = damagedIndex < ENTRY_COUNT - 1;

        assertThat(ReplicaStorage.findGap(fileSystem, IDENTITY, _ -> Migration.NONE))
                .isEqualTo(
                        isFollowedByCommit
                                ? Optional.of(new ReplicaStorage.Gap(damagedIndex - 1, damagedIndex, ENTRY_COUNT))
                                : Optional.empty());
        for (int startCount = 0; startCount < 2; startCount++) {
            writeLog(log -> {
                assertThat(log.needsLaterCheckpoint()).isEqualTo(isFollowedByCommit);
                if (isFollowedByCommit) {
                    checkReadableRange(log, damagedIndex + 1, ENTRY_COUNT - 1);
                }
            });
        }
        assertThat(ReplicaStorage.discardGap(fileSystem, IDENTITY, _ -> Migration.NONE))
                .isEqualTo(isFollowedByCommit);

        RestartState state = restart();
        assertThat(state.isDamaged()).isFalse();
        assertThat(state.baseIndex() + state.tail().size()).isEqualTo(damagedIndex - 1);
        writeLog(log -> checkReadableRange(log, 1, state.baseIndex()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "truncated", "header", "two entries"})
    void discardGapKeepsTheFilesBeforeADamagedOne(String damage) {
        writeEntries();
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
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        writeLog(log -> checkReadableRange(log, Math.max(18, log.getFirstIndex()), ENTRY_COUNT - 1));

        assertThat(ReplicaStorage.discardGap(fileSystem, IDENTITY, _ -> Migration.NONE))
                .isTrue();

        RestartState state = restart();
        // A truncated file remains, since it holds a part of the prefix.
        assertThat(state.isDamaged()).isEqualTo(damage.equals("truncated"));
        assertThat(state.baseIndex()).isBetween(4L, 16L);
        writeLog(log -> checkReadableRange(log, 1, state.baseIndex()));
    }

    @Test
    @ExpectedToFail("only a commit shows that the entries after the damage continue a peer's state")
    void forcedLogKeepsAnUncommittedEntryAfterItsDamage() {
        writeEntries();
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        damageEntry(ENTRY_COUNT - 1);

        assertThat(restart().tail()).extracting(LogEntry::index).contains((long) ENTRY_COUNT);
    }

    @Test
    @ExpectedToFail("a log has one readable range, and a forced one keeps that after its damage")
    void forcedLogServesTheEntriesBeforeItsDamage() {
        writeEntries();
        ReplicaStorage.forceVoting(fileSystem, IDENTITY, 0);
        damageEntry(17);

        writeLog(log -> checkReadableRange(log, 1, 16));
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

        assertThat(restart().isDamaged()).isTrue();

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
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);
        return ReplicaStorage.open(fileSystem, IDENTITY, settings, InventoryStateMachine::create, Runnable::run);
    }
}
