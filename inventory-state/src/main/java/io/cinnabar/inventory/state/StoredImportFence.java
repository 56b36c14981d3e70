package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.inventory.ImportFence;

/**
 * The segment {@link ImportFence#SEGMENT_KEY}. The fence and the addresses of the feed records and the time zones are at the end of a
 * {@link RootLayout root block} that is otherwise zero, so scans and reads of departures see an empty segment.
 */
public final class StoredImportFence {
    private static final int IMPORT_ID_OFFSET = RootLayout.MIN_ROOT_BYTES - 2 * Long.BYTES;
    private static final int COMMAND_COUNT_OFFSET = IMPORT_ID_OFFSET + Long.BYTES;

    // Each has the i32 offset of a block, and its i32 length.
    private static final int RECORDS_OFFSET = IMPORT_ID_OFFSET - Long.BYTES;
    private static final int TIME_ZONES_OFFSET = RECORDS_OFFSET - Long.BYTES;

    private StoredImportFence() {}

    public static ImportFence read(Segment segment) {
        int root = segment.getRoot();
        Image image = segment.getImage();
        return root == Image.NULL
                ? ImportFence.INITIAL
                : new ImportFence(image.getLong(root + IMPORT_ID_OFFSET), image.getLong(root + COMMAND_COUNT_OFFSET));
    }

    public static void write(Segment segment, ImportFence fence) {
        int root = createRootIfAbsent(segment);
        segment.getImage().putLong(root + IMPORT_ID_OFFSET, fence.importId());
        segment.getImage().putLong(root + COMMAND_COUNT_OFFSET, fence.commandCount());
    }

    public static boolean hasFeedRecords(Segment segment) {
        return segment.getRoot() != Image.NULL
                && segment.getImage().getInt(segment.getRoot() + RECORDS_OFFSET + Integer.BYTES) > 0;
    }

    public static byte[] readFeedRecords(Segment segment) {
        return readBlock(segment, RECORDS_OFFSET);
    }

    public static void writeFeedRecords(Segment segment, byte[] records) {
        writeBlock(segment, RECORDS_OFFSET, records);
    }

    public static byte[] readTimeZones(Segment segment) {
        return readBlock(segment, TIME_ZONES_OFFSET);
    }

    public static void writeTimeZones(Segment segment, byte[] zones) {
        writeBlock(segment, TIME_ZONES_OFFSET, zones);
    }

    private static byte[] readBlock(Segment segment, int fieldOffset) {
        int root = segment.getRoot();
        Image image = segment.getImage();
        byte[] content = new byte[root == Image.NULL ? 0 : image.getInt(root + fieldOffset + Integer.BYTES)];
        if (content.length > 0) {
            image.getBytes(image.getInt(root + fieldOffset), content, 0, content.length);
        }
        return content;
    }

    private static void writeBlock(Segment segment, int fieldOffset, byte[] content) {
        int field = createRootIfAbsent(segment) + fieldOffset;
        Image image = segment.getImage();
        int oldLength = image.getInt(field + Integer.BYTES);
        if (oldLength > 0) {
            image.free(image.getInt(field), oldLength);
        }
        int block = Image.NULL;
        if (content.length > 0) {
            block = image.allocate(content.length);
            image.putBytes(block, content, 0, content.length);
        }
        image.putInt(field, block);
        image.putInt(field + Integer.BYTES, content.length);
    }

    private static int createRootIfAbsent(Segment segment) {
        if (segment.getRoot() == Image.NULL) {
            segment.setRoot(segment.getImage().allocate(RootLayout.MIN_ROOT_BYTES));
        }
        return segment.getRoot();
    }
}
