package io.cinnabar.migration;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.function.Consumer;

/**
 * A checkpoint or backup of release 0.1. Its details stay on disk, where each byte has a positive address. Reads throw
 * {@link DamagedFileException}. Not thread-safe.
 */
interface OldState extends AutoCloseable {
    /** The state before the first entry. */
    OldState EMPTY = new OldState() {
        @Override
        public LogPoint getPoint() {
            return LogPoint.ORIGIN;
        }

        @Override
        public void readSegments(Consumer<OldSegment> consumer) {}

        @Override
        public long getEndAddress() {
            return 1;
        }

        @Override
        public void readDetails(long address, byte[] target, int length) {
            throw new IllegalArgumentException("the empty state has no address=" + address);
        }

        @Override
        public void close() {}
    };

    LogPoint getPoint();

    /** Passes each segment, by ascending key. */
    void readSegments(Consumer<OldSegment> consumer);

    /** Returns an address above those of all details. */
    long getEndAddress();

    /** Fills the start of {@code target}, after {@link #readSegments}. It is fastest in the order of the segments. */
    void readDetails(long address, byte[] target, int length);

    @Override
    void close();
}
