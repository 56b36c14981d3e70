package io.cinnabar.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults at every file operation, and at every free size, of a store with lines and details. */
final class CheckpointFaultTests {
    private static final long STORED_INDEX = 5;
    private static final long NEXT_INDEX = STORED_INDEX + 1;
    private static final int USED_PARTITION_COUNT = 8;
    private static final int RUNS_PER_INDEX = 2;
    private static final int LIVE_RUN_COUNT = 3 * RUNS_PER_INDEX;

    private final MemoryFileSystem disk = new MemoryFileSystem(2);
    private final MemoryFileSystem.Image initialFiles;

    enum Fault {
        KILL,
        POWER_LOSS,
        /** A kill, a restart that removes unused files, and then a power loss. */
        KILL_THEN_POWER_LOSS,
        IO_ERROR
    }

    CheckpointFaultTests() {
        CheckpointStore store = openStore();
        for (long index = 1; index <= STORED_INDEX; index++) {
            storeState(store, index, /* isTransfer= */ false);
        }
        initialFiles = disk.copy();
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEveryOperationOfACheckpointLeavesTheOldOrTheNewState(Fault fault) {
        injectAtEveryOperation(fault, /* isTransfer= */ false);
    }

    @ParameterizedTest
    @EnumSource
    void faultAtEveryOperationOfATransferLeavesTheOldOrTheNewState(Fault fault) {
        injectAtEveryOperation(fault, /* isTransfer= */ true);
    }

    @Test
    void fullDiskKeepsTheLastCheckpointAndRemovesPartialFiles() {
        int failureCount = 0;
        for (long freeBytes = 0; ; freeBytes += FileSystem.BLOCK_BYTES, failureCount++) {
            CheckpointStore store = restoreStore();
            List<String> expectedFiles = disk.listFiles();
            disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
            Throwable failure = catchThrowable(() -> storeState(store, NEXT_INDEX, /* isTransfer= */ false));
            if (failure == null) {
                long writtenBytes = disk.copy().files().entrySet().stream()
                        .filter(file -> !expectedFiles.contains(file.getKey()))
                        .mapToLong(file -> file.getValue().content().length)
                        .sum();
                assertThat(freeBytes - writtenBytes)
                        .as("the reserve of the log")
                        .isGreaterThanOrEqualTo(2L * StoreSettings.TINY.fileBytes());
                break;
            }
            assertThat(failure).isInstanceOf(StorageException.class).hasMessageContaining("No space");
            assertThat(disk.listFiles()).isEqualTo(expectedFiles);
            assertState(store, STORED_INDEX);
            disk.setCapacityBytes(Long.MAX_VALUE);
            storeState(store, NEXT_INDEX, /* isTransfer= */ false);
            assertState(store, NEXT_INDEX);
        }
        assertThat(failureCount).isGreaterThan(5);
    }

    @Test
    void manifestThatDoesNotFitCountsAsARefusedWrite() {
        CheckpointStore store = restoreStore();
        try (Checkpoint base = store.acquire();
                CheckpointWriter writer = store.createWriter(base, new LogPoint(NEXT_INDEX, 1, 0, 100), 1)) {
            disk.setCapacityBytes(disk.getUsedBytes());

            assertThat(catchThrowable(() -> writer.saveProgress(writer.getPoint())))
                    .hasMessageContaining("checkpoint.index.tmp");
        }

        assertThat(store.getRefusedWriteCount()).isEqualTo(1);
    }

    @Test
    void flippedBitIsInUnusedBytesOrNamesItsFileAndIsRepaired() {
        int detectedCount = 0;
        for (int trial = 0; trial < 500; trial++) {
            disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
            String name = disk.flipRandomBit();
            CheckpointStore store = openStore();
            Throwable failure = store.getDamage() != null
                    ? store.getDamage()
                    : catchThrowable(() -> assertState(store, STORED_INDEX));
            if (failure != null || name.equals(CheckpointStore.MANIFEST_NAME)) {
                assertThat(failure).isInstanceOf(DamagedFileException.class).hasMessageContaining(disk.getPath(name));
                detectedCount++;
                storeState(store, STORED_INDEX, /* isTransfer= */ true);
                assertState(store, STORED_INDEX);
                assertNoUnusedFiles(store);
            }
        }
        assertThat(detectedCount).isGreaterThan(200);
    }

    private void injectAtEveryOperation(Fault fault, boolean isTransfer) {
        List<Long> recoveredIndexes = new ArrayList<>();
        // Each power loss keeps another subset of the unsynced changes.
        for (int repetition = 0; repetition < 16; repetition++) {
            for (int successCount = 0; ; successCount++) {
                CheckpointStore store = restoreStore();
                long faultOperation = disk.getOperationCount() + successCount;
                if (fault == Fault.IO_ERROR) {
                    disk.failAfter(successCount);
                } else {
                    disk.crashAfter(successCount);
                }
                Throwable failure = catchThrowable(() -> storeState(store, NEXT_INDEX, isTransfer));
                boolean isFaultReached = disk.getOperationCount() > faultOperation;
                if (failure != null) {
                    assertThat(isFaultReached).isTrue();
                    if (fault == Fault.IO_ERROR) {
                        assertThat(failure).isInstanceOfAny(StorageException.class, UncertainCommitException.class);
                    } else {
                        assertThat(failure).isInstanceOf(SimulatedCrashException.class);
                    }
                }
                long reportedIndex = store.getPoint().index();
                CheckpointStore reopened = reopenAfter(fault);
                long recoveredIndex = reopened.getPoint().index();
                assertThat(recoveredIndex).isBetween(reportedIndex, NEXT_INDEX);
                assertState(reopened, recoveredIndex);
                assertNoUnusedFiles(reopened);
                recoveredIndexes.add(recoveredIndex);
                storeState(reopened, NEXT_INDEX, /* isTransfer= */ true);
                assertState(reopened, NEXT_INDEX);
                if (!isFaultReached) {
                    break;
                }
            }
        }
        assertThat(recoveredIndexes).contains(STORED_INDEX, NEXT_INDEX).hasSizeGreaterThan(16 * 15);
    }

    private CheckpointStore reopenAfter(Fault fault) {
        disk.restart();
        if (fault == Fault.KILL_THEN_POWER_LOSS) {
            openStore();
        }
        if (fault != Fault.KILL) {
            disk.losePower();
        }
        return openStore();
    }

    private CheckpointStore restoreStore() {
        disk.restore(initialFiles, MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
        return openStore();
    }

    private CheckpointStore openStore() {
        return CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run);
    }

    private void assertNoUnusedFiles(CheckpointStore store) {
        Set<String> usedNames = new HashSet<>(List.of(CheckpointStore.MANIFEST_NAME, CheckpointStore.PROGRESS_NAME));
        try (Checkpoint checkpoint = store.acquire();
                Checkpoint reusable = store.acquireReusable()) {
            checkpoint
                    .getManifest()
                    .forEachExtent(extent -> usedNames.add(extent.file().getName()));
            reusable.getManifest()
                    .forEachExtent(extent -> usedNames.add(extent.file().getName()));
        }
        assertThat(disk.listFiles()).isSubsetOf(usedNames);
    }

    /** Reuses what the base has of the state at {@code index}. A transfer also saves its progress. */
    private static void storeState(CheckpointStore store, long index, boolean isTransfer) {
        LogPoint point = new LogPoint(index, 1, 0, index * RUNS_PER_INDEX);
        List<DetailsRun> writtenRuns = new ArrayList<>();
        try (Checkpoint base = isTransfer ? store.acquireReusable() : store.acquire();
                CheckpointWriter writer = isTransfer
                        ? store.createWriter(base, point, 1)
                        : store.createBackgroundWriter(base, point, 1, 0);
                FileAppender appender = store.createDetailsAppender(isTransfer, 0)) {
            List<DetailsRun> runs = new ArrayList<>();
            for (long id : listLiveIds(index)) {
                runs.add(base.getDetailsRuns().stream()
                        .filter(run -> run.getFirstId() == id)
                        .findAny()
                        .orElseGet(() -> {
                            writtenRuns.add(DetailsRun.write(appender, encodeRecord(id)));
                            return writtenRuns.getLast();
                        }));
            }
            writer.setDetails(runs);
            for (int number = 0; number < Checkpoint.PARTITION_COUNT; number++) {
                boolean isStored = base.getImage(number).index() == index;
                writer.begin(number, /* isDelta= */ isStored || (number + index) % 2 == 0);
                if (number < USED_PARTITION_COUNT && !isStored) {
                    byte[] chunk = createContent(index * USED_PARTITION_COUNT + number);
                    writer.addChunk(number, chunk, 0, chunk.length);
                }
                writer.finish(number, 0, 0);
                if (isTransfer && number < USED_PARTITION_COUNT && number % 3 == 2) {
                    writer.saveProgress(writer.getPoint());
                }
            }
            assertThat(writer.commit(0)).isTrue();
        } finally {
            writtenRuns.forEach(run -> run.getFile().release());
        }
    }

    private static void assertState(CheckpointStore store, long index) {
        assertThat(store.getDamage()).isNull();
        ByteWriter buffer = new ByteWriter();
        try (Checkpoint checkpoint = store.acquire()) {
            assertThat(checkpoint.getPoint().index()).isEqualTo(index);
            for (int number = 0; number < USED_PARTITION_COUNT; number++) {
                List<StoredImage.Chunk> chunks = checkpoint.getImage(number).chunks();
                assertThat(chunks.getLast().index()).isEqualTo(index);
                for (StoredImage.Chunk chunk : chunks) {
                    chunk.extent().read(buffer);
                    assertThat(buffer.toByteArray())
                            .isEqualTo(createContent(chunk.index() * USED_PARTITION_COUNT + number));
                }
            }
            assertThat(checkpoint.getDetailsRuns()).map(DetailsRun::getFirstId).isEqualTo(listLiveIds(index));
            for (DetailsRun run : checkpoint.getDetailsRuns()) {
                run.readNeededRecords(buffer, _ -> true);
                assertThat(buffer.toByteArray())
                        .isEqualTo(encodeRecord(run.getFirstId()).toByteArray());
            }
        }
    }

    private static List<Long> listLiveIds(long index) {
        long position = index * RUNS_PER_INDEX;
        return LongStream.rangeClosed(Math.max(1, position - LIVE_RUN_COUNT + 1), position)
                .boxed()
                .toList();
    }

    private static ByteWriter encodeRecord(long id) {
        byte[] details = createContent(-id);
        ByteWriter record = new ByteWriter();
        DetailsRecords.writeHeader(record, id, details.length, Extent.computeChecksum(details, 0, details.length));
        return record.writeBytes(details);
    }

    private static byte[] createContent(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] content = new byte[random.nextInt(2500, 4000)];
        random.nextBytes(content);
        return content;
    }
}
