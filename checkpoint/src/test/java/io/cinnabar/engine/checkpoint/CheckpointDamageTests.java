package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Digests;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What loading, scrubbing and opening make of damaged files. */
class CheckpointDamageTests {
    private final MemoryFileSystem disk = new MemoryFileSystem(1);
    private final History history = new History(1);
    private final List<Boolean> scrubReports = new ArrayList<>();

    @BeforeEach
    void storeSeveralCheckpoints() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            for (int count = 1; count <= 4; count++) {
                replica.storeCheckpointAt(100L * count);
            }
        }
    }

    @Test
    void demandedPartitionsLoadFirstAndReadsBeforeCommands() {
        CheckpointSettings settings =
                new CheckpointSettings(1, Duration.ZERO, Duration.ofSeconds(1), 1, 1, Duration.ZERO);
        try (SimulatedReplica replica = new SimulatedReplica(disk, history, settings, 1)) {
            replica.loader.demand(9, false);
            replica.loader.demand(5, false);
            replica.loader.demand(7, true);
            replica.load();
            assertThat(replica.installedPartitions).startsWith(7, 9, 5, 0);
            CheckpointLoader.Progress progress = replica.loader.getProgress();
            assertThat(progress.loadedBytes()).isPositive().isEqualTo(progress.totalBytes());
        }
    }

    @Test
    void flippedBitIsReportedOrInUnusedBytes() {
        MemoryFileSystem.Image intactFiles = disk.copy();
        int reportCount = 0;
        for (int trial = 0; trial < 300; trial++) {
            disk.restore(intactFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            disk.flipRandomBit();
            try (SimulatedReplica replica = SimulatedReplica.start(disk, history, trial)) {
                if (replica.store.getDamage() != null || !replica.failures.isEmpty()) {
                    assertThat(replica.failures).hasSizeLessThan(2).allMatch(DamagedFileException.class::isInstance);
                    reportCount++;
                    continue;
                }
                try {
                    replica.assertMatchesHistory();
                } catch (CompletionException e) {
                    assertThat(replica.failures)
                            .singleElement()
                            .isSameAs(e.getCause())
                            .isInstanceOf(DamagedFileException.class);
                    reportCount++;
                }
            }
        }
        assertThat(reportCount).isGreaterThan(50);
    }

    @Test
    void readErrorIsDamageOnlyIfItRecurs() {
        for (boolean isRepeated : new boolean[] {false, true}) {
            try (SimulatedReplica replica = new SimulatedReplica(disk, history, CheckpointSettings.TINY, 1)) {
                disk.failReadAfter(3, isRepeated);
                assertThat(replica.load().failures).hasSize(isRepeated ? 1 : 0);
            }
        }
    }

    @Test
    void scrubReadsEveryByteAtTheConfiguredRate() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1);
                Checkpoint checkpoint = replica.store.acquire()) {
            long startNanos = replica.nowNanos;
            long verifiedBytes = runScrubPass(replica).getVerifiedBytes();
            long runBytes = checkpoint.getDetailsRuns().stream()
                    .mapToLong(run -> run.getExtent().length())
                    .sum();
            assertThat(verifiedBytes).isEqualTo(replica.loader.getProgress().totalBytes() + runBytes);
            double seconds = (replica.nowNanos - startNanos) / 1e9
                    - CheckpointSettings.TINY.scrubInterval().toSeconds();
            assertThat(verifiedBytes / seconds).isLessThan(1.1 * CheckpointSettings.TINY.scrubBytesPerSecond());
            assertThat(scrubReports).isEmpty();
        }
    }

    @Test
    void nextCheckpointReplacesDamagedLinesFromMemory() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            try (Checkpoint checkpoint = replica.store.acquire()) {
                flipFirstBit(checkpoint.getImage(3).chunks().getFirst().extent());
            }
            runScrubPass(replica);
            assertThat(scrubReports).containsExactly(false);
            replica.storeCheckpointAt(401);
        }
        try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
            restarted.assertMatchesHistory();
        }
    }

    @Test
    void scrubFindsAChainWithValidChecksumsAndWrongContent() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            restoreCheckpoint(replica, /* hashError= */ 1, /* keepsDetails= */ true);
            runScrubPass(replica);
            assertThat(scrubReports).hasSize(History.KEY_COUNT).containsOnly(false);
        }
    }

    @Test
    void nextCheckpointReplacesChainsWithValidChecksumsAndWrongContent() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            restoreCheckpoint(replica, /* hashError= */ 1, /* keepsDetails= */ true);
            runScrubPass(replica);
            scrubReports.clear();

            replica.storeCheckpointAt(401);

            runScrubPass(replica);
            assertThat(scrubReports).isEmpty();
        }
        try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
            restarted.assertMatchesHistory();
        }
    }

    @Test
    void wrongDigestInTheManifestIsReportedByLoading() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1);
                Checkpoint base = replica.store.acquire();
                CheckpointWriter writer = replica.store.createWriter(base, base.getPoint(), FormatVersion.CURRENT)) {
            for (int number = 0; number < Partition.COUNT; number++) {
                writer.begin(number, /* isDelta= */ true);
                writer.finish(
                        number,
                        base.getImage(number).length(),
                        base.getImage(number).hash());
            }
            writer.setDetails(base.getDetailsRuns());
            assertThat(writer.commit(base.getDigest() + 1)).isTrue();
        }
        try (SimulatedReplica restarted = SimulatedReplica.start(disk, history, 1)) {
            assertThat(restarted.failures).singleElement().asString().contains("digest");
        }
    }

    @Test
    void scrubFindsThatReferencedDetailsAreAbsent() {
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            restoreCheckpoint(replica, /* hashError= */ 0, /* keepsDetails= */ false);
            runScrubPass(replica);
            assertThat(scrubReports).containsOnly(true);
        }
    }

    @Test
    void damagedDetailsLeaveTheRestReusableAlsoAfterARestart() {
        long damagedId;
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1);
                Checkpoint checkpoint = replica.store.acquire()) {
            DetailsRun run = checkpoint.getDetailsRuns().getLast();
            damagedId = run.getFirstId();
            flipFirstBit(run.getExtent());
            runScrubPass(replica);
            assertThat(scrubReports).containsExactly(true);
            assertReusableWithout(replica.store, damagedId);
            replica.store.markSuspect();
        }
        try (CheckpointStore store = CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run)) {
            assertThat(store.getDamage()).hasMessageContaining(".details");
            assertThat(store.getPoint()).isEqualTo(LogPoint.ORIGIN);
            assertReusableWithout(store, damagedId);
        }
    }

    @Test
    void missingFileOpensAsDamagedAndTheOthersStayUntilReplaced() {
        disk.delete(disk.listFiles().stream()
                .filter(name -> name.endsWith(".lines"))
                .findFirst()
                .orElseThrow());
        List<String> names = disk.listFiles();
        try (SimulatedReplica replica = SimulatedReplica.start(disk, history, 1)) {
            assertThat(replica.store.getDamage()).hasMessageContaining("missing");
            assertThat(disk.listFiles()).isEqualTo(names);
            replica.storeCheckpointAt(50);
            assertThat(replica.store.getDamage()).isNull();
            assertThat(disk.listFiles()).filteredOn(names::contains).containsExactly(CheckpointStore.MANIFEST_NAME);
        }
    }

    @Test
    void unknownVersionIsRefusedWithoutDeletingFiles() {
        byte[] manifest = disk.readFile(CheckpointStore.MANIFEST_NAME);
        Bytes.putInt(manifest, 8, 5);
        Bytes.putInt(manifest, 12, ~5);
        disk.replaceFile(CheckpointStore.MANIFEST_NAME, manifest);
        List<String> names = disk.listFiles();
        assertThatThrownBy(() -> CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("actual version=5");
        assertThat(disk.listFiles()).isEqualTo(names);
    }

    @Test
    void fuzzedManifestWithAValidChecksumFailsOnlyAsDamage() {
        MemoryFileSystem.Image intactFiles = disk.copy();
        SplittableRandom random = new SplittableRandom(1);
        int reportCount = 0;
        for (int trial = 0; trial < 400; trial++) {
            disk.restore(intactFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            byte[] manifest = disk.readFile(CheckpointStore.MANIFEST_NAME);
            int checksumOffset = manifest.length - Integer.BYTES;
            int offset;
            do {
                offset = random.nextInt(16, checksumOffset);
            } while (manifest[offset] == 0 || manifest[offset] == -1);
            manifest[offset + random.nextInt(Math.min(4, checksumOffset - offset))] ^= (byte) (1 << random.nextInt(8));
            Bytes.putInt(manifest, checksumOffset, Extent.computeChecksum(manifest, 0, checksumOffset));
            disk.replaceFile(CheckpointStore.MANIFEST_NAME, manifest);
            try (SimulatedReplica replica = SimulatedReplica.start(disk, history, trial)) {
                if (replica.store.getDamage() == null && replica.failures.isEmpty()) {
                    assertThat(History.describeState(replica.engine)).isEqualTo(history.describeState(400));
                } else {
                    reportCount++;
                }
            } catch (CompletionException e) {
                assertThat(e).cause().isInstanceOf(DamagedFileException.class);
            }
        }
        assertThat(reportCount).isGreaterThan(50);
    }

    @Test
    void manifestWithMutatedBytesOrLengthAndAValidChecksumFailsOnlyAsDamage() {
        MemoryFileSystem.Image intactFiles = disk.copy();
        byte[] original = disk.readFile(CheckpointStore.MANIFEST_NAME);
        // Most rows are those of empty images, so every second change is aimed at the others.
        int[] usedOffsets = IntStream.range(0, original.length - Integer.BYTES)
                .filter(offset -> original[offset] != 0)
                .toArray();
        List<Object> expectedState = history.describeState(400);
        SplittableRandom random = new SplittableRandom(2);
        int reportCount = 0;
        for (int trial = 0; trial < 3000; trial++) {
            byte[] manifest = Arrays.copyOf(
                    original, trial % 50 == 0 ? 8 + random.nextInt(2 * original.length) : original.length);
            for (int change = random.nextInt(3); change >= 0; change--) {
                int offset = random.nextBoolean()
                        ? usedOffsets[random.nextInt(usedOffsets.length)] + random.nextInt(4)
                        : random.nextInt(usedOffsets[usedOffsets.length - 1]);
                manifest[offset % manifest.length] = (byte) random.nextInt(256);
            }
            int checksumOffset = manifest.length - Integer.BYTES;
            Bytes.putInt(manifest, checksumOffset, Extent.computeChecksum(manifest, 0, checksumOffset));
            disk.restore(intactFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            disk.replaceFile(CheckpointStore.MANIFEST_NAME, manifest);
            try (SimulatedReplica replica = SimulatedReplica.start(disk, history, trial)) {
                if (replica.store.getDamage() == null && replica.failures.isEmpty()) {
                    replica.runScrubPass((_, _) -> {});
                    assertThat(History.describeState(replica.engine))
                            .as("trial=%d", trial)
                            .isEqualTo(expectedState);
                } else {
                    assertThat(replica.failures).allMatch(DamagedFileException.class::isInstance);
                    reportCount++;
                }
            } catch (CompletionException e) {
                assertThat(e).as("trial=%d", trial).cause().isInstanceOf(DamagedFileException.class);
            }
        }
        assertThat(reportCount).isGreaterThan(1000);
    }

    private static void assertReusableWithout(CheckpointStore store, long damagedId) {
        try (Checkpoint base = store.acquireReusable()) {
            assertThat(base.getImage(0).index()).isEqualTo(400);
            assertThat(base.getCompletePosition()).isBetween(1L, damagedId - 1);
            assertThat(base.getDetailsRuns()).isNotEmpty().allMatch(run -> run.getLastId() < damagedId);
        }
    }

    /** Stores the checkpoint again, with a fault that no checksum shows. */
    private static void restoreCheckpoint(SimulatedReplica replica, long hashError, boolean keepsDetails) {
        try (Checkpoint base = replica.store.acquire();
                CheckpointWriter writer = replica.store.createWriter(base, base.getPoint(), FormatVersion.CURRENT)) {
            long digest = 0;
            for (int number = 0; number < Partition.COUNT; number++) {
                writer.begin(number, /* isDelta= */ true);
                writer.finish(
                        number,
                        base.getImage(number).length(),
                        base.getImage(number).hash() + hashError);
                digest = Digests.addImage(
                        digest,
                        number,
                        base.getImage(number).length(),
                        base.getImage(number).hash() + hashError);
            }
            writer.setDetails(keepsDetails ? base.getDetailsRuns() : List.of());
            assertThat(writer.commit(digest)).isTrue();
        }
    }

    private void flipFirstBit(Extent extent) {
        disk.flipBit(extent.file().getName(), (long) extent.offset() * Byte.SIZE);
    }

    private Scrubber runScrubPass(SimulatedReplica replica) {
        return replica.runScrubPass((_, areDetailsLost) -> scrubReports.add(areDetailsLost));
    }
}
