package io.cinnabar.engine;

import static io.cinnabar.protocol.Envelope.ALL_PARTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.engine.segment.MissingSuffix;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Commands and reads on an engine whose details arrive after their heads. */
final class MissingDetailsTests {
    private static final int PART = Envelope.FIRST_APPLICATION_PART;
    private static final int KEY_COUNT = 12;

    @ParameterizedTest
    @EnumSource(SchedulerKind.class)
    void stateEqualsThatOfAnEngineWithAllDetails(SchedulerKind kind) {
        for (int seed = 0; seed < 120; seed++) {
            try (Fixture fixture = new Fixture(seed, kind, seed % 4 == 0)) {
                for (MissingSuffix suffix : fixture.suffixes) {
                    fixture.dispatchCommands(fixture.random.nextInt(100));
                    fixture.supplyInBackground(suffix);
                }
                fixture.dispatchCommands(100);
                fixture.waitUntilComplete();

                assertThat(fixture.computeDigest(HashMode.CACHED)).isEqualTo(fixture.oracle.computeDigest());
                assertThat(fixture.computeDigest(HashMode.FULL)).isEqualTo(fixture.oracle.computeDigest());
            }
        }
    }

    @Test
    void readWaitsWithoutHoldingUpCommands() {
        try (Fixture fixture = new Fixture(1, SchedulerKind.CHAIN, false)) {
            byte[] read = ChaoticMachine.encodeRead(fixture.suffixes.getFirst().getKey(), ALL_PARTS);
            List<byte[]> results = new ArrayList<>();
            fixture.engine.dispatchReads(read, 0, 1, batch -> results.add(batch.getResult(0)));
            fixture.dispatchCommands(200);
            fixture.waitUntilComplete();
            assertThat(results).isEmpty();
            assertThat(fixture.keysDemandedByReads)
                    .containsExactly(fixture.suffixes.getFirst().getKey());

            fixture.suffixes.forEach(fixture::supplyInBackground);
            fixture.runner.runUntil(() -> !results.isEmpty());

            ByteWriter expected = new ByteWriter();
            fixture.oracle.executeRead(read, 0, 0, expected);
            assertThat(results).containsExactly(expected.toByteArray());
        }
    }

    @Test
    void damagedSuffixStaysMissingAndClosingFreesIt() {
        try (Fixture fixture = new Fixture(2, SchedulerKind.CHAIN, false)) {
            fixture.dispatchCommands(200);
            fixture.waitUntilComplete();
            long missingBytes = fixture.engine.getMemoryUsage().nonResidentBytes();

            for (MissingSuffix suffix : fixture.suffixes) {
                byte[] details = fixture.image.getDetails(suffix.getKey(), PART).clone();
                details[details.length - 1] ^= 1;
                assertThatThrownBy(() ->
                                suffix.writeChunk(suffix.getOffset(), details, suffix.getOffset(), suffix.getLength()))
                        .isInstanceOf(DamagedSegmentException.class);
            }

            assertThat(fixture.engine.getMemoryUsage().nonResidentBytes()).isEqualTo(missingBytes);
        }
    }

    /** An engine that has the heads of the oracle's state, and for every other key the first record as a prefix. */
    private static final class Fixture implements AutoCloseable {
        final SynchronousEngine oracle = new SynchronousEngine(new CopyingMachine());
        final List<MissingSuffix> suffixes = new ArrayList<>();
        final List<Long> keysDemandedByReads = new CopyOnWriteArrayList<>();
        final SplittableRandom random;
        final TaskRunner runner;
        final StateImage image;
        final Engine engine;
        private final AtomicInteger runningWriteCount = new AtomicInteger();
        private long lastIndex;

        Fixture(long seed, SchedulerKind kind, boolean usesThreads) {
            random = new SplittableRandom(seed);
            runner = usesThreads ? new TaskRunner.Threaded(3) : new TaskRunner.Seeded(seed, 3);
            createEntry(100);
            image = new StateImage(oracle.openSnapshot());
            EngineSettings settings = EngineSettings.TINY.withScheduler(kind, 3).withWindow(1 << 24, 1 << 24, 1024);
            engine = new Engine(CopyingMachine::new, settings, runner.getExecutors());
            SegmentInstaller installer = runner.callOnCore(
                    () -> engine.start(new LogPoint(1, 1, 0, 0), image.getKeys(), (_, _) -> {}, image));
            for (long key : image.getKeys()) {
                installHead(installer, key);
            }
        }

        void dispatchCommands(int count) {
            LogEntry entry = createEntry(count + 1);
            runner.runOnCore(() -> engine.dispatch(entry, null));
        }

        void supplyInBackground(MissingSuffix suffix) {
            int firstLength = random.nextInt(1, suffix.getLength());
            writeInBackground(suffix, suffix.getOffset() + firstLength, suffix.getLength() - firstLength);
            writeInBackground(suffix, suffix.getOffset(), firstLength);
        }

        void waitUntilComplete() {
            runner.runUntil(() -> engine.getAppliedPoint().index() == lastIndex && runningWriteCount.get() == 0);
        }

        long computeDigest(HashMode mode) {
            List<Long> digests = new CopyOnWriteArrayList<>();
            runner.runOnCore(() -> engine.openSnapshot().computeDigestAndClose(mode, digests::add));
            runner.runUntil(() -> !digests.isEmpty());
            return digests.getFirst();
        }

        @Override
        public void close() {
            runner.close();
            engine.close();
            oracle.close();
            assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
            assertThat(engine.getMemoryUsage().nonResidentBytes()).isZero();
        }

        private void installHead(SegmentInstaller installer, long key) {
            SegmentInstallation installation =
                    installer.beginInstall(key, image.getHead(key), 0, image.getHead(key).length);
            byte[] details = image.getDetails(key, PART);
            int prefixLength = key % 2 == 0 ? 0 : Integer.BYTES + Bytes.getInt(details, 0);
            if (prefixLength < details.length) {
                installation.deferSuffix(
                        PART, prefixLength, DetailsRecords.hashRange(0, details, 0, prefixLength), this::recordDemand);
            }
            installation.commit();
            suffixes.addAll(installation.getMissingSuffixes());
        }

        private void recordDemand(long key, boolean isRead) {
            if (isRead) {
                keysDemandedByReads.add(key);
            }
        }

        private void writeInBackground(MissingSuffix suffix, int offset, int length) {
            runningWriteCount.incrementAndGet();
            runner.getExecutors().background().execute(() -> {
                suffix.writeChunk(offset, image.getDetails(suffix.getKey(), PART), offset, length);
                runningWriteCount.decrementAndGet();
            });
        }

        /** Returns the next entry, which the oracle has executed. */
        private LogEntry createEntry(int commandCount) {
            lastIndex++;
            CommandBatch.Builder batch = new CommandBatch.Builder();
            for (int index = 0; index < commandCount; index++) {
                int key = random.nextInt(KEY_COUNT);
                int otherKey = (key + random.nextInt(1, KEY_COUNT)) % KEY_COUNT;
                byte[] command = CopyingMachine.encodeCommand(random.nextInt(), key, otherKey);
                oracle.executeCommand(command, 0, 0, lastIndex, index, new ByteWriter());
                batch.add(command, 0, command.length, 1);
            }
            return new LogEntry(lastIndex, 1, 0, EntryType.COMMANDS, batch.build(0, lastIndex));
        }
    }

    /** Appends, copies and drops records. A part lists the offset and length of each. */
    private static final class CopyingMachine extends StubStateMachine {
        private static final int ROW_BYTES = 2 * Integer.BYTES;

        private final PartBuffer view = new PartBuffer();

        CopyingMachine() {
            super(PART + 1, 1L << PART);
        }

        static byte[] encodeCommand(int seed, long key, long sourceKey) {
            ByteWriter writer = new ByteWriter();
            int offset = Envelope.begin(writer, 2);
            Envelope.writeKey(writer, key, 1L << PART);
            Envelope.writeKey(writer, sourceKey, 1L << PART);
            Envelope.writeCommandFields(writer, offset, 0, seed, 0);
            writer.writeInt(seed);
            Envelope.end(writer, offset);
            return writer.toByteArray();
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            SplittableRandom random =
                    new SplittableRandom(Bytes.getInt(array, Envelope.getCommandBodyOffset(array, offset)));
            SegmentAccess segment = context.getSegment(0);
            SegmentAccess source = context.getSegment(1);
            if (countRows(segment) > random.nextInt(1, 12)) {
                dropRecord(segment, random.nextInt(countRows(segment)));
            } else if (countRows(source) > 0 && random.nextBoolean()) {
                source.wrapForRead(PART, view);
                int rowOffset = ROW_BYTES * random.nextInt(countRows(source));
                int length = view.getInt(rowOffset + Integer.BYTES);
                addRow(segment, segment.copyDetails(PART, source, view.getInt(rowOffset), length), length);
            } else {
                byte[] content = new byte[random.nextInt(1, 700)];
                random.nextBytes(content);
                addRow(segment, segment.appendDetails(PART, content, 0, content.length), content.length);
            }
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            SegmentAccess segment = context.getSegment(0);
            segment.wrapForRead(PART, view);
            for (int row = 0; row < countRows(segment); row++) {
                segment.readDetails(PART, view.getInt(ROW_BYTES * row), result);
            }
        }

        private static int countRows(SegmentAccess segment) {
            return segment.getPartLength(PART) / ROW_BYTES;
        }

        private void addRow(SegmentAccess segment, int detailsOffset, int length) {
            int rowOffset = segment.getPartLength(PART);
            segment.resizePart(PART, rowOffset + ROW_BYTES, view);
            view.putInt(rowOffset, detailsOffset);
            view.putInt(rowOffset + Integer.BYTES, length);
        }

        private void dropRecord(SegmentAccess segment, int droppedRow) {
            int[] offsets = new int[countRows(segment) - 1];
            int[] lengths = new int[offsets.length];
            segment.wrapForRead(PART, view);
            Arrays.setAll(offsets, row -> view.getInt(ROW_BYTES * (row == droppedRow ? offsets.length : row)));
            Arrays.setAll(
                    lengths,
                    row -> view.getInt(ROW_BYTES * (row == droppedRow ? offsets.length : row) + Integer.BYTES));
            segment.compactDetails(PART, offsets, lengths, offsets.length);
            segment.resizePart(PART, 0, view);
            for (int row = 0; row < offsets.length; row++) {
                addRow(segment, offsets[row], lengths[row]);
            }
        }
    }
}
