package io.cinnabar.peers.replica;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;

/**
 * The library's part of a replica's status.
 *
 * @param isMember whether the replica leads or follows a leader, however much it has applied
 */
public record ConsensusStatus(boolean isLeader, boolean isMember, long term, long commitIndex, long checkpointIndex) {
    public ReplicaStatus toReplicaStatus(int replicaId, ReplicatedInventory.Progress progress) {
        return new ReplicaStatus(
                replicaId,
                isLeader ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER,
                term,
                isLeader ? replicaId : 0,
                isMember,
                isMember,
                commitIndex,
                progress.index(),
                progress.position(),
                Math.max(0, commitIndex - progress.index()),
                progress.logTime(),
                checkpointIndex,
                false,
                progress.stateBytes(),
                progress.segmentCount(),
                0,
                0,
                progress.digests(),
                RecoveryStatus.NONE,
                ReplicaHealth.fromFlags(isMember, isMember, SoftwareVersion.CURRENT));
    }
}
