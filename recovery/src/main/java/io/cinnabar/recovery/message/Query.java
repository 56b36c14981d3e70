package io.cinnabar.recovery.message;

import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.LineChunks;
import java.nio.LongBuffer;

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

    /**
     * The body is a {@link LineChunks chunk} with the lines of a range that changed after {@code baseIndex}, which may
     * be {@link ImageVersion#NO_BASE}.
     */
    record LinesQuery(long snapshotIndex, int partitionNumber, long baseIndex, int fromLine, int lineCount)
            implements SnapshotQuery {
        public static final int MAX_LINE_COUNT = MAX_RESPONSE_BYTES / ImageVersion.MIN_CHUNK_BYTES;
    }

    /** The body is the stored records of all these details. {@code ids} wraps a whole array, which ascends. */
    record DetailsQuery(long snapshotIndex, LongBuffer ids) implements SnapshotQuery {}
}
