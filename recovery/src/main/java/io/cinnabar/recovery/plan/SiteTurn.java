package io.cinnabar.recovery.plan;

import io.cinnabar.cluster.Topology;
import io.cinnabar.cluster.Topology.Stage;
import java.time.Duration;

/** Lets one replica of a returning site fetch the state from the other sites, and the rest fetch it from that one. */
public final class SiteTurn {
    /** A slow peer delays a rejoin by no more than this, which is half of the promised time. */
    public static final long MAX_WAIT_NANOS = Duration.ofSeconds(15).toNanos();

    /** A replica that has neither received nor stored anything for this long gives up its turn. */
    public static final long MAX_STALL_NANOS = Duration.ofSeconds(3).toNanos();

    /** Replicas that start together may begin before they hear each other. A transfer that is older has too much to lose. */
    public static final long MAX_YIELD_NANOS = Duration.ofSeconds(2).toNanos();

    private SiteTurn() {}

    /** Returns whether a peer of this site that goes first is fetching, so that this replica should not have begun. */
    public static boolean isTurnTaken(Topology topology) {
        return isPeerFirst(topology)
                && topology.streamPeerIds()
                        .filter(peerId -> peerId < topology.getReplicaId())
                        .anyMatch(peerId -> topology.haveSameSite(peerId, topology.getReplicaId())
                                && topology.getStage(peerId) == Stage.FETCHING);
    }

    /** Returns whether this site has no complete copy, and a peer in it is fetching or goes first by its lower id. */
    public static boolean isPeerFirst(Topology topology) {
        boolean isPeerFirst = false;
        for (int peerId : topology.streamPeerIds().toArray()) {
            if (topology.haveSameSite(peerId, topology.getReplicaId())) {
                switch (topology.getStage(peerId)) {
                    case COMPLETE, ELIGIBLE -> {
                        return false;
                    }
                    case FETCHING -> isPeerFirst = true;
                    case PLANNING -> isPeerFirst |= peerId < topology.getReplicaId();
                    case SILENT -> {}
                }
            }
        }
        return isPeerFirst;
    }
}
