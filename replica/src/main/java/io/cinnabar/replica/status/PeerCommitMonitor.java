package io.cinnabar.replica.status;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.PeerMessageRouter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Exchanges commit indexes with the peers, only to report the lag: the leader's own index arrives as late as its
 * entries. Confined to the core thread.
 */
public final class PeerCommitMonitor {
    private static final long BROADCAST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Reports expire, because a forced election can discard committed entries. */
    private static final long REPORT_LIFETIME_NANOS = 3 * BROADCAST_NANOS;

    private record Report(long commitIndex, long arrivalNanos) {}

    private final CurrentMembership membership;
    private final PeerTransport transport;
    private final Map<Integer, Report> reportsByPeerId = new HashMap<>();
    private long nowNanos;
    private long broadcastNanos;

    public PeerCommitMonitor(CurrentMembership membership, PeerTransport transport) {
        this.membership = membership;
        this.transport = transport;
    }

    public void register(PeerMessageRouter router) {
        router.registerDecoder(PeerMessageType.COMMIT_INDEX, (peerId, body) -> {
            long commitIndex = body.readLong();
            return () -> reportsByPeerId.put(peerId, new Report(commitIndex, nowNanos));
        });
    }

    public void tick(long newNowNanos, long commitIndex) {
        nowNanos = newNowNanos;
        if (Math.abs(nowNanos - broadcastNanos) < BROADCAST_NANOS) {
            return;
        }
        broadcastNanos = nowNanos;
        reportsByPeerId.values().removeIf(report -> nowNanos - report.arrivalNanos() > REPORT_LIFETIME_NANOS);
        ByteWriter message = new ByteWriter().writeEnum(PeerMessageType.COMMIT_INDEX);
        transport.broadcastControl(membership, message.writeLong(commitIndex).finish());
    }

    /** Returns 0 if no peer has reported recently. */
    public long getHighestCommitIndex() {
        return reportsByPeerId.values().stream()
                .mapToLong(Report::commitIndex)
                .max()
                .orElse(0);
    }
}
