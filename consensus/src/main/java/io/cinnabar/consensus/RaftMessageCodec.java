package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.consensus.RaftMessage.ClockRequest;
import io.cinnabar.consensus.RaftMessage.ClockResponse;
import io.cinnabar.consensus.RaftMessage.CounterUpdate;
import io.cinnabar.consensus.RaftMessage.LogSuffix;
import io.cinnabar.consensus.RaftMessage.ProbeRequest;
import io.cinnabar.consensus.RaftMessage.ProbeResponse;
import io.cinnabar.consensus.RaftMessage.PromotionConsent;
import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import io.cinnabar.consensus.RaftMessage.TimeoutNow;
import io.cinnabar.consensus.RaftMessage.VotePhase;
import io.cinnabar.consensus.RaftMessage.VoteRequest;
import io.cinnabar.consensus.RaftMessage.VoteResponse;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;

/** Encodes a {@link RaftMessage} as {@code u8 version, u8 type}, then the record's components in order. */
public final class RaftMessageCodec {
    private static final int VERSION = 3;

    private static final Type[] TYPES = Type.values();
    private static final VotePhase[] VOTE_PHASES = VotePhase.values();
    private static final VotingState[] VOTING_STATES = VotingState.values();

    /** Ordinals are sent, so constants may only be appended. */
    private enum Type {
        APPEND_REQUEST,
        APPEND_RESPONSE,
        VOTE_REQUEST,
        VOTE_RESPONSE,
        TIMEOUT_NOW,
        READ_INDEX_REQUEST,
        READ_INDEX_RESPONSE,
        PROBE_REQUEST,
        PROBE_RESPONSE,
        COUNTER_UPDATE,
        LOG_SUFFIX,
        CLOCK_REQUEST,
        CLOCK_RESPONSE,
        PROMOTION_CONSENT
    }

    private RaftMessageCodec() {}

    public static byte[] encode(RaftMessage message) {
        return Bytes.concatenate(encodeParts(message, new ByteWriter()));
    }

    /** Returns what {@code writer} holds and then the message, in parts that share the entries' payloads. */
    public static byte[][] encodeParts(RaftMessage message, ByteWriter writer) {
        encodeFields(message, writer);
        List<LogEntry> entries = switch (message) {
            case AppendRequest request -> request.entries();
            case LogSuffix suffix -> suffix.entries();
            default -> List.of();
        };
        byte[][] parts = new byte[1 + 2 * entries.size()][];
        int partCount = 0;
        parts[partCount++] = writer.finish();
        for (LogEntry entry : entries) {
            parts[partCount++] =
                    entry.encodeHeader(new ByteWriter(LogEntry.HEADER_BYTES)).finish();
            parts[partCount++] = entry.payload();
        }
        return parts;
    }

    private static void encodeFields(RaftMessage message, ByteWriter writer) {
        switch (message) {
            case AppendRequest request -> {
                writeHeader(writer, Type.APPEND_REQUEST, message)
                        .writeLong(request.round())
                        .writeLong(request.previousIndex())
                        .writeLong(request.previousTerm())
                        .writeLong(request.commitIndex())
                        .writeLong(request.baseIndex())
                        .writeLong(request.joinIncarnation())
                        .writeLong(request.joinIndex());
                request.skipPoint().encode(writer).writeInt(request.entries().size());
            }
            case AppendResponse response ->
                writeHeader(writer, Type.APPEND_RESPONSE, message)
                        .writeLong(response.incarnation())
                        .writeLong(response.round())
                        .writeLong(response.matchIndex())
                        .writeLong(response.resumeIndex())
                        .writeEnum(response.votingState())
                        .writeBoolean(response.hasGap())
                        .writeBoolean(response.isCatchingUp())
                        .writeLong(response.wallMillis());
            case VoteRequest request ->
                writeHeader(writer, Type.VOTE_REQUEST, message)
                        .writeEnum(request.phase())
                        .writeLong(request.ballotId())
                        .writeLong(request.lastIndex())
                        .writeLong(request.lastTerm())
                        .writeLong(request.commitIndex());
            case VoteResponse response ->
                writeHeader(writer, Type.VOTE_RESPONSE, message)
                        .writeLong(response.ballotId())
                        .writeBoolean(response.isGranted())
                        .writeEnum(response.votingState())
                        .writeLong(response.restartEpoch())
                        .writeLong(response.wallMillis());
            case LogSuffix suffix ->
                writeHeader(writer, Type.LOG_SUFFIX, message)
                        .writeLong(suffix.ballotId())
                        .writeLong(suffix.previousIndex())
                        .writeLong(suffix.previousTerm())
                        .writeInt(suffix.entries().size());
            case ClockRequest request ->
                writeHeader(writer, Type.CLOCK_REQUEST, message)
                        .writeLong(request.incarnation())
                        .writeLong(request.requestMillis());
            case ClockResponse response ->
                writeHeader(writer, Type.CLOCK_RESPONSE, message)
                        .writeLong(response.incarnation())
                        .writeLong(response.requestMillis())
                        .writeLong(response.wallMillis())
                        .writeLong(response.minLogTime())
                        .writeLong(response.maxLogTime())
                        .writeEnum(response.state());
            case PromotionConsent consent ->
                writeHeader(writer, Type.PROMOTION_CONSENT, message).writeInt(consent.version());
            case TimeoutNow _ -> writeHeader(writer, Type.TIMEOUT_NOW, message);
            case ReadIndexRequest request ->
                writeHeader(writer, Type.READ_INDEX_REQUEST, message)
                        .writeLong(request.incarnation())
                        .writeLong(request.sequence());
            case ReadIndexResponse response ->
                writeHeader(writer, Type.READ_INDEX_RESPONSE, message)
                        .writeLong(response.incarnation())
                        .writeLong(response.sequence())
                        .writeLong(response.index());
            case ProbeRequest request ->
                request.forceRecords()
                        .encode(writeHeader(writer, Type.PROBE_REQUEST, message).writeLong(request.nonce()));
            case ProbeResponse response ->
                response.forceRecords()
                        .encode(writeHeader(writer, Type.PROBE_RESPONSE, message)
                                .writeLong(response.nonce())
                                .writeLong(response.witnessedCounter())
                                .writeLong(response.witnessedMillis()));
            case CounterUpdate update ->
                update.forceRecords()
                        .encode(writeHeader(writer, Type.COUNTER_UPDATE, message)
                                .writeLong(update.counter())
                                .writeLong(update.counterMillis()));
        }
    }

    private static ByteWriter writeHeader(ByteWriter writer, Type type, RaftMessage message) {
        return writer.writeByte(VERSION).writeEnum(type).writeLong(message.term());
    }

    public static RaftMessage decode(byte[] bytes) {
        return decode(new ByteReader(bytes));
    }

    /** Decodes all remaining bytes of {@code reader}, or throws {@link MalformedMessageException}. */
    public static RaftMessage decode(ByteReader reader) {
        int version = reader.readUnsignedByte();
        if (version != VERSION) {
            throw new MalformedMessageException("Raft message version=%d, expected %d".formatted(version, VERSION));
        }
        Type type = reader.readEnum(TYPES);
        long term = reader.readLong();
        RaftMessage message = switch (type) {
            case APPEND_REQUEST -> decodeAppendRequest(term, reader);
            case APPEND_RESPONSE ->
                new AppendResponse(
                        term,
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readEnum(VOTING_STATES),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readLong());
            case VOTE_REQUEST ->
                new VoteRequest(
                        term,
                        reader.readEnum(VOTE_PHASES),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong());
            case VOTE_RESPONSE ->
                new VoteResponse(
                        term,
                        reader.readLong(),
                        reader.readBoolean(),
                        reader.readEnum(VOTING_STATES),
                        reader.readLong(),
                        reader.readLong());
            case LOG_SUFFIX -> {
                long ballotId = reader.readLong();
                long previousIndex = reader.readLong();
                yield new LogSuffix(
                        term, ballotId, previousIndex, reader.readLong(), decodeEntries(term, previousIndex, reader));
            }
            case CLOCK_REQUEST -> new ClockRequest(term, reader.readLong(), reader.readLong());
            case CLOCK_RESPONSE ->
                new ClockResponse(
                        term,
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readEnum(ClockState.values()));
            case PROMOTION_CONSENT -> new PromotionConsent(term, reader.readInt());
            case TIMEOUT_NOW -> new TimeoutNow(term);
            case READ_INDEX_REQUEST -> new ReadIndexRequest(term, reader.readLong(), reader.readLong());
            case READ_INDEX_RESPONSE ->
                new ReadIndexResponse(term, reader.readLong(), reader.readLong(), reader.readLong());
            case PROBE_REQUEST -> new ProbeRequest(term, reader.readLong(), ForceRecords.decode(reader));
            case PROBE_RESPONSE ->
                new ProbeResponse(
                        term, reader.readLong(), reader.readLong(), reader.readLong(), ForceRecords.decode(reader));

            case COUNTER_UPDATE ->
                new CounterUpdate(term, reader.readLong(), reader.readLong(), ForceRecords.decode(reader));
        };
        reader.requireEnd();
        return message;
    }

    private static AppendRequest decodeAppendRequest(long term, ByteReader reader) {
        long round = reader.readLong();
        long previousIndex = reader.readLong();
        long previousTerm = reader.readLong();
        long commitIndex = reader.readLong();
        long baseIndex = reader.readLong();
        long joinIncarnation = reader.readLong();
        long joinIndex = reader.readLong();
        SkipPoint skipPoint = SkipPoint.decode(reader);
        return new AppendRequest(
                term,
                round,
                previousIndex,
                previousTerm,
                commitIndex,
                baseIndex,
                joinIncarnation,
                joinIndex,
                skipPoint,
                decodeEntries(term, previousIndex, reader));
    }

    private static List<LogEntry> decodeEntries(long term, long previousIndex, ByteReader reader) {
        LogEntry[] entries = new LogEntry[reader.readCount(LogEntry.HEADER_BYTES)];
        for (int offset = 0; offset < entries.length; offset++) {
            LogEntry entry = LogEntry.decode(reader);
            if (entry.index() != previousIndex + 1 + offset || entry.term() > term) {
                throw new MalformedMessageException("entry index=%d term=%d, expected index=%d and term<=%d"
                        .formatted(entry.index(), entry.term(), previousIndex + 1 + offset, term));
            }
            entries[offset] = entry;
        }
        return List.of(entries);
    }
}
