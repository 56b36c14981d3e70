package io.cinnabar.recovery.plan;

import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.storage.LogPoint;
import org.jspecify.annotations.Nullable;

/** Keeps the sources' statuses current. A plan uses only the answers of one round. Confined to the core thread. */
public final class PeerProbe {
    private final RecoveryContext context;
    private final SourceSet sources;
    private long roundId;
    private boolean isRoundPending;
    private long roundStartNanos;
    private long requestNanos;
    private long majorityNanos;

    public PeerProbe(RecoveryContext context, SourceSet sources) {
        this.context = context;
        this.sources = sources;
    }

    /** Forgets the statuses, and ignores the answers to earlier requests. The next requests begin the round. */
    public void startRound() {
        roundId = context.createId();
        isRoundPending = true;
        sources.getAll().forEach(Source::clearStatus);
    }

    public boolean isRoundPending() {
        return isRoundPending;
    }

    public boolean isRequestDue() {
        return context.getNanos() - requestNanos >= PROBE_INTERVAL_NANOS;
    }

    public void sendRequests(long nextIndex, boolean isCatchingUp, @Nullable LogPoint base) {
        requestNanos = context.getNanos();
        if (isRoundPending) {
            isRoundPending = false;
            roundStartNanos = requestNanos;
            majorityNanos = requestNanos;
        }
        StatusRequest request = new StatusRequest(roundId, nextIndex, isCatchingUp, base);
        sources.getAll().forEach(source -> context.sendMessage(source.getPeerId(), request));
    }

    public void handleResponse(int peerId, StatusResponse response) {
        if (response.roundId() != roundId) {
            return;
        }
        if (!hasMajority()) {
            majorityNanos = context.getNanos();
        }
        sources.setStatus(peerId, response, context.getNanos());
    }

    public void expireStatuses() {
        sources.getAll().forEach(source -> source.expireStatus(context.getNanos()));
    }

    /** Returns whether all peers have answered, or the rest are not worth waiting for. */
    public boolean isRoundComplete() {
        long nowNanos = context.getNanos();
        return !isRoundPending
                && (countStatuses() == sources.getAll().size()
                        || (hasMajority() && nowNanos - majorityNanos >= PROBE_INTERVAL_NANOS)
                        || nowNanos - roundStartNanos >= RESPONSE_TIMEOUT_NANOS);
    }

    private boolean hasMajority() {
        return context.topology()
                .getMembership()
                .get()
                .isQuorum(id -> id == context.replicaId() || sources.get(id).getStatus() != null);
    }

    private int countStatuses() {
        int count = 0;
        for (Source source : sources.getAll()) {
            count += source.getStatus() == null ? 0 : 1;
        }
        return count;
    }
}
