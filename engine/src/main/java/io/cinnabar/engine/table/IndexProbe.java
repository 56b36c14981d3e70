package io.cinnabar.engine.table;

/** For prefetching: predicts the memory that a lookup in a {@link RecordTable} reads. Confined to one thread. */
public final class IndexProbe {
    private final RecordIndex index = new RecordIndex();

    /** Returns the offset of the line that a lookup of {@code idHash} reads, in an index of {@code length} bytes. */
    public static int getBucketOffset(long idHash, int length) {
        return RecordIndex.getHomeBucket(idHash, length);
    }

    /** Returns the offset in the part of the record that the lookup compares first, or 0. It reads the bucket. */
    public int getRecordOffset(long idHash, long indexAddress, int indexLength) {
        index.buckets.wrap(indexAddress, indexLength);
        return Math.max(0, index.findCandidate(idHash) - Records.RECORD_HEADER_BYTES);
    }
}
