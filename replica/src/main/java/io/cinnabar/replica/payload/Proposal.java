package io.cinnabar.replica.payload;

import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;

/**
 * An entry on its way from replica {@code originId} to the leader of {@code term}.
 *
 * @param number counts the proposals of the origin's {@code incarnation}, so that the leader recognizes a copy
 */
public record Proposal(int originId, long term, long incarnation, long number, EntryType type, byte[] payload) {
    private static final EntryType[] ENTRY_TYPES = EntryType.values();

    /** Writes everything but the bytes of the payload, which must follow. */
    public ByteWriter encodeHeader(ByteWriter writer) {
        return writer.writeByte(originId)
                .writeLong(term)
                .writeLong(incarnation)
                .writeLong(number)
                .writeEnum(type)
                .writeInt(payload.length);
    }

    public static Proposal decode(ByteReader reader) {
        Proposal proposal = new Proposal(
                reader.readUnsignedByte(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readEnum(ENTRY_TYPES),
                reader.readSizedBytes());
        if (proposal.originId < 1) {
            throw new MalformedMessageException("originId=%d is not a replica".formatted(proposal.originId));
        }
        if (proposal.payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
            throw new MalformedMessageException("payload length=%d is too large".formatted(proposal.payload.length));
        }
        switch (proposal.type) {
            case COMMANDS -> PayloadCodec.validate(proposal.payload);
            case SWEEP -> SweepEntry.validate(proposal.payload);
            case CHECKPOINT, DIGEST, SNAPSHOT -> {}
            default -> throw new MalformedMessageException("a peer may not propose type=" + proposal.type);
        }
        return proposal;
    }
}
