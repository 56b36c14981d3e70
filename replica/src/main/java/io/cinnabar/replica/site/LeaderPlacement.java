package io.cinnabar.replica.site;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Topology;
import io.cinnabar.cluster.Topology.Stage;
import io.cinnabar.consensus.Raft;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the leadership to a replica of a better site, once that has been eligible for a delay. The delay doubles whenever
 * a return does not last, so a site that keeps failing costs few elections. Confined to the core thread.
 */
public final class LeaderPlacement {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderPlacement.class);

    static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
    static final long MAX_DELAY_NANOS = 64 * MIN_DELAY_NANOS;

    /** A leadership that ends sooner doubles the delay, and one that lasts resets it. */
    static final long STABLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Topology topology;
    private final IntPredicate transferStarter;

    /** By replica id, the last time at which the peer was no target. */
    private final long[] ineligibleNanos = new long[ReplicaSet.ID_LIMIT];

    private long delayNanos = MIN_DELAY_NANOS;
    private int leaderRank = Integer.MAX_VALUE;

    /** When the leadership last moved to a better site, as far as this process has seen. */
    private long returnNanos;

    private boolean isReturnRecent;
    private boolean isOfferPending;

    /** Creates the policy of one replica.
     *
     * @param transferStarter starts a transfer to a replica id, and returns whether it did */
    public LeaderPlacement(Topology topology, IntPredicate transferStarter) {
        this.topology = topology;
        this.transferStarter = transferStarter;
    }

    public void tick(long nowNanos, int leaderId) {
        if (leaderId != Raft.NO_REPLICA) {
            observeLeader(nowNanos, topology.getSite(leaderId).leaderRank());
        }
        int targetId = Raft.NO_REPLICA;
        int bestRank = topology.getOwnSite().leaderRank();
        for (int peerId : topology.getMembership().get().getVoters().toArray()) {
            int rank = topology.getSite(peerId).leaderRank();
            if (leaderId != topology.getReplicaId() || topology.getStage(peerId) != Stage.ELIGIBLE) {
                ineligibleNanos[peerId] = nowNanos;
            } else if (rank < bestRank && nowNanos - ineligibleNanos[peerId] >= delayNanos) {
                targetId = peerId;
                bestRank = rank;
            }
        }
        if (targetId != Raft.NO_REPLICA) {
            offerLeadership(nowNanos, targetId);
        }
    }

    private void offerLeadership(long nowNanos, int targetId) {
        ineligibleNanos[targetId] = nowNanos;
        if (transferStarter.test(targetId)) {
            LOGGER.info(
                    "the leadership returns to replicaId={} in site={}",
                    targetId,
                    topology.getSite(targetId).name());
            Arrays.fill(ineligibleNanos, nowNanos);
            // An earlier offer has not moved the leadership.
            if (isOfferPending) {
                doubleDelay();
            }
            isOfferPending = true;
        }
    }

    private void observeLeader(long nowNanos, int newRank) {
        if (isReturnRecent && nowNanos - returnNanos >= STABLE_NANOS) {
            isReturnRecent = false;
            delayNanos = MIN_DELAY_NANOS;
        }
        if (newRank < leaderRank && leaderRank != Integer.MAX_VALUE) {
            isReturnRecent = true;
            isOfferPending = false;
            returnNanos = nowNanos;
        } else if (newRank > leaderRank && isReturnRecent) {
            isReturnRecent = false;
            doubleDelay();
        }
        leaderRank = newRank;
    }

    private void doubleDelay() {
        delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    }
}
