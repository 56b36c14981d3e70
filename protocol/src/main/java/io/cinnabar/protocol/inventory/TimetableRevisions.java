package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import java.util.Arrays;

/**
 * Reads the revisions of {@link Envelope#MAX_KEY_COUNT} consecutive partitions. A revision changes whenever its partition
 * gains, replaces or loses a definition, and no value recurs.
 */
public record TimetableRevisions(int firstPartition) implements Operation<long[]> {
    /** The low bits of a segment key select one of these. */
    public static final int PARTITION_COUNT = 256;

    public static int getPartition(long segmentKey) {
        return (int) segmentKey & (PARTITION_COUNT - 1);
    }

    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, Envelope.MAX_KEY_COUNT);
        for (int index = 0; index < Envelope.MAX_KEY_COUNT; index++) {
            Envelope.writeKey(writer, firstPartition + (long) index, Parts.HEADER_MASK);
        }
        Envelope.end(Opcode.GET_TIMETABLE_REVISIONS.write(writer), offset);
    }

    @Override
    public long[] decodeResult(ByteReader reader) {
        long[] revisions = new long[Envelope.MAX_KEY_COUNT];
        Arrays.setAll(revisions, unused -> reader.readLong());
        return revisions;
    }
}
