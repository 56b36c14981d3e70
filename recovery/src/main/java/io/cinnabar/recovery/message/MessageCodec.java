package io.cinnabar.recovery.message;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRelease;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.recovery.message.Query.LinesQuery;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.storage.LogPoint;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Encodes and decodes {@link Message}s. Bad input throws {@link MalformedMessageException}. */
public final class MessageCodec {
    private static final QueryType[] QUERY_TYPES = QueryType.values();

    /** Ordinals are sent, so constants may only be appended. */
    private enum QueryType {
        LOG,
        LINES,
        DETAILS
    }

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        ByteWriter writer = new ByteWriter();
        switch (message) {
            case StatusRequest request -> {
                Frame.begin(writer, Frame.Type.STATUS_REQUEST)
                        .writeLong(request.roundId())
                        .writeLong(request.nextIndex())
                        .writeBoolean(request.isCatchingUp())
                        .writeBoolean(request.base() != null);
                if (request.base() != null) {
                    request.base().encode(writer);
                }
            }
            case StatusResponse response ->
                Frame.begin(writer, Frame.Type.STATUS_RESPONSE)
                        .writeLong(response.roundId())
                        .writeLong(response.term())
                        .writeLong(response.firstIndex())
                        .writeLong(response.commitIndex())
                        .writeLong(response.logBytes())
                        .writeLong(response.logEntryCount())
                        .writeLong(response.missingStateBytes())
                        .writeBoolean(response.isCompleteCopy())
                        .writeBoolean(response.canServeSnapshot())
                        .writeBoolean(response.canServeDetails());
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
                        .writeBytes(
                                Arrays.copyOf(renewal.finishedPartitions().toByteArray(), Partition.COUNT / Byte.SIZE))
                        .writeBoolean(renewal.isOpenRequested())
                        .writeBoolean(renewal.needsImageList());
            case LeaseRelease release ->
                Frame.begin(writer, Frame.Type.LEASE_RELEASE).writeLong(release.sessionId());
            case LeaseOffer offer -> {
                Frame.begin(writer, Frame.Type.LEASE_OFFER)
                        .writeLong(offer.sessionId())
                        .writeLong(offer.term());
                offer.point().encode(writer);
                offer.images().encode(writer.writeLong(offer.digest()));
                writer.writeList(offer.termEnds(), LogPoint::encode);
                if (offer.originId() != LeaseOffer.NO_ORIGIN) {
                    writer.writeByte(offer.originId());
                }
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
            case STATUS_REQUEST ->
                new StatusRequest(
                        reader.readLong(),
                        readIndex(reader),
                        reader.readBoolean(),
                        reader.readBoolean() ? LogPoint.decode(reader) : null);
            case STATUS_RESPONSE ->
                new StatusResponse(
                        reader.readLong(),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        readIndex(reader),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readBoolean());
            case FETCH_REQUEST -> new FetchRequest(reader.readLong(), reader.readUnsignedByte(), decodeQuery(reader));
            case FETCH_RESPONSE -> throw new MalformedMessageException("a response is not a small message");
            case FETCH_REFUSAL -> new FetchRefusal(reader.readLong());
            case LEASE_RENEWAL ->
                new LeaseRenewal(
                        reader.readLong(),
                        BitSet.valueOf(reader.readBytes(Partition.COUNT / Byte.SIZE)),
                        reader.readBoolean(),
                        reader.readBoolean());
            case LEASE_RELEASE -> new LeaseRelease(reader.readLong());
            case LEASE_OFFER ->
                new LeaseOffer(
                        reader.readLong(),
                        readIndex(reader),
                        LogPoint.decode(reader),
                        reader.readLong(),
                        ImageList.decode(reader),
                        reader.readList(LogPoint::decode),
                        reader.getRemaining() > 0 ? ReplicaSet.readId(reader) : LeaseOffer.NO_ORIGIN);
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
            case LinesQuery lines ->
                writer.writeEnum(QueryType.LINES)
                        .writeLong(lines.snapshotIndex())
                        .writeByte(lines.partitionNumber())
                        .writeLong(lines.baseIndex() - ImageVersion.NO_BASE)
                        .writeInt(lines.fromLine())
                        .writeInt(lines.lineCount());
            case DetailsQuery details -> {
                details.statePoint().encode(writer.writeEnum(QueryType.DETAILS));
                encodeIds(details.ids().array(), writer);
            }
        }
    }

    private static Query decodeQuery(ByteReader reader) {
        return switch (reader.readEnum(QUERY_TYPES)) {
            case LOG -> new LogQuery(readIndex(reader), readIndex(reader), readLength(reader));
            case LINES ->
                new LinesQuery(
                        readIndex(reader),
                        reader.readUnsignedByte(),
                        readIndex(reader) + ImageVersion.NO_BASE,
                        readInt(reader, 0, Image.MAX_LENGTH / Image.LINE_BYTES),
                        readInt(reader, 1, LinesQuery.MAX_LINE_COUNT));
            case DETAILS -> new DetailsQuery(LogPoint.decode(reader), LongBuffer.wrap(decodeIds(reader)));
        };
    }

    /** Writes the differences between the ids, which mostly take one byte. */
    static void encodeIds(long[] ids, ByteWriter writer) {
        writer.writeInt(ids.length);
        for (int index = 0; index < ids.length; index++) {
            Varints.write(writer, ids[index] - (index == 0 ? 0 : ids[index - 1]));
        }
    }

    static long[] decodeIds(ByteReader reader) {
        long[] ids = new long[reader.readCount(1)];
        for (int index = 0; index < ids.length; index++) {
            long previousId = index == 0 ? 0 : ids[index - 1];
            ids[index] = previousId + Varints.read(reader);
            if (ids[index] <= previousId) {
                throw new MalformedMessageException("id=%d does not follow %d".formatted(ids[index], previousId));
            }
        }
        return ids;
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
