package io.cinnabar.engine;

import static io.cinnabar.engine.ChaoticMachine.encodeCommand;
import static io.cinnabar.engine.ChaoticMachine.encodeRead;
import static io.cinnabar.engine.Script.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EngineTests {
    private static final StateCopy STATE = createState();
    private static final LogPoint START = new LogPoint(0, 0, 0, 5);

    private final TaskRunner.Seeded runner = new TaskRunner.Seeded(1, EngineSettings.TINY.workerCount());
    private final List<Long> completedIndexes = new ArrayList<>();
    private final List<String> demands = new ArrayList<>();
    private Engine engine;

    @AfterEach
    void closeEngine() {
        if (engine != null) {
            engine.close();
            assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
        }
    }

    @Test
    void laterCommandCompletesWhileEarlierOnesWaitForTheirPartition() {
        startLoading(EngineSettings.TINY.withScheduler(SchedulerKind.CHAIN, 1));
        install(2);
        install(3);
        dispatch(encodeCommand(1, 1), encodeCommand(1, 2));
        dispatch(encodeCommand(2, 1, 3));
        dispatch(encodeCommand(3, 3));
        dispatch(encodeCommand(4, 2));
        engine.dispatchReads(encodeRead(1), 0, 1, results -> completedIndexes.add(0L));
        Snapshot snapshot = engine.openSnapshot();
        runner.runAll();

        assertThat(completedIndexes).containsExactly(4L);
        assertThat(demands).containsExactly("1 command", "1 read");
        assertThat(engine.getAppliedPoint()).isEqualTo(START);
        assertThat(engine.getPendingPartitionCount()).isEqualTo(Partition.COUNT - 2);

        install(1);
        runner.runAll();
        assertThat(completedIndexes).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
        assertThat(engine.getAppliedPoint()).isEqualTo(new LogPoint(4, 1, 4, START.position() + 5));
        assertThat(snapshot.isReady()).isFalse();

        STATE.installRemaining(engine.getInstaller());
        runner.runAll();
        assertThat(snapshot.isReady()).isTrue();
    }

    @Test
    void undeliveredBatchesOfReadsShareOneLimit() {
        startEmpty(new EngineSettings(SchedulerKind.SEQUENTIAL, 1, 1, 0, 1, 1, 1 << 20, 1 << 20, 64, 8192));
        byte[] reads = Bytes.concatenate(Collections.nCopies(512, encodeRead(1)).toArray(byte[][]::new));
        List<Integer> encodedLengths = new ArrayList<>();
        // Nothing is delivered while only the workers run.
        for (int count = 0; count < 6; count++) {
            engine.dispatchReads(reads, 0, 512, results -> encodedLengths.add(results.getEncodedLength(0, 512) / 512));
        }
        runner.runWorkers();
        runner.runAll();
        engine.dispatchReads(reads, 0, 512, results -> encodedLengths.add(results.getEncodedLength(0, 512) / 512));
        runner.runAll();

        assertThat(encodedLengths).containsExactly(12, 12, 12, 12, 4, 4, 12);
    }

    @Test
    void onlyTheFirstScanOfABatchIsExecuted() {
        startEmpty(EngineSettings.TINY);
        List<BatchResults> delivered = new ArrayList<>();
        byte[] scan = ChaoticMachine.encodeScan(0);
        engine.dispatchReads(Bytes.concatenate(scan, scan, encodeRead(1)), 0, 3, delivered::add);
        runner.runAll();

        assertThat(delivered.getFirst().getResult(0)).isNotEmpty();
        assertThat(delivered.getFirst().getResult(1)).isEmpty();
        assertThat(delivered.getFirst().getResult(2)).isNotEmpty();
    }

    @Test
    void fullWindowRefusesEntriesButNotReads() {
        startLoading(EngineSettings.TINY.withWindow(100, 1000, 256));
        byte[] command = encodeCommand(1, 1);
        while (engine.hasCapacity()) {
            dispatch(command);
            runner.runAll();
        }

        assertThat(engine.getDispatchedPoint().index() * command.length).isBetween(500L, 1000L);
        assertThatThrownBy(() -> dispatch(command)).isInstanceOf(IllegalStateException.class);
        assertThat(engine.hasReadCapacity()).isTrue();
        install(1);
        runner.runAll();
        assertThat(engine.hasCapacity()).isTrue();
    }

    @Test
    void installingTheLastPartitionDoesNotWithdrawReportedCapacity() {
        startLoading(EngineSettings.TINY.withWindow(1, 1000, 256));
        dispatch(encodeCommand(1, 1));
        engine.dispatchReads(encodeRead(1), 0, 1, _ -> {});
        assertThat(engine.hasCapacity()).isTrue();
        assertThat(engine.hasReadCapacity()).isTrue();

        // Another thread installs between the core thread's check and its dispatch.
        STATE.installRemaining(engine.getInstaller());
        dispatch(encodeCommand(2, 1));
        engine.dispatchReads(encodeRead(1), 0, 1, _ -> {});
        runner.runAll();

        assertThat(completedIndexes).containsExactly(1L, 2L);
        dispatch(encodeCommand(3, 1));
        assertThat(engine.hasCapacity()).isFalse();
    }

    @Test
    void snapshotIsNotReadyUntilUndemandedPartitionsAreInstalled() {
        startLoading(EngineSettings.TINY);
        Snapshot snapshot = engine.openSnapshot();
        snapshot.whenReady(() -> completedIndexes.add(0L));
        install(1);
        runner.runAll();
        assertThatThrownBy(() -> snapshot.getVersion(1)).hasMessageContaining("not ready");

        STATE.installRemaining(engine.getInstaller());
        runner.runAll();
        assertThat(completedIndexes).containsExactly(0L);
    }

    @Test
    void absentAndSweptSegmentsDoNotStayInTheTable() {
        startEmpty(EngineSettings.TINY);
        engine.dispatchReads(encodeRead(5), 0, 1, results -> {});
        runner.runAll();
        assertThat(engine.getSegmentCount()).isZero();

        dispatch(encodeCommand(1, 5));
        for (long index = 2; index < 50; index++) {
            engine.dispatch(new LogEntry(index, 1, index, EntryType.SWEEP, SweepEntry.encode(5)), null);
            runner.runAll();
        }
        assertThat(engine.getSegmentCount()).isZero();
        assertThat(engine.getMemoryUsage().detailsBytes()).isZero();
    }

    @Test
    void readsBeyondTheResultLimitAreSkipped() {
        startEmpty(new EngineSettings(SchedulerKind.SEQUENTIAL, 1, 1, 0, 1, 1, 1000, 1000, 8, 8192));
        ByteWriter reads = new ByteWriter();
        for (int count = 0; count < 2000; count++) {
            reads.writeBytes(encodeRead(1));
        }
        List<BatchResults> delivered = new ArrayList<>();
        engine.dispatchReads(reads.getArray(), 0, 2000, delivered::add);
        runner.runAll();

        BatchResults results = delivered.getFirst();
        assertThat(IntStream.range(0, 1024)).allMatch(index -> results.getResult(index).length > 0);
        assertThat(results.getEncodedLength(1024, 976)).isEqualTo(976 * Integer.BYTES);
    }

    @Test
    void hotSegmentsAreListedBusiestFirst() {
        startEmpty(EngineSettings.TINY);
        for (long key : new long[] {7, 8, 9, 8, 9, 8, 8, 8}) {
            dispatch(encodeCommand(1, key));
        }

        assertThat(engine.getHotSegments(2)).containsExactly(new HotSegment(8, 0.625), new HotSegment(9, 0.25));
    }

    @Test
    void entryOutOfOrderIsRefused() {
        startEmpty(EngineSettings.TINY);

        assertThatThrownBy(() -> engine.dispatch(createEntry(2), null)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void payloadValidationAcceptsOnlyTheExactLength() {
        byte[] payload =
                createEntry(9, encodeCommand(1, 1), encodeCommand(2, 2)).payload();

        CommandBatch.validate(payload);
        assertThat(CommandBatch.getSequence(payload)).isEqualTo(9);
        for (int length = 0; length < payload.length + 4; length++) {
            byte[] resized = Arrays.copyOf(payload, length);
            if (length != payload.length) {
                assertThatThrownBy(() -> CommandBatch.validate(resized)).isInstanceOf(MalformedMessageException.class);
            }
        }
    }

    private static StateCopy createState() {
        try (SynchronousEngine source = new SynchronousEngine(new ChaoticMachine())) {
            for (int tag = 0; tag < 5; tag++) {
                source.executeCommand(encodeCommand(tag, 1, 2), 0, 0, new ByteWriter());
            }
            return new StateCopy(source.openSnapshot(), source.getDetails());
        }
    }

    private void startEmpty(EngineSettings settings) {
        engine = new Engine(ChaoticMachine::new, settings, runner.getExecutors());
        engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new MemoryDetailsStore());
    }

    private void startLoading(EngineSettings settings) {
        engine = new Engine(ChaoticMachine::new, settings, runner.getExecutors());
        engine.start(
                START,
                FormatVersion.CURRENT,
                STATE.createDetailsStore(),
                (number, isRead) -> demands.add(number + (isRead ? " read" : " command")));
    }

    private void install(int partitionNumber) {
        STATE.install(engine.getInstaller(), partitionNumber);
    }

    private void dispatch(byte[]... commands) {
        long index = engine.getDispatchedPoint().index() + 1;
        engine.dispatch(createEntry(index, commands), results -> completedIndexes.add(index));
    }
}
