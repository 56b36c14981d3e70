package io.cinnabar.recovery;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.StubStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;

/** Folds each command into a part of its segments, and appends details, so that any missed command shows. */
final class AppendingStateMachine extends StubStateMachine {
    private static final int PART = Envelope.FIRST_APPLICATION_PART;
    private static final int COMPACTION_INTERVAL = 23;
    private static final int FIRST_LENGTH_OFFSET = Long.BYTES;

    private final PartBuffer view = new PartBuffer();

    static byte[] encodeCommand(long[] keys, int value, int partLength, int detailsLength) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, 1L << PART);
        }
        Envelope.writeCommandFields(writer, offset, 0, value, 0);
        writer.writeInt(value).writeInt(partLength).writeInt(detailsLength);
        Envelope.end(writer, offset);
        return writer.toByteArray();
    }

    AppendingStateMachine() {
        super(PART + 1, 1L << PART);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        int value = Bytes.getInt(array, bodyOffset);
        int partLength = Bytes.getInt(array, bodyOffset + Integer.BYTES);
        byte[] details = new byte[Bytes.getInt(array, bodyOffset + 2 * Integer.BYTES)];
        long state = value;
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            SegmentAccess segment = context.getSegment(keyIndex);
            segment.resizePart(
                    PART,
                    Math.max(Math.max(partLength, FIRST_LENGTH_OFFSET + Integer.BYTES), segment.getPartLength(PART)),
                    view);
            state = 31 * view.getLong(0) + state;
            view.putLong(0, state);
            Arrays.fill(details, (byte) state);
            int detailsOffset = segment.appendDetails(PART, details, 0, details.length);
            if (detailsOffset == 0) {
                view.putInt(FIRST_LENGTH_OFFSET, details.length);
            } else if (value % COMPACTION_INTERVAL == 0) {
                int[] lengths = {view.getInt(FIRST_LENGTH_OFFSET), details.length};
                segment.compactDetails(PART, new int[] {0, detailsOffset}, lengths, 2);
            }
        }
    }
}
