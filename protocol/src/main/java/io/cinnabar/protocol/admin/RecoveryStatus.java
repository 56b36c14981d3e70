package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a replica's current or latest recovery.
 *
 * @param route "none", "replay" or "transfer"
 * @param pendingSegmentCount the partitions that are not yet loaded
 * @param bytesByReplica bytes received from each replica; element 0 is replica 1
 * @param changedBytes bytes of state that differed from the local checkpoint
 * @param remainder null unless a rejoin is fetching the state or replaying the log
 */
public record RecoveryStatus(
        String route,
        int pendingSegmentCount,
        List<Long> bytesByReplica,
        long changedBytes,
        List<Event> timeline,
        @Nullable Remainder remainder) {
    public static final RecoveryStatus NONE = new RecoveryStatus("none", 0, List.of(), 0, List.of(), null);

    /** A step of the rejoin, in milliseconds since the process started. */
    public record Event(String name, long millis) {}

    /**
     * An estimate of the work that a rejoin has left.
     *
     * @param missingBytes the state that a transfer has yet to receive, or the log that a replay has yet to execute
     * @param seconds null until a rate is known, and while the rejoin does not gain on the log
     */
    public record Remainder(long missingBytes, @Nullable Long seconds) {}

    public long getBytesReceived() {
        return bytesByReplica.stream().mapToLong(Long::longValue).sum();
    }

    public static RecoveryStatus decode(ByteReader reader) {
        return new RecoveryStatus(
                reader.readString(),
                reader.readInt(),
                reader.readList(ByteReader::readLong),
                reader.readLong(),
                reader.readList(event -> new Event(event.readString(), event.readLong())),
                null);
    }

    /** Reads the {@link #remainder}, which follows the fields of release 0.2.0 in a {@link ReplicaStatus}. */
    RecoveryStatus decodeRemainder(ByteReader reader) {
        if (reader.getRemaining() == 0 || !reader.readBoolean()) {
            return this;
        }
        long missingBytes = reader.readLong();
        long seconds = reader.readLong();
        return new RecoveryStatus(
                route,
                pendingSegmentCount,
                bytesByReplica,
                changedBytes,
                timeline,
                new Remainder(missingBytes, seconds < 0 ? null : seconds));
    }

    void encodeRemainder(ByteWriter writer) {
        writer.writeBoolean(remainder != null);
        if (remainder != null) {
            writer.writeLong(remainder.missingBytes).writeLong(Objects.requireNonNullElse(remainder.seconds, -1L));
        }
    }

    public void encode(ByteWriter writer) {
        writer.writeString(route).writeInt(pendingSegmentCount);
        writer.writeList(bytesByReplica, (byteCount, target) -> target.writeLong(byteCount));
        writer.writeLong(changedBytes);
        writer.writeList(
                timeline, (event, target) -> target.writeString(event.name()).writeLong(event.millis()));
    }
}
