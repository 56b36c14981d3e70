package io.cinnabar.engine.checkpoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.UncertainCommitException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointerTests {
    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final History history = new History(1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void checkpointsBesideCommandsRestartToTheirExactState(long seed) {
        History seededHistory = new History(seed);
        for (int round = 0; round < 4; round++) {
            try (SimulatedReplica replica = SimulatedReplica.start(disk, seededHistory, seed)) {
                for (int count = 0; count < 6; count++) {
                    replica.startCheckpoint();
                    replica.executeThrough(replica.engine.getPosition() + 150);
                    replica.runUntil(() -> !replica.checkpointer.isRunning());
                }
                assertThat(replica.completedIndex).isEqualTo(replica.engine.getPosition() - 150);
                replica.assertMatchesHistory();
            }
            disk.losePower();
            try (SimulatedReplica restarted = SimulatedReplica.start(disk, seededHistory, seed)) {
                restarted.assertMatchesHistory();
            }
        }
    }

    @Test
    void smallChangeWritesItsLinesAndOneWholeImage() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.storeCheckpointAt(500);
            replica.storeCheckpointAt(history.add(SlotMachine.encodeCommand(new long[] {7}, 3, new byte[0])));
            try (Checkpoint checkpoint = replica.store.acquire()) {
                assertThat(checkpoint.getImage(7).chunks().getLast().extent().length())
                        .isBetween(Image.LINE_BYTES, 2 * Image.LINE_BYTES);
                assertThat(IntStream.range(0, History.KEY_COUNT)
                                .filter(number -> checkpoint
                                                .getImage(number)
                                                .chunks()
                                                .getLast()
                                                .index()
                                        == 501))
                        .hasSizeLessThan(History.KEY_COUNT);
            }
        }
    }

    @Test
    void chainsAndGarbageStayBounded() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            long maxUsedBytes = 0;
            for (int count = 1; count <= 200; count++) {
                replica.storeCheckpointAt(100L * count);
                if (count <= 40) {
                    maxUsedBytes = Math.max(maxUsedBytes, disk.getUsedBytes());
                }
                assertThat(disk.getUsedBytes()).isLessThan(maxUsedBytes * 3 / 2);
                try (Checkpoint checkpoint = replica.store.acquire()) {
                    long chainBytes = IntStream.range(0, Partition.COUNT)
                            .mapToLong(number -> checkpoint.getImage(number).getChainBytes())
                            .sum();
                    assertThat(chainBytes).isLessThan(2 * checkpoint.getImageBytes());
                }
            }
            replica.assertMatchesHistory();
        }
    }

    @Test
    void purgeRemovesErasedDetailsFromEveryFile() {
        byte[] storedName = "name in a file".getBytes(ISO_8859_1);
        byte[] bufferedName = "name in memory".getBytes(ISO_8859_1);
        long[] keys = {100, 101};
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.executeThrough(history.add(SlotMachine.encodeCommand(keys, 0, storedName)));
            replica.storeCheckpointAt(300);
            assertThat(readAllFiles()).contains("name in a file");
            history.add(SlotMachine.encodeCommand(keys, 0, bufferedName));
            replica.executeThrough(history.add(SlotMachine.encodeCommand(keys, 0, new byte[0])));

            replica.store.expireFiles();
            for (int count = 0; replica.store.hasExpiredFiles(); count++) {
                assertThat(count).isLessThan(15);
                replica.storeCheckpointAt(replica.engine.getPosition());
            }
            assertThat(readAllFiles()).doesNotContain("name in a file", "name in memory");
            replica.assertMatchesHistory();
        }
    }

    @Test
    void olderSnapshotKeepsItsDetailsThroughGarbageCollection() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1);
                Partition scratch = new Partition(0)) {
            replica.storeCheckpointAt(300);
            replica.executeThrough(320);
            try (Snapshot snapshot = replica.openSnapshot()) {
                replica.store.expireFiles();
                for (int count = 1; count <= 4; count++) {
                    replica.executeThrough(500L * count);
                    replica.startCheckpoint();
                    replica.runTicks(300);
                }
                assertThat(replica.checkpointer.isCollecting()).isTrue();
                for (int number = 0; number < History.KEY_COUNT; number++) {
                    snapshot.listDetails(number, new SlotMachine(), scratch, (id, length) -> {
                        byte[] actual = new byte[length];
                        replica.details.read(id, actual, 0, length).join();
                        assertThat(history.getCommand(id)).endsWith(actual);
                    });
                }
            }
            replica.finishCheckpoint();
            replica.assertMatchesHistory();
        }
    }

    @Test
    void crashAtAnyOperationLeavesACompleteCheckpoint() {
        MemoryFileSystem.Image initialFiles = storeInitialCheckpoints();
        boolean isCrashed = true;
        for (int operationCount = 0; isCrashed; operationCount++) {
            disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            SimulatedReplica replica = SimulatedReplica.start(disk, history, operationCount);
            disk.crashAfter(operationCount);
            try {
                purgeAndStoreTwoCheckpoints(replica);
                isCrashed = false;
            } catch (SimulatedCrashException e) {
                assertThat(disk.isCrashed()).isTrue();
            }
            if (operationCount % 3 == 0) {
                disk.restart();
            } else {
                disk.losePower();
            }
            replica.close();
            try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
                assertThat(restarted.store.getDamage()).isNull();
                assertThat(restarted.store.getPoint().index())
                        .isGreaterThanOrEqualTo(Math.max(400, replica.completedIndex));
                restarted.assertMatchesHistory();
            }
        }
    }

    @Test
    void failureOfAnyOperationLosesNothing() {
        MemoryFileSystem.Image initialFiles = storeInitialCheckpoints();
        boolean hasFailed = true;
        for (int operationCount = 0; hasFailed; operationCount++) {
            disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            try (SimulatedReplica replica = SimulatedReplica.start(disk, history, operationCount)) {
                long failingOperation = disk.getOperationCount() + operationCount;
                disk.failAfter(operationCount);
                try {
                    purgeAndStoreTwoCheckpoints(replica);
                    hasFailed = disk.getOperationCount() > failingOperation;
                    disk.cancelFaults();
                    replica.failures.removeIf(failure -> failure.getClass() == StorageException.class);
                    replica.storeCheckpointAt(750);
                    assertThat(replica.completedIndex).isEqualTo(750);
                    replica.assertMatchesHistory();
                } catch (UncertainCommitException e) {
                    assertThat(e).hasMessageContaining(CheckpointStore.MANIFEST_NAME);
                } catch (StorageException e) {
                    assertThat(e).hasMessageContaining("delete");
                }
            }
            disk.losePower();
            try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
                assertThat(restarted.store.getPoint().index()).isGreaterThanOrEqualTo(400);
                restarted.assertMatchesHistory();
            }
        }
    }

    @Test
    void fullDiskIsReportedAndTheNextCheckpointSucceeds() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.storeCheckpointAt(200);
            disk.setCapacityBytes(disk.getUsedBytes() + 40_000);
            replica.storeCheckpointAt(1500);
            assertThat(replica.failures).singleElement().isInstanceOf(StorageException.class);
            assertThat(replica.store.getPoint().index()).isEqualTo(200);
            assertThat(disk.getFreeBytes()).as("the reserve of the log").isGreaterThan(28_000);

            replica.failures.clear();
            disk.setCapacityBytes(Long.MAX_VALUE);
            replica.storeCheckpointAt(1600);
        }
        disk.losePower();
        try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
            assertThat(restarted.engine.getPosition()).isEqualTo(1600);
            restarted.assertMatchesHistory();
        }
    }

    @Test
    void cancelAtAnyStepReportsNothingAndLeavesNoLines() {
        for (int stepCount = 0; ; stepCount += 3) {
            disk.erase();
            try (SimulatedReplica replica = SimulatedReplica.start(disk, history, stepCount)) {
                replica.executeThrough(60);
                replica.startCheckpoint();
                for (int step = 0; step < stepCount; step++) {
                    replica.runStep();
                }
                if (replica.store.getPoint().index() > 0) {
                    return;
                }
                replica.checkpointer.cancel();
                replica.runTicks(20);
                assertThat(replica.completedIndex).isZero();
                assertThat(replica.failures).isEmpty();
                assertThat(disk.listFiles()).allMatch(name -> name.endsWith(".details"));
            }
        }
    }

    @Test
    void closingTheEngineEndsTheCheckpoint() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.executeThrough(200);
            replica.startCheckpoint();
            replica.engine.close();
            replica.details.close();
            replica.finishCheckpoint();
            assertThat(replica.failures).isEmpty();
            assertThat(disk.listFiles()).isEmpty();
        }
    }

    @Test
    void damagedMemoryIsNotStored() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.executeThrough(200);
            replica.startCheckpoint();
            byte[] wrongLine = new ByteWriter()
                    .writeByte(5)
                    .writeByte(1)
                    .writeLong(-1)
                    .writeBytes(new byte[56])
                    .finish();
            replica.engine.getState().getPartition(0).getImage().loadLines(1, wrongLine, 0, wrongLine.length);
            replica.finishCheckpoint();
            assertThat(replica.failures).singleElement().isInstanceOf(DamagedStateException.class);
            assertThat(replica.store.getPoint()).isEqualTo(LogPoint.ORIGIN);
        }
    }

    @Test
    void writingFollowsTheStartDelayAndTheRate() {
        assertThat(measureMillis(Duration.ofMinutes(1), _ -> {})).isBetween(100 + 200L, 100 + 400L);
    }

    @Test
    void maxDurationOverridesTheRate() {
        assertThat(measureMillis(Duration.ofMillis(20), _ -> {})).isBetween(100L, 150L);
    }

    @Test
    void expeditingOverridesTheStartDelayAndTheRate() {
        assertThat(measureMillis(Duration.ofMinutes(1), Checkpointer::expedite)).isLessThan(30);
    }

    @Test
    void yieldingSuspendsWritingForHalfOfMaxDuration() {
        assertThat(measureMillis(Duration.ofSeconds(4), checkpointer -> checkpointer.setYielding(true)))
                .isBetween(100 + 2000L, 100 + 2400L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowStepPausesTheCheckpoint(boolean isScanning) {
        CheckpointSettings settings =
                new CheckpointSettings(1_000_000, Duration.ZERO, Duration.ofMinutes(1), 1, 1, Duration.ZERO);
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, settings, 1).load()) {
            replica.storeCheckpointAt(20);
            replica.executeThrough(40);
            replica.runTicks(20);
            if (isScanning) {
                replica.checkpointer.cancel(); // Makes a recount due.
            }
            long initialBytes = disk.getUsedBytes();
            replica.startCheckpoint();
            replica.runUntil(() -> disk.getUsedBytes() > initialBytes);

            replica.nowNanos += 100 * SimulatedReplica.TICK_NANOS;
            replica.checkpointer.tick(replica.nowNanos);
            replica.runTicks(700);
            assertThat(replica.completedIndex).isEqualTo(20);

            replica.runTicks(300);
            assertThat(replica.completedIndex).isEqualTo(40);
        }
    }

    /** Writes about 30 KB at 100 KB/s, after a delay of 100 ms. */
    private long measureMillis(Duration maxDuration, Consumer<Checkpointer> action) {
        CheckpointSettings settings =
                new CheckpointSettings(100_000, Duration.ofMillis(100), maxDuration, 1, 1, Duration.ZERO);
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, settings, 1).load()) {
            replica.executeThrough(500);
            long startNanos = replica.nowNanos;
            replica.startCheckpoint();
            action.accept(replica.checkpointer);
            replica.runUntil(() -> replica.completedIndex == 500);
            return (replica.nowNanos - startNanos) / SimulatedReplica.TICK_NANOS;
        }
    }

    private MemoryFileSystem.Image storeInitialCheckpoints() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.storeCheckpointAt(200);
            replica.storeCheckpointAt(400);
        }
        return disk.copy();
    }

    private static void purgeAndStoreTwoCheckpoints(SimulatedReplica replica) {
        replica.store.expireFiles();
        replica.executeThrough(500);
        replica.startCheckpoint();
        replica.executeThrough(600);
        replica.finishCheckpoint();
        replica.storeCheckpointAt(700);
    }

    private String readAllFiles() {
        StringBuilder content = new StringBuilder();
        disk.listFiles().forEach(name -> content.append(new String(disk.readFile(name), ISO_8859_1)));
        return content.toString();
    }
}
