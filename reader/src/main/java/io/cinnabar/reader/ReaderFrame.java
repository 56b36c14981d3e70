package io.cinnabar.reader;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.reader.ReaderMessage.Demand;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.Entries;
import io.cinnabar.reader.ReaderMessage.Eviction;
import io.cinnabar.reader.ReaderMessage.Heartbeat;
import io.cinnabar.reader.ReaderMessage.IndexRequest;
import io.cinnabar.reader.ReaderMessage.IndexResponse;
import io.cinnabar.reader.ReaderMessage.MarkerRequest;
import io.cinnabar.reader.ReaderMessage.Report;
import io.cinnabar.reader.ReaderMessage.SourceRequest;
import io.cinnabar.reader.ReaderMessage.SourceResponse;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A {@link ReaderMessage} with what its receiver must check first.
 *
 * @param formatVersion the sender's cluster version, which a reader stores before it handles the message
 * @param forceIds the forced votes that the sender's log follows; see {@link ReaderMetadata}
 * @param lineage the sender's history: whole in a heartbeat, and otherwise its last term. Release 0.3 sends none.
 */
record ReaderFrame(int formatVersion, Set<Long> forceIds, ReaderMessage message, Lineage lineage) {
    /** Ordinals are sent, so constants may only be appended. */
    private enum Type {
        DEMAND,
        ENTRIES,
        DENIAL,
        EVICTION,
        INDEX_REQUEST,
        INDEX_RESPONSE,
        REPORT,
        HEARTBEAT,
        MARKER_REQUEST,
        SOURCE_REQUEST,
        SOURCE_RESPONSE
    }

    private static final Type[] TYPES = Type.values();

    /** Ignores the fields that a later release appends. */
    static ReaderFrame decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new ReaderFrame(
                reader.readUnsignedByte(),
                readForceIds(reader),
                decodeMessage(reader),
                reader.getRemaining() > 0 ? Lineage.decode(reader) : Lineage.EMPTY);
    }

    /** Returns the parts of the encoding, which include the entries' payloads without a copy. */
    byte[][] encodeParts() {
        List<byte[]> parts = new ArrayList<>();
        ByteWriter writer = writeForceIds(new ByteWriter().writeByte(formatVersion), forceIds);
        switch (message) {
            case Demand demand ->
                writer.writeEnum(Type.DEMAND).writeLong(demand.streamId()).writeLong(demand.nextIndex());
            case Entries(long streamId, boolean isDemandDue, List<LogEntry> entries) -> {
                writer.writeEnum(Type.ENTRIES)
                        .writeLong(streamId)
                        .writeBoolean(isDemandDue)
                        .writeInt(entries.size());
                for (LogEntry entry : entries) {
                    parts.add(entry.encodeHeader(writer).finish());
                    parts.add(entry.payload());
                    writer = new ByteWriter(LogEntry.HEADER_BYTES);
                }
            }
            case Denial denial -> writer.writeEnum(Type.DENIAL).writeLong(denial.streamId());
            case Eviction eviction ->
                eviction.lastPoint().encode(writer.writeEnum(Type.EVICTION).writeLong(eviction.streamId()));
            case IndexRequest request -> writeRequest(writer.writeEnum(Type.INDEX_REQUEST), request);
            case IndexResponse response ->
                writeRequest(writer.writeEnum(Type.INDEX_RESPONSE), response.request())
                        .writeLong(response.index());
            case Report report -> report.state().encode(report.registration().encode(writer.writeEnum(Type.REPORT)));
            case Heartbeat heartbeat -> writeHeartbeat(writer.writeEnum(Type.HEARTBEAT), heartbeat);
            case MarkerRequest request -> writer.writeEnum(Type.MARKER_REQUEST).writeLong(request.sessionId());
            case SourceRequest request ->
                writer.writeEnum(Type.SOURCE_REQUEST).writeSizedBytes(MessageCodec.encode(request.message()));
            case SourceResponse response ->
                writer.writeEnum(Type.SOURCE_RESPONSE).writeSizedBytes(response.frame());
        }
        parts.add(lineage.encode(writer).finish());
        return parts.toArray(byte[][]::new);
    }

    static Set<Long> readForceIds(ByteReader reader) {
        return Set.copyOf(reader.readList(ByteReader::readLong));
    }

    static ByteWriter writeForceIds(ByteWriter writer, Set<Long> forceIds) {
        writer.writeInt(forceIds.size());
        if (!forceIds.isEmpty()) {
            new TreeSet<>(forceIds).forEach(writer::writeLong);
        }
        return writer;
    }

    static Map<Integer, ReplicaAddress> readVoters(ByteReader reader) {
        try {
            return readMap(reader, input -> ReplicaAddress.parse(input.readString()));
        } catch (IllegalArgumentException invalid) {
            throw new MalformedMessageException("a voter's address is invalid: " + invalid.getMessage());
        }
    }

    static ByteWriter writeVoters(ByteWriter writer, Map<Integer, ReplicaAddress> votersById) {
        return writeMap(writer, votersById, (address, output) -> output.writeString(address.toString()));
    }

    private static ReaderMessage decodeMessage(ByteReader reader) {
        return switch (reader.readEnum(TYPES)) {
            case DEMAND -> new Demand(reader.readLong(), reader.readLong());
            case ENTRIES -> new Entries(reader.readLong(), reader.readBoolean(), reader.readList(LogEntry::decode));
            case DENIAL -> new Denial(reader.readLong());
            case EVICTION -> new Eviction(reader.readLong(), SkipPoint.decode(reader));
            case INDEX_REQUEST -> readRequest(reader);
            case INDEX_RESPONSE -> new IndexResponse(readRequest(reader), reader.readLong());
            case REPORT -> new Report(ReaderTable.Registration.decode(reader), ReaderState.decode(reader));
            case HEARTBEAT ->
                new Heartbeat(
                        reader.readInt(),
                        reader.readLong(),
                        reader.readString(),
                        reader.readList(StateDigest::decode),
                        readVoters(reader),
                        ReaderTable.decode(reader),
                        readMap(reader, ReaderState::decode));
            case MARKER_REQUEST -> new MarkerRequest(reader.readLong());
            case SOURCE_REQUEST -> new SourceRequest(MessageCodec.decode(reader.readSizedBytes()));
            case SOURCE_RESPONSE -> new SourceResponse(reader.readSizedBytes());
        };
    }

    private static void writeHeartbeat(ByteWriter writer, Heartbeat heartbeat) {
        writer.writeInt(heartbeat.leaderId())
                .writeLong(heartbeat.commitIndex())
                .writeString(heartbeat.site())
                .writeList(heartbeat.digests(), StateDigest::encode);
        heartbeat.table().encode(writeVoters(writer, heartbeat.votersById()));
        writeMap(writer, heartbeat.statesByReaderId(), ReaderState::encode);
    }

    private static IndexRequest readRequest(ByteReader reader) {
        return new IndexRequest(reader.readLong(), reader.readLong());
    }

    private static ByteWriter writeRequest(ByteWriter writer, IndexRequest request) {
        return writer.writeLong(request.incarnation()).writeLong(request.sequence());
    }

    private static <V> Map<Integer, V> readMap(ByteReader reader, Function<ByteReader, V> decoder) {
        Map<Integer, V> valuesById = new TreeMap<>();
        for (int count = reader.readCount(Integer.BYTES); count > 0; count--) {
            valuesById.put(reader.readInt(), decoder.apply(reader));
        }
        return valuesById;
    }

    private static <V> ByteWriter writeMap(
            ByteWriter writer, Map<Integer, V> valuesById, BiConsumer<V, ByteWriter> encoder) {
        writer.writeInt(valuesById.size());
        new TreeMap<>(valuesById).forEach((id, value) -> encoder.accept(value, writer.writeInt(id)));
        return writer;
    }
}
