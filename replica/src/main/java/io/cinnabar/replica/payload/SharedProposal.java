package io.cinnabar.replica.payload;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;

/**
 * One hop of a proposal that every replica is sent.
 *
 * @param endOffset the payload bytes that the sender has put on this path, this proposal's included
 * @param sendNanos by the sender's clock
 * @param relayMask has bit N set if the receiver must pass the proposal on to replica N. Ids that are equal modulo 32
 *     share a bit, which costs a duplicate.
 */
public record SharedProposal(long endOffset, long sendNanos, int relayMask, Proposal proposal) {
    /** Returns the message without the bytes of the payload, which must follow. */
    public byte[] encodeHeader() {
        return proposal.encodeHeader(new ByteWriter()
                        .writeEnum(PeerMessageType.SHARED_PROPOSAL)
                        .writeLong(endOffset)
                        .writeLong(sendNanos)
                        .writeInt(relayMask))
                .finish();
    }

    public static SharedProposal decode(ByteReader reader) {
        return new SharedProposal(reader.readLong(), reader.readLong(), reader.readInt(), Proposal.decode(reader));
    }
}
