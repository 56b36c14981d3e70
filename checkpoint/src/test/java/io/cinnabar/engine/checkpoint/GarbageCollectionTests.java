package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GarbageCollectionTests {
    private static final int INTERVAL_COMMAND_COUNT = 200;

    /** The mean size of a command's record. */
    private static final int COMMAND_BYTES = 170;

    /** A tiny run fills half of its block. */
    private static final int PADDING_FACTOR = 2;

    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final History history = new History(1);

    /** Commands store details several times as fast as the configured rate, and no checkpoint waits for a collection. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void filesStayWithinTheirBoundBesideContinualTransfers(int transferIntervalCount) {
        CheckpointSettings settings =
                new CheckpointSettings(100_000, Duration.ZERO, Duration.ofMillis(20), 1, 1, Duration.ZERO);
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, settings, 1).load()) {
            replica.storeCheckpointAt(2000);
            replica.checkpointer.setYielding(transferIntervalCount > 0);
            Snapshot lease = replica.openSnapshot();
            for (int count = 0; count < 100; count++) {
                if (transferIntervalCount == 0) {
                    lease.close();
                } else if (count % transferIntervalCount == 0) {
                    Snapshot nextLease = replica.openSnapshot();
                    lease.close();
                    lease = nextLease;
                }
                replica.executeThrough(replica.engine.getPosition() + INTERVAL_COMMAND_COUNT / 2);
                replica.runUntil(() -> !replica.checkpointer.isRunning());
                replica.startCheckpoint();
                replica.executeThrough(replica.engine.getPosition() + INTERVAL_COMMAND_COUNT / 2);
                long delayedBytes = 4L * (1 + transferIntervalCount) * INTERVAL_COMMAND_COUNT * COMMAND_BYTES;
                assertThat(sumDetailsFileBytes()).isLessThan(getBoundBytes(replica) + PADDING_FACTOR * delayedBytes);
            }
            replica.assertMatchesHistory();
        }
    }

    /** So it is after a transfer, which skips the commands that released them. */
    @Test
    void detailsWhoseReleaseWasNeverReportedAreCollected() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            try (Snapshot _ = replica.openSnapshot()) {
                replica.executeThrough(5000);
                storeCheckpointWithoutCollection(replica);
                try (Checkpoint checkpoint = replica.store.acquire()) {
                    checkpoint.getDetailsRuns().forEach(run -> run.addGarbage(-run.getGarbageBytes()));
                }
                storeCheckpointWithoutCollection(replica);
                replica.checkpointer.cancel();
            }
        }
        disk.restart();
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            assertThat(replica.details.getLiveBytes()).isGreaterThan(5 * countLiveBytes(replica));
            long initialBytes = disk.getUsedBytes();
            replica.startCheckpoint();
            replica.checkpointer.expedite();
            replica.finishCheckpoint();
            assertThat(disk.getUsedBytes()).as("after an expedited checkpoint").isEqualTo(initialBytes);
            assertThat(replica.details.getLiveBytes()).isGreaterThan(5 * countLiveBytes(replica));

            replica.storeCheckpointAt(5000);
            assertThat(replica.details.getLiveBytes())
                    .isBetween(countLiveBytes(replica) * 9 / 10, countLiveBytes(replica));
            replica.storeCheckpointAt(5000);
            assertThat(sumDetailsFileBytes()).isLessThan(getBoundBytes(replica));
            replica.assertMatchesHistory();
        }
    }

    /** So it is when some of the segments that share details release their part. A start is followed by a recount. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void estimateThatIsTooHighIsCorrected(boolean isRecountDue) {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            for (int count = 0; count < 3; count++) {
                replica.storeCheckpointAt(2000);
            }
            try (Checkpoint checkpoint = replica.store.acquire()) {
                checkpoint
                        .getDetailsRuns()
                        .forEach(run -> replica.details.release(
                                run.getFirstId(), run.getDetailsBytes() - run.getGarbageBytes(), false, 0));
            }
            if (isRecountDue) {
                replica.checkpointer.cancel();
            }

            for (int count = 0; count < 3; count++) {
                replica.storeCheckpointAt(2000);
            }
            List<String> detailsFiles = disk.listFiles().stream()
                    .filter(name -> name.endsWith(".details"))
                    .toList();
            replica.storeCheckpointAt(2000);

            assertThat(disk.listFiles()).containsAll(detailsFiles);
            assertThat(replica.details.getLiveBytes())
                    .isGreaterThan(countLiveBytes(replica) * (isRecountDue ? 9 : 5) / 10);
            replica.assertMatchesHistory();
        }
    }

    @Test
    void collectionFreesFilesWhileTheNextCheckpointIsRunning() {
        storeGarbage();
        CheckpointSettings delayedSettings =
                new CheckpointSettings(1 << 20, Duration.ofHours(1), Duration.ofHours(2), 1, 1, Duration.ZERO);
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, delayedSettings, 1).load()) {
            replica.executeThrough(2010);
            replica.startCheckpoint();
            replica.checkpointer.stopPacing();
            replica.runUntil(() -> !replica.checkpointer.isRunning());
            long initialBytes = sumDetailsFileBytes();

            replica.startCheckpoint();
            replica.runUntil(() -> !replica.checkpointer.isCollecting() && replica.backgroundTasks.isEmpty());

            assertThat(replica.checkpointer.isRunning()).isTrue();
            assertThat(sumDetailsFileBytes()).isLessThan(initialBytes / 3);
        }
    }

    @Test
    void checkpointUsesTheReserveOnlyWhileItIsAvailable() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            disk.setCapacityBytes(disk.getUsedBytes() + 30_000);
            replica.storeCheckpointAt(5);
            assertThat(replica.failures).singleElement().isInstanceOf(DiskFullException.class);

            replica.failures.clear();
            replica.store.setReserveAvailable(true);
            replica.storeCheckpointAt(6);

            assertThat(replica.completedIndex).isEqualTo(6);
            replica.assertMatchesHistory();
        }
    }

    @Test
    void checkpointThatDoesNotFitMakesRoomForTheNext() {
        storeGarbage();
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.executeThrough(2040);
            disk.setCapacityBytes(disk.getUsedBytes() + 24_000);
            replica.checkpointer.setDiskSpace(GarbageBudget.withoutUrgency(-1_000_000), /* isShort= */ true);
            long initialBytes = sumDetailsFileBytes();
            replica.storeCheckpointAt(2050);
            assertThat(replica.failures).singleElement().isInstanceOf(DiskFullException.class);
            assertThat(sumDetailsFileBytes()).isLessThan(initialBytes / 3);
            assertStoredCheckpointIsComplete(2000);

            replica.failures.clear();
            replica.storeCheckpointAt(2060);
            assertThat(replica.completedIndex).isEqualTo(2060);
            replica.assertMatchesHistory();
        }
    }

    @Test
    void crashAtAnyOperationOfACompactionLeavesTheCheckpointComplete() {
        storeGarbage();
        MemoryFileSystem.Image initialFiles = disk.copy();
        long initialBytes = disk.getUsedBytes();
        disk.setCapacityBytes(initialBytes + 24_000);
        boolean isCrashed = true;
        for (int operationCount = 0; isCrashed; operationCount += 3) {
            disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            CheckpointStore store = CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run);
            disk.crashAfter(operationCount);
            try {
                Compaction.freeBytes(store, new SlotMachine(), 100_000);
                isCrashed = false;
                assertThat(initialBytes - disk.getUsedBytes()).isBetween(100_000L, 130_000L);
            } catch (SimulatedCrashException e) {
                assertThat(disk.isCrashed()).isTrue();
            }
            disk.losePower();
            assertStoredCheckpointIsComplete(2000);
        }
    }

    /** Leaves a checkpoint at index 2000 whose files have all details that were ever stored. */
    private void storeGarbage() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1);
                Snapshot _ = replica.openSnapshot()) {
            replica.executeThrough(2000);
            storeCheckpointWithoutCollection(replica);
        }
        disk.restart();
    }

    private static void storeCheckpointWithoutCollection(SimulatedReplica replica) {
        replica.startCheckpoint();
        replica.runUntil(() -> !replica.checkpointer.isRunning() && replica.backgroundTasks.isEmpty());
    }

    private void assertStoredCheckpointIsComplete(long expectedIndex) {
        MemoryFileSystem copy = new MemoryFileSystem(2);
        copy.restore(disk.copy(), MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
        try (SimulatedReplica restarted = SimulatedReplica.start(copy, history, 1)) {
            assertThat(restarted.store.getPoint().index()).isEqualTo(expectedIndex);
            restarted.assertMatchesHistory();
        }
    }

    private static long getBoundBytes(SimulatedReplica replica) {
        StoreSettings settings = replica.store.getSettings();
        try (Checkpoint checkpoint = replica.store.acquire()) {
            long liveBytes = PADDING_FACTOR * countLiveBytes(replica);
            long stateBytes = liveBytes + checkpoint.getImageBytes();
            return liveBytes + stateBytes * settings.garbagePercent() / 100 + settings.fileBytes();
        }
    }

    private static long countLiveBytes(SimulatedReplica replica) {
        Map<Long, Integer> lengthsById = new HashMap<>();
        for (int number = 0; number < Partition.COUNT; number++) {
            Partition partition = replica.engine.getState().getPartition(number);
            partition.forEachSegment(segment -> new SlotMachine().listDetails(segment, lengthsById::put));
        }
        return lengthsById.values().stream().mapToLong(Integer::longValue).sum();
    }

    private long sumDetailsFileBytes() {
        long byteCount = 0;
        for (String name : disk.listFiles()) {
            if (name.endsWith(".details")) {
                try (FileHandle file = disk.open(name)) {
                    byteCount += file.getSize();
                }
            }
        }
        return byteCount;
    }
}
