package io.cinnabar.replica.payload;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/**
 * Acknowledges the {@link SharedProposal}s that arrived on one path since the previous report.
 *
 * @param endOffset that of the last one
 * @param sendNanos that of the last one
 * @param minDelayNanos the least one-way delay among them, plus the unknown offset between the two clocks
 * @param loads in the order of the members' ids, those of the reporter's own paths
 */
public record PathReport(long endOffset, long sendNanos, long minDelayNanos, List<PathLoad> loads) {
    public byte[] encode() {
        return new ByteWriter()
                .writeEnum(PeerMessageType.PATH_REPORT)
                .writeLong(endOffset)
                .writeLong(sendNanos)
                .writeLong(minDelayNanos)
                .writeList(loads, PathLoad::encode)
                .finish();
    }

    public static PathReport decode(ByteReader reader) {
        return new PathReport(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readList(PathLoad::decode));
    }
}
