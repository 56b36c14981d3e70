package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.inventory.ImportFence;

/**
 * The segment {@link ImportFence#SEGMENT_KEY}. The fence is at the end of a {@link RootLayout root block} that is
 * otherwise zero, so scans and reads of departures see an empty segment.
 */
public final class StoredImportFence {
    private static final int IMPORT_ID_OFFSET = RootLayout.MIN_ROOT_BYTES - 2 * Long.BYTES;
    private static final int COMMAND_COUNT_OFFSET = IMPORT_ID_OFFSET + Long.BYTES;

    private StoredImportFence() {}

    public static ImportFence read(Segment segment) {
        int root = segment.getRoot();
        Image image = segment.getImage();
        return root == Image.NULL
                ? ImportFence.INITIAL
                : new ImportFence(image.getLong(root + IMPORT_ID_OFFSET), image.getLong(root + COMMAND_COUNT_OFFSET));
    }

    public static void write(Segment segment, ImportFence fence) {
        Image image = segment.getImage();
        if (segment.getRoot() == Image.NULL) {
            segment.setRoot(image.allocate(RootLayout.MIN_ROOT_BYTES));
        }
        image.putLong(segment.getRoot() + IMPORT_ID_OFFSET, fence.importId());
        image.putLong(segment.getRoot() + COMMAND_COUNT_OFFSET, fence.commandCount());
    }
}
