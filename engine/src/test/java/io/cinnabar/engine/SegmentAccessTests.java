package io.cinnabar.engine;

import static io.cinnabar.protocol.Envelope.ALL_PARTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SegmentAccessTests {
    private static final long KEY = 42;
    private static final int PART = ChaoticMachine.DETAILS_PART;

    private final PartBuffer view = new PartBuffer();
    private final DelegatingMachine machine = new DelegatingMachine();
    private final SynchronousEngine engine = new SynchronousEngine(machine);

    @AfterEach
    void closeEngine() {
        engine.close();
        assertThat(engine.getMemoryUsage().allocatedBytes()).isZero();
    }

    @Test
    void undeclaredAccessFails() {
        assertRefused(1L << 8, segment -> segment.getPartLength(9));
        assertRefused(1L << 8, segment -> segment.wrapForRead(9, view));
        assertRefused(1L << 8, segment -> segment.wrapForRead(8 + Long.SIZE, view));
        assertRefused(1L << 8, segment -> segment.resizePart(9, 1, view));
        assertRefused(1L << 8, segment -> segment.getDetailsLength(PART));
        assertRefused(1L << 8, segment -> segment.appendDetails(PART, new byte[1], 0, 1));
        assertRefused(ALL_PARTS, segment -> segment.appendDetails(8, new byte[1], 0, 1));
        assertRefused(ALL_PARTS, segment -> segment.getPartLength(ChaoticMachine.PART_COUNT));

        machine.action = context -> context.getSegment(1);
        assertThatThrownBy(() -> engine.executeCommand(ChaoticMachine.encodeCommand(0, KEY, 1), 0, 0, new ByteWriter()))
                .hasMessageContaining("keyIndex=1");
    }

    @Test
    void headerIsReadableUnderAnyMaskAndWritableOnlyUnderAllParts() {
        execute(ALL_PARTS, segment -> segment.resizePart(0, 3, view));

        execute(1L << 8, segment -> assertThat(segment.getPartLength(0)).isEqualTo(3));
        assertRefused(1L | 1L << 8, segment -> segment.wrapForWrite(0, view));
    }

    @Test
    void readCannotWrite() {
        machine.action = context -> context.getSegment(0).resizePart(8, 1, view);

        assertThatThrownBy(() -> engine.executeRead(ChaoticMachine.encodeRead(KEY, ALL_PARTS), 0, 0, new ByteWriter()))
                .isInstanceOf(IllegalStateException.class);
    }

    @Test
    void detailsThatSpanExtentsReadBackAndHashAsWritten() {
        int part = ChaoticMachine.DETAILS_PART;
        SplittableRandom random = new SplittableRandom(1);
        execute(1L << part, segment -> {
            for (int index = 0; index < 500; index++) {
                byte[] content = new byte[index % 100 == 99 ? 150_000 : random.nextInt(300)];
                random.nextBytes(content);
                ByteWriter record = new ByteWriter();
                segment.readDetails(part, segment.appendDetails(part, content, 0, content.length), record);
                assertThat(Arrays.copyOfRange(record.getArray(), Integer.BYTES, record.getLength()))
                        .isEqualTo(content);
            }
        });

        try (Snapshot snapshot = engine.openSnapshot()) {
            assertThat(snapshot.getHash(KEY, HashMode.FULL)).isEqualTo(snapshot.getHash(KEY));
        }
    }

    @Test
    void resizeKeepsContentAndZeroesAddedBytes() {
        execute(1L << 8, segment -> {
            segment.resizePart(8, 16, view);
            view.putLong(0, 0x0707070707070707L);
            view.putLong(8, 0x0707070707070707L);
            segment.resizePart(8, 2, view);
            segment.resizePart(8, 100_000, view);
            byte[] expected = new byte[100_000];
            expected[0] = expected[1] = 7;
            byte[] actual = new byte[view.getLength()];
            view.getBytes(0, actual, 0, actual.length);
            assertThat(actual).isEqualTo(expected);
        });
        assertThat(engine.getMemoryUsage().mutableBytes()).isEqualTo(100_000);
        assertThat(engine.getMemoryUsage().allocatedBytes()).isLessThan(115_000);

        execute(1L << 8, segment -> segment.resizePart(8, 10, view));
        // The directory and a small block remain.
        assertThat(engine.getMemoryUsage().allocatedBytes()).isLessThan(1000);
    }

    @Test
    void compactionRefusesAWrongLength() {
        execute(1L << PART, segment -> {
            segment.appendDetails(PART, new byte[] {1}, 0, 1);
            assertThatThrownBy(() -> segment.compactDetails(PART, new int[] {0}, new int[] {2}, 1))
                    .isInstanceOf(IllegalArgumentException.class);
        });
    }

    @Test
    void compactionReordersRecordsAndLeavesSnapshotIntact() {
        execute(1L << PART, segment -> {
            segment.appendDetails(PART, new byte[] {1}, 0, 1);
            segment.appendDetails(PART, new byte[] {2, 2}, 0, 2);
            assertThat(segment.appendDetails(PART, new byte[] {3}, 0, 1)).isEqualTo(11);
        });
        Snapshot before = engine.openSnapshot();
        int[] offsets = {11, 0};
        execute(1L << PART, segment -> segment.compactDetails(PART, offsets, new int[] {1, 1}, 2));

        assertThat(offsets).containsExactly(0, 5);
        assertThat(new StateImage(engine.openSnapshot()).getDetails(KEY, PART))
                .containsExactly(1, 0, 0, 0, 3, 1, 0, 0, 0, 1);
        assertThat(new StateImage(before).getDetails(KEY, PART))
                .containsExactly(1, 0, 0, 0, 1, 2, 0, 0, 0, 2, 2, 1, 0, 0, 0, 3);
        assertThat(engine.getMemoryUsage().detailsBytes()).isEqualTo(10);
    }

    @Test
    void recomputedHashDetectsChangeThatBypassedTheCache() {
        execute(1L << 8, segment -> segment.resizePart(8, 1, view));
        Snapshot snapshot = engine.openSnapshot();
        long hash = snapshot.getHash(KEY);

        view.putByte(0, (byte) 1);

        assertThat(snapshot.getHash(KEY, HashMode.CACHED)).isEqualTo(hash);
        assertThat(snapshot.getHash(KEY, HashMode.HEAD)).isNotEqualTo(hash);
    }

    @Test
    void serializedSnapshotRestoresTheStateAtItsPoint() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (SynchronousEngine source = new SynchronousEngine(new ChaoticMachine());
                SynchronousEngine target = new SynchronousEngine(new ChaoticMachine())) {
            for (int tag = 0; tag < 200; tag++) {
                source.executeCommand(ChaoticMachine.encodeCommand(tag, tag % 30, ALL_PARTS), 0, 0, new ByteWriter());
            }
            Snapshot snapshot = source.openSnapshot();
            source.sweepAll(1);
            SynchronousEngine.writeSnapshot(snapshot, new DataOutputStream(bytes));

            target.restore(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
            assertThat(target.computeDigest()).isNotEqualTo(source.computeDigest());
            target.sweepAll(1);
            assertThat(target.computeDigest()).isEqualTo(source.computeDigest());
        }
    }

    private void assertRefused(long mask, Consumer<SegmentAccess> action) {
        assertThatThrownBy(() -> execute(mask, action)).isInstanceOf(IllegalStateException.class);
    }

    private void execute(long mask, Consumer<SegmentAccess> action) {
        machine.action = context -> action.accept(context.getSegment(0));
        engine.executeCommand(ChaoticMachine.encodeCommand(0, KEY, mask), 0, 0, new ByteWriter());
    }

    private static final class DelegatingMachine extends ChaoticMachine {
        Consumer<ExecutionContext> action;

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            action.accept(context);
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            action.accept(context);
        }
    }
}
