package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.protocol.ByteWriter;

/** The payloads of the entries that consensus itself appends. */
final class ControlPayloads {
    private static final int VERSION = 1;

    private ControlPayloads() {}

    /** Returns {@code u8 version, u8 count}, then the {@code u8 replicaId} of each voter. Only a record: nothing reads it. */
    static byte[] encodeMembership(Membership membership) {
        return membership
                .getVoters()
                .encode(new ByteWriter().writeByte(VERSION))
                .finish();
    }

    /** Returns {@code u8 version, u8 replicaId, i64 incarnation}. */
    static byte[] encodeIncarnation(int replicaId, long incarnation) {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeByte(replicaId)
                .writeLong(incarnation)
                .finish();
    }
}
