package io.cinnabar.migration;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.State;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Proves that a replayed command had room, both in release 0.1 and here. That release refused a command when a table of
 * results or bookings was full, which depended on when the table had reclaimed its space. So this keeps an upper bound
 * on each table's size, which assumes that nothing was reclaimed since the checkpoint.
 */
final class CapacityGuard {
    static final int MAX_TABLE_BYTES = 48 << 20;

    /** The record's header, a deadline and a fingerprint. */
    private static final int RESULT_OVERHEAD_BYTES = OldSegment.RECORD_HEADER_BYTES + 10;

    /** The record's header, a state and a version. */
    private static final int SHARE_OVERHEAD_BYTES = OldSegment.RECORD_HEADER_BYTES + 12;

    /** A share with 7 other departures, 32 lines and 64 seats. */
    private static final int MAX_SHARE_BYTES = SHARE_OVERHEAD_BYTES + 7 * 12 + 32 * 4 + 64 * 2;

    private final Long2ObjectHashMap<int[]> tableBytesByKey = new Long2ObjectHashMap<>();
    private final State state;
    private final int maxTableBytes;

    CapacityGuard(State state, int maxTableBytes) {
        this.state = state;
        this.maxTableBytes = maxTableBytes;
    }

    void addSegment(OldSegment segment) {
        for (int part = Envelope.FIRST_RESULT_PART; part < Parts.FIRST_COACH_PART; part++) {
            addBytes(segment.getKey(), part, segment.getPartLength(part));
        }
    }

    /** Accounts for a command that was just replayed. Returns false if release 0.1 may have given another result. */
    boolean addCommand(byte[] array, int offset, ByteReader result) {
        ResultCode code = ResultCode.read(result);
        if (code != ResultCode.EXECUTED) {
            return code != ResultCode.RESULT_STORE_FULL;
        }
        int resultLength = result.getRemaining();
        boolean isAccepted = result.readBoolean();
        int shareBytes = getMaxShareBytes(array, offset, resultLength);
        boolean hadRoom = addBytes(
                Envelope.getSegmentKey(array, offset, 0),
                Envelope.getResultPart(Envelope.getRequestIdLow(array, offset)),
                RESULT_OVERHEAD_BYTES + resultLength);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            long key = Envelope.getSegmentKey(array, offset, keyIndex);
            hadRoom &= !state.getPartition(Partition.getNumber(key)).getImage().isFull();
            long partMask = Envelope.getPartMask(array, offset, keyIndex) & Parts.BOOKING_PARTS_MASK;
            for (; partMask != 0 && shareBytes > 0; partMask &= partMask - 1) {
                hadRoom &= addBytes(key, Long.numberOfTrailingZeros(partMask), isAccepted ? shareBytes : 0);
            }
        }
        return hadRoom;
    }

    /** Returns whether {@link #addCommand} would accept these payloads of commands, whatever their results. */
    boolean hasCapacityFor(List<byte[]> payloads) {
        Long2LongHashMap addedBytesByKey = new Long2LongHashMap(0);
        for (byte[] payload : payloads) {
            for (int offset = CommandBatch.HEADER_BYTES;
                    offset < payload.length;
                    offset += Envelope.getLength(payload, offset)) {
                int keyCount = Envelope.getKeyCount(payload, offset);
                for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                    long key = Envelope.getSegmentKey(payload, offset, keyIndex);
                    // A result describes at most a share for each key.
                    long addedBytes = addedBytesByKey.get(key) + (long) keyCount * MAX_SHARE_BYTES;
                    addedBytesByKey.put(key, addedBytes);
                    if (IntStream.of(getTableBytes(key)).max().orElseThrow() + addedBytes > maxTableBytes) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** Bounds the record that a command inserts into each of its booking tables. */
    private static int getMaxShareBytes(byte[] array, int offset, int resultLength) {
        return switch (Opcode.read(new ByteReader(array, Envelope.getCommandBodyOffset(array, offset), 1))) {
            // Each key, line and seat of a new booking takes at least as many bytes in the command and its result.
            case HOLD, BUY ->
                Math.min(MAX_SHARE_BYTES, SHARE_OVERHEAD_BYTES + Envelope.getLength(array, offset) + resultLength);
            case CANCEL, EXCHANGE, ERASE_DETAILS -> MAX_SHARE_BYTES;
            default -> 0;
        };
    }

    /** Returns whether the table had room before. */
    private boolean addBytes(long key, int part, int byteCount) {
        int[] bytesByPart = getTableBytes(key);
        boolean hadRoom = bytesByPart[part] < maxTableBytes;
        bytesByPart[part] += byteCount;
        return hadRoom;
    }

    private int[] getTableBytes(long key) {
        return tableBytesByKey.computeIfAbsent(key, (long _) -> new int[Parts.FIRST_COACH_PART]);
    }
}
