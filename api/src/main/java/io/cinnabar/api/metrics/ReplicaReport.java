package io.cinnabar.api.metrics;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.util.List;

/**
 * What a replica tells the dashboards of its peers.
 *
 * @param countsMillis when it read the counts, by the monotonic clock of its process
 * @param commandCounts the commands that it has answered since it started, by latency bucket
 * @param segmentMap see {@link io.cinnabar.replica.status.ReplicaDiagnostics}
 */
public record ReplicaReport(
        ReplicaStatus status, long countsMillis, List<Long> commandCounts, List<Long> readCounts, byte[] segmentMap) {
    static ReplicaReport decode(ByteReader reader) {
        return new ReplicaReport(
                ReplicaStatus.decode(reader),
                reader.readLong(),
                reader.readList(ByteReader::readLong),
                reader.readList(ByteReader::readLong),
                reader.readSizedBytes());
    }

    ByteWriter encode(ByteWriter writer) {
        status.encode(writer);
        writer.writeLong(countsMillis);
        writer.writeList(commandCounts, (count, target) -> target.writeLong(count));
        writer.writeList(readCounts, (count, target) -> target.writeLong(count));
        return writer.writeSizedBytes(segmentMap);
    }
}
