package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointLoaderTests {
    private static final int STORED_INDEX = 200;
    private static final History HISTORY = new History(260, 2);

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);

    @BeforeEach
    void storeSeveralCheckpoints() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1)) {
            for (int index = 50; index <= STORED_INDEX; index += 50) {
                replica.dispatchThrough(HISTORY, index);
                replica.storeCheckpoint();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void demandedHeadIsInstalledByTheNextTask(boolean isRead) {
        int segmentCount;
        int segmentIndex = 0;
        do {
            try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1)) {
                long[] keys = replica.loader.getKeys();
                segmentCount = keys.length;
                replica.loader.demand(keys[segmentIndex], isRead);
                replica.backgroundTasks.removeFirst().run();
                assertThat(replica.installer.isInstalled(keys[segmentIndex])).isTrue();
                assertThat(replica.installer.getPendingCount()).isPositive();
            }
        } while (++segmentIndex < segmentCount);
    }

    @Test
    void commandsRunWhileDetailsAreHeldBack() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1)) {
            replica.loader.setDetailsBytesPerSecond(0);
            replica.dispatchThrough(HISTORY, 260);
            replica.runUntil(() -> replica.engine.getAppliedPoint().index() == 260);
            replica.runTicks(50);
            CheckpointLoader.Progress progress = replica.loader.getProgress();
            assertThat(progress.loadedHeadBytes()).isPositive().isEqualTo(progress.totalHeadBytes());
            assertThat(progress.loadedDetailsBytes()).isZero();
            assertThat(replica.engine.getMemoryUsage().nonResidentBytes()).isPositive();

            long startNanos = replica.nowNanos;
            replica.loader.setDetailsBytesPerSecond(progress.totalDetailsBytes());
            assertThat(replica.computeDigest()).isEqualTo(HISTORY.getDigest(260));
            assertThat((replica.nowNanos - startNanos) / 1e9).isBetween(0.7, 1.3);
        }
    }

    @Test
    void filesOfTheLoadedCheckpointStayUntilLoadingIsComplete() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1)) {
            try (Checkpoint base = replica.store.acquire()) {
                assertThat(replica.store.createWriter(base).commit(base.getPoint(), 0))
                        .isTrue(); // Keeps no segment.
            }
            assertThat(replica.computeDigest()).isEqualTo(HISTORY.getDigest(STORED_INDEX));
            replica.runTicks(5);
            assertThat(fileSystem.listFiles()).noneMatch(CheckpointStore::isDataFile);
        }
    }

    @Test
    void onlyTheGivenHeadsAreInstalledAndAllDetailsFollow() {
        try (SimulatedReplica replica = new SimulatedReplica(fileSystem, CheckpointSettings.TINY, 1);
                Checkpoint checkpoint = replica.store.acquire()) {
            long[] keys = replica.loader.getKeys();
            replica.loader.attach(replica.installer, keys);
            replica.loader.loadHeads(Arrays.copyOfRange(keys, 10, 20));
            replica.runTicks(50);
            for (int segmentIndex = 20; segmentIndex < keys.length; segmentIndex++) {
                replica.loader.loadHeads(new long[] {keys[segmentIndex]});
            }
            assertThat(replica.backgroundTasks).hasSize(CheckpointSettings.TINY.headTaskCount());
            replica.loader.demand(keys[0], true);
            replica.runTicks(50);
            assertThat(replica.installer.getPendingCount()).isEqualTo(10);

            for (int segmentIndex = 0; segmentIndex < 10; segmentIndex++) {
                byte[] head = new CheckpointReader(checkpoint).readHead(segmentIndex);
                replica.installer.install(keys[segmentIndex], head, 0, head.length);
            }
            assertThat(replica.computeDigest()).isEqualTo(HISTORY.getDigest(STORED_INDEX));
        }
    }

    @Test
    void flippedBitIsReportedOnceAndFoundAtTheNextStart() {
        MemoryFileSystem.Image image = fileSystem.copy();
        int damageCount = 0;
        for (int round = 0; round < 60; round++) {
            fileSystem.restore(image, RestoreMode.REPLACE_DIRECTORY);
            String name = fileSystem.flipRandomBit();
            try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, round)) {
                replica.runUntil(() -> replica.loader.isComplete() || !replica.failures.isEmpty());
                if (replica.store.getDamage() == null && replica.failures.isEmpty()) {
                    assertThat(replica.computeDigest()).isEqualTo(HISTORY.getDigest(STORED_INDEX));
                    continue;
                }
                replica.runTicks(10);
                assertThat(replica.failures).hasSize(replica.store.getDamage() == null ? 1 : 0);
            }
            damageCount++;
            fileSystem.losePower();
            try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, round)) {
                assertThat(replica.store.getDamage()).hasMessageContaining(name);
            }
        }
        assertThat(damageCount).isGreaterThan(20);
    }

    @Test
    void unstoredPrefixIsRefusedButAnIntactStoreStillOpens() {
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1);
                Checkpoint checkpoint = replica.store.acquire()) {
            byte[] head = new CheckpointReader(checkpoint).readHead(0);
            List<DetailsDescriptor> descriptors = SegmentHead.parseDescriptors(head, 0, head.length);
            DetailsDescriptor stored = descriptors.getFirst();
            DetailsDescriptor other =
                    new DetailsDescriptor(stored.part(), stored.generation() + 1, stored.length(), stored.hash());
            assertThatThrownBy(() -> replica.loader.loadPrefix(checkpoint.getKey(0), other, (a, b, c, d) -> {}))
                    .isInstanceOf(DamagedFileException.class);
        }
        try (SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1)) {
            assertThat(replica.computeDigest()).isEqualTo(HISTORY.getDigest(STORED_INDEX));
        }
    }
}
