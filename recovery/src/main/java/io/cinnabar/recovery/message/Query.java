package io.cinnabar.recovery.message;

import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.LineChunks;
import io.cinnabar.storage.LogPoint;
import java.nio.LongBuffer;

/** What a {@link Message.FetchRequest} asks for, and the format of the response's body. */
public sealed interface Query {
    /** No response is larger, which keeps it below the transport's limit. */
    int MAX_RESPONSE_BYTES = 4 * 1024 * 1024;

    /** The body is one or more consecutive encoded entries from {@code firstIndex} on. */
    record LogQuery(long firstIndex, long lastIndex, int maxBytes) implements Query {}

    /** A query of a part of the state. */
    sealed interface SnapshotQuery extends Query {}

    /**
     * The body is a {@link LineChunks chunk} with the lines of a range that changed after {@code baseIndex}, which may
     * be {@link ImageVersion#NO_BASE}.
     */
    record LinesQuery(long snapshotIndex, int partitionNumber, long baseIndex, int fromLine, int lineCount)
            implements SnapshotQuery {
        public static final int MAX_LINE_COUNT = MAX_RESPONSE_BYTES / ImageVersion.MIN_CHUNK_BYTES;
    }

    /**
     * Needs no lease, since details never change. The body is a {@link DetailsResponse}.
     *
     * @param statePoint where the requester's state is, which identifies the log that the ids belong to
     * @param ids wraps a whole array, which ascends
     */
    record DetailsQuery(LogPoint statePoint, LongBuffer ids) implements SnapshotQuery {}
}
