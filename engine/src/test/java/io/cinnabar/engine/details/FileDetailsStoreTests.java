package io.cinnabar.engine.details;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileDetailsStoreTests {
    private static final StoreSettings SETTINGS = new StoreSettings(1 << 20, 4096, 256 << 10, 100, 0);
    private static final long[] IDS =
            LongStream.rangeClosed(1, 6000).map(number -> 3 * number).toArray();
    private static final long POSITION = IDS[IDS.length - 1];

    private final List<DamagedFileException> damages = new CopyOnWriteArrayList<>();
    private final MemoryFileSystem sourceDisk = new MemoryFileSystem(1);
    private final MemoryFileSystem disk = new MemoryFileSystem(2);
    private final FileDetailsStore source = createDetails(openStore(sourceDisk));
    private final CheckpointStore store = openStore(disk);
    private final FileDetailsStore details = createDetails(store);

    @BeforeEach
    void fillSource() {
        Arrays.stream(IDS).forEach(id -> append(source, id));
    }

    @AfterEach
    void closeDetails() {
        source.close();
        details.close();
    }

    @Test
    void memoryIsBoundedWithoutACheckpointOrABackgroundTask() {
        try (FileDetailsStore stalled = new FileDetailsStore(store, Checkpoint.createEmpty(), _ -> {}, damages::add)) {
            for (long id = 1; id <= 40_000; id++) {
                append(stalled, id);
                assertThat(stalled.getBufferedBytes()).isLessThanOrEqualTo(17L * SETTINGS.runBytes());
            }
            assertReadable(stalled, LongStream.rangeClosed(1, 40_000).toArray());
        }
    }

    /** The disk is full at {@code spareBytes} = -1,000,000, unless garbage is collected. */
    @ParameterizedTest
    @CsvSource({
        "10, -500000, 9000000, false",
        "10, -900000, 9000000, true",
        "10, -5000000, 9000000, true",
        "22, 9000000, 9000000, false",
        "22, 9000000, 0, true"
    })
    void scatteredGarbageIsCollectedOnANearlyFullDiskOrAtALowLoad(
            int garbagePercent, long spareBytes, long usefulBytes, boolean isCollected) {
        Arrays.stream(IDS).forEach(id -> append(details, id));
        commit(store, details, POSITION);
        Arrays.stream(IDS)
                .filter(id -> id % 100 < garbagePercent)
                .forEach(id -> details.release(id, createBytes(id).length, true, POSITION));
        long[] liveIds =
                Arrays.stream(IDS).filter(id -> id % 100 >= garbagePercent).toArray();
        long initialBytes = store.getDiskBytes();

        try (DetailsCollection collection = planCollection(
                new GarbageBudget(spareBytes, /* headroomBytes= */ 1_000_000).withUsefulBytes(usefulBytes))) {
            if (collection != null) {
                Arrays.stream(liveIds).forEach(id -> collection.accept(id, 0));
                while (!collection.isFinished()) {
                    collection.runStep();
                }
            }
        }

        assertThat(store.getDiskBytes() < initialBytes * 0.93).isEqualTo(isCollected);
        assertReadable(details, liveIds);
    }

    @Test
    void concurrentStepsFreeTheDetailsThatAreExpectedBeforeTheNextCollection() {
        Arrays.stream(IDS).forEach(id -> append(details, id));
        commit(store, details, POSITION);
        Arrays.stream(IDS)
                .filter(id -> id % 100 < 40)
                .forEach(id -> details.release(id, createBytes(id).length, true, POSITION));
        long[] liveIds = Arrays.stream(IDS).filter(id -> id % 100 >= 40).toArray();
        long initialBytes = store.getDiskBytes();
        GarbageBudget budget = new GarbageBudget(/* spareBytes= */ 0, /* headroomBytes= */ 9_000_000);
        assertThat(planCollection(budget)).isNull();

        try (DetailsCollection collection = planCollection(budget.withExpectedBytes(initialBytes / 2))) {
            Arrays.stream(liveIds).parallel().forEach(id -> collection.accept(id, 0));
            IntStream.range(0, 100).parallel().forEach(_ -> collection.runStep());
            assertThat(collection.isFinished()).isTrue();
        }

        assertThat(store.getDiskBytes()).isLessThan(initialBytes * 3 / 4);
        assertReadable(details, liveIds);
    }

    private DetailsCollection planCollection(GarbageBudget budget) {
        return DetailsCollection.plan(
                store,
                details,
                new DetailsCollection.MarkedState(createPoint(POSITION), 0, 0),
                DetailsRun::getGarbageBytes,
                budget,
                DetailsCollection.Order.BY_ID);
    }

    @Test
    void appendAtTheLimitWaitsForOnlyOneBuffer() {
        try (FileDetailsStore stalled = new FileDetailsStore(store, Checkpoint.createEmpty(), _ -> {}, damages::add)) {
            for (long id = 1; stalled.listRuns().isEmpty(); id++) {
                append(stalled, id);
            }

            assertThat(stalled.listRuns()).hasSize(1);
        }
    }

    @Test
    void slowDiskOccupiesOneBackgroundThread() {
        ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        try (FileDetailsStore slow = new FileDetailsStore(store, Checkpoint.createEmpty(), tasks::add, damages::add)) {
            LongStream.rangeClosed(1, 12_000).forEach(id -> append(slow, id));

            for (int runCount = 0; !tasks.isEmpty(); runCount++) {
                assertThat(tasks).hasSize(1);
                assertThat(slow.listRuns()).hasSize(runCount);
                tasks.remove().run();
            }
            assertThat(slow.listRuns()).hasSizeGreaterThan(8);
        }
    }

    @Test
    void writesAreLongerOnlyWhileManyBuffersWait() {
        ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        MemoryFileSystem largeDisk = new MemoryFileSystem(3);
        StoreSettings settings = new StoreSettings(64 << 20, 4096, 1 << 20, 25, 0);
        List<Long> operationCounts = new ArrayList<>();
        try (CheckpointStore checkpoints = CheckpointStore.open(largeDisk, settings, Runnable::run);
                FileDetailsStore slow =
                        new FileDetailsStore(checkpoints, Checkpoint.createEmpty(), tasks::add, damages::add)) {
            LongStream.rangeClosed(1, 40_000).forEach(id -> append(slow, id));
            while (!tasks.isEmpty()) {
                long startCount = largeDisk.getOperationCount();
                tasks.remove().run();
                operationCounts.add(largeDisk.getOperationCount() - startCount);
            }
        }

        // The first run also creates the file.
        assertThat(operationCounts.get(1)).isLessThanOrEqualTo(operationCounts.getLast() / 2);
    }

    @Test
    void detailsReleasedBeforeTheRetainedPositionAreNeverWritten() {
        LongStream.of(1, 2, 3).forEach(id -> append(details, id));
        details.release(1, createBytes(1).length, true, 4);
        details.release(2, createBytes(2).length, true, 5);
        details.release(3, 1, false, 4);
        details.setRetainedPosition(4);
        commit(store, details, 4);
        try (Checkpoint checkpoint = store.acquire()) {
            assertThat(checkpoint.getDetailsRuns()).singleElement().satisfies(run -> {
                assertThat(run.getFirstId()).isEqualTo(2);
                assertThat(run.getGarbageBytes()).isEqualTo(createBytes(2).length + 1);
            });
        }
        assertThat(details.getLiveBytes()).isEqualTo(createBytes(3).length - 1);
        assertReadable(details, 2, 3);
    }

    @Test
    void replayAppendsTheIdsThatAFileHadBeyondTheCheckpoint() {
        LongStream.of(1, 2, 3).forEach(id -> append(details, id));
        commit(store, details, 2);
        disk.losePower();
        try (FileDetailsStore restarted = createDetails(openStore(disk))) {
            assertThat(restarted.read(3, new byte[1], 0, 1)).isCompletedExceptionally();
            append(restarted, 3);
            assertReadable(restarted, 1, 2, 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50, 1500})
    void bulkReadReturnsExactlyTheRequestedRecordsWithinItsLimit(int stride) {
        long[] ids = IntStream.range(0, IDS.length / stride)
                .mapToLong(index -> IDS[index * stride])
                .toArray();
        for (int start = 0, end; start < ids.length; start = end) {
            ByteWriter actual = new ByteWriter();
            end = source.readRecords(ids, start, ids.length, 100_000, actual);
            assertThat(end).isGreaterThan(start);
            assertThat(actual.finish())
                    .hasSizeLessThan(101_000)
                    .isEqualTo(encodeRecords(Arrays.copyOfRange(ids, start, end)));
        }
    }

    @Test
    void bulkReadStopsAtAnAbsentIdButThrowsForDamage() {
        assertThat(source.readRecords(new long[] {3, 7, 9}, 0, 3, 1 << 20, new ByteWriter()))
                .isEqualTo(1);
        assertThat(damages).isEmpty();
        sourceDisk.flipBit(sourceDisk.listFiles().getFirst(), 2);
        assertThatThrownBy(() -> source.readRecords(IDS, 0, 3, 1 << 20, new ByteWriter()))
                .isInstanceOf(DamagedFileException.class);
        assertThat(damages).hasSize(1);
    }

    @Test
    void batchesArriveInAnyOrderOnSeveralThreadsBesideAppendsAndReads() {
        List<Long> demandedIds = new CopyOnWriteArrayList<>();
        details.startReceiving(POSITION, demandedIds::add);
        byte[] target = new byte[createBytes(IDS[777]).length];
        CompletableFuture<?> read = details.read(IDS[777], target, 0, target.length);
        assertThat(details.read(IDS[777], target.clone(), 0, target.length)).isNotDone();
        assertThat(demandedIds).containsExactly(IDS[777]);

        CompletableFuture<?> appends = CompletableFuture.runAsync(
                () -> LongStream.rangeClosed(POSITION + 1, POSITION + 5000).forEach(id -> append(details, id)));
        IntStream.range(0, 60)
                .parallel()
                .forEach(batch -> addRecords(details, Arrays.copyOfRange(IDS, 100 * batch, 100 * batch + 100)));
        appends.join();
        assertThat(read).isCompleted();
        assertThat(target).isEqualTo(createBytes(IDS[777]));
        assertThat(selectMissing(details, IDS)).isEmpty();
        details.finishReceiving();
        assertReadable(details, POSITION + 1, POSITION + 5000);

        commit(store, details, POSITION);
        disk.losePower();
        try (FileDetailsStore restarted = createDetails(openStore(disk))) {
            assertReadable(restarted, IDS);
        }
    }

    @Test
    void savedDetailsAreReusedAndALaterBatchMaySpanThem() {
        details.startReceiving(POSITION, _ -> {});
        addRecords(details, Arrays.copyOfRange(IDS, 100, 200));
        try (CheckpointWriter writer = store.createWriter(Checkpoint.createEmpty(), createPoint(POSITION), 1)) {
            details.addTo(writer);
            writer.saveProgress(writer.getPoint());
        }
        addRecords(details, Arrays.copyOfRange(IDS, 200, 300));
        disk.losePower();

        CheckpointStore restartedStore = openStore(disk);
        try (Checkpoint base = restartedStore.acquireReusable();
                FileDetailsStore restarted = new FileDetailsStore(restartedStore, base, Runnable::run, damages::add)) {
            assertThat(base.getCompletePosition()).isZero();
            restarted.startReceiving(POSITION + 10, _ -> {});
            long[] missingIds = selectMissing(restarted, IDS);
            assertThat(missingIds).hasSize(IDS.length - 100).doesNotContain(IDS[100], IDS[199]);
            addRecords(restarted, missingIds);
            assertReadable(restarted, IDS);
        }
    }

    @Test
    void answeredReadLeavesItsDetailsMissingAndClosingFailsTheOthers() {
        details.startReceiving(POSITION, _ -> {});
        CompletableFuture<?> answered = details.read(3, new byte[1000], 0, createBytes(3).length);
        CompletableFuture<?> unanswered = details.read(6, new byte[1000], 0, createBytes(6).length);
        byte[] records = encodeRecords(3);
        details.answerReads(VerifiedRecords.verifyRange(records, 0, records.length));
        assertThat(answered).isCompleted();
        assertThat(selectMissing(details, new long[] {3})).containsExactly(3);
        details.close();
        assertThat(unanswered).isCancelled();
    }

    @Test
    void anyFlippedBitOrTruncationOfRecordsIsRefused() {
        details.startReceiving(POSITION, _ -> {});
        byte[] records = encodeRecords(3, 6);
        for (int bit = 0; bit < records.length * Byte.SIZE; bit++) {
            byte[] damaged = records.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThatThrownBy(() -> details.addRecords(damaged, 0, damaged.length))
                    .isInstanceOf(MalformedMessageException.class);
        }
        for (int length = encodeRecords(3).length + 1; length < records.length; length++) {
            int byteCount = length;
            assertThatThrownBy(() -> details.addRecords(records, 0, byteCount))
                    .isInstanceOf(MalformedMessageException.class);
        }
        assertThat(disk.listFiles()).isEmpty();
    }

    private static CheckpointStore openStore(MemoryFileSystem fileSystem) {
        return CheckpointStore.open(fileSystem, SETTINGS, Runnable::run);
    }

    private FileDetailsStore createDetails(CheckpointStore checkpoints) {
        try (Checkpoint checkpoint = checkpoints.acquire()) {
            return new FileDetailsStore(checkpoints, checkpoint, Runnable::run, damages::add);
        }
    }

    private static LogPoint createPoint(long position) {
        return new LogPoint(position, 1, 0, position);
    }

    private static void commit(CheckpointStore checkpoints, FileDetailsStore committed, long position) {
        try (CheckpointWriter writer = checkpoints.createWriter(Checkpoint.createEmpty(), createPoint(position), 1)) {
            for (int number = 0; number < Checkpoint.PARTITION_COUNT; number++) {
                writer.begin(number, false);
                writer.finish(number, 0, 0);
            }
            committed.addTo(writer);
            assertThat(writer.commit(0)).isTrue();
        }
    }

    private static byte[] createBytes(long id) {
        SplittableRandom random = new SplittableRandom(id);
        byte[] bytes = new byte[random.nextInt(2, 600)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static long[] selectMissing(FileDetailsStore store, long[] ids) {
        return Arrays.stream(ids).filter(store.createMissingFilter()).toArray();
    }

    private static byte[] encodeRecords(long... ids) {
        ByteWriter records = new ByteWriter();
        for (long id : ids) {
            byte[] bytes = createBytes(id);
            DetailsRecords.writeHeader(records, id, bytes.length, Extent.computeChecksum(bytes, 0, bytes.length));
            records.writeBytes(bytes);
        }
        return records.finish();
    }

    private static void append(FileDetailsStore target, long id) {
        byte[] bytes = createBytes(id);
        target.append(id, bytes, 0, bytes.length, Extent.computeChecksum(bytes, 0, bytes.length));
    }

    private void addRecords(FileDetailsStore target, long[] ids) {
        ByteWriter records = new ByteWriter();
        assertThat(source.readRecords(ids, 0, ids.length, 1 << 30, records)).isEqualTo(ids.length);
        target.addRecords(records.getArray(), 0, records.getLength());
    }

    private static void assertReadable(FileDetailsStore target, long... ids) {
        for (long id : ids) {
            byte[] expected = createBytes(id);
            byte[] actual = new byte[expected.length];
            assertThat(target.read(id, actual, 0, actual.length)).isCompleted();
            assertThat(actual).isEqualTo(expected);
        }
    }
}
