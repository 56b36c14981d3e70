package io.cinnabar.replica.payload;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.PeerMessageRouter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps large payloads off the leader's link. Their origins send them to every replica, so the leader's append requests
 * carry references, which a follower resolves before Raft sees the request. A request waits for a payload that is late,
 * and the follower then asks the leader for it. To Raft this is a network that may delay or lose a message. Confined to
 * the core thread.
 */
public final class PayloadResolver {
    /** Asking at once would put every payload that loses the race by a little back on the leader's link. */
    static final long FETCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_FETCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Heartbeats wait behind a request, so this is below the election timeout. */
    static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long PEAK_DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_WAITING_COUNT = 4096;

    private static final class WaitingRequest {
        final long arrivalNanos;
        AppendRequest request;
        boolean isFetched;

        WaitingRequest(AppendRequest request, long arrivalNanos) {
            this.request = request;
            this.arrivalNanos = arrivalNanos;
        }
    }

    private final PayloadCache cache;
    private final PayloadRecipients recipients = new PayloadRecipients();
    private final PeerTransport transport;
    private final PayloadDistributor distributor;
    private final ObjIntConsumer<AppendRequest> receiver;

    /** In the order of arrival, all from {@link #senderId}. */
    private final ArrayDeque<WaitingRequest> waiting = new ArrayDeque<>();

    private int senderId;
    private long nowNanos;
    private double peakWaitNanos;

    /** {@code receiver} gets each request once it has no references, with its sender. */
    public PayloadResolver(
            long maxCacheBytes,
            PeerTransport transport,
            PayloadDistributor distributor,
            ObjIntConsumer<AppendRequest> receiver) {
        this.cache = new PayloadCache(maxCacheBytes, recipients::recordEviction);
        this.transport = transport;
        this.distributor = distributor;
        this.receiver = receiver;
    }

    public void register(PeerMessageRouter router, CommittedLog log) {
        router.registerDecoder(PeerMessageType.PAYLOAD_REQUEST, (peerId, body) -> {
            long index = body.readLong();
            return () -> sendPayload(peerId, log.getEntry(index));
        });
        router.registerDecoder(PeerMessageType.PAYLOAD, (peerId, body) -> {
            byte[] payload = body.readBytes(body.getRemaining());
            PayloadCodec.validate(payload);
            return () -> addPayload(payload);
        });
        router.addConnectionListener(this::onPeerConnected);
        router.addDisconnectionListener(this::onPeerDisconnected);
    }

    public PayloadRecipients getRecipients() {
        return recipients;
    }

    public PayloadDistributor getDistributor() {
        return distributor;
    }

    /** Accepts a payload that its origin has sent to every recipient. */
    public void addSharedPayload(byte[] payload) {
        recipients.recordSharedPayload(new PayloadId(payload));
        addPayload(payload);
    }

    public void addPayload(byte[] payload) {
        cache.add(payload);
        deliverResolvedRequests();
    }

    /** Answers a follower that lacks a payload, unless {@code entry} is null because it has left Raft's cache. */
    public void sendPayload(int peerId, @Nullable LogEntry entry) {
        if (entry != null && entry.type() == EntryType.COMMANDS) {
            transport.sendPayloadParts(
                    peerId, new ByteWriter(1).writeEnum(PeerMessageType.PAYLOAD).finish(), entry.payload());
        }
    }

    public void onDispatched(LogEntry entry) {
        if (entry.type() == EntryType.COMMANDS) {
            cache.remove(entry.payload());
        }
    }

    /** Returns the leader's request with references in place of the payloads that the follower has been sent. */
    public AppendRequest insertReferences(int followerId, AppendRequest request) {
        return replacePayloads(
                request,
                payload -> recipients.hasPayload(followerId, new PayloadId(payload))
                        ? PayloadCache.createReference(payload)
                        : payload);
    }

    public void receive(int peerId, AppendRequest request) {
        if (peerId != senderId) {
            waiting.clear();
            senderId = peerId;
        }
        if (waiting.size() < MAX_WAITING_COUNT) {
            waiting.add(new WaitingRequest(resolveReferences(request), nowNanos));
            deliverResolvedRequests();
        }
    }

    public void onPeerConnected(int peerId) {
        recipients.onPeerConnected(peerId);
        distributor.onPeerConnected(peerId);
    }

    /** Drops the peer's requests, which would otherwise make a dead leader look live. */
    public void onPeerDisconnected(int peerId) {
        distributor.onPeerDisconnected(peerId);
        if (peerId == senderId) {
            waiting.clear();
        }
    }

    /**
     * In a congested network, which {@code commitLatencyNanos} and the recent waits show, a late payload is queued and
     * not lost, and fetching it would lengthen the queue.
     */
    public void tick(long newNowNanos, long commitLatencyNanos) {
        peakWaitNanos *= Math.max(0, 1 - (double) (newNowNanos - nowNanos) / PEAK_DECAY_NANOS);
        long fetchDelayNanos = Math.clamp(
                Math.max(commitLatencyNanos, (long) (2 * peakWaitNanos)), FETCH_DELAY_NANOS, MAX_FETCH_DELAY_NANOS);
        nowNanos = newNowNanos;
        cache.tick(nowNanos);
        recipients.tick(nowNanos);
        distributor.tick(nowNanos);
        while (!waiting.isEmpty() && nowNanos - waiting.getFirst().arrivalNanos > TIMEOUT_NANOS) {
            waiting.remove();
            deliverResolvedRequests();
        }
        for (WaitingRequest late : waiting) {
            if (!late.isFetched && nowNanos - late.arrivalNanos > fetchDelayNanos) {
                late.isFetched = true;
                late.request = resolveReferences(late.request);
                late.request.entries().stream()
                        .filter(PayloadResolver::hasReference)
                        .forEach(this::fetchPayload);
            }
        }
    }

    private void fetchPayload(LogEntry entry) {
        ByteWriter message = new ByteWriter().writeEnum(PeerMessageType.PAYLOAD_REQUEST);
        transport.sendControl(senderId, message.writeLong(entry.index()).finish());
    }

    private void deliverResolvedRequests() {
        for (WaitingRequest first; (first = waiting.peek()) != null; ) {
            first.request = resolveReferences(first.request);
            for (LogEntry entry : first.request.entries()) {
                if (hasReference(entry)) {
                    return;
                }
            }
            peakWaitNanos = Math.max(peakWaitNanos, (double) (nowNanos - first.arrivalNanos));
            receiver.accept(waiting.remove().request, senderId);
        }
    }

    private AppendRequest resolveReferences(AppendRequest request) {
        return replacePayloads(request, payload -> {
            byte[] cached = PayloadCache.isReference(payload) ? cache.findPayload(payload) : null;
            return cached == null ? payload : cached;
        });
    }

    private static boolean hasReference(LogEntry entry) {
        return entry.type() == EntryType.COMMANDS && PayloadCache.isReference(entry.payload());
    }

    private static AppendRequest replacePayloads(AppendRequest request, UnaryOperator<byte[]> replacement) {
        List<LogEntry> entries = new ArrayList<>(request.entries().size());
        for (LogEntry entry : request.entries()) {
            byte[] payload = entry.type() == EntryType.COMMANDS ? replacement.apply(entry.payload()) : entry.payload();
            entries.add(new LogEntry(entry.index(), entry.term(), entry.logTime(), entry.type(), payload));
        }
        return request.withEntries(entries);
    }
}
