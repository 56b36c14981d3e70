package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;

/** The payloads of the entries that consensus itself appends. */
final class ControlPayloads {
    private static final int VERSION = 1;

    /** That of a term's first entry from cluster version 8 on. */
    private static final int VERSION_WITH_TERM_ID = 2;

    private ControlPayloads() {}

    /** Returns {@code u8 version, u8 count}, then the {@code u8 replicaId} of each voter. */
    static byte[] encodeMembership(Membership membership) {
        return membership
                .getVoters()
                .encode(new ByteWriter().writeByte(VERSION))
                .finish();
    }

    /** Is {@link #encodeMembership(Membership)}, followed by {@code i64 termId}. */
    static byte[] encodeMembership(Membership membership, long termId) {
        return membership
                .getVoters()
                .encode(new ByteWriter().writeByte(VERSION_WITH_TERM_ID))
                .writeLong(termId)
                .finish();
    }

    /** Returns the id in the first entry of a term, or 0 if it has none. */
    static long readTermId(LogEntry entry) {
        byte[] payload = entry.payload();
        return entry.type() == EntryType.MEMBERSHIP && payload.length > Long.BYTES && payload[0] == VERSION_WITH_TERM_ID
                ? Bytes.getLong(payload, payload.length - Long.BYTES)
                : 0;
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
