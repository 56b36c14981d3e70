package io.cinnabar.client;

import io.cinnabar.protocol.wire.ReplicaLoad;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica for a batch: normally the leader, which saves a round trip. A high log rate or many active clients
 * would congest its network, and with it every commit and heartbeat. The client then uses the fastest followers, or
 * keeps to one of its own, respectively. A client with a site chooses only among the replicas of
 * that site, unless they cannot take the batch or stall. Reads go to readers, if there are any. See journal/write-path.md. Confined to the client's I/O thread.
 */
final class ReplicaSelector {
    /** The active clients in the whole cluster from which they avoid the leader. */
    static final int MANY_CLIENT_COUNT = 64;

    static final long SPREAD_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** On a connection that stays in use, TCP's acknowledgements need no packets of their own, so moving must pay. */
    private static final double ALTERNATE_COST_FACTOR = 2;

    /** A follower waits for the leader too, so a small advantage of one is noise. */
    private static final double FOLLOWER_COST_FACTOR = 1.5;

    private static final double AVOIDED_LEADER_COST_FACTOR = 3;

    /** A read leaves the voters to their commands unless the best reader is this much slower. */
    private static final double VOTER_COST_FACTOR = 8;

    /** While the leader is preferred, measuring the followers more often would put their latency into p99. */
    private static final long MAX_FOLLOWER_LATENCY_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<Endpoint> endpoints;
    private final Comparator<Endpoint> affinityOrder;
    private int rotationIndex;
    private int readerRotationIndex;
    private long spreadEndNanos;

    /** Clients with the same {@code affinitySeed} prefer the same followers. {@code endpoints} may grow. */
    ReplicaSelector(List<Endpoint> endpoints, long affinitySeed, RandomGenerator random) {
        this.endpoints = endpoints;
        // Rendezvous hashing: the loss of a replica moves only its own clients, and evenly.
        long[] ranksByReplicaId = new SplittableRandom(affinitySeed)
                .longs(Membership.MAX_ENDPOINT_COUNT)
                .toArray();
        affinityOrder = Comparator.<Endpoint, Boolean>comparing(endpoint -> !endpoint.isLocal)
                .thenComparing(endpoint -> endpoint.load.isLeader())
                .thenComparingLong(endpoint -> ranksByReplicaId[endpoint.replicaId % ranksByReplicaId.length]);
        // A random start keeps clients that each send one request from all choosing the same replica.
        rotationIndex = random.nextInt(Membership.MAX_ENDPOINT_COUNT);
        readerRotationIndex = rotationIndex;
    }

    /** Takes the load of a replica that has just answered; that of an unused replica may be outdated. */
    void recordLoad(ReplicaLoad load, int replicaCount, long nowNanos) {
        int sharingReplicaCount = load.isLeader() ? 1 : replicaCount - 1;
        if (load.activeClientCount() * sharingReplicaCount >= MANY_CLIENT_COUNT) {
            spreadEndNanos = nowNanos + SPREAD_DURATION_NANOS;
        }
    }

    boolean isSpreading(long nowNanos) {
        return nowNanos < spreadEndNanos;
    }

    @Nullable
    Endpoint chooseEndpoint(Batch batch, long nowNanos) {
        Endpoint voter = isSpreading(nowNanos) ? chooseByAffinity(batch, nowNanos) : chooseByCost(batch, nowNanos);
        Endpoint reader = chooseReader(batch, nowNanos);
        if (reader == null || voter == null) {
            return reader == null ? voter : reader;
        }
        boolean isCostDecisive = voter.isLocal == reader.isLocal || (reader.isLocal && reader.isStalled(nowNanos));
        boolean isVoterBetter = isCostDecisive
                ? VOTER_COST_FACTOR * voter.estimateCost(nowNanos) < reader.estimateCost(nowNanos)
                : voter.isLocal;
        return isVoterBetter ? voter : reader;
    }

    /** Returns the reader of the least cost, of this site if one is not stalled. Those of equal cost take turns. */
    private @Nullable Endpoint chooseReader(Batch batch, long nowNanos) {
        Endpoint best = null;
        double bestCost = Double.POSITIVE_INFINITY;
        boolean isBestLocal = false;
        for (int step = 1; step <= endpoints.size(); step++) {
            Endpoint endpoint = endpoints.get((readerRotationIndex + step) % endpoints.size());
            if (endpoint.isReader() && endpoint.canTake(batch) && batch.canUseReader()) {
                double cost = endpoint.estimateCost(nowNanos);
                boolean isLocal = endpoint.isLocal && !endpoint.isStalled(nowNanos);
                if (isLocal == isBestLocal ? cost < bestCost : isLocal) {
                    best = endpoint;
                    bestCost = cost;
                    isBestLocal = isLocal;
                }
            }
        }
        readerRotationIndex = best == null ? readerRotationIndex : best.index;
        return best;
    }

    /**
     * Returns how many of the next batches would go to a replica only to measure it again, although another is known to
     * be faster. Such a batch should be small, since it may take long.
     */
    int countDueProbes(Batch batch, long nowNanos) {
        if (isSpreading(nowNanos)
                || endpoints.stream()
                        .anyMatch(endpoint -> endpoint.isReader() && endpoint.canTake(batch) && batch.canUseReader())) {
            return 0;
        }
        boolean isLocalOnly = hasLocalEndpoint(batch, nowNanos);
        boolean isLeaderPreferred = isLeaderPreferred(batch, isLocalOnly, nowNanos);
        int dueCount = 0;
        boolean hasRecentSample = false;
        for (Endpoint endpoint : endpoints) {
            if (endpoint.hasSample() && isCandidate(endpoint, batch, isLocalOnly)) {
                hasRecentSample |= endpoint.hasRecentSample(nowNanos);
                dueCount += estimateCost(endpoint, isLeaderPreferred, nowNanos) <= 0 ? 1 : 0;
            }
        }
        return hasRecentSample ? dueCount : 0;
    }

    /** Endpoints of equal cost take turns. */
    private @Nullable Endpoint chooseByCost(Batch batch, long nowNanos) {
        boolean isLocalOnly = hasLocalEndpoint(batch, nowNanos);
        boolean isLeaderPreferred = isLeaderPreferred(batch, isLocalOnly, nowNanos);
        Endpoint best = null;
        double bestCost = Double.POSITIVE_INFINITY;
        for (int step = 1; step <= endpoints.size(); step++) {
            Endpoint endpoint = endpoints.get((rotationIndex + step) % endpoints.size());
            double cost = estimateCost(endpoint, isLeaderPreferred, nowNanos);
            if (cost < bestCost && isCandidate(endpoint, batch, isLocalOnly)) {
                best = endpoint;
                bestCost = cost;
            }
        }
        if (best != null) {
            rotationIndex = best.index;
        }
        return best;
    }

    private boolean hasLocalEndpoint(Batch batch, long nowNanos) {
        for (Endpoint endpoint : endpoints) {
            if (isCandidate(endpoint, batch, true) && !endpoint.isStalled(nowNanos)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCandidate(Endpoint endpoint, Batch batch, boolean isLocalOnly) {
        return !endpoint.isReader() && (endpoint.isLocal || !isLocalOnly) && endpoint.canTake(batch);
    }

    /** During a stall the backlog is spread, since each replica admits only so much of it. */
    private boolean isLeaderPreferred(Batch batch, boolean isLocalOnly, long nowNanos) {
        for (Endpoint endpoint : endpoints) {
            if (endpoint.load.isLeader()
                    && !endpoint.load.isLogRateHigh()
                    && isCandidate(endpoint, batch, isLocalOnly)) {
                return !endpoint.isStalled(nowNanos);
            }
        }
        return false;
    }

    /** Returns 0 for an endpoint that is due to be measured. If the preferred leader is too, that goes first. */
    private static double estimateCost(Endpoint endpoint, boolean isLeaderPreferred, long nowNanos) {
        if (!isLeaderPreferred) {
            return endpoint.estimateCost(nowNanos) * (endpoint.load.isLogRateHigh() ? AVOIDED_LEADER_COST_FACTOR : 1);
        }
        return endpoint.load.isLeader()
                ? endpoint.estimateLatencyNanos(nowNanos, Endpoint.MAX_LATENCY_AGE_NANOS) - 1
                : endpoint.estimateLatencyNanos(nowNanos, MAX_FOLLOWER_LATENCY_AGE_NANOS) * FOLLOWER_COST_FACTOR;
    }

    /**
     * Chooses between the first two working endpoints in the affinity order. A busy one keeps its rank, since trying every
     * replica would multiply an overload, and carry it to the leader.
     */
    private @Nullable Endpoint chooseByAffinity(Batch batch, long nowNanos) {
        Endpoint first = findPreferred(batch, null);
        Endpoint second = findPreferred(batch, first);
        if (first == null) {
            return null;
        }
        if (second == null
                || second.load.isLeader()
                || (first.isLocal && !second.isLocal && !first.isStalled(nowNanos))
                || !second.canTake(batch)) {
            return first.canTake(batch) ? first : null;
        }
        boolean isSecondBetter = !first.canTake(batch)
                || ALTERNATE_COST_FACTOR * second.estimateCost(nowNanos) < first.estimateCost(nowNanos);
        return isSecondBetter ? second : first;
    }

    private @Nullable Endpoint findPreferred(Batch batch, @Nullable Endpoint excluded) {
        Endpoint best = null;
        for (Endpoint endpoint : endpoints) {
            if (endpoint != excluded
                    && !endpoint.isReader()
                    && endpoint.isWorking()
                    && !endpoint.isPausedFor(batch)
                    && !endpoint.hasAttemptOf(batch)
                    && (best == null || affinityOrder.compare(endpoint, best) < 0)) {
                best = endpoint;
            }
        }
        return best;
    }
}
