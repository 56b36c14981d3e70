package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;

/**
 * The index of a checkpoint, in the tables that its file holds. Immutable once built.
 *
 * @param files id, length and live bytes of each data file, by ascending id
 * @param segments key, head hash, mask of the parts with details and first details row, by ascending key
 * @param details generation, hash, and length with first extent row, by segment and part
 * @param heads the extent of each segment's head, in the order of {@code segments}
 * @param extents the extents of each details in turn, by ascending offset in the details
 */
record Manifest(LogPoint point, long digest, Table files, Table segments, Table details, Table heads, Table extents) {
    static final int FILE_ID = 0;
    static final int FILE_LENGTH = 1;
    static final int FILE_LIVE_BYTES = 2;
    static final int FILE_COLUMNS = 3;

    static final int SEGMENT_KEY = 0;
    static final int SEGMENT_HASH = 1;
    static final int SEGMENT_PART_MASK = 2;
    static final int SEGMENT_FIRST_DETAILS = 3;
    static final int SEGMENT_COLUMNS = 4;

    static final int DETAILS_GENERATION = 0;
    static final int DETAILS_HASH = 1;
    static final int DETAILS_LENGTH_AND_FIRST_EXTENT = 2;
    static final int DETAILS_COLUMNS = 3;

    static final int EXTENT_LOCATION = 0;
    static final int EXTENT_LENGTH_AND_CHECKSUM = 1;
    static final int EXTENT_COLUMNS = 2;

    /** Creates a manifest without rows, with capacity for the given counts. */
    static Manifest allocate(LogPoint point, long digest, int segmentCount, int detailsCount, int extentCount) {
        return new Manifest(
                point,
                digest,
                new Table(FILE_COLUMNS, 0),
                new Table(SEGMENT_COLUMNS, segmentCount),
                new Table(DETAILS_COLUMNS, detailsCount),
                new Table(EXTENT_COLUMNS, segmentCount),
                new Table(EXTENT_COLUMNS, extentCount));
    }

    long getPartMask(int segmentIndex) {
        return segments.get(segmentIndex, SEGMENT_PART_MASK);
    }

    /** Returns the details row of the segment's part, or -1. */
    int findDetails(int segmentIndex, int part) {
        long partMask = getPartMask(segmentIndex);
        long partBit = 1L << part;
        if ((partMask & partBit) == 0) {
            return -1;
        }
        return segments.getLowInt(segmentIndex, SEGMENT_FIRST_DETAILS) + Long.bitCount(partMask & (partBit - 1));
    }

    DetailsVersion getDetailsVersion(int detailsRow, int part) {
        return new DetailsVersion(
                part,
                details.get(detailsRow, DETAILS_GENERATION),
                getDetailsLength(detailsRow),
                details.get(detailsRow, DETAILS_HASH));
    }

    /** Returns the row of the stored details that are a prefix of {@code version}, or -1, also for segment -1. */
    int findPrefix(int segmentIndex, DetailsVersion version) {
        int row = segmentIndex < 0 ? -1 : findDetails(segmentIndex, version.part());
        return row >= 0 && getDetailsVersion(row, version.part()).isPrefixOf(version) ? row : -1;
    }

    int getDetailsLength(int detailsRow) {
        return details.getHighInt(detailsRow, DETAILS_LENGTH_AND_FIRST_EXTENT);
    }

    int getFirstExtent(int detailsRow) {
        return details.getLowInt(detailsRow, DETAILS_LENGTH_AND_FIRST_EXTENT);
    }

    /** Returns the row after the last extent of the details. */
    int getExtentEnd(int detailsRow) {
        return detailsRow + 1 < details.getRowCount() ? getFirstExtent(detailsRow + 1) : extents.getRowCount();
    }

    int getExtentLength(int extentRow) {
        return extents.getHighInt(extentRow, EXTENT_LENGTH_AND_CHECKSUM);
    }

    long getLiveBytes() {
        long liveBytes = 0;
        for (int row = 0; row < files.getRowCount(); row++) {
            liveBytes += files.get(row, FILE_LIVE_BYTES);
        }
        return liveBytes;
    }
}
