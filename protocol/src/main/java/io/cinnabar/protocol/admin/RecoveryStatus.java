package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/**
 * The progress of a replica's current or latest recovery.
 *
 * @param route "none", "replay" or "transfer"
 * @param pendingSegmentCount the partitions that are not yet loaded
 * @param bytesByReplica bytes received from each replica; element 0 is replica 1
 * @param changedBytes bytes of state that differed from the local checkpoint
 */
public record RecoveryStatus(
        String route, int pendingSegmentCount, List<Long> bytesByReplica, long changedBytes, List<Event> timeline) {
    public static final RecoveryStatus NONE = new RecoveryStatus("none", 0, List.of(), 0, List.of());

    /** A step of the rejoin, in milliseconds since the process started. */
    public record Event(String name, long millis) {}

    public long getBytesReceived() {
        return bytesByReplica.stream().mapToLong(Long::longValue).sum();
    }

    public static RecoveryStatus decode(ByteReader reader) {
        return new RecoveryStatus(
                reader.readString(),
                reader.readInt(),
                reader.readList(ByteReader::readLong),
                reader.readLong(),
                reader.readList(event -> new Event(event.readString(), event.readLong())));
    }

    public void encode(ByteWriter writer) {
        writer.writeString(route).writeInt(pendingSegmentCount);
        writer.writeList(bytesByReplica, (byteCount, target) -> target.writeLong(byteCount));
        writer.writeLong(changedBytes);
        writer.writeList(
                timeline, (event, target) -> target.writeString(event.name()).writeLong(event.millis()));
    }
}
