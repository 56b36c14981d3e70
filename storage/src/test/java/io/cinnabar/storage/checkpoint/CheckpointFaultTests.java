package io.cinnabar.storage.checkpoint;

import static io.cinnabar.storage.checkpoint.CheckpointStore.MANIFEST_NAME;
import static io.cinnabar.storage.checkpoint.CheckpointStoreTests.openStore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.ModelState.Workload;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckpointFaultTests {
    private final SplittableRandom random = new SplittableRandom(2);
    private final MemoryFileSystem fileSystem = new MemoryFileSystem(2);
    private ModelState stored = ModelState.EMPTY;
    private ModelState next;
    private MemoryFileSystem.Image image;

    enum Fault {
        KILL,
        POWER_LOSS,
        /** A kill, a restart that removes unused files, and then a power loss. */
        KILL_THEN_POWER_LOSS,
        IO_ERROR
    }

    @BeforeEach
    void storeSeveralCheckpoints() {
        CheckpointStore store = openStore(fileSystem);
        for (int round = 0; round < 5; round++) {
            stored = stored.advance(Workload.SMALL, random);
            stored.store(store);
        }
        next = stored.advance(new Workload(24, 0.9, 0.3, 900), random);
        image = fileSystem.copy();
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEveryOperationOfCheckpointLeavesOldOrNewState(Fault fault) {
        injectAtEveryOperation(fault, next::store);
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEveryOperationOfTransferLeavesOldOrNewState(Fault fault) {
        injectAtEveryOperation(fault, this::transferNext);
    }

    @Test
    void fullDiskKeepsTheLastCheckpointAndRemovesPartialFiles() {
        int failureCount = 0;
        for (long freeBytes = 0; ; freeBytes += 4096, failureCount++) {
            CheckpointStore store = restoreStore();
            List<String> expectedFiles = fileSystem.listFiles();
            fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + freeBytes);
            Throwable failure = catchThrowable(() -> next.store(store));
            if (failure == null) {
                long writtenBytes = fileSystem.copy().files().entrySet().stream()
                        .filter(file -> file.getKey().endsWith(".data") && !expectedFiles.contains(file.getKey()))
                        .mapToLong(file -> file.getValue().content().length)
                        .sum();
                assertThat(freeBytes - writtenBytes)
                        .as("room for the log")
                        .isGreaterThanOrEqualTo(2L * StoreSettings.TINY.fileBytes());
                break;
            }
            assertThat(failure).isInstanceOf(StorageException.class).hasMessageContaining("No space");
            assertThat(fileSystem.listFiles()).isEqualTo(expectedFiles);
            stored.assertStoredIn(store);
            fileSystem.setCapacityBytes(Long.MAX_VALUE);
            next.store(store);
            next.assertStoredIn(store);
        }
        assertThat(failureCount).isGreaterThan(5);
    }

    @Test
    void flippedBitIsReportedOrInUnusedBytes() {
        int detectedCount = 0;
        for (int round = 0; round < 500; round++) {
            fileSystem.restore(image, RestoreMode.REPLACE_DIRECTORY);
            String path = fileSystem.getPath(fileSystem.flipRandomBit());
            CheckpointStore store = openStore(fileSystem);
            Throwable failure =
                    store.getDamage() != null ? store.getDamage() : catchThrowable(() -> stored.assertStoredIn(store));
            if (failure != null || path.endsWith(MANIFEST_NAME)) {
                assertThat(failure).isInstanceOf(DamagedFileException.class).hasMessageContaining(path);
                detectedCount++;
                // The next checkpoint replaces the damaged file even though the state is unchanged.
                stored.store(store);
                stored.assertStoredIn(store);
            }
        }
        assertThat(detectedCount).isGreaterThan(200);
    }

    @Test
    void missingDataFileOpensAsDamagedUntilReplaced() {
        String name = fileSystem.listFiles().getFirst();
        fileSystem.delete(name);
        assertThat(openStore(fileSystem).getDamage()).hasMessageContaining(name);
        CheckpointStore store = openStore(fileSystem);
        assertThat(store.getDamage()).isNotNull();
        assertThat(store.getPoint()).isEqualTo(LogPoint.ORIGIN);
        stored.store(store);
        fileSystem.losePower();
        stored.assertStoredIn(openStore(fileSystem));
    }

    @Test
    void truncatedDataFileIsReported() {
        String name = fileSystem.listFiles().getFirst();
        try (FileHandle file = fileSystem.open(name)) {
            file.truncate(DataFile.HEADER_BYTES);
        }
        assertThatThrownBy(() -> stored.assertStoredIn(openStore(fileSystem)))
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining(name);
    }

    @Test
    void unknownVersionIsRefusedWithoutDeletingFiles() {
        byte[] manifest = fileSystem.readFile(MANIFEST_NAME);
        Bytes.putLong(manifest, Long.BYTES, Table.packInts(~2, 2));
        fileSystem.replaceFile(MANIFEST_NAME, manifest);
        assertThatThrownBy(() -> openStore(fileSystem)).hasMessageContaining("version=2");
        assertThat(fileSystem.listFiles())
                .containsExactlyElementsOf(image.files().keySet());
    }

    @Test
    void fuzzedManifestWithValidChecksumFailsOnlyAsDamage() {
        byte[] original = fileSystem.readFile(MANIFEST_NAME);
        int usedBytes = original.length - Long.BYTES;
        while (original[usedBytes - 1] == 0) {
            usedBytes--;
        }
        for (int round = 0; round < 3000; round++) {
            byte[] manifest = Arrays.copyOf(original, round % 50 == 0 ? 8 + random.nextInt(9000) : original.length);
            for (int change = random.nextInt(3); change >= 0; change--) {
                manifest[random.nextInt(Math.min(usedBytes, manifest.length))] = (byte) random.nextInt(256);
            }
            CRC32C checksum = new CRC32C();
            checksum.update(manifest, 0, manifest.length - Long.BYTES);
            Bytes.putLong(manifest, manifest.length - Long.BYTES, checksum.getValue());
            fileSystem.restore(image, RestoreMode.REPLACE_DIRECTORY);
            fileSystem.replaceFile(MANIFEST_NAME, manifest);
            Throwable failure = catchThrowable(() -> readEverything(openStore(fileSystem)));
            if (failure != null) {
                assertThat(failure).as("round=%d", round).isInstanceOf(DamagedFileException.class);
            }
        }
    }

    private void injectAtEveryOperation(Fault fault, Consumer<CheckpointStore> action) {
        List<Long> recoveredIndexes = new ArrayList<>();
        for (int repetition = 0; repetition < 4; repetition++) {
            for (int successCount = 0; ; successCount++) {
                CheckpointStore store = restoreStore();
                if (fault == Fault.IO_ERROR) {
                    fileSystem.failAfter(successCount);
                } else {
                    fileSystem.crashAfter(successCount);
                }
                Throwable failure = catchThrowable(() -> action.accept(store));
                if (failure != null && fault != Fault.IO_ERROR) {
                    assertThat(failure).isInstanceOf(SimulatedCrashException.class);
                }
                boolean isCommitReported = store.getPoint().equals(next.getPoint());
                CheckpointStore reopenedStore = reopenAfter(fault);
                boolean isNew = isCommitReported || reopenedStore.getPoint().equals(next.getPoint());
                (isNew ? next : stored).assertStoredIn(reopenedStore);
                recoveredIndexes.add(reopenedStore.getPoint().index());
                assertNoUnusedFiles(reopenedStore);
                transferNext(reopenedStore);
                next.assertStoredIn(reopenedStore);
                if (failure == null) {
                    break;
                }
            }
        }
        assertThat(recoveredIndexes).contains(stored.index(), next.index()).hasSizeGreaterThan(60);
    }

    private CheckpointStore reopenAfter(Fault fault) {
        fileSystem.restart();
        if (fault == Fault.KILL_THEN_POWER_LOSS) {
            openStore(fileSystem);
        }
        if (fault != Fault.KILL) {
            fileSystem.losePower();
        }
        return openStore(fileSystem);
    }

    private void assertNoUnusedFiles(CheckpointStore store) {
        List<String> usedNames = new ArrayList<>(List.of(MANIFEST_NAME, CheckpointStore.PROGRESS_NAME));
        try (Checkpoint checkpoint = store.acquire();
                Checkpoint reusable = store.acquireReusable()) {
            checkpoint.getFiles().forEach(file -> usedNames.add(DataFile.formatName(file.getId())));
            reusable.getFiles().forEach(file -> usedNames.add(DataFile.formatName(file.getId())));
        }
        assertThat(fileSystem.listFiles()).isSubsetOf(usedNames);
    }

    private void transferNext(CheckpointStore store) {
        try (Checkpoint base = store.acquireReusable()) {
            CheckpointWriter writer = store.createWriter(base);
            int segmentCount = 0;
            for (long key : next.segments().keySet()) {
                next.transferSegment(writer, base, key);
                if (++segmentCount % 10 == 0) {
                    writer.saveProgress();
                }
            }
            writer.commit(next.getPoint(), ~next.index());
        }
    }

    private CheckpointStore restoreStore() {
        fileSystem.restore(image, RestoreMode.REPLACE_DIRECTORY);
        return openStore(fileSystem);
    }

    private static void readEverything(CheckpointStore store) {
        try (Checkpoint checkpoint = store.acquire()) {
            CheckpointReader reader = new CheckpointReader(checkpoint);
            for (int segmentIndex = 0; segmentIndex < checkpoint.getSegmentCount(); segmentIndex++) {
                reader.readHead(segmentIndex);
                for (DetailsVersion version : checkpoint.listDetails(segmentIndex)) {
                    reader.readDetails(segmentIndex, version.part(), 0, version.length());
                }
            }
        }
    }
}
