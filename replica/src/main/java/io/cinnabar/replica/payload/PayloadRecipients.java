package io.cinnabar.replica.payload;

import io.cinnabar.cluster.CurrentMembership;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Tracks which peers are sent shared payloads, and infers which payloads a peer holds: those that were shared recently,
 * while it was a recipient. A wrong inference costs a fetch or a duplicate. Confined to the core thread.
 */
public final class PayloadRecipients {
    /** Leaves a reference time to reach the peer before its cache drops the payload. */
    static final long MAX_AGE_NANOS = PayloadCache.MAX_AGE_NANOS * 3 / 4;

    /** The origins resume sending to a peer at about the same time as this replica, but not exactly. */
    static final long RESUME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long SUSPENDED = Long.MAX_VALUE;

    private final SequencedMap<PayloadId, Long> arrivalNanosById = new LinkedHashMap<>();
    /** A peer has been sent the payloads that arrived from this time on. */
    private final Map<Integer, Long> startNanosByPeerId = new HashMap<>();

    private long nowNanos;

    void recordSharedPayload(PayloadId id) {
        arrivalNanosById.putIfAbsent(id, nowNanos);
    }

    /** The peers' caches have the same limits as the local one, so they have probably evicted the payload too. */
    void recordEviction(PayloadId id) {
        arrivalNanosById.remove(id);
    }

    public boolean isRecipient(int peerId) {
        return getStartNanos(peerId) != SUSPENDED;
    }

    /** A peer that is catching up pulls the log, and would receive each payload twice. */
    public void updateRecipients(CurrentMembership membership, IntPredicate isCatchingUp) {
        membership.streamPeerIds().forEach(peerId -> setRecipient(peerId, !isCatchingUp.test(peerId)));
    }

    void setRecipient(int peerId, boolean isRecipient) {
        if (isRecipient != isRecipient(peerId)) {
            startNanosByPeerId.put(peerId, isRecipient ? nowNanos + RESUME_DELAY_NANOS : SUSPENDED);
        }
    }

    /** A peer that was disconnected may have missed the earlier payloads, or restarted. */
    void onPeerConnected(int peerId) {
        startNanosByPeerId.merge(peerId, nowNanos + RESUME_DELAY_NANOS, Math::max);
    }

    boolean hasPayload(int peerId, PayloadId id) {
        Long arrivalNanos = arrivalNanosById.get(id);
        return arrivalNanos != null && arrivalNanos >= getStartNanos(peerId);
    }

    void tick(long newNowNanos) {
        nowNanos = newNowNanos;
        while (!arrivalNanosById.isEmpty()
                && nowNanos - arrivalNanosById.firstEntry().getValue() > MAX_AGE_NANOS) {
            arrivalNanosById.pollFirstEntry();
        }
    }

    private long getStartNanos(int peerId) {
        return startNanosByPeerId.getOrDefault(peerId, Long.MIN_VALUE);
    }
}
