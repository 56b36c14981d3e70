package io.cinnabar.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.engine.scan.SnapshotScans;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.ScanPage.Status;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every entry increments every counter, so all rows of a scan must equal its log index. */
final class SnapshotScanTests {
    private static final int KEY_COUNT = 600;
    private static final int SMALL_ROW_BYTES = 1000;

    /** The rows of a scan exceed what an engine buffers. */
    private static final int LARGE_ROW_BYTES = 30_000;

    /** A read's body has the padding of each row, and the page index. */
    private static final class CounterMachine implements StateMachine {
        @Override
        public void validate(byte[] array, int offset, boolean isCommand) {}

        @Override
        public boolean isAdministrative(byte[] array, int offset) {
            return false;
        }

        @Override
        public boolean isSnapshotScan(byte[] array, int offset) {
            return true;
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            Segment counter = context.getSegment(0);
            Image image = counter.getImage();
            if (counter.getRoot() == Image.NULL) {
                counter.setRoot(image.allocate(Long.BYTES));
            }
            image.putLong(counter.getRoot(), image.getLong(counter.getRoot()) + 1);
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            Segment counter = context.getSegment(0);
            result.writeEnum(ResultCode.EXECUTED)
                    .writeLong(counter.getImage().getLong(counter.getRoot()))
                    .reserve(new ByteReader(array, Envelope.getReadBodyOffset(array, offset), Integer.BYTES).readInt());
        }
    }

    private TaskRunner.Seeded runner;
    private Engine engine;
    private long logTime;
    private long retainedPosition;

    @AfterEach
    void closeEngine() {
        engine.close();
        runner.runAll();
        assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void allRowsAreFromOneCurrentLogIndexWhileEntriesRun(int seed) {
        startEngine(seed);
        long startIndex = engine.getDispatchedPoint().index();
        List<Long> rows = new ArrayList<>();
        ScanPage<Long> page;
        int pageIndex = 0;
        do {
            incrementCounters(1);
            page = readPage(1, seed % 2 == 0 ? SMALL_ROW_BYTES : LARGE_ROW_BYTES, pageIndex);
            assertThat(page.status()).isNotEqualTo(Status.EXPIRED);
            rows.addAll(page.rows());
            pageIndex += page.status() == Status.MORE ? 1 : 0;
        } while (page.status() != Status.LAST);

        assertThat(page.cursor().index())
                .isStrictlyBetween(startIndex, engine.getDispatchedPoint().index());
        assertThat(rows).hasSize(KEY_COUNT).containsOnly(page.cursor().index());
    }

    @Test
    void aSnapshotClosesOnceItsPagesAreBuffered() {
        startEngine(1);
        startScan(1, SMALL_ROW_BYTES);
        assertThat(retainsOverwrittenLines()).isFalse();
        assertThat(readPage(1, SMALL_ROW_BYTES, 0).rows()).isNotEmpty().containsOnly(1L);
    }

    @Test
    void aScanWithoutReadsExpiresAndClosesItsSnapshot() {
        startEngine(1);
        startScan(1, LARGE_ROW_BYTES);
        incrementCounters(SnapshotScans.TIMEOUT_MILLIS);
        assertThat(readPage(1, LARGE_ROW_BYTES, 1).status()).isEqualTo(Status.MORE);
        assertThat(retainsOverwrittenLines()).isTrue();

        incrementCounters(SnapshotScans.TIMEOUT_MILLIS);

        assertThat(retainsOverwrittenLines()).isFalse();
        assertThat(readPage(1, LARGE_ROW_BYTES, 2).status()).isEqualTo(Status.EXPIRED);
    }

    @Test
    void closingTheSnapshotsEndsTheirScans() {
        startEngine(1);
        startScan(1, LARGE_ROW_BYTES);
        engine.closeScanSnapshots();
        assertThat(retainsOverwrittenLines()).isFalse();
        assertThat(readPage(1, LARGE_ROW_BYTES, 1).status()).isEqualTo(Status.EXPIRED);
    }

    @Test
    void onlyTheSameReadContinuesAScanAndOnlyInOrder() {
        startEngine(1);
        startScan(1, SMALL_ROW_BYTES);
        assertThat(readPage(1, SMALL_ROW_BYTES, 2).status()).isEqualTo(Status.MORE);
        assertThat(List.of(
                        readPage(2, SMALL_ROW_BYTES, 2),
                        readPage(1, 0, 2),
                        readPage(1, SMALL_ROW_BYTES, 1),
                        readPage(1, SMALL_ROW_BYTES, Integer.MAX_VALUE)))
                .map(ScanPage::status)
                .containsOnly(Status.EXPIRED);
    }

    @Test
    void stalledScansLeaveCapacityForOthersUpToTheLimits() {
        startEngine(1);
        List<Status> statuses = new ArrayList<>();
        for (int scanId = 0; scanId <= 64; scanId++) {
            startScan(scanId, LARGE_ROW_BYTES);
            statuses.add(readPage(scanId, LARGE_ROW_BYTES, 0).status());
        }
        assertThat(statuses.subList(0, 4)).containsOnly(Status.MORE);
        assertThat(statuses.subList(4, 64)).containsOnly(Status.PENDING);
        assertThat(statuses.getLast()).isEqualTo(Status.EXPIRED);
    }

    @Test
    void stalledScansDelayNoOtherKind() {
        startEngine(1);
        for (int scanId = 0; scanId < 64; scanId++) {
            startScan(scanId, LARGE_ROW_BYTES);
        }

        startScan(64, SMALL_ROW_BYTES);

        assertThat(readPage(64, SMALL_ROW_BYTES, 0).status()).isEqualTo(Status.MORE);
    }

    @Test
    void aReadEndsItsScanAndClosesTheSnapshot() {
        startEngine(1);
        startScan(1, LARGE_ROW_BYTES);

        assertThat(readPage(1, LARGE_ROW_BYTES, ScanPage.END_INDEX).status()).isEqualTo(Status.EXPIRED);

        assertThat(retainsOverwrittenLines()).isFalse();
    }

    @Test
    void onlyTheScansUpToAnIndexYield() {
        startEngine(1);
        startScan(1, LARGE_ROW_BYTES);
        incrementCounters(1);
        startScan(2, LARGE_ROW_BYTES);

        assertThat(engine.closeScanSnapshots(1)).isTrue();
        assertThat(engine.closeScanSnapshots(1)).isFalse();

        assertThat(readPage(1, LARGE_ROW_BYTES, 1).status()).isEqualTo(Status.EXPIRED);
        assertThat(readPage(2, LARGE_ROW_BYTES, 0).status()).isEqualTo(Status.MORE);
    }

    @Test
    void aScanRetainsNoDetails() {
        startEngine(1);
        startScan(1, LARGE_ROW_BYTES);

        incrementCounters(1);
        runner.runAll();

        assertThat(retainedPosition).isEqualTo(engine.getDispatchedPoint().position());
        assertThat(retainsOverwrittenLines()).isTrue();
    }

    private void startEngine(int seed) {
        runner = new TaskRunner.Seeded(seed, EngineSettings.TINY.workerCount());
        engine = new Engine(CounterMachine::new, EngineSettings.TINY, runner.getExecutors());
        engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new DiscardingDetailsStore() {
            @Override
            public void setRetainedPosition(long position) {
                retainedPosition = position;
            }
        });
        incrementCounters(1);
    }

    private void startScan(long scanId, int rowBytes) {
        readPage(scanId, rowBytes, 0);
        runner.runAll();
    }

    /** A new snapshot makes every line clean, so the next writes are saved if an older snapshot is open. */
    private boolean retainsOverwrittenLines() {
        engine.openSnapshot().close();
        runner.runAll();
        long undoBytes = engine.getMemoryUsage().undoBytes();
        incrementCounters(1);
        runner.runAll();
        return engine.getMemoryUsage().undoBytes() > undoBytes;
    }

    private void incrementCounters(long elapsedMillis) {
        byte[][] commands = LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> {
                    ByteWriter writer = beginEnvelope(key);
                    Envelope.writeCommandFields(writer, 0, 0, 0, 0);
                    Envelope.end(writer, 0);
                    return writer.finish();
                })
                .toArray(byte[][]::new);
        runner.runUntil(engine::hasCapacity);
        long index = engine.getDispatchedPoint().index() + 1;
        logTime += elapsedMillis;
        engine.dispatch(
                new LogEntry(
                        index,
                        1,
                        logTime,
                        EntryType.COMMANDS,
                        Script.createEntry(index, commands).payload()),
                null);
    }

    private ScanPage<Long> readPage(long scanId, int rowBytes, int pageIndex) {
        ByteWriter writer = beginEnvelope(scanId).writeInt(rowBytes).writeInt(pageIndex);
        Envelope.end(writer, 0);
        List<byte[]> results = new ArrayList<>();
        runner.runUntil(engine::hasReadCapacity);
        engine.dispatchReads(writer.finish(), 0, 1, batch -> results.add(batch.getResult(0)));
        runner.runUntil(() -> !results.isEmpty());
        ByteReader reader = new ByteReader(results.getFirst());
        assertThat(ResultCode.read(reader)).isEqualTo(ResultCode.EXECUTED);
        return ScanPage.read(reader, row -> List.of(row.readLong()));
    }

    private static ByteWriter beginEnvelope(long key) {
        ByteWriter writer = new ByteWriter();
        Envelope.begin(writer, 1);
        Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        return writer;
    }
}
