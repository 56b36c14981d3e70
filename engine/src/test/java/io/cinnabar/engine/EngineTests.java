package io.cinnabar.engine;

import static io.cinnabar.engine.ChaoticMachine.encodeCommand;
import static io.cinnabar.engine.ChaoticMachine.encodeRead;
import static io.cinnabar.engine.Script.createEntry;
import static io.cinnabar.protocol.Envelope.ALL_PARTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.snapshot.SnapshotReleasedException;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class EngineTests {
    private static final StateImage IMAGE = createImage();
    private static final int PART = ChaoticMachine.DETAILS_PART;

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

    @ParameterizedTest
    @EnumSource(names = {"EARLY", "LATE", "CHAIN"})
    void laterCommandCompletesWhileEarlierOnesWaitForTheirSegment(SchedulerKind kind) {
        SegmentInstaller installer = startLoading(EngineSettings.TINY.withScheduler(kind, 1));
        install(2);
        dispatch(encodeCommand(1, 1, ALL_PARTS));
        dispatch(encodeCommand(2, 1, 1L << 9, 3, ALL_PARTS));
        dispatch(encodeCommand(3, 3, 1L << 8));
        dispatch(encodeCommand(4, 2, ALL_PARTS));
        engine.dispatchReads(encodeRead(1, ALL_PARTS), 0, 1, results -> completedIndexes.add(0L));
        Snapshot snapshot = engine.openSnapshot();
        runner.runAll();

        assertThat(completedIndexes).containsExactly(4L);
        assertThat(demands).containsExactly("1 command", "1 read");
        assertThat(engine.getAppliedPoint()).isEqualTo(LogPoint.ORIGIN);
        assertThat(installer.getResidencyMap(2)).containsExactly(0, 100);

        install(1);
        runner.runAll();
        assertThat(completedIndexes).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
        assertThat(engine.getAppliedPoint()).isEqualTo(new LogPoint(4, 1, 4, 4));
        assertThat(snapshot.isReady()).isTrue();
    }

    @Test
    void oldEntryThatRunsAfterANewOneDoesNotLowerTheFormatVersion() {
        startLoading(EngineSettings.TINY.withScheduler(SchedulerKind.LATE, 1));
        install(2);
        LogEntry oldEntry = createEntry(1, encodeCommand(1, 1, ALL_PARTS, 2, 1L << 9));
        // Format version 1 has only the command count in this field.
        Bytes.putInt(oldEntry.payload(), CommandBatch.HEADER_BYTES - Integer.BYTES, 1);
        engine.dispatch(oldEntry, results -> completedIndexes.add(1L));
        dispatch(encodeCommand(2, 2, 1L << 8));
        runner.runAll();
        install(1);
        runner.runAll();

        assertThat(completedIndexes).containsExactly(2L, 1L);
        try (Snapshot snapshot = engine.openSnapshot()) {
            ByteWriter head = new ByteWriter();
            snapshot.copyHead(2, head);
            assertThat(head.getArray()[0]).isEqualTo((byte) FormatVersion.CURRENT);
        }
    }

    @Test
    void fullWindowRefusesEntriesButNotReads() {
        startLoading(EngineSettings.TINY.withWindow(100, 1000, 256));
        byte[] command = encodeCommand(1, 1, ALL_PARTS);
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
    void installingTheLastSegmentDoesNotWithdrawReportedCapacity() {
        startLoading(EngineSettings.TINY.withWindow(1, 1000, 256));
        dispatch(encodeCommand(1, 1, ALL_PARTS));
        engine.dispatchReads(encodeRead(1, ALL_PARTS), 0, 1, _ -> {});
        assertThat(engine.hasCapacity()).isTrue();
        assertThat(engine.hasReadCapacity()).isTrue();

        // Another thread installs between the core thread's check and its dispatch.
        install(1);
        install(2);
        dispatch(encodeCommand(2, 1, ALL_PARTS));
        engine.dispatchReads(encodeRead(1, ALL_PARTS), 0, 1, _ -> {});
        runner.runAll();

        assertThat(completedIndexes).containsExactly(1L, 2L);
        dispatch(encodeCommand(3, 1, ALL_PARTS));
        assertThat(engine.hasCapacity()).isFalse();
    }

    @Test
    void snapshotIsNotReadyUntilUndemandedSegmentsAreInstalled() {
        startLoading(EngineSettings.TINY);
        Snapshot snapshot = engine.openSnapshot();
        snapshot.whenReady(() -> completedIndexes.add(0L));
        install(1);
        runner.runAll();
        assertThatThrownBy(() -> snapshot.getHash(1)).hasMessageContaining("not ready");

        install(2);
        runner.runAll();
        assertThat(completedIndexes).containsExactly(0L);
    }

    @Test
    void releasedKeyIsNotCopiedAndCannotBeRead() {
        startEmpty(EngineSettings.TINY);
        dispatch(encodeCommand(1, 1, ALL_PARTS));
        Snapshot snapshot = engine.openSnapshot();
        snapshot.release(1);
        dispatch(encodeCommand(2, 1, ALL_PARTS));
        runner.runAll();

        assertThat(snapshot.getRetainedBytes()).isZero();
        assertThatThrownBy(() -> snapshot.getHash(1)).isInstanceOf(SnapshotReleasedException.class);
    }

    @Test
    void absentAndSweptSegmentsDoNotStayInTheTable() {
        startEmpty(EngineSettings.TINY);
        engine.dispatchReads(encodeRead(5, ALL_PARTS), 0, 1, results -> {});
        assertThat(engine.getSegmentCount()).isZero();

        dispatch(encodeCommand(1, 5, ALL_PARTS));
        for (long index = 2; index < 50; index++) {
            engine.dispatch(new LogEntry(index, 1, index, EntryType.SWEEP, SweepEntry.encode(5)), null);
            runner.runAll();
        }
        assertThat(engine.getSegmentCount()).isZero();
        assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
    }

    @Test
    void readsBeyondTheResultLimitAreSkipped() {
        startEmpty(new EngineSettings(SchedulerKind.SEQUENTIAL, 1, 1, 0, 1, 1000, 1000, 8, 8192));
        ByteWriter reads = new ByteWriter();
        for (int count = 0; count < 2000; count++) {
            reads.writeBytes(encodeRead(1, ALL_PARTS));
        }
        List<BatchResults> delivered = new ArrayList<>();
        engine.dispatchReads(reads.getArray(), 0, 2000, delivered::add);
        runner.runAll();

        BatchResults results = delivered.getFirst();
        assertThat(IntStream.range(0, 512)).allMatch(index -> results.getResult(index).length > 0);
        assertThat(results.getEncodedLength(512, 1488)).isEqualTo(1488 * Integer.BYTES);
    }

    @Test
    void hotSegmentsAreListedBusiestFirst() {
        startEmpty(EngineSettings.TINY);
        for (long key : new long[] {7, 8, 9, 8, 9, 8, 8, 8}) {
            dispatch(encodeCommand(1, key, ALL_PARTS));
        }

        assertThat(engine.getHotSegments(2)).containsExactly(new HotSegment(8, 0.625), new HotSegment(9, 0.25));
    }

    @Test
    void entryOutOfOrderIsRefused() {
        startEmpty(EngineSettings.TINY);

        assertThatThrownBy(() -> engine.dispatch(createEntry(2), null)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void damagedSuffixLeavesSegmentPending() {
        SegmentInstaller installer = startLoading(EngineSettings.TINY);
        byte[] details = IMAGE.getDetails(1, PART);
        for (int index = 0; index < details.length; index++) {
            SegmentInstallation installation = installer.beginInstall(1, IMAGE.getHead(1), 0, IMAGE.getHead(1).length);
            installation.expectSuffix(PART, 0, 0);
            installation.writeDetails(PART, 0, flipBit(details, index), 0, details.length);
            assertThatThrownBy(installation::commit).isInstanceOf(DamagedSegmentException.class);
        }

        assertThat(installer.isInstalled(1)).isFalse();
        assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
    }

    @Test
    void damagedPrefixStaysNonResident() {
        SegmentInstaller installer = startLoading(EngineSettings.TINY);
        installer.install(1, IMAGE.getHead(1), 0, IMAGE.getHead(1).length);
        long detailsBytes = engine.getMemoryUsage().detailsBytes();

        assertThatThrownBy(() -> installer.fillDetails(
                        1,
                        (key, prefix, sink) -> sink.write(
                                0,
                                flipBit(IMAGE.getDetails(key, prefix.part()), prefix.length() - 1),
                                0,
                                prefix.length())))
                .isInstanceOf(DamagedSegmentException.class);
        assertThat(engine.getMemoryUsage().nonResidentBytes()).isEqualTo(detailsBytes);

        installer.fillDetails(1, IMAGE);
        assertThat(engine.getMemoryUsage().nonResidentBytes()).isZero();
    }

    @Test
    void truncatedHeadIsRefused() {
        SegmentInstaller installer = startLoading(EngineSettings.TINY);
        for (int length = 0; length < IMAGE.getHead(1).length; length++) {
            byte[] truncated = Arrays.copyOf(IMAGE.getHead(1), length);
            assertThatThrownBy(() -> installer.install(1, truncated, 0, truncated.length))
                    .isInstanceOf(DamagedSegmentException.class);
        }
    }

    @Test
    void closeFreesUncommittedInstallation() {
        SegmentInstallation installation =
                startLoading(EngineSettings.TINY).beginInstall(1, IMAGE.getHead(1), 0, IMAGE.getHead(1).length);
        installation.expectSuffix(PART, 0, 0);

        engine.close();
        installation.writeDetails(PART, 0, IMAGE.getDetails(1, PART), 0, 1);
        assertThat(installation.commit()).isFalse();
    }

    @Test
    void payloadValidationAcceptsOnlyTheExactLength() {
        byte[] payload = createEntry(9, encodeCommand(1, 1, ALL_PARTS), encodeCommand(2, 2, ALL_PARTS))
                .payload();

        CommandBatch.validate(payload);
        assertThat(CommandBatch.getSequence(payload)).isEqualTo(9);
        for (int length = 0; length < payload.length + 4; length++) {
            byte[] resized = Arrays.copyOf(payload, length);
            if (length != payload.length) {
                assertThatThrownBy(() -> CommandBatch.validate(resized)).isInstanceOf(MalformedMessageException.class);
            }
        }
    }

    private static StateImage createImage() {
        try (SynchronousEngine source = new SynchronousEngine(new ChaoticMachine())) {
            for (int tag = 0; tag < 5; tag++) {
                source.executeCommand(encodeCommand(tag, 1, ALL_PARTS, 2, ALL_PARTS), 0, 0, new ByteWriter());
            }
            return new StateImage(source.openSnapshot());
        }
    }

    private static byte[] flipBit(byte[] bytes, int index) {
        byte[] damaged = bytes.clone();
        damaged[index] ^= 1;
        return damaged;
    }

    private void startEmpty(EngineSettings settings) {
        engine = new Engine(ChaoticMachine::new, settings, runner.getExecutors());
        engine.start(LogPoint.ORIGIN);
    }

    private SegmentInstaller startLoading(EngineSettings settings) {
        engine = new Engine(ChaoticMachine::new, settings, runner.getExecutors());
        return engine.start(
                LogPoint.ORIGIN,
                IMAGE.getKeys(),
                (key, isRead) -> demands.add(key + (isRead ? " read" : " command")),
                IMAGE);
    }

    private void install(long key) {
        IMAGE.install(engine.getInstaller(), key, new SplittableRandom(key));
    }

    private void dispatch(byte[] command) {
        long index = engine.getDispatchedPoint().index() + 1;
        engine.dispatch(createEntry(index, command), results -> completedIndexes.add(index));
    }
}
