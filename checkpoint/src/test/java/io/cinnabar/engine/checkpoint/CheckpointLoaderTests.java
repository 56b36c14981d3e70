package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CheckpointLoaderTests {
    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final History history = new History(2);

    @BeforeEach
    void storeSeveralCheckpoints() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            for (int index = 50; index <= 200; index += 50) {
                replica.storeCheckpointAt(index);
            }
        }
    }

    @Test
    void filesOfAReplacedCheckpointStayUntilLoadingIsComplete() {
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, CheckpointSettings.TINY, 1)) {
            try (Checkpoint stored = replica.store.acquire()) {
                assertThat(replica.store.discard(stored)).isTrue();
            }
            replica.runTicks(20);
            replica.load().assertMatchesHistory();
            replica.runTicks(20);
            assertThat(disk.listFiles()).noneMatch(name -> name.endsWith(".lines"));
        }
    }

    @Test
    void flippedBitInLinesIsReportedOnceByEachStart() {
        List<Extent> extents = new ArrayList<>();
        try (CheckpointStore store = CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run);
                Checkpoint checkpoint = store.acquire()) {
            for (int number = 0; number < History.KEY_COUNT; number++) {
                checkpoint.getImage(number).chunks().forEach(chunk -> extents.add(chunk.extent()));
            }
        }
        assertThat(extents).hasSizeGreaterThan(History.KEY_COUNT);
        MemoryFileSystem.Image intactFiles = disk.copy();
        SplittableRandom random = new SplittableRandom(1);
        for (Extent extent : extents) {
            disk.restore(intactFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            String name = extent.file().getName();
            disk.flipBit(name, (long) extent.offset() * Byte.SIZE + random.nextInt(extent.length() * Byte.SIZE));
            for (int startCount = 0; startCount < 2; startCount++) {
                try (SimulatedReplica replica = SimulatedReplica.start(disk, history, startCount)) {
                    replica.runTicks(10);
                    assertThat(replica.failures)
                            .singleElement()
                            .isInstanceOf(DamagedFileException.class)
                            .asString()
                            .contains(name);
                }
                disk.losePower();
            }
        }
    }

    @Test
    void flippedBitInDetailsThatAReadFindsIsReportedByTheNextStart() {
        String name;
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            replica.storeCheckpointAt(history.add(SlotMachine.encodeCommand(new long[] {0}, 0, new byte[100])));
            try (Checkpoint checkpoint = replica.store.acquire()) {
                Extent extent = checkpoint.getDetailsRuns().getLast().getExtent();
                name = extent.file().getName();
                disk.flipBit(name, (extent.offset() + 50L) * Byte.SIZE);
            }
            assertThatThrownBy(() -> History.describeState(replica.engine))
                    .hasCauseInstanceOf(DamagedFileException.class);
        }
        disk.losePower();
        try (CheckpointStore store = CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run)) {
            assertThat(store.getDamage()).hasMessageContaining(name);
        }
    }
}
