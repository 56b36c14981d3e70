package io.cinnabar.engine.partition;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.image.Image;

/**
 * Numbers the short names that the segments of one image refer to, so that a record needs only a few bits for one. It
 * never shrinks, so it suits names that operators create.
 *
 * <pre>
 * partition header  24 i32 the table, 28 i32 its row count
 * row               i32 hash of the name, i32 its block: u8 length, the bytes
 * </pre>
 */
public final class NameTable {
    /** The number of the empty name. */
    public static final int NO_NAME = 0;

    private static final int TABLE_OFFSET = 24;
    private static final int COUNT_OFFSET = 28;
    private static final int ROW_BYTES = 8;
    private static final int BLOCK_FIELD_OFFSET = 4;
    private static final int ROWS_PER_LINE = Image.LINE_BYTES / ROW_BYTES;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private NameTable() {}

    /** Returns the number of the first {@code length} bytes of {@code name}, and adds them if they are new. */
    public static int internName(Image image, byte[] name, int length) {
        if (length == 0) {
            return NO_NAME;
        }
        int hash = HASHER.hashBytesToInt(name, 0, length);
        int count = image.getInt(COUNT_OFFSET);
        for (int number = 1; number <= count; number++) {
            int row = locateRow(image, number);
            if (image.getInt(row) == hash && hasName(image, image.getInt(row + BLOCK_FIELD_OFFSET), name, length)) {
                return number;
            }
        }
        if (count % ROWS_PER_LINE == 0) {
            growTable(image, count);
        }
        int block = image.allocate(1 + length);
        image.putByte(block, (byte) length);
        image.putBytes(block + 1, name, 0, length);
        image.putInt(locateRow(image, count + 1), hash);
        image.putInt(locateRow(image, count + 1) + BLOCK_FIELD_OFFSET, block);
        image.putInt(COUNT_OFFSET, count + 1);
        return count + 1;
    }

    /** Copies a name to the start of {@code target}, and returns its length. */
    public static int copyName(Image image, int number, byte[] target) {
        if (number == NO_NAME) {
            return 0;
        }
        int block = image.getInt(locateRow(image, number) + BLOCK_FIELD_OFFSET);
        int length = image.getUnsignedByte(block);
        image.getBytes(block + 1, target, 0, length);
        return length;
    }

    private static void growTable(Image image, int count) {
        int table = image.allocate((count + ROWS_PER_LINE) * ROW_BYTES);
        if (count > 0) {
            image.moveBytes(locateRow(image, 1), table, count * ROW_BYTES);
            image.free(locateRow(image, 1), count * ROW_BYTES);
        }
        image.putInt(TABLE_OFFSET, table);
    }

    private static boolean hasName(Image image, int block, byte[] name, int length) {
        boolean isEqual = image.getUnsignedByte(block) == length;
        for (int index = 0; isEqual && index < length; index++) {
            isEqual = image.getByte(block + 1 + index) == name[index];
        }
        return isEqual;
    }

    private static int locateRow(Image image, int number) {
        return image.getInt(TABLE_OFFSET) + (number - 1) * ROW_BYTES;
    }
}
