package io.cinnabar.protocol.admin;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ReaderIds;
import java.util.List;

/**
 * What one replica knows about itself.
 *
 * @param leaderId 0 if the replica knows no leader
 * @param isServing whether it accepts requests
 * @param isVoting whether its acknowledgements count for new commits: it is not stale, follows the leader's log
 *     and syncs it
 * @param position the number of commands that it has applied
 * @param lagEntries committed entries, as far as it or its peers know, that it has not applied
 * @param stateBytes the size of its images and its live details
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
        RecoveryStatus recovery,
        ReplicaHealth health) {

    /** Ordinals are sent, so constants may only be appended. */
    public enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER,
        READER
    }

    public static ReplicaStatus decode(ByteReader reader) {
        int replicaId = reader.readUnsignedByte();
        Role role = reader.readEnum(Role.values());
        long term = reader.readLong();
        int leaderId = reader.readUnsignedByte();
        boolean isServing = reader.readBoolean();
        boolean isVoting = reader.readBoolean();
        long commitIndex = reader.readLong();
        long appliedIndex = reader.readLong();
        long position = reader.readLong();
        long lagEntries = reader.readLong();
        long logTime = reader.readLong();
        long checkpointIndex = reader.readLong();
        boolean isCheckpointing = reader.readBoolean();
        long stateBytes = reader.readLong();
        int segmentCount = reader.readInt();
        int repairCount = reader.readInt();
        long startMillis = reader.readLong();
        List<StateDigest> digests = reader.readList(StateDigest::decode);
        RecoveryStatus recovery = RecoveryStatus.decode(reader);
        ReplicaHealth health = ReplicaHealth.decode(reader);
        recovery = recovery.decodeRemainder(reader);
        return new ReplicaStatus(
                role == Role.READER ? ReaderIds.readId(reader) : replicaId,
                role,
                term,
                leaderId,
                isServing,
                isVoting,
                commitIndex,
                appliedIndex,
                position,
                lagEntries,
                logTime,
                checkpointIndex,
                isCheckpointing,
                stateBytes,
                segmentCount,
                repairCount,
                startMillis,
                digests,
                recovery,
                health);
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(ReaderIds.toShortId(replicaId))
                .writeEnum(role)
                .writeLong(term)
                .writeByte(leaderId);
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
        // Clients ignore trailing bytes, so new fields go last.
        health.encode(writer);
        recovery.encodeRemainder(writer);
        if (role == Role.READER) {
            writer.writeInt(replicaId);
        }
    }

    /** Returns whether the replica does its whole job, so that a rolling restart may stop another one. */
    public boolean isReady() {
        return (isVoting || role == Role.READER)
                && health.isComplete()
                && health.sales().isOperational();
    }

    /** Returns whether the replica has passed all three stages of a rejoin: it votes, serves and is a complete copy. */
    public boolean isFullMember() {
        return (isVoting || role == Role.READER) && isServing && health.isComplete();
    }
}
