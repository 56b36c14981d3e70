package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.List;

/**
 * What one replica knows about itself.
 *
 * @param leaderId 0 if the replica knows no leader
 * @param isServing whether it accepts requests
 * @param isVoting whether its acknowledgements count for new commits: it is not stale and follows the leader's log
 * @param position the number of commands that it has applied
 * @param lagEntries committed entries, as far as it knows, that it has not applied
 * @param stateBytes the serialized size of its state
 * @param repairCount how often this process found its state damaged or diverged
 * @param startMillis the wall-clock time at which its process started
 * @param digests its latest digests, oldest first
 */
public record ReplicaStatus(
        int replicaId,
        Role role,
        long term,
        int leaderId,
        boolean isServing,
        boolean isVoting,
        long commitIndex,
        long appliedIndex,
        long position,
        long lagEntries,
        long logTime,
        long checkpointIndex,
        boolean isCheckpointing,
        long stateBytes,
        int segmentCount,
        int repairCount,
        long startMillis,
        List<StateDigest> digests,
        RecoveryStatus recovery) {

    /** Ordinals are sent, so constants may only be appended. */
    public enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    public static ReplicaStatus decode(ByteReader reader) {
        return new ReplicaStatus(
                reader.readUnsignedByte(),
                reader.readEnum(Role.values()),
                reader.readLong(),
                reader.readUnsignedByte(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                reader.readLong(),
                reader.readList(StateDigest::decode),
                RecoveryStatus.decode(reader));
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(replicaId).writeEnum(role).writeLong(term).writeByte(leaderId);
        writer.writeBoolean(isServing).writeBoolean(isVoting);
        writer.writeLong(commitIndex)
                .writeLong(appliedIndex)
                .writeLong(position)
                .writeLong(lagEntries);
        writer.writeLong(logTime).writeLong(checkpointIndex).writeBoolean(isCheckpointing);
        writer.writeLong(stateBytes)
                .writeInt(segmentCount)
                .writeInt(repairCount)
                .writeLong(startMillis);
        writer.writeList(digests, StateDigest::encode);
        recovery.encode(writer);
    }
}
