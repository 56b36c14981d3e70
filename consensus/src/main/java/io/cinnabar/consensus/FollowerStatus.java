package io.cinnabar.consensus;

/**
 * The leader's view of one follower.
 *
 * @param matchIndex the last index that the follower has acknowledged as durable
 * @param isActive whether it answered within the election timeout
 * @param hasGap whether it has skipped entries that its checkpoint does not cover yet
 * @param isReplicating whether the leader sends it entries; otherwise it has to pull them
 */
public record FollowerStatus(
        int replicaId, long matchIndex, boolean isActive, boolean isVoting, boolean hasGap, boolean isReplicating) {}
