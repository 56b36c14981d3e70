package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.MessageCodec;

/** Keeps the sources' statuses current. Each request also leases the peer's log. Confined to the core thread. */
public final class PeerProbe {
    private final RecoveryContext context;
    private final SourceSet sources;
    private long roundId;
    private long roundStartNanos;
    private long requestNanos;
    private long majorityNanos;

    public PeerProbe(RecoveryContext context, SourceSet sources) {
        this.context = context;
        this.sources = sources;
        roundId = context.nonce();
    }

    /** Forgets the statuses, and ignores the answers to earlier requests. */
    public void startRound(long nextIndex) {
        roundId++;
        roundStartNanos = context.getNanos();
        majorityNanos = roundStartNanos;
        sources.clearStatuses();
        sendRequests(nextIndex);
    }

    public void tick(long nextIndex) {
        long nowNanos = context.getNanos();
        sources.getAll().forEach(source -> source.expireStatus(nowNanos));
        if (nowNanos - requestNanos >= context.settings().probeIntervalNanos()) {
            sendRequests(nextIndex);
        }
    }

    public void sendRequest(int peerId, long nextIndex) {
        context.host().sendControl(peerId, MessageCodec.encode(new StatusRequest(roundId, nextIndex)));
    }

    public void handleResponse(int peerId, StatusResponse response) {
        if (response.roundId() != roundId) {
            return;
        }
        if (!hasMajority()) {
            majorityNanos = context.getNanos();
        }
        sources.get(peerId).setStatus(response, context.getNanos());
        sources.observeTerm(response.term());
    }

    /** Returns whether all peers have answered, or the rest are not worth waiting for. */
    public boolean isRoundComplete() {
        long nowNanos = context.getNanos();
        return countStatuses() == sources.getAll().size()
                || (hasMajority()
                        && nowNanos - majorityNanos >= context.settings().probeIntervalNanos())
                || nowNanos - roundStartNanos >= context.settings().planTimeoutNanos();
    }

    private boolean hasMajority() {
        return countStatuses() >= context.replicaCount() / 2;
    }

    private int countStatuses() {
        int count = 0;
        for (Source source : sources.getAll()) {
            count += source.getStatus() == null ? 0 : 1;
        }
        return count;
    }

    public void sendRequests(long nextIndex) {
        requestNanos = context.getNanos();
        sources.getAll().forEach(source -> sendRequest(source.getPeerId(), nextIndex));
    }
}
