package io.cinnabar.storage.checkpoint;

/** Packs a file id and an offset into a non-negative {@code long}, whose order is the order on disk. */
final class Location {
    private static final int OFFSET_BITS = 30;

    static final int MAX_OFFSET = (1 << OFFSET_BITS) - 1;

    private Location() {}

    static long pack(long fileId, int offset) {
        return fileId << OFFSET_BITS | offset;
    }

    static long getFileId(long location) {
        return location >>> OFFSET_BITS;
    }

    static int getOffset(long location) {
        return (int) (location & MAX_OFFSET);
    }
}
