package io.cinnabar.engine;

import static io.cinnabar.engine.ChaoticMachine.encodeCommand;
import static io.cinnabar.engine.ChaoticMachine.encodeRead;
import static io.cinnabar.engine.Script.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test runs the background tasks itself, and completes the store's reads. */
final class DetailsPipelineTests {
    private static final byte FILLER = 77;

    private final TaskRunner.Seeded runner = new TaskRunner.Seeded(1, EngineSettings.TINY.workerCount());
    private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
    private final RecordingStore store = new RecordingStore();
    private final List<BatchResults> delivered = new ArrayList<>();
    private Engine engine = createEngine(/* loadingWindowBytes= */ 8_000);

    @BeforeEach
    void startEngine() {
        engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, store);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void storeGetsTheCallsInLogOrderBeforeASnapshotIsReady() {
        dispatch(encodeCommand(1, 2), encodeCommand(1, 1), encodeCommand(1, 0), encodeCommand(1, 1));
        dispatch(encodeCommand(1, 2));
        Snapshot snapshot = engine.openSnapshot();
        runner.runAll();
        assertThat(engine.getAppliedPoint().position()).isEqualTo(5);
        assertThat(store.calls).isEmpty();
        assertThat(snapshot.isReady()).isFalse();

        runAllTasks();
        assertThat(store.calls)
                .containsExactly(
                        "append 1", "append 2", "append 3", "append 4", "release 2 at 4", "append 5", "release 1 at 5");
        assertThat(snapshot.isReady()).isTrue();
    }

    @Test
    void backlogOfASlowStoreWithdrawsCapacity() {
        assertThat(dispatchUntilFull()).isBetween(10L, 100L);
        runAllTasks();
        assertThat(engine.hasCapacity()).isTrue();
    }

    @Test
    void capacityReturnsBeforeTheWholeBacklogIsStored() {
        long entryCount = dispatchUntilFull();
        Snapshot snapshot = engine.openSnapshot();

        while (!engine.hasCapacity()) {
            backgroundTasks.remove().run();
            runner.runAll();
        }
        backgroundTasks.remove().run();
        runner.runAll();

        assertThat(store.countAppends()).isLessThan(entryCount * 2 / 3);
        assertThat(backgroundTasks).as("no task hashes the snapshot yet").hasSize(1);
        runAllTasks();
        assertThat(store.countAppends()).isEqualTo(entryCount);
        assertThat(snapshot.isReady()).isTrue();
    }

    @Test
    void backlogDoesNotFillTheLoadingWindowOnceEveryPartitionIsInstalled() {
        long expectedCount = dispatchUntilFull();
        engine.close();
        store.retainedPosition = 0;

        engine = createEngine(/* loadingWindowBytes= */ 64_000);
        startEngine();

        assertThat(dispatchUntilFull()).isEqualTo(expectedCount);
    }

    @Test
    void readWaitsForItsDetailsWithoutHoldingUpCommandsAndRetainsThem() {
        dispatch(encodeCommand(1, 1));
        engine.dispatchReads(encodeRead(1), 0, 1, delivered::add);
        dispatch(encodeCommand(1, 1));
        runAllTasks();
        assertThat(store.calls).containsSubsequence("append 1", "read 1");
        assertThat(engine.getAppliedPoint().position()).isEqualTo(2);
        assertThat(store.retainedPosition).isEqualTo(1);
        assertThat(delivered).isEmpty();

        store.reads.getFirst().complete(null);
        runAllTasks();
        assertThat(delivered.getFirst().getResult(0)[Long.BYTES]).isEqualTo(FILLER);
        assertThat(store.retainedPosition).isEqualTo(2);
    }

    @Test
    void onlyTheReadWhoseDetailsNeverArriveIsSkipped() {
        dispatch(encodeCommand(1, 1), encodeCommand(1, 2));
        engine.dispatchReads(Bytes.concatenate(encodeRead(1), encodeRead(2)), 0, 2, delivered::add);
        runAllTasks();
        store.reads.getFirst().completeExceptionally(new IllegalStateException("no peer has the details"));
        store.reads.getLast().complete(null);
        runAllTasks();

        assertThat(delivered.getFirst().getResult(0)).isEmpty();
        assertThat(delivered.getFirst().getResult(1)).hasSize(2 * Long.BYTES);
    }

    @Test
    void readsThatWaitForAPeerAreBoundedAndHoldUpNoOtherRead() {
        int waitingCount = 12;
        dispatch(encodeCommand(1, 1));
        store.isReceiving = true;
        for (int number = 0; number < waitingCount; number++) {
            engine.dispatchReads(encodeRead(1), 0, 1, delivered::add);
            runAllTasks();
        }
        engine.dispatchReads(encodeRead(2), 0, 1, delivered::add);
        runAllTasks();
        assertThat(delivered).hasSize(1);
        assertThat(delivered.removeFirst().getResult(0)).isNotEmpty();
        assertThat(store.reads).hasSizeBetween(1, waitingCount - 2);

        store.reads.getFirst().complete(null);
        runAllTasks();
        assertThat(delivered).map(results -> results.getResult(0).length).containsExactly(2 * Long.BYTES, 0);
        store.reads.forEach(read -> read.complete(null));
        runAllTasks();
        assertThat(delivered).hasSize(waitingCount);
    }

    @Test
    void oldestOpenSnapshotIsRetained() {
        dispatch(encodeCommand(0, 1));
        Snapshot first = engine.openSnapshot();
        dispatch(encodeCommand(0, 1));
        Snapshot second = engine.openSnapshot();
        dispatch(encodeCommand(0, 1));
        second.close();
        runAllTasks();
        assertThat(store.retainedPosition).isEqualTo(1);

        first.close();
        runAllTasks();
        assertThat(store.retainedPosition).isEqualTo(3);
    }

    private Engine createEngine(long loadingWindowBytes) {
        return new Engine(
                ChaoticMachine::new,
                new EngineSettings(
                        SchedulerKind.CHAIN,
                        EngineSettings.TINY.workerCount(),
                        /* quantum= */ 1,
                        /* spinCount= */ 0,
                        /* requestsPerWorker= */ 1,
                        EngineSettings.TINY.steadyWorkerCount(),
                        /* windowBytes= */ 2_000,
                        loadingWindowBytes,
                        /* maxBatchCount= */ 256,
                        /* maxReadResultBytes= */ 64),
                new EngineExecutors(
                        runner.getExecutors().core(), runner.getExecutors().workers(), backgroundTasks::add));
    }

    /** Runs no background task, and returns the number of dispatched entries. */
    private long dispatchUntilFull() {
        while (engine.hasCapacity() && engine.getDispatchedPoint().index() < 1_000) {
            dispatch(encodeCommand(1, 1));
            runner.runAll();
        }
        return engine.getDispatchedPoint().index();
    }

    private void dispatch(byte[]... commands) {
        engine.dispatch(createEntry(engine.getDispatchedPoint().index() + 1, commands), null);
    }

    private void runAllTasks() {
        for (runner.runAll(); !backgroundTasks.isEmpty(); runner.runAll()) {
            backgroundTasks.remove().run();
        }
    }

    private static final class RecordingStore implements DetailsStore {
        final List<String> calls = new ArrayList<>();
        final List<CompletableFuture<Void>> reads = new ArrayList<>();
        long retainedPosition;
        boolean isReceiving;

        long countAppends() {
            return calls.stream().filter(call -> call.startsWith("append")).count();
        }

        @Override
        public boolean isMissing(long id) {
            return isReceiving;
        }

        @Override
        public void append(long id, byte[] array, int offset, int length, int checksum) {
            calls.add("append " + id);
        }

        @Override
        public void release(long id, int garbageBytes, boolean isLastReference, long position) {
            calls.add("release " + id + " at " + position);
        }

        @Override
        public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
            calls.add("read " + id);
            reads.add(new CompletableFuture<>());
            return reads.getLast().thenRun(() -> target[targetOffset] = FILLER);
        }

        @Override
        public void setRetainedPosition(long position) {
            assertThat(position).isGreaterThanOrEqualTo(retainedPosition);
            retainedPosition = position;
        }

        @Override
        public long getLiveBytes() {
            return 0;
        }
    }
}
