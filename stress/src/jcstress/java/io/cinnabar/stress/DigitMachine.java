package io.cinnabar.stress;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.engine.StubStateMachine;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;

/**
 * Keeps a decimal number in each segment. A command appends its digit to the number of each of its keys, and a record
 * to its details, so the number shows the order of execution. A read returns the number.
 */
final class DigitMachine extends StubStateMachine {
    static final int PART = Envelope.FIRST_APPLICATION_PART;

    /** Each record fills an extent, so each append changes the list of extents that snapshots read. */
    static final int RECORD_BYTES = 512;

    private static final byte[] RECORD_CONTENT = new byte[RECORD_BYTES - DetailsRecords.RECORD_HEADER_BYTES];

    private final PartBuffer view = new PartBuffer();

    DigitMachine() {
        super(PART + 1, 1L << PART);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            SegmentAccess segment = context.getSegment(keyIndex);
            segment.resizePart(PART, Long.BYTES, view);
            view.putLong(0, 10 * view.getLong(0) + array[Envelope.getCommandBodyOffset(array, offset)]);
            segment.appendDetails(PART, RECORD_CONTENT, 0, RECORD_CONTENT.length);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        context.getSegment(0).wrapForRead(PART, view);
        result.writeLong(view.getLength() == 0 ? 0 : view.getLong(0));
    }
}
