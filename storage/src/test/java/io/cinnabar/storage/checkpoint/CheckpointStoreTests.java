package io.cinnabar.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.ModelState.Workload;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointStoreTests {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);
    private final CheckpointStore store = openStore(fileSystem);
    private final ModelState first = ModelState.EMPTY.advance(new Workload(40, 1, 0, 600), random);
    private final ModelState second = first.advance(new Workload(40, 0.8, 0.2, 600), random);

    static CheckpointStore openStore(FileSystem fileSystem) {
        return CheckpointStore.open(fileSystem, StoreSettings.TINY, Runnable::run);
    }

    @Test
    void newStoreIsEmpty() {
        ModelState.EMPTY.assertStoredIn(store);
    }

    @Test
    void unchangedStateWritesNoData() {
        assertThat(first.store(store)).isEqualTo(first.getStateBytes());
        ModelState unchanged = new ModelState(2, first.segments());
        assertThat(unchanged.store(store)).isZero();
        unchanged.assertStoredIn(store);
    }

    @Test
    void readerStaysValidAcrossCommits() {
        first.store(store);
        try (Checkpoint checkpoint = store.acquire()) {
            second.store(store);
            new ModelState(second.index() + 1, new TreeMap<>()).store(store);
            first.assertEqualTo(checkpoint);
        }
        assertThat(fileSystem.listFiles()).noneMatch(CheckpointStore::isDataFile);
        assertThat(fileSystem.getOpenHandleCount()).isZero();
    }

    @Test
    void anyRangeOfDetailsReadsBack() {
        ModelState state = first;
        for (int round = 0; round < 6; round++) {
            state = state.advance(new Workload(2, 1, 0, 6000), random);
            state.store(store);
        }
        byte[] expected = state.segments().get(0L).getDetailsBytes(5);
        try (Checkpoint checkpoint = store.acquire()) {
            CheckpointReader reader = new CheckpointReader(checkpoint);
            int segmentIndex = checkpoint.findSegment(0);
            for (int round = 0; round < 200; round++) {
                int start = random.nextInt(expected.length);
                int end = random.nextInt(start, expected.length) + 1;
                assertThat(reader.readDetails(segmentIndex, 5, start, end - start))
                        .isEqualTo(Arrays.copyOfRange(expected, start, end));
            }
            assertThatThrownBy(() -> reader.readDetails(segmentIndex, 5, 1, expected.length))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void concurrentUnorderedAndRepeatedPutsFormOneCheckpoint(@TempDir Path directory) {
        ModelState state = ModelState.EMPTY.advance(new Workload(60, 1, 0, 20_000), random);
        try (CheckpointStore diskStore = openStore(new DiskFileSystem(directory));
                Checkpoint base = diskStore.acquire();
                ExecutorService executor = Executors.newFixedThreadPool(6)) {
            CheckpointWriter writer = diskStore.createWriter(base);
            List<Runnable> puts = new ArrayList<>();
            state.segments().forEach((key, segment) -> {
                puts.add(() -> state.putHead(writer, key));
                for (DetailsVersion version : segment.listVersions()) {
                    for (int offset = 0; offset < version.length(); offset += 5000) {
                        int start = offset;
                        int end = Math.min(version.length(), offset + 5000);
                        puts.add(() -> state.putDetails(writer, key, version.part(), start, end));
                    }
                }
            });
            puts.addAll(List.copyOf(puts.subList(0, 30)));
            puts.addAll(Collections.nCopies(3, writer::saveProgress));
            Collections.shuffle(puts, new Random(1));
            CompletableFuture.allOf(puts.stream()
                            .map(put -> CompletableFuture.runAsync(put, executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            assertThat(writer.commit(state.getPoint(), ~state.index())).isTrue();
        }
        try (CheckpointStore reopenedStore = openStore(new DiskFileSystem(directory))) {
            state.assertStoredIn(reopenedStore);
        }
    }

    @Test
    void abortRemovesPartialFilesAndRefusesCommit() {
        first.store(store);
        List<String> expectedFiles = fileSystem.listFiles();
        CheckpointWriter writer = transferAll(second);
        assertThat(fileSystem.listFiles()).isNotEqualTo(expectedFiles);
        writer.abort();
        assertThat(writer.commit(second.getPoint(), 0)).isFalse();
        assertThat(fileSystem.listFiles()).isEqualTo(expectedFiles);
        first.assertStoredIn(store);
    }

    @Test
    void commitRefusesSegmentWithMissingDetails() {
        try (Checkpoint base = store.acquire()) {
            CheckpointWriter writer = store.createWriter(base);
            first.segments().keySet().forEach(key -> first.putHead(writer, key));
            assertThatThrownBy(() -> writer.commit(first.getPoint(), 0)).hasMessageContaining("lacks");
        }
        assertThat(store.getPoint()).isEqualTo(LogPoint.ORIGIN);
        assertThat(fileSystem.listFiles()).isEmpty();
    }

    @Test
    void savedProgressIsReusedAfterPowerLoss() {
        first.store(store);
        CheckpointWriter interruptedWriter = transferAll(second);
        interruptedWriter.saveProgress();
        fileSystem.losePower();

        CheckpointStore reopenedStore = openStore(fileSystem);
        first.assertStoredIn(reopenedStore);
        try (Checkpoint base = reopenedStore.acquireReusable()) {
            assertThat(base.getPoint()).isEqualTo(LogPoint.ORIGIN);
            CheckpointWriter writer = reopenedStore.createWriter(base);
            second.segments().keySet().forEach(key -> second.transferSegment(writer, base, key));
            assertThat(writer.getWrittenBytes()).isLessThan(interruptedWriter.getWrittenBytes() / 2);
            writer.commit(second.getPoint(), ~second.index());
        }
        second.assertStoredIn(reopenedStore);
        assertThat(fileSystem.exists(CheckpointStore.PROGRESS_NAME)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1.0, 0.0", "0.9, 0.03", "0.2, 0.03", "0.03, 0.3"})
    void garbageChainsAndFileCountStayBounded(double changeShare, double compactionShare) {
        ModelState state = ModelState.EMPTY.advance(new Workload(300, 1, 0, 3000), random);
        state.store(store);
        for (int round = 0; round < 120; round++) {
            long previousDiskBytes = store.getDiskBytes();
            long previousStateBytes = state.getStateBytes();
            state = state.advance(new Workload(300, changeShare, compactionShare, 40), random);
            long writtenBytes = state.store(store);

            // What was garbage before is at most twice the target; the rest was live before, or is new.
            long paddingBytes = 2 * FileSystem.BLOCK_BYTES + writtenBytes / 3;
            assertThat(store.getDiskBytes()).isLessThan(previousStateBytes * 3 / 2 + writtenBytes + paddingBytes);
            assertThat(previousDiskBytes + writtenBytes).isLessThan(2 * state.getStateBytes());
            assertThat((long) fileSystem.listFiles().size())
                    .isLessThan(4 * state.getStateBytes() / StoreSettings.TINY.fileBytes());
            try (Checkpoint checkpoint = store.acquire()) {
                assertChainsAreBounded(checkpoint.getManifest());
            }
        }
        state.assertStoredIn(store);
    }

    private static void assertChainsAreBounded(Manifest manifest) {
        StoreSettings settings = StoreSettings.TINY;
        for (int row = 0; row < manifest.details().getRowCount(); row++) {
            int largeExtentLimit = manifest.getDetailsLength(row) / (settings.ioBytes() / 2);
            assertThat(manifest.getExtentEnd(row) - manifest.getFirstExtent(row))
                    .isLessThanOrEqualTo(largeExtentLimit + (largeExtentLimit + 1) * settings.maxChainLength());
        }
    }

    private CheckpointWriter transferAll(ModelState state) {
        try (Checkpoint base = store.acquireReusable()) {
            CheckpointWriter writer = store.createWriter(base);
            state.segments().keySet().forEach(key -> state.transferSegment(writer, base, key));
            return writer;
        }
    }
}
