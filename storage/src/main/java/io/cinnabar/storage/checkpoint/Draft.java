package io.cinnabar.storage.checkpoint;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** What a writer has been given so far, in arrival order. Not thread-safe. */
final class Draft {
    static final int NO_ROW = -1;

    /** Values of {@link #SEGMENT_HEAD_LOCATION} that are not locations. */
    static final long HEAD_MISSING = -1;

    static final long HEAD_KEPT = -2;

    static final int SEGMENT_KEY = 0;
    static final int SEGMENT_HASH = 1;
    static final int SEGMENT_HEAD_LOCATION = 2;
    static final int SEGMENT_HEAD_LENGTH_AND_CHECKSUM = 3;
    static final int SEGMENT_FIRST_VERSION_AND_COUNT = 4;
    static final int SEGMENT_LAST_EXTENT = 5;

    static final int VERSION_GENERATION = 0;
    static final int VERSION_HASH = 1;
    static final int VERSION_PART_AND_LENGTH = 2;

    static final int EXTENT_LOCATION = 0;
    static final int EXTENT_LENGTH_AND_CHECKSUM = 1;
    static final int EXTENT_PART_AND_OFFSET = 2;

    /** Links the extents of one segment. */
    static final int EXTENT_PREVIOUS = 3;

    final Table segments;
    final Table versions;
    final Table extents;
    private final Long2LongHashMap rowsByKey;

    Draft(int expectedSegmentCount) {
        this(
                new Table(SEGMENT_LAST_EXTENT + 1, expectedSegmentCount),
                new Table(VERSION_PART_AND_LENGTH + 1, expectedSegmentCount),
                new Table(EXTENT_PREVIOUS + 1, expectedSegmentCount),
                new Long2LongHashMap(2 * expectedSegmentCount, 0.6f, NO_ROW));
    }

    private Draft(Table segments, Table versions, Table extents, Long2LongHashMap rowsByKey) {
        this.segments = segments;
        this.versions = versions;
        this.extents = extents;
        this.rowsByKey = rowsByKey;
    }

    Draft copy() {
        return new Draft(segments.copy(), versions.copy(), extents.copy(), new Long2LongHashMap(rowsByKey));
    }

    /** Returns the segment's row, or {@link #NO_ROW}. */
    int findSegment(long key) {
        return (int) rowsByKey.get(key);
    }

    void keepHead(long key) {
        segments.set(getOrAddSegment(key), SEGMENT_HEAD_LOCATION, HEAD_KEPT);
    }

    void putHead(long key, long hash, long location, long lengthAndChecksum, List<DetailsVersion> details) {
        int row = getOrAddSegment(key);
        segments.set(row, SEGMENT_HASH, hash);
        segments.set(row, SEGMENT_HEAD_LOCATION, location);
        segments.set(row, SEGMENT_HEAD_LENGTH_AND_CHECKSUM, lengthAndChecksum);
        segments.set(row, SEGMENT_FIRST_VERSION_AND_COUNT, Table.packInts(versions.getRowCount(), details.size()));
        for (DetailsVersion version : details) {
            int versionRow = versions.addRow();
            versions.set(versionRow, VERSION_GENERATION, version.generation());
            versions.set(versionRow, VERSION_HASH, version.hash());
            versions.set(versionRow, VERSION_PART_AND_LENGTH, Table.packInts(version.part(), version.length()));
        }
    }

    void putExtent(long key, int part, int detailsOffset, long location, long lengthAndChecksum) {
        int segmentRow = getOrAddSegment(key);
        int row = extents.addRow();
        extents.set(row, EXTENT_LOCATION, location);
        extents.set(row, EXTENT_LENGTH_AND_CHECKSUM, lengthAndChecksum);
        extents.set(row, EXTENT_PART_AND_OFFSET, Table.packInts(part, detailsOffset));
        extents.set(row, EXTENT_PREVIOUS, segments.get(segmentRow, SEGMENT_LAST_EXTENT));
        segments.set(segmentRow, SEGMENT_LAST_EXTENT, row);
    }

    DetailsVersion getVersion(int row) {
        return new DetailsVersion(
                versions.getHighInt(row, VERSION_PART_AND_LENGTH),
                versions.get(row, VERSION_GENERATION),
                versions.getLowInt(row, VERSION_PART_AND_LENGTH),
                versions.get(row, VERSION_HASH));
    }

    private int getOrAddSegment(long key) {
        int row = findSegment(key);
        if (row == NO_ROW) {
            row = segments.addRow();
            segments.set(row, SEGMENT_KEY, key);
            segments.set(row, SEGMENT_HEAD_LOCATION, HEAD_MISSING);
            segments.set(row, SEGMENT_LAST_EXTENT, NO_ROW);
            rowsByKey.put(key, row);
        }
        return row;
    }
}
