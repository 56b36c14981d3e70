package io.cinnabar.protocol;

/**
 * The header of every command and read: all that replication and scheduling know about it.
 *
 * <pre>
 *  0  i32  length of the envelope, body included
 *  4  u8   key count
 *  5  keys, each: i64 segment key, i64 part mask
 *     i128 request id            (commands only)
 *     i64  deadline field        (commands only; see {@link Deadlines})
 *     body
 * </pre>
 *
 * Segment keys are distinct. The first is the home segment, whose partition stores the command's result for retries.
 * Requests are ordered by the partitions of their keys. Only the state machine interprets the part masks.
 */
public final class Envelope {
    public static final int MAX_LENGTH = 512 * 1024;
    public static final int MAX_KEY_COUNT = 64;

    /** The part mask that declares a whole segment. */
    public static final long ALL_PARTS = -1L;

    /**
     * The deadline of a command that must not take effect. It gets the result of an earlier attempt if there is one, and
     * otherwise {@link ResultCode#DEADLINE_EXCEEDED}.
     */
    public static final long LOOKUP_ONLY = Long.MIN_VALUE;

    /** The part that a read of only the segment's definition declares. */
    public static final int HEADER_PART = 0;

    public static final int FIRST_RESULT_PART = 1;
    public static final int RESULT_PART_COUNT = 4;

    /** The lowest part, after the header, that a state machine may use. */
    public static final int FIRST_APPLICATION_PART = FIRST_RESULT_PART + RESULT_PART_COUNT;

    private static final int KEY_COUNT_OFFSET = 4;
    private static final int KEYS_OFFSET = 5;
    private static final int KEY_BYTES = 16;
    private static final int REQUEST_ID_BYTES = 16;
    private static final int COMMAND_FIELD_BYTES = REQUEST_ID_BYTES + Long.BYTES;

    private Envelope() {}

    public static int getLength(byte[] array, int offset) {
        return Bytes.getInt(array, offset);
    }

    public static int getKeyCount(byte[] array, int offset) {
        return Byte.toUnsignedInt(array[offset + KEY_COUNT_OFFSET]);
    }

    public static long getSegmentKey(byte[] array, int offset, int keyIndex) {
        return Bytes.getLong(array, offset + KEYS_OFFSET + keyIndex * KEY_BYTES);
    }

    public static long getPartMask(byte[] array, int offset, int keyIndex) {
        return Bytes.getLong(array, offset + KEYS_OFFSET + keyIndex * KEY_BYTES + Long.BYTES);
    }

    public static long getRequestIdHigh(byte[] array, int offset) {
        return Bytes.getLong(array, getKeysEnd(array, offset));
    }

    public static long getRequestIdLow(byte[] array, int offset) {
        return Bytes.getLong(array, getKeysEnd(array, offset) + Long.BYTES);
    }

    public static void setRequestId(byte[] array, int offset, long requestIdHigh, long requestIdLow) {
        Bytes.putLong(array, getKeysEnd(array, offset), requestIdHigh);
        Bytes.putLong(array, getKeysEnd(array, offset) + Long.BYTES, requestIdLow);
    }

    public static long getDeadline(byte[] array, int offset) {
        return Bytes.getLong(array, getKeysEnd(array, offset) + REQUEST_ID_BYTES);
    }

    public static void setDeadline(byte[] array, int offset, long deadline) {
        Bytes.putLong(array, getKeysEnd(array, offset) + REQUEST_ID_BYTES, deadline);
    }

    public static int getCommandBodyOffset(byte[] array, int offset) {
        return getKeysEnd(array, offset) + COMMAND_FIELD_BYTES;
    }

    public static int getReadBodyOffset(byte[] array, int offset) {
        return getKeysEnd(array, offset);
    }

    /** Returns the result part, which the request id selects and the home segment's mask must include. */
    public static int getResultPart(long requestIdLow) {
        return FIRST_RESULT_PART + (int) (requestIdLow & (RESULT_PART_COUNT - 1));
    }

    /** Starts an envelope and returns its offset. Write the keys, command fields and body, then call {@link #end}. */
    public static int begin(ByteWriter writer, int keyCount) {
        int offset = writer.reserve(Integer.BYTES);
        writer.writeByte(keyCount);
        return offset;
    }

    public static void writeKey(ByteWriter writer, long segmentKey, long partMask) {
        writer.writeLong(segmentKey).writeLong(partMask);
    }

    /** Follows the keys of a command, and adds the result part to the mask of its home segment. */
    public static void writeCommandFields(
            ByteWriter writer, int offset, long requestIdHigh, long requestIdLow, long deadline) {
        long homeMask = getPartMask(writer.getArray(), offset, 0) | (1L << getResultPart(requestIdLow));
        Bytes.putLong(writer.getArray(), offset + KEYS_OFFSET + Long.BYTES, homeMask);
        writer.writeLong(requestIdHigh).writeLong(requestIdLow).writeLong(deadline);
    }

    public static void end(ByteWriter writer, int offset) {
        Bytes.putInt(writer.getArray(), offset, writer.getLength() - offset);
    }

    /** Checks the header at {@code offset}, which must end by {@code limit}, and returns the envelope's length. */
    public static int validate(byte[] array, int offset, int limit, boolean isCommand) {
        if (limit - offset < KEYS_OFFSET) {
            throw new MalformedMessageException("envelope of %d bytes is truncated".formatted(limit - offset));
        }
        int length = getLength(array, offset);
        int keyCount = getKeyCount(array, offset);
        if (keyCount < 1 || keyCount > MAX_KEY_COUNT) {
            throw new MalformedMessageException("keyCount=%d is outside 1..%d".formatted(keyCount, MAX_KEY_COUNT));
        }
        int minLength = KEYS_OFFSET + keyCount * KEY_BYTES + (isCommand ? COMMAND_FIELD_BYTES : 0);
        int maxLength = Math.min(MAX_LENGTH, limit - offset);
        if (length < minLength || length > maxLength) {
            throw new MalformedMessageException(
                    "envelope length=%d is outside %d..%d".formatted(length, minLength, maxLength));
        }
        validateKeys(array, offset, keyCount);
        if (isCommand && (getPartMask(array, offset, 0) & (1L << getResultPart(getRequestIdLow(array, offset)))) == 0) {
            throw new MalformedMessageException("the home segment's partMask omits the result part");
        }
        return length;
    }

    private static void validateKeys(byte[] array, int offset, int keyCount) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            long segmentKey = getSegmentKey(array, offset, keyIndex);
            if (getPartMask(array, offset, keyIndex) == 0) {
                throw new MalformedMessageException("segmentKey=%x has an empty partMask".formatted(segmentKey));
            }
            for (int earlierIndex = 0; earlierIndex < keyIndex; earlierIndex++) {
                if (getSegmentKey(array, offset, earlierIndex) == segmentKey) {
                    throw new MalformedMessageException("segmentKey=%x is declared twice".formatted(segmentKey));
                }
            }
        }
    }

    private static int getKeysEnd(byte[] array, int offset) {
        return offset + KEYS_OFFSET + getKeyCount(array, offset) * KEY_BYTES;
    }
}
