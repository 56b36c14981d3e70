package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.SimulatedCrashException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CheckpointerTests {
    private static final int ENTRY_COUNT = 120;
    private static final History HISTORY = new History(ENTRY_COUNT, 1);

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);

    static LongStream listSeeds() {
        return LongStream.range(0, 25);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void checkpointsUnderLoadAndPowerLossEqualTheSequentialState(long seed) {
        History history = new History(ENTRY_COUNT, seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (long storedIndex = 0; storedIndex < ENTRY_COUNT; ) {
            try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, random.nextLong())) {
                assertStoredStateIsSequential(replica, history, storedIndex);
                // Without background loading, commands and checkpoints fetch the details that they need.
                replica.loader.setDetailsBytesPerSecond(random.nextBoolean() ? 0 : CheckpointLoader.UNLIMITED);
                fileSystem.crashAfter(random.nextInt(250));
                runUntilCrash(replica, history, random);
                assertThat(replica.failures).isEmpty();
                replica.digestsByIndex.forEach(
                        (index, digest) -> assertThat(digest).isEqualTo(history.getDigest(index)));
                storedIndex = replica.store.getPoint().index();
            }
            fileSystem.losePower();
        }
    }

    @Test
    void unchangedStateWritesOnlyTheManifest() {
        try (SimulatedReplica replica = startWithCheckpoint(CheckpointSettings.TINY)) {
            List<String> expectedFiles = fileSystem.listFiles();
            replica.digestsByIndex.clear();
            replica.storeCheckpoint();
            assertThat(replica.digestsByIndex).containsEntry(40L, HISTORY.getDigest(40));
            assertThat(fileSystem.listFiles()).isEqualTo(expectedFiles);
        }
    }

    @Test
    void fullDiskIsReportedAndTheNextCheckpointSucceeds() {
        try (SimulatedReplica replica = startWithCheckpoint(CheckpointSettings.TINY)) {
            List<String> expectedFiles = fileSystem.listFiles();
            fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + 20_000);
            replica.dispatchThrough(HISTORY, 80);
            replica.storeCheckpoint();
            assertThat(replica.failures).singleElement().asString().contains("No space");
            assertThat(replica.store.getPoint().index()).isEqualTo(40);
            assertThat(fileSystem.listFiles()).isEqualTo(expectedFiles);

            fileSystem.setCapacityBytes(Long.MAX_VALUE);
            replica.storeCheckpoint();
            assertThat(replica.digestsByIndex).containsEntry(80L, HISTORY.getDigest(80));
        }
    }

    @Test
    void cancelAtAnyStepReportsNothingAndLeavesNoFiles() {
        startWithCheckpoint(CheckpointSettings.TINY).close();
        MemoryFileSystem.Image image = fileSystem.copy();
        for (int stepCount = 0; stepCount < 1200; stepCount += 1 + stepCount / 8) {
            fileSystem.restore(image, RestoreMode.REPLACE_DIRECTORY);
            try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, stepCount)) {
                replica.dispatchThrough(HISTORY, 80);
                Snapshot snapshot = replica.engine.openSnapshot();
                replica.checkpointer.start(snapshot);
                for (int i = 0; i < stepCount; i++) {
                    replica.runStep();
                }
                replica.checkpointer.cancel();
                replica.runTicks(20);
                assertThat(snapshot.isClosed()).isTrue();
                assertThat(replica.digestsByIndex).isEmpty();
                assertThat(replica.failures).isEmpty();
                assertThat(fileSystem.listFiles())
                        .containsExactlyElementsOf(image.files().keySet());
            }
        }
    }

    @Test
    void closingTheEngineEndsTheCheckpoint() {
        try (SimulatedReplica replica = startWithCheckpoint(CheckpointSettings.TINY)) {
            replica.dispatchThrough(HISTORY, 80);
            replica.startCheckpoint();
            replica.runTicks(10);
            replica.engine.close();
            replica.finishCheckpoint();
            assertThat(replica.failures).isEmpty();
            assertThat(replica.store.getPoint().index()).isEqualTo(40);
        }
    }

    @Test
    void writingFollowsTheStartDelayAndTheRate() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, createSettings(100_000, 2, 1000, 100), 1)) {
            replica.dispatchThrough(HISTORY, 40);
            replica.startCheckpoint();
            long startNanos = replica.nowNanos;
            replica.runTicks(1900);
            assertThat(fileSystem.listFiles()).isEmpty();
            replica.finishCheckpoint();
            double expectedSeconds = replica.engine.getMemoryUsage().getStateBytes() / 100_000.0;
            assertThat((replica.nowNanos - startNanos) / 1e9 - 2)
                    .isBetween(0.9 * expectedSeconds, 1.3 * expectedSeconds);
        }
    }

    @Test
    void yieldingSuspendsWritingForHalfOfMaxDuration() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, createSettings(1 << 20, 0, 4, 100), 1)) {
            replica.dispatchThrough(HISTORY, 40);
            replica.checkpointer.setYielding(true);
            replica.startCheckpoint();
            replica.runTicks(1900);
            assertThat(fileSystem.listFiles()).isEmpty();
            replica.finishCheckpoint();
            assertThat(replica.digestsByIndex).containsEntry(40L, HISTORY.getDigest(40));
        }
    }

    @Test
    void yieldingAbandonsARunningCheckpointButNotTwoInARow() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, createSettings(1 << 20, 0, 4, 100), 1)) {
            replica.dispatchThrough(HISTORY, 40);
            replica.startCheckpoint();
            replica.checkpointer.setYielding(true);
            assertThat(replica.checkpointer.isRunning()).isFalse();

            replica.checkpointer.setYielding(false);
            replica.dispatchThrough(HISTORY, 50);
            replica.startCheckpoint();
            replica.checkpointer.setYielding(true);
            replica.finishCheckpoint();
            assertThat(replica.digestsByIndex).containsOnlyKeys(50L);
        }
    }

    @Test
    void maxDurationOverridesTheRate() {
        try (SimulatedReplica replica = startWithCheckpoint(createSettings(1, 0, 3, 100))) {
            assertThat(replica.nowNanos / 1e9).isBetween(2.0, 3.5);
        }
    }

    @Test
    void retainedCopiesOverrideTheStartDelayAndTheRate() {
        startWithCheckpoint(CheckpointSettings.TINY).close();
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, createSettings(1, 1000, 1000, 1), 1)) {
            long limitBytes = fileSystem.getUsedBytes() / 100;
            Snapshot snapshot = replica.engine.openSnapshot();
            replica.checkpointer.start(snapshot);
            replica.dispatchThrough(HISTORY, ENTRY_COUNT);
            replica.runTicks(100);
            assertThat(snapshot.getRetainedBytes()).isBetween(1L, limitBytes);

            replica.checkpointer.expedite();
            replica.runTicks(100);
            assertThat(replica.digestsByIndex).containsEntry(40L, HISTORY.getDigest(40));
        }
    }

    @Test
    void retainedCopiesDoNotOverrideThePacingDuringTheCopyBurst() {
        startWithCheckpoint(CheckpointSettings.TINY).close();
        CheckpointSettings settings = createSettings(1, 1000, 1000, 1, Duration.ofSeconds(5));
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, settings, 1)) {
            long limitBytes = fileSystem.getUsedBytes() / 100;
            Snapshot snapshot = replica.engine.openSnapshot();
            replica.checkpointer.start(snapshot);
            replica.dispatchThrough(HISTORY, ENTRY_COUNT);
            replica.runTicks(100);
            assertThat(snapshot.getRetainedBytes()).isGreaterThan(limitBytes);

            replica.runTicks(5_000);
            assertThat(snapshot.getRetainedBytes()).isLessThanOrEqualTo(limitBytes);
        }
    }

    private SimulatedReplica startWithCheckpoint(CheckpointSettings settings) {
        SimulatedReplica replica = SimulatedReplica.start(fileSystem, settings, 1);
        replica.dispatchThrough(HISTORY, 40);
        replica.storeCheckpoint();
        return replica;
    }

    private static void runUntilCrash(SimulatedReplica replica, History history, SplittableRandom random) {
        try {
            while (replica.store.getPoint().index() < ENTRY_COUNT) {
                long index = replica.engine.getDispatchedPoint().index();
                replica.dispatchThrough(history, Math.min(ENTRY_COUNT, index + 1 + random.nextInt(4)));
                replica.runTicks(1 + random.nextInt(10));
                if (!replica.checkpointer.isRunning()) {
                    replica.startCheckpoint();
                }
            }
        } catch (SimulatedCrashException e) {
            assertThat(e).hasMessageContaining("simulated crash");
        }
    }

    private void assertStoredStateIsSequential(SimulatedReplica replica, History history, long minIndex) {
        MemoryFileSystem copy = new MemoryFileSystem(1);
        copy.restore(fileSystem.copy(), RestoreMode.REPLACE_DIRECTORY);
        try (SimulatedReplica reloaded = SimulatedReplica.start(copy, 1);
                Checkpoint checkpoint = replica.store.acquire()) {
            long index = checkpoint.getPoint().index();
            assertThat(index).isGreaterThanOrEqualTo(minIndex);
            assertThat(checkpoint.getDigest()).isEqualTo(history.getDigest(index));
            assertThat(reloaded.computeDigest()).isEqualTo(history.getDigest(index));
        }
    }

    private static CheckpointSettings createSettings(
            long bytesPerSecond, int startDelaySeconds, int maxDurationSeconds, int maxRetainedPercent) {
        return createSettings(bytesPerSecond, startDelaySeconds, maxDurationSeconds, maxRetainedPercent, Duration.ZERO);
    }

    private static CheckpointSettings createSettings(
            long bytesPerSecond,
            int startDelaySeconds,
            int maxDurationSeconds,
            int maxRetainedPercent,
            Duration copyBurstDuration) {
        return new CheckpointSettings(
                2048,
                bytesPerSecond,
                Duration.ofSeconds(startDelaySeconds),
                Duration.ofSeconds(maxDurationSeconds),
                maxRetainedPercent,
                copyBurstDuration,
                2,
                2,
                2,
                1,
                Duration.ZERO);
    }
}
