package io.cinnabar.consensus;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.Arrays;

/** The payloads of the entries that consensus itself appends. */
final class ControlPayloads {
    private static final int VERSION = 1;

    private ControlPayloads() {}

    /** Returns {@code u8 version, u8 count}, then each {@code u8 replicaId}. */
    static byte[] encodeMembership(int replicaCount) {
        ByteWriter writer = new ByteWriter().writeByte(VERSION).writeByte(replicaCount);
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            writer.writeByte(replicaId);
        }
        return writer.finish();
    }

    /** Stops a replica whose quorums differ from its leader's. Entries of other types pass. */
    static void verifyMembership(LogEntry entry, int replicaCount) {
        if (entry.type() == EntryType.MEMBERSHIP && !Arrays.equals(entry.payload(), encodeMembership(replicaCount))) {
            throw new IllegalStateException("membership=%s at index=%d does not match replicaCount=%d"
                    .formatted(Arrays.toString(entry.payload()), entry.index(), replicaCount));
        }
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
