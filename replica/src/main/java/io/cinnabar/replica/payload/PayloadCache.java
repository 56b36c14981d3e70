package io.cinnabar.replica.payload;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The command payloads that their origins have sent to every replica, until they are dispatched. A payload's first
 * bytes, its origin and sequence, identify it for ever and serve as a reference to it. Confined to the core thread.
 */
final class PayloadCache {
    /** Shorter than any payload, so the length tells a reference from a payload. */
    private static final int REFERENCE_BYTES = 2 * Long.BYTES;

    static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record CachedPayload(byte[] bytes, long addedNanos) {}

    private final long maxBytes;
    private final Consumer<PayloadId> evictionListener;
    private final SequencedMap<PayloadId, CachedPayload> payloads = new LinkedHashMap<>();
    private long byteCount;
    private long nowNanos;

    /** @param evictionListener receives the payloads that are dropped before their dispatch */
    PayloadCache(long maxBytes, Consumer<PayloadId> evictionListener) {
        this.maxBytes = maxBytes;
        this.evictionListener = evictionListener;
    }

    static boolean isReference(byte[] payloadOrReference) {
        return payloadOrReference.length == REFERENCE_BYTES;
    }

    static byte[] createReference(byte[] payload) {
        return Arrays.copyOf(payload, REFERENCE_BYTES);
    }

    void add(byte[] payload) {
        if (payloads.putIfAbsent(new PayloadId(payload), new CachedPayload(payload, nowNanos)) == null) {
            byteCount += payload.length;
        }
        while (byteCount > maxBytes && payloads.size() > 1) {
            removeOldest();
        }
    }

    byte @Nullable [] findPayload(byte[] payloadOrReference) {
        CachedPayload cached = payloads.get(new PayloadId(payloadOrReference));
        return cached == null ? null : cached.bytes();
    }

    void remove(byte[] payload) {
        CachedPayload removed = payloads.remove(new PayloadId(payload));
        byteCount -= removed == null ? 0 : removed.bytes().length;
    }

    /** Removes the payloads that a leader lost, or that arrived after their entries. */
    void tick(long newNowNanos) {
        nowNanos = newNowNanos;
        while (!payloads.isEmpty()
                && nowNanos - payloads.firstEntry().getValue().addedNanos() > MAX_AGE_NANOS) {
            removeOldest();
        }
    }

    private void removeOldest() {
        byte[] payload = payloads.pollFirstEntry().getValue().bytes();
        byteCount -= payload.length;
        evictionListener.accept(new PayloadId(payload));
    }
}
