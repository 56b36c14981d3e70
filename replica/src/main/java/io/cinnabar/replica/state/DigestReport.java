package io.cinnabar.replica.state;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.StateDigest;
import java.util.List;

/**
 * A replica's latest digests.
 *
 * @param originId the replica whose execution they reflect: the sender, unless its state is an unconfirmed copy
 */
public record DigestReport(int originId, List<StateDigest> digests) {
    static DigestReport decode(int senderId, ByteReader reader) {
        List<StateDigest> digests = reader.readList(StateDigest::decode);
        return new DigestReport(reader.getRemaining() > 0 ? ReplicaSet.readId(reader) : senderId, digests);
    }

    /** Only a copy, which exists from version 8 on, appends its origin. */
    byte[] encodeMessage(int senderId) {
        ByteWriter writer = new ByteWriter().writeEnum(PeerMessageType.DIGESTS).writeList(digests, StateDigest::encode);
        return (originId == senderId ? writer : writer.writeByte(originId)).finish();
    }
}
