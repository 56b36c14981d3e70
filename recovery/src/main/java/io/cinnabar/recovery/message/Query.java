package io.cinnabar.recovery.message;

import io.cinnabar.engine.checkpoint.Descriptors;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Message.FetchRequest} asks for, and the format of the response's body. */
public sealed interface Query {
    /** No response is larger, which keeps it below the transport's limit. */
    int MAX_RESPONSE_BYTES = 4 * 1024 * 1024;

    /** The body is one or more consecutive encoded entries from {@code firstIndex} on. */
    record LogQuery(long firstIndex, long lastIndex, int maxBytes) implements Query {}

    /** A query of the snapshot at {@link #snapshotIndex}. */
    sealed interface SnapshotQuery extends Query {
        long snapshotIndex();
    }

    /** The body is {@code bool isLast, i32 count, i64 keys}: the lowest keys from {@code firstKey} on, ascending. */
    record KeysQuery(long snapshotIndex, long firstKey, int maxCount) implements SnapshotQuery {}

    /**
     * The body is a {@link SegmentKind} and its fields for each of the first one or more segments.
     *
     * @param includesDetails if false, every suffix is left out
     */
    record SegmentsQuery(long snapshotIndex, int maxBytes, List<StoredSegment> segments, boolean includesDetails)
            implements SnapshotQuery {}

    /** The body is the bytes of all chunks. */
    record DetailsQuery(long snapshotIndex, List<DetailsChunk> chunks) implements SnapshotQuery {}

    /** A byte range of a part's details. */
    record DetailsChunk(long key, int part, int offset, int length) {}

    /** The body is a byte range of a part's details, or of the head if {@code part} is {@link #HEAD}. */
    record RangeQuery(long snapshotIndex, long key, int part, int offset, int length) implements SnapshotQuery {
        public static final int HEAD = 64;
    }

    /**
     * What the requester already has of a segment.
     *
     * @param hash {@code SegmentHead.ABSENT_HASH} if it has nothing
     * @param signature wraps the whole signature of its {@code BaseHead}, or is empty if it expects a changed head in full
     */
    record StoredSegment(long key, long hash, List<DetailsVersion> details, ByteBuffer signature) {
        private static final ByteBuffer NO_SIGNATURE = ByteBuffer.allocate(0);

        public StoredSegment(long key, long hash, List<DetailsVersion> details) {
            this(key, hash, details, NO_SIGNATURE);
        }

        /** Returns the stored details that are a prefix of {@code descriptor}, or null. */
        public @Nullable DetailsVersion findPrefix(DetailsDescriptor descriptor) {
            for (DetailsVersion stored : details) {
                if (stored.part() == descriptor.part()) {
                    return stored.isPrefixOf(Descriptors.toVersion(descriptor)) ? stored : null;
                }
            }
            return null;
        }

        public int getPrefixLength(DetailsDescriptor descriptor) {
            DetailsVersion prefix = findPrefix(descriptor);
            return prefix == null ? 0 : prefix.length();
        }
    }

    /** How a response describes one segment. Ordinals are sent, so constants may only be appended. */
    enum SegmentKind {
        ABSENT,
        UNCHANGED,
        /** {@code i32 length}, the head, and for each of its details the suffix that the requester lacks. */
        INLINE,
        /** {@code i32 length, i64 hash} of the head. The requester fetches the bytes by {@link RangeQuery}. */
        LARGE,
        /** {@code i64 hash} of the head, {@code i32 length} and its delta, {@code i32 length} and the suffixes. */
        DELTA
    }
}
