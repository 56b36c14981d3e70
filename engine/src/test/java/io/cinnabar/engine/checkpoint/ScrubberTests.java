package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.file.MemoryFileSystem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScrubberTests {
    private static final History HISTORY = new History(200, 3);

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);
    private final SimulatedReplica replica = SimulatedReplica.start(fileSystem, 1);
    private final Scrubber scrubber = new Scrubber(
            replica.store,
            CheckpointSettings.TINY,
            replica.coreTasks::add,
            replica.backgroundTasks::add,
            replica.failures::add);

    private enum Corruption {
        HEAD,
        DETAILS,
        DIGEST
    }

    @BeforeEach
    void storeCheckpoint() {
        replica.dispatchThrough(HISTORY, 30);
        replica.storeCheckpoint();
        replica.tickListeners.add(scrubber::tick);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void passReadsEveryByteAtTheConfiguredRate() {
        long startNanos = replica.nowNanos;
        runPass();
        try (Checkpoint checkpoint = replica.store.acquire()) {
            assertThat(scrubber.getVerifiedBytes()).isEqualTo(checkpoint.getStateBytes());
        }
        double minSeconds = 0.9 * (double) scrubber.getVerifiedBytes() / CheckpointSettings.TINY.scrubBytesPerSecond();
        assertThat((replica.nowNanos - startNanos) / 1e9).isGreaterThan(1 + minSeconds);
        assertThat(replica.failures).isEmpty();
    }

    @Test
    void passContinuesAcrossCheckpoints() {
        replica.runUntil(() -> scrubber.getVerifiedBytes() > 0);
        for (int index = 35; index <= 200; index += 5) {
            replica.dispatchThrough(HISTORY, index);
            replica.storeCheckpoint();
        }
        assertThat(scrubber.getCompletedPassCount()).isPositive();
        assertThat(replica.failures).isEmpty();
    }

    @Test
    void flippedBitIsReportedAndTheNextCheckpointRepairsIt() {
        for (String name : fileSystem.listFiles().subList(0, 4)) {
            if (fileSystem.exists(name)) {
                fileSystem.flipBit(name, 200 * Byte.SIZE);
                assertFoundAndRepaired(name);
            }
        }
    }

    @Test
    void wrongBytesWithValidChecksumsAreReportedAndRepaired() {
        int segmentCount;
        try (Checkpoint checkpoint = replica.store.acquire()) {
            segmentCount = checkpoint.getSegmentCount();
        }
        for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
            storeCorrupted(segmentIndex, Corruption.DETAILS);
            assertFoundAndRepaired("segment key");
        }
        storeCorrupted(0, Corruption.HEAD);
        assertFoundAndRepaired("does not match its hash");
        storeCorrupted(0, Corruption.DIGEST);
        assertFoundAndRepaired("digest");
    }

    private void assertFoundAndRepaired(String expectedMessage) {
        runPass();
        assertThat(replica.failures).isNotEmpty().allSatisfy(e -> assertThat(e).hasMessageContaining(expectedMessage));
        replica.failures.clear();
        replica.storeCheckpoint();
        runPass();
        assertThat(replica.failures).isEmpty();
    }

    private void runPass() {
        long passCount = scrubber.getCompletedPassCount();
        replica.runUntil(() -> scrubber.getCompletedPassCount() > passCount);
    }

    private void storeCorrupted(int corruptedIndex, Corruption corruption) {
        try (Checkpoint base = replica.store.acquire()) {
            CheckpointWriter writer = replica.store.createWriter(base);
            for (int segmentIndex = 0; segmentIndex < base.getSegmentCount(); segmentIndex++) {
                writer.keepSegment(base.getKey(segmentIndex));
            }
            CheckpointReader reader = new CheckpointReader(base);
            long key = base.getKey(corruptedIndex);
            if (corruption == Corruption.HEAD) {
                byte[] head = reader.readHead(corruptedIndex);
                head[head.length - 1]++;
                writer.putHead(
                        key, base.getHeadHash(corruptedIndex), base.listDetails(corruptedIndex), head, 0, head.length);
            } else if (corruption == Corruption.DETAILS) {
                DetailsVersion version = base.listDetails(corruptedIndex).getLast();
                byte[] details = reader.readDetails(corruptedIndex, version.part(), 0, version.length());
                details[details.length - 1]++;
                writer.putDetails(key, version.part(), 0, details, 0, details.length);
            }
            writer.commit(base.getPoint(), base.getDigest() + (corruption == Corruption.DIGEST ? 1 : 0));
        }
    }
}
