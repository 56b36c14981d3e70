package io.cinnabar.server.replica;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.List;

/**
 * Acknowledges the {@link SharedProposal}s that arrived on one path since the previous report.
 *
 * @param endOffset that of the last one
 * @param sendNanos that of the last one
 * @param minDelayNanos the least one-way delay among them, plus the unknown offset between the two clocks
 * @param backlogs by replica id minus 1, the reporter's own {@link PayloadPath#getBacklogBytes}
 */
record PathReport(long endOffset, long sendNanos, long minDelayNanos, List<Integer> backlogs) {
    byte[] encode() {
        return new ByteWriter()
                .writeEnum(PeerMessageType.PATH_REPORT)
                .writeLong(endOffset)
                .writeLong(sendNanos)
                .writeLong(minDelayNanos)
                .writeList(backlogs, (backlog, writer) -> writer.writeInt(backlog))
                .finish();
    }

    static PathReport decode(ByteReader reader, int replicaCount) {
        PathReport report = new PathReport(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readList(ByteReader::readInt));
        if (report.backlogs.size() != replicaCount) {
            throw new MalformedMessageException(
                    "backlogs has size=%d, expected %d".formatted(report.backlogs.size(), replicaCount));
        }
        return report;
    }
}
