package io.cinnabar.recovery.message;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.Query.DetailsChunk;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.recovery.message.Query.KeysQuery;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.recovery.message.Query.RangeQuery;
import io.cinnabar.recovery.message.Query.SegmentsQuery;
import io.cinnabar.recovery.message.Query.StoredSegment;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import java.nio.ByteBuffer;

/** Encodes and decodes {@link Message}s. Bad input throws {@link MalformedMessageException}. */
public final class MessageCodec {
    private static final QueryType[] QUERY_TYPES = QueryType.values();

    /** Ordinals are sent, so constants may only be appended. */
    private enum QueryType {
        LOG,
        KEYS,
        SEGMENTS,
        RANGE,
        HEADS,
        DETAILS
    }

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        ByteWriter writer = new ByteWriter();
        switch (message) {
            case StatusRequest request ->
                Frame.begin(writer, Frame.Type.STATUS_REQUEST)
                        .writeLong(request.roundId())
                        .writeLong(request.nextIndex())
                        .writeBoolean(request.isCatchingUp());
            case StatusResponse response ->
                Frame.begin(writer, Frame.Type.STATUS_RESPONSE)
                        .writeLong(response.roundId())
                        .writeLong(response.term())
                        .writeLong(response.firstIndex())
                        .writeLong(response.commitIndex())
                        .writeLong(response.logBytes())
                        .writeLong(response.logEntryCount())
                        .writeLong(response.stateBytes())
                        .writeLong(response.headBytes())
                        .writeBoolean(response.canServeSnapshot());
            case FetchRequest request -> {
                Frame.begin(writer, Frame.Type.FETCH_REQUEST)
                        .writeLong(request.requestId())
                        .writeByte(request.streamIndex());
                encodeQuery(request.query(), writer);
            }
            case FetchRefusal refusal ->
                Frame.begin(writer, Frame.Type.FETCH_REFUSAL).writeLong(refusal.requestId());
            case LeaseRenewal renewal ->
                Frame.begin(writer, Frame.Type.LEASE_RENEWAL)
                        .writeLong(renewal.sessionId())
                        .writeLong(renewal.firstNeededKey())
                        .writeBoolean(renewal.isOpenRequested());
            case LeaseRelease release ->
                Frame.begin(writer, Frame.Type.LEASE_RELEASE).writeLong(release.sessionId());
            case LeaseOffer offer -> {
                Frame.begin(writer, Frame.Type.LEASE_OFFER)
                        .writeLong(offer.sessionId())
                        .writeLong(offer.term());
                offer.point().encode(writer);
                writer.writeBoolean(offer.hasDigest()).writeLong(offer.digest());
            }
            case LeaseDenial denial ->
                Frame.begin(writer, Frame.Type.LEASE_DENIAL).writeLong(denial.sessionId());
        }
        return Frame.end(writer);
    }

    public static Message decode(byte[] frame) {
        Frame.Type type = Frame.getType(frame);
        ByteReader reader = Frame.open(frame);
        Message message = switch (type) {
            case STATUS_REQUEST -> new StatusRequest(reader.readLong(), readIndex(reader), reader.readBoolean());
            case STATUS_RESPONSE ->
                new StatusResponse(
                        reader.readLong(),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        reader.readBoolean());
            case FETCH_REQUEST -> new FetchRequest(reader.readLong(), reader.readUnsignedByte(), decodeQuery(reader));
            case FETCH_RESPONSE -> throw new MalformedMessageException("a response is not a small message");
            case FETCH_REFUSAL -> new FetchRefusal(reader.readLong());
            case LEASE_RENEWAL -> new LeaseRenewal(reader.readLong(), reader.readLong(), reader.readBoolean());
            case LEASE_RELEASE -> new LeaseRelease(reader.readLong());
            case LEASE_OFFER ->
                new LeaseOffer(
                        reader.readLong(),
                        readIndex(reader),
                        LogPoint.decode(reader),
                        reader.readBoolean(),
                        reader.readLong());
            case LEASE_DENIAL -> new LeaseDenial(reader.readLong());
        };
        reader.requireEnd();
        return message;
    }

    private static void encodeQuery(Query query, ByteWriter writer) {
        switch (query) {
            case LogQuery log ->
                writer.writeEnum(QueryType.LOG)
                        .writeLong(log.firstIndex())
                        .writeLong(log.lastIndex())
                        .writeInt(log.maxBytes());
            case KeysQuery keys ->
                writer.writeEnum(QueryType.KEYS)
                        .writeLong(keys.snapshotIndex())
                        .writeLong(keys.firstKey())
                        .writeInt(keys.maxCount());
            case SegmentsQuery segments ->
                writer.writeEnum(segments.includesDetails() ? QueryType.SEGMENTS : QueryType.HEADS)
                        .writeLong(segments.snapshotIndex())
                        .writeInt(segments.maxBytes())
                        .writeList(segments.segments(), MessageCodec::encodeStoredSegment);
            case DetailsQuery details ->
                writer.writeEnum(QueryType.DETAILS)
                        .writeLong(details.snapshotIndex())
                        .writeList(details.chunks(), MessageCodec::encodeChunk);
            case RangeQuery range ->
                writer.writeEnum(QueryType.RANGE)
                        .writeLong(range.snapshotIndex())
                        .writeLong(range.key())
                        .writeInt(range.part())
                        .writeInt(range.offset())
                        .writeInt(range.length());
        }
    }

    private static Query decodeQuery(ByteReader reader) {
        QueryType type = reader.readEnum(QUERY_TYPES);
        return switch (type) {
            case LOG -> new LogQuery(readIndex(reader), readIndex(reader), readLength(reader));
            case KEYS ->
                new KeysQuery(
                        readIndex(reader),
                        reader.readLong(),
                        readInt(reader, 1, Query.MAX_RESPONSE_BYTES / Long.BYTES));
            case SEGMENTS, HEADS ->
                new SegmentsQuery(
                        readIndex(reader),
                        readLength(reader),
                        reader.readList(MessageCodec::decodeStoredSegment),
                        type == QueryType.SEGMENTS);
            case DETAILS -> decodeDetailsQuery(reader);
            case RANGE ->
                new RangeQuery(
                        readIndex(reader),
                        reader.readLong(),
                        readInt(reader, 0, RangeQuery.HEAD),
                        readInt(reader, 0, Integer.MAX_VALUE),
                        readLength(reader));
        };
    }

    private static DetailsQuery decodeDetailsQuery(ByteReader reader) {
        DetailsQuery query = new DetailsQuery(readIndex(reader), reader.readList(MessageCodec::decodeChunk));
        long byteCount = query.chunks().stream().mapToLong(DetailsChunk::length).sum();
        if (byteCount > Query.MAX_RESPONSE_BYTES) {
            throw new MalformedMessageException(
                    "byteCount=%d of the chunks exceeds %d".formatted(byteCount, Query.MAX_RESPONSE_BYTES));
        }
        return query;
    }

    private static void encodeChunk(DetailsChunk chunk, ByteWriter writer) {
        writer.writeLong(chunk.key())
                .writeInt(chunk.part())
                .writeInt(chunk.offset())
                .writeInt(chunk.length());
    }

    private static DetailsChunk decodeChunk(ByteReader reader) {
        return new DetailsChunk(
                reader.readLong(),
                readInt(reader, 0, Long.SIZE - 1),
                readInt(reader, 0, Integer.MAX_VALUE),
                readLength(reader));
    }

    private static void encodeStoredSegment(StoredSegment segment, ByteWriter writer) {
        writer.writeLong(segment.key())
                .writeLong(segment.hash())
                .writeInt(segment.details().size());
        for (DetailsVersion details : segment.details()) {
            writer.writeInt(details.part())
                    .writeLong(details.generation())
                    .writeInt(details.length())
                    .writeLong(details.hash());
        }
        writer.writeSizedBytes(segment.signature().array());
    }

    private static StoredSegment decodeStoredSegment(ByteReader reader) {
        return new StoredSegment(
                reader.readLong(),
                reader.readLong(),
                reader.readList(MessageCodec::decodeDetails),
                ByteBuffer.wrap(reader.readSizedBytes()));
    }

    private static DetailsVersion decodeDetails(ByteReader reader) {
        return new DetailsVersion(
                readInt(reader, 0, Long.SIZE - 1),
                reader.readLong(),
                readInt(reader, 1, Integer.MAX_VALUE),
                reader.readLong());
    }

    private static int readLength(ByteReader reader) {
        return readInt(reader, 1, Query.MAX_RESPONSE_BYTES);
    }

    private static int readInt(ByteReader reader, int min, int max) {
        int value = reader.readInt();
        if (value < min || value > max) {
            throw new MalformedMessageException("value=%d is outside %d..%d".formatted(value, min, max));
        }
        return value;
    }

    private static long readIndex(ByteReader reader) {
        long value = reader.readLong();
        if (value < 0) {
            throw new MalformedMessageException("index or size=%d is negative".formatted(value));
        }
        return value;
    }
}
