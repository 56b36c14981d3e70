package io.cinnabar.engine.event;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/**
 * Who sent each command of a {@link io.cinnabar.engine.CommandBatch}. It follows the last envelope, and is empty if no
 * command has a caller. Immutable.
 *
 * <pre>
 * for each run of commands: u16 index of its first command, u8 length, the caller's name in ASCII
 * </pre>
 */
public final class CallerRuns {
    public static final int MAX_NAME_BYTES = 64;
    public static final int MAX_RUN_BYTES = Short.BYTES + 1 + MAX_NAME_BYTES;

    @SuppressWarnings("MutablePublicArray") // It is empty.
    public static final byte[] NO_NAME = {};

    public static final CallerRuns NONE = new CallerRuns(new int[0], new byte[0][]);

    private final int[] firstIndexes;
    private final byte[][] names;

    private CallerRuns(int[] firstIndexes, byte[][] names) {
        this.firstIndexes = firstIndexes;
        this.names = names;
    }

    public static void writeRun(ByteWriter target, int firstIndex, String name) {
        byte[] encoded = name.getBytes(StandardCharsets.US_ASCII);
        target.writeShort(firstIndex)
                .writeByte(Objects.checkIndex(encoded.length, MAX_NAME_BYTES + 1))
                .writeBytes(encoded);
    }

    /** Decodes {@code payload} from {@code offset} to its end, or throws {@link MalformedMessageException}. */
    public static CallerRuns decode(byte[] payload, int offset, int commandCount) {
        if (offset == payload.length) {
            return NONE;
        }
        ByteReader reader = new ByteReader(payload, offset, payload.length - offset);
        IntArrayList firstIndexes = new IntArrayList();
        List<byte[]> names = new ArrayList<>();
        for (int minIndex = 0; reader.getRemaining() > 0; ) {
            int firstIndex = reader.readUnsignedShort();
            int length = reader.readUnsignedByte();
            if (firstIndex < minIndex || firstIndex >= commandCount || length > MAX_NAME_BYTES) {
                throw new MalformedMessageException(
                        "a caller has firstIndex=%d and length=%d, expected %d..%d and 0..%d"
                                .formatted(firstIndex, length, minIndex, commandCount - 1, MAX_NAME_BYTES));
            }
            byte[] name = reader.readBytes(length);
            if (Arrays.equals(name, names.isEmpty() ? NO_NAME : names.getLast())) {
                throw new MalformedMessageException("the caller does not change at firstIndex=" + firstIndex);
            }
            firstIndexes.addInt(firstIndex);
            names.add(name);
            minIndex = firstIndex + 1;
        }
        return new CallerRuns(firstIndexes.toIntArray(), names.toArray(byte[][]::new));
    }

    /** Returns the caller of the command at {@code commandIndex}. The array must not be modified. */
    public byte[] getName(int commandIndex) {
        int found = Arrays.binarySearch(firstIndexes, commandIndex);
        int run = found >= 0 ? found : -found - 2;
        return run < 0 ? NO_NAME : names[run];
    }
}
