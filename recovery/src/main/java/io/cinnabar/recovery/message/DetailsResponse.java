package io.cinnabar.recovery.message;

import io.cinnabar.engine.details.DetailsLookup;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import java.nio.LongBuffer;
import java.util.function.Supplier;

/**
 * What a source has of the details that a query names. An id in neither part is unavailable there, as after damage. It is
 * encoded as the {@code i32} size of the records, the records, the released ids and, if there are any, the point.
 *
 * @param records verified {@link DetailsRecords}
 * @param releasedIds the ids that the source has dropped; wraps a whole array, which ascends
 * @param releasePoint a point from which on no state refers to those
 */
public record DetailsResponse(VerifiedRecords records, LongBuffer releasedIds, LogPoint releasePoint) {
    /** The size of a {@link FetchResponse} with neither records nor released ids. */
    public static final int EMPTY_MESSAGE_BYTES = FetchResponse.MIN_BYTES + 2 * Integer.BYTES;

    /** Leaves space in a response for the last record, and for the released ids. */
    private static final int MAX_RECORD_BYTES = Query.MAX_RESPONSE_BYTES / 2;

    /** Appends the response of the state that has {@code details} and is at {@code statePoint}, with blocking I/O. */
    public static void encode(FileDetailsStore details, Supplier<LogPoint> statePoint, long[] ids, ByteWriter body) {
        int sizeOffset = body.reserve(Integer.BYTES);
        long[] releasedIds = DetailsLookup.readIntactRecords(details, ids, MAX_RECORD_BYTES, body);
        Bytes.putInt(body.getArray(), sizeOffset, body.getLength() - sizeOffset - Integer.BYTES);
        MessageCodec.encodeIds(releasedIds, body);
        if (releasedIds.length > 0) {
            // Read last, since details may be dropped during the lookup.
            statePoint.get().encode(body);
        }
    }

    public static DetailsResponse decode(ByteReader body) {
        int byteCount = body.readCount(1);
        int offset = body.skip(byteCount);

        long[] releasedIds = MessageCodec.decodeIds(body);
        LogPoint releasePoint = releasedIds.length == 0 ? LogPoint.ORIGIN : LogPoint.decode(body);
        body.requireEnd();
        return new DetailsResponse(
                VerifiedRecords.verifyRange(body.getArray(), offset, byteCount),
                LongBuffer.wrap(releasedIds),
                releasePoint);
    }
}
