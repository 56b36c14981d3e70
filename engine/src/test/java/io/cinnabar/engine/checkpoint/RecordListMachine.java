package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.StubStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.SplittableRandom;

/** Each part is a list of the offsets of its details records. A command changes one part of each of its segments. */
final class RecordListMachine extends StubStateMachine {
    private static final int FIRST_PART = Envelope.FIRST_APPLICATION_PART;
    private static final int PART_COUNT = FIRST_PART + 2;

    private final PartBuffer view = new PartBuffer();

    enum Action {
        APPEND,
        KEEP_SECOND_HALF,
        CLEAR_SEGMENT
    }

    static void writeCommand(ByteWriter writer, long[] keys, Action action, int recordLength, long seed) {
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        }
        Envelope.writeCommandFields(writer, offset, 0, seed, Long.MAX_VALUE);
        writer.writeEnum(action).writeInt(recordLength).writeLong(seed);
        Envelope.end(writer, offset);
    }

    RecordListMachine() {
        super(PART_COUNT, 0b11L << FIRST_PART);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        ByteReader body = new ByteReader(array, bodyOffset, array.length - bodyOffset);
        Action action = body.readEnum(Action.values());
        byte[] content = new byte[body.readInt()];
        SplittableRandom random = new SplittableRandom(body.readLong());
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            SegmentAccess segment = context.getSegment(keyIndex);
            int part = random.nextInt(FIRST_PART, PART_COUNT);
            random.nextBytes(content);
            switch (action) {
                case APPEND -> append(segment, part, content);
                case KEEP_SECOND_HALF -> keepLast(segment, part, segment.getPartLength(part) / Integer.BYTES / 2);
                case CLEAR_SEGMENT -> {
                    keepLast(segment, FIRST_PART, 0);
                    keepLast(segment, FIRST_PART + 1, 0);
                }
            }
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        throw new UnsupportedOperationException("this state machine has no reads");
    }

    private void append(SegmentAccess segment, int part, byte[] content) {
        int detailsOffset = segment.appendDetails(part, content, 0, content.length);
        int partLength = segment.getPartLength(part);
        segment.resizePart(part, partLength + Integer.BYTES, view);
        view.putInt(partLength, detailsOffset);
    }

    private void keepLast(SegmentAccess segment, int part, int count) {
        int[] detailsOffsets = new int[count];
        int[] lengths = new int[count];
        int skippedBytes = segment.getPartLength(part) - count * Integer.BYTES;
        segment.wrapForRead(part, view);
        for (int i = 0; i < count; i++) {
            detailsOffsets[i] = view.getInt(skippedBytes + i * Integer.BYTES);
            ByteWriter record = new ByteWriter();
            segment.readDetails(part, detailsOffsets[i], record);
            lengths[i] = record.getLength() - Integer.BYTES;
        }
        segment.compactDetails(part, detailsOffsets, lengths, count);
        segment.resizePart(part, count * Integer.BYTES, view);
        for (int i = 0; i < count; i++) {
            view.putInt(i * Integer.BYTES, detailsOffsets[i]);
        }
    }
}
