package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.inventory.ImportFence;

/**
 * The segment {@link ImportFence#SEGMENT_KEY}. The fence and the address of the feed records are at the end of a
 * {@link RootLayout root block} that is otherwise zero, so scans and reads of departures see an empty segment.
 */
public final class StoredImportFence {
    private static final int IMPORT_ID_OFFSET = RootLayout.MIN_ROOT_BYTES - 2 * Long.BYTES;
    private static final int COMMAND_COUNT_OFFSET = IMPORT_ID_OFFSET + Long.BYTES;

    private static final int RECORDS_BLOCK_OFFSET = IMPORT_ID_OFFSET - 2 * Integer.BYTES;
    private static final int RECORDS_LENGTH_OFFSET = IMPORT_ID_OFFSET - Integer.BYTES;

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
                && segment.getImage().getInt(segment.getRoot() + RECORDS_LENGTH_OFFSET) > 0;
    }

    public static byte[] readFeedRecords(Segment segment) {
        int root = segment.getRoot();
        Image image = segment.getImage();
        byte[] records = new byte[root == Image.NULL ? 0 : image.getInt(root + RECORDS_LENGTH_OFFSET)];
        if (records.length > 0) {
            image.getBytes(image.getInt(root + RECORDS_BLOCK_OFFSET), records, 0, records.length);
        }
        return records;
    }

    public static void writeFeedRecords(Segment segment, byte[] records) {
        int root = createRootIfAbsent(segment);
        Image image = segment.getImage();
        int oldLength = image.getInt(root + RECORDS_LENGTH_OFFSET);
        if (oldLength > 0) {
            image.free(image.getInt(root + RECORDS_BLOCK_OFFSET), oldLength);
        }
        int block = image.allocate(records.length);
        image.putBytes(block, records, 0, records.length);
        image.putInt(root + RECORDS_BLOCK_OFFSET, block);
        image.putInt(root + RECORDS_LENGTH_OFFSET, records.length);
    }

    private static int createRootIfAbsent(Segment segment) {
        if (segment.getRoot() == Image.NULL) {
            segment.setRoot(segment.getImage().allocate(RootLayout.MIN_ROOT_BYTES));
        }
        return segment.getRoot();
    }
}
