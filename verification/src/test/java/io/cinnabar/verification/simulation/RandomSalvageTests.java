package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.BackupReader;
import io.cinnabar.backup.MergedLog;
import io.cinnabar.backup.Salvage;
import io.cinnabar.backup.StoppedDirectories;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.verification.simulation.check.Oracle;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.fault.FaultInjector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts the power of a cluster amid random faults, and damages its disks at random. Every committed entry that continues a
 * usable checkpoint in the union of the logs must survive. {@code -Dsalvage.seeds=N} runs more seeds.
 */
class RandomSalvageTests {
    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("salvage.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void contiguousUnionOfTheLogsSurvivesInAnyOrder(long seed) throws IOException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        TestProfile profile = new TestProfile()
                .setCheckpointMillis(random.nextBoolean() ? 1500 : 600_000)
                .setRetentionKib(random.nextBoolean() ? 256 : 8192);
        try (Scenario scenario = new Scenario(random.nextBoolean() ? 3 : 5, profile, seed)) {
            List<MemoryFileSystem> disks = runUntilDisaster(scenario, random);
            Oracle oracle = scenario.context.oracle();
            long expectedIndex = findEndOfUnion(disks, oracle);
            List<Long> operationCounts = listOperationCounts(disks);
            Path file = directory.resolve("backup");
            try (StoppedDirectories contents = new StoppedDirectories(disks);
                    Salvage salvage = new Salvage(contents)) {
                BackupHeader header = writeBackup(salvage, file);
                assertThat(header.point().index())
                        .as("seed=%d losses=%s", seed, salvage.listLosses())
                        .isGreaterThanOrEqualTo(expectedIndex);
                List<LogEntry> entries = listExpectedEntries(contents, oracle, expectedIndex, header);
                long erasureCount = salvage.listLosses().stream()
                        .filter(loss -> loss.contains("details of the booking"))
                        .count();
                checkState(file, header, entries, erasureCount);
            } catch (StorageException e) {
                assertThat(e).as("seed=%d", seed).hasMessageContaining("no directory has a usable checkpoint");
                assertThat(expectedIndex).as("seed=%d", seed).isZero();
                return;
            }
            assertThat(listOperationCounts(disks)).isEqualTo(operationCounts);

            Collections.reverse(disks);
            try (StoppedDirectories contents = new StoppedDirectories(disks);
                    Salvage salvage = new Salvage(contents)) {
                writeBackup(salvage, directory.resolve("reversed"));
            }
            assertThat(directory.resolve("reversed")).hasSameBinaryContentAs(file);
        }
    }

    private static List<MemoryFileSystem> runUntilDisaster(Scenario scenario, Random random) {
        scenario.startLoad();
        var _ = new FaultInjector(scenario.cluster);
        scenario.runMillis(random.nextInt(500, 6000));
        List<MemoryFileSystem> disks = new ArrayList<>();
        for (SimulatedMachine machine : scenario.getMachines()) {
            machine.losePower();
            disks.add(machine.getDisk().copySyncedData());
        }
        Collections.shuffle(disks, random);
        disks.subList(0, random.nextInt(disks.size() - 1)).clear();
        for (MemoryFileSystem disk : disks) {
            for (int count = random.nextInt(6); count > 0 && !disk.listFiles().isEmpty(); count--) {
                damageFile(disk, random);
            }
        }
        return disks;
    }

    private static void damageFile(MemoryFileSystem disk, Random random) {
        List<String> names = disk.listFiles();
        String name = names.get(random.nextInt(names.size()));
        byte[] content = disk.readFile(name);
        int offset = random.nextInt(4) == 0 ? 0 : random.nextInt(Math.max(1, content.length));
        switch (content.length == 0 ? 0 : random.nextInt(5)) {
            case 0 -> disk.delete(name);
            case 1 -> disk.replaceFile(name, Arrays.copyOf(content, offset));
            case 2 -> {
                Arrays.fill(content, offset, Math.min(content.length, offset + random.nextInt(8192)), (byte) 0);
                disk.replaceFile(name, content);
            }
            default -> disk.flipBit(name, 8L * offset);
        }
        disk.syncDirectory();
    }

    private static long findEndOfUnion(List<MemoryFileSystem> disks, Oracle oracle) {
        BitSet indexes = new BitSet();
        indexes.set(0);
        for (MemoryFileSystem disk : disks) {
            IntactBatches.listEntries(disk).stream()
                    .filter(entry -> entry.index() <= oracle.getLastIndex()
                            && oracle.getEntry(entry.index()).term() == entry.term())
                    .forEach(entry -> indexes.set((int) entry.index()));
            MemoryFileSystem copy = disk.copySyncedData();
            CheckpointStore.markSuspect(copy);
            try (CheckpointStore store = CheckpointStore.open(copy, StoreSettings.TINY, Runnable::run)) {
                if (!CheckpointStore.isDiverged(copy)) {
                    indexes.set(0, (int) store.getPoint().index() + 1);
                }
            }
        }
        return indexes.nextClearBit(0) - 1L;
    }

    /** Beyond {@code expectedIndex}, the backup may have entries that were never committed. */
    private static List<LogEntry> listExpectedEntries(
            StoppedDirectories contents, Oracle oracle, long expectedIndex, BackupHeader header) {
        MergedLog log = new MergedLog(
                contents.getLogs(),
                contents.getCheckpoints().stream().map(Checkpoint::getPoint).toList());
        long lastOracleIndex = Math.min(oracle.getLastIndex(), Math.max(expectedIndex, log.getCommitIndex()));
        return LongStream.rangeClosed(1, header.point().index())
                .mapToObj(index -> index <= lastOracleIndex ? oracle.getEntry(index) : log.readEntry(index))
                .toList();
    }

    private static void checkState(Path file, BackupHeader header, List<LogEntry> entries, long erasureCount)
            throws IOException {
        MemoryDetailsStore expectedDetails = new MemoryDetailsStore();
        try (SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create(), expectedDetails)) {
            for (LogEntry entry : entries) {
                if (entry.type() == EntryType.SWEEP) {
                    engine.sweep(SweepEntry.getPartitionNumber(entry.payload()), entry.logTime());
                } else if (entry.type() == EntryType.COMMANDS) {
                    engine.executeBatch(entry.payload(), entry.logTime(), (_, _, _) -> {});
                }
            }
            assertThat(header.point().position()).isEqualTo(engine.getPosition() + erasureCount);
            assertThat(header.digest() == engine.computeDigest()).isEqualTo(erasureCount == 0);
        }
        checkDetails(file, expectedDetails);
    }

    private static void checkDetails(Path file, MemoryDetailsStore expectedDetails) throws IOException {
        MemoryFileSystem restored = new MemoryFileSystem(1);
        BackupReader.restore(file, restored, (_, _) -> {});
        try (CheckpointStore store = CheckpointStore.open(restored, StoreSettings.DEFAULT, Runnable::run);
                Checkpoint checkpoint = store.acquire()) {
            for (DetailsRun run : checkpoint.getDetailsRuns()) {
                ByteWriter actual = new ByteWriter();
                run.readNeededRecords(actual, _ -> true);
                ByteWriter expected = new ByteWriter();
                while (expected.getLength() < actual.getLength()) {
                    long id = DetailsRecords.getId(actual.getArray(), expected.getLength());
                    assertThat(expectedDetails.readRecord(id, expected)).isTrue();
                }
                assertThat(actual.finish()).isEqualTo(expected.finish());
            }
        }
    }

    private static BackupHeader writeBackup(Salvage salvage, Path file) throws IOException {
        return salvage.writeBackup(new UUID(1, 2), /* isUnauthenticated= */ true, file, (_, _) -> {});
    }

    private static List<Long> listOperationCounts(List<MemoryFileSystem> disks) {
        return disks.stream().map(MemoryFileSystem::getOperationCount).toList();
    }
}
