package io.cinnabar.feed;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.event.TransferDurability;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.PeerMessageRouter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a transferred state may be stored: once a majority of peers has confirmed its events, or this replica has
 * fetched them. Until then the replica keeps its checkpoint, its log and any gap, so a replay can still emit them. Every
 * event below a stored checkpoint is therefore on that disk or on a majority, unless sales needed the transfer and the
 * disk has a {@link LossMarker}. See journal/change-feed.md. Confined to core.
 *
 * <pre>
 * EVENT_SYNC_REQUEST   i64 index; repeated until it is answered
 * EVENT_SYNC_RESPONSE  i64 index: each event up to it is durable on the sender or on a majority
 * </pre>
 */
final class TransferGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransferGuard.class);
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A transfer yields to a possible replay once no page of events has arrived for this long. */
    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final FeedContext context;
    private final FeedWriter writer;
    private final PeerReads peers;
    private final GapFetcher gaps;
    private final Set<Integer> confirmedPeerIds = new HashSet<>();
    private boolean isTransferWaiting;
    private boolean isStallLogged;
    private boolean areEventsWaived;
    private long waitStartNanos;
    private long requestNanos;

    TransferGuard(FeedContext context, FeedWriter writer, PeerReads peers, GapFetcher gaps) {
        this.context = context;
        this.writer = writer;
        this.peers = peers;
        this.gaps = gaps;
    }

    void register(PeerMessageRouter router) {
        context.replica.addStatusWarning(this::findWarning);
        router.registerDecoder(PeerMessageType.EVENT_SYNC_REQUEST, (peerId, body) -> {
            long index = body.readLong();
            return () -> handleRequest(peerId, index);
        });
        router.registerDecoder(PeerMessageType.EVENT_SYNC_RESPONSE, (peerId, body) -> {
            long index = body.readLong();
            return () -> {
                if (index == context.engineStartIndex) {
                    confirmedPeerIds.add(peerId);
                }
            };
        });
    }

    /** The confirmations arrive during the transfer, so that they add nothing to its time. */
    void onEngineStarted(long index) {
        context.engineStartIndex = index;
        context.canReplay = true;
        confirmedPeerIds.clear();
        isTransferWaiting = false;
        isStallLogged = false;
        areEventsWaived = false;
        requestNanos = context.environment.getNanos() - REQUEST_INTERVAL_NANOS;
    }

    /** Returns whether a transfer lacks nothing but its events. */
    boolean isTransferWaiting() {
        return isTransferWaiting && needsEvents();
    }

    void tick(long nowNanos) {
        if (nowNanos - requestNanos >= REQUEST_INTERVAL_NANOS && needsEvents()) {
            requestNanos = nowNanos;
            for (int peerId : peers.getConnectedPeerIds()) {
                if (!confirmedPeerIds.contains(peerId)) {
                    sendIndex(peerId, PeerMessageType.EVENT_SYNC_REQUEST, context.engineStartIndex);
                }
            }
        }
    }

    TransferDurability requestDurability(boolean canReplay) {
        context.canReplay = canReplay;
        if (!needsEvents()
                || (areEventsWaived && context.lossMarker.isDurable())
                || gaps.isCompleteAfter(context.replica.getCheckpointIndex())) {
            return TransferDurability.DURABLE;
        }
        long nowNanos = context.environment.getNanos();
        waitStartNanos = isTransferWaiting ? waitStartNanos : nowNanos;
        isTransferWaiting = true;
        if (canReplay && isFetchStalled()) {
            return TransferDurability.NEEDS_REPLAY;
        }
        String warning = isStallLogged ? null : findWarning();
        if (warning != null) {
            isStallLogged = true;
            LOGGER.warn("snapshotIndex={}: {}", context.engineStartIndex, warning);
        }
        return TransferDurability.PENDING;
    }

    /** A full disk would not store the transfer either. */
    boolean isStalled() {
        return isTransferWaiting() && isFetchStalled() && !writer.isDiskFull() && !gaps.isDiskFull();
    }

    void waiveEvents() {
        if (!areEventsWaived) {
            LOGGER.warn(
                    "sales need this replica, so snapshotIndex={} is stored before its events are fetched",
                    context.engineStartIndex);
            areEventsWaived = true;
            gaps.clearSearchResults();
        }
        context.lossMarker.update(true);
    }

    private boolean isFetchStalled() {
        long nowNanos = context.environment.getNanos();
        return Math.min(nowNanos - waitStartNanos, nowNanos - gaps.getProgressNanos()) >= FETCH_TIMEOUT_NANOS;
    }

    /** A full disk has a warning of its own. */
    private @Nullable String findWarning() {
        return isStalled()
                ? "Its transfer waits for events of the change feed that no connected replica supplies. Start each"
                        + " replica that is down, on an empty disk if its own is lost."
                : null;
    }

    /** A stale disk counts as lost until it is complete, and an earlier format has no events. */
    private boolean needsEvents() {
        return context.isTransferUnstored()
                && !context.isQuorum(/* countsSelf= */ false, confirmedPeerIds::contains)
                && !context.replica.isStale()
                && context.environment.version().getCurrent() >= FormatVersion.V7;
    }

    private void handleRequest(int peerId, long index) {
        if (!context.isTransferUnstored() && context.isDiskIntact()) {
            writer.requestDurability(index);
            if (writer.isDurable(index)) {
                sendIndex(peerId, PeerMessageType.EVENT_SYNC_RESPONSE, index);
            }
        }
    }

    private void sendIndex(int peerId, PeerMessageType type, long index) {
        context.environment
                .transport()
                .sendControl(
                        peerId,
                        new ByteWriter().writeEnum(type).writeLong(index).finish());
    }
}
