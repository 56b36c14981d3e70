package io.cinnabar.recovery.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.StubStateMachine;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.message.Query;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotEncoderTests {
    private static final long KEY = 7;
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int[] PART_LENGTHS = {3, 0, 20 << 20, 1, (12 << 20) + 5};

    private final SynchronousEngine engine = new SynchronousEngine(new FillingStateMachine());

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    /** A copy of the head for each range and thread would exhaust the heap of every source of a transfer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeHeadIsServedAndHashedWithoutACopyOnTheHeap(boolean isOverwritten) {
        Snapshot snapshot = openSnapshot(isOverwritten);
        ByteWriter expected = new ByteWriter();
        snapshot.copyHead(KEY, expected);
        int headLength = expected.getLength();
        long expectedHash = SegmentHead.computeHash(expected.getArray(), 0, headLength);
        ByteWriter summary = new ByteWriter();
        ByteWriter actual = new ByteWriter(headLength);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        var stored = new Query.StoredSegment(KEY, SegmentHead.ABSENT_HASH, List.of());
        SnapshotEncoder.encode(snapshot, new Query.SegmentsQuery(0, CHUNK_BYTES, List.of(stored), true), summary);
        for (int offset = 0; offset < headLength; offset += CHUNK_BYTES) {
            SnapshotEncoder.encode(
                    snapshot, createRangeQuery(offset, Math.min(CHUNK_BYTES, headLength - offset)), actual);
        }
        long fullHash = snapshot.getHash(KEY, HashMode.FULL);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(headLength / 4);
        assertThat(Arrays.mismatch(actual.finish(), expected.finish())).isEqualTo(-1);
        assertThat(fullHash).isEqualTo(expectedHash);
        assertThat(summary.finish())
                .isEqualTo(new ByteWriter()
                        .writeEnum(Query.SegmentKind.LARGE)
                        .writeInt(headLength)
                        .writeLong(expectedHash)
                        .finish());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRangeAroundTheEndsOfAHeadIsExactOrRefused(boolean isOverwritten) {
        Snapshot snapshot = openSnapshot(isOverwritten);
        ByteWriter head = new ByteWriter();
        snapshot.copyHead(KEY, head);
        for (int offset = 0; offset < 80; offset++) {
            for (int length = 1; length < 80; length++) {
                ByteWriter range = new ByteWriter();
                SnapshotEncoder.encode(snapshot, createRangeQuery(offset, length), range);
                assertThat(range.finish()).isEqualTo(Arrays.copyOfRange(head.getArray(), offset, offset + length));
            }
        }
        assertThatThrownBy(() ->
                        SnapshotEncoder.encode(snapshot, createRangeQuery(head.getLength() - 1, 2), new ByteWriter()))
                .isInstanceOf(MalformedMessageException.class);
    }

    /** The snapshot reads the segment in place, or from its copy if it {@code isOverwritten}. */
    private Snapshot openSnapshot(boolean isOverwritten) {
        fillSegment(1);
        Snapshot snapshot = engine.openSnapshot();
        if (isOverwritten) {
            fillSegment(2);
        }
        return snapshot;
    }

    private void fillSegment(long logTime) {
        ByteWriter command = new ByteWriter();
        int offset = Envelope.begin(command, 1);
        Envelope.writeKey(command, KEY, Envelope.ALL_PARTS);
        Envelope.writeCommandFields(command, offset, 0, 0, 0);
        Envelope.end(command, offset);
        engine.executeCommand(command.finish(), 0, logTime, new ByteWriter());
    }

    private static Query.RangeQuery createRangeQuery(int offset, int length) {
        return new Query.RangeQuery(0, KEY, Query.RangeQuery.HEAD, offset, length);
    }

    /** Fills the parts and one details record with random bytes, seeded by the log time. */
    private static final class FillingStateMachine extends StubStateMachine {
        FillingStateMachine() {
            super(PART_LENGTHS.length, 1);
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            SplittableRandom random = new SplittableRandom(context.getLogTime());
            PartBuffer view = new PartBuffer();
            for (int part = 0; part < PART_LENGTHS.length; part++) {
                byte[] bytes = new byte[PART_LENGTHS[part]];
                random.nextBytes(bytes);
                context.getSegment(0).resizePart(part, bytes.length, view);
                view.putBytes(0, bytes, 0, bytes.length);
            }
            context.getSegment(0).appendDetails(0, array, 0, array.length);
        }
    }
}
