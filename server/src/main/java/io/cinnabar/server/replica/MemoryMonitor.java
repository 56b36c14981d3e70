package io.cinnabar.server.replica;

import io.cinnabar.protocol.ByteWriter;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link MemoryPressure} from the state's size. Every replica executes what any of them admits, so the
 * highest pressure among the reachable replicas applies to all. Confined to the core thread, except for {@link
 * #getPressure}.
 */
final class MemoryMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryMonitor.class);

    /** The fraction of the limit that must be freed before growth resumes, and that stored results may add to it. */
    private static final double MARGIN = 1.0 / 32;

    private static final long BROADCAST_NANOS = 250_000_000;
    private static final long REPORT_LIFETIME_NANOS = 8 * BROADCAST_NANOS;

    /** Commands that were admitted below the limit execute within this time, and are not charged to the margin. */
    private static final long SETTLING_NANOS = 1_000_000_000;

    private record Report(MemoryPressure pressure, long expiryNanos) {}

    private final int replicaId;
    private final PeerTransport transport;
    private final Report[] reportsByReplicaIndex;
    private MemoryPressure localPressure = MemoryPressure.NONE;
    private double fullUtilization;
    private long updateNanos;
    private long fullNanos;
    private long broadcastNanos;
    private volatile MemoryPressure pressure = MemoryPressure.NONE;

    MemoryMonitor(int replicaId, int replicaCount, PeerTransport transport) {
        this.replicaId = replicaId;
        this.transport = transport;
        reportsByReplicaIndex = new Report[replicaCount];
        Arrays.fill(reportsByReplicaIndex, new Report(MemoryPressure.NONE, 0));
    }

    MemoryPressure getPressure() {
        return pressure;
    }

    void recordPeerPressure(int peerId, MemoryPressure peerPressure) {
        reportsByReplicaIndex[peerId - 1] = new Report(peerPressure, updateNanos + REPORT_LIFETIME_NANOS);
    }

    /** @param utilization see {@link MemoryLimit#computeUtilization} */
    void update(double utilization, long nowNanos) {
        updateNanos = nowNanos;
        MemoryPressure previous = localPressure;
        localPressure = computeLocalPressure(utilization, nowNanos);
        if (localPressure != previous
                || (localPressure != MemoryPressure.NONE && nowNanos - broadcastNanos >= BROADCAST_NANOS)) {
            broadcastPressure(nowNanos);
        }
        MemoryPressure highest = localPressure;
        int highestId = replicaId;
        for (int index = 0; index < reportsByReplicaIndex.length; index++) {
            Report report = reportsByReplicaIndex[index];
            if (report.pressure().compareTo(highest) > 0 && nowNanos - report.expiryNanos() < 0) {
                highest = report.pressure();
                highestId = index + 1;
            }
        }
        if (highest != pressure) {
            pressure = highest;
            LOGGER.warn("memoryPressure={} as measured by replicaId={}", highest, highestId);
        }
    }

    private MemoryPressure computeLocalPressure(double utilization, long nowNanos) {
        boolean wasFull = localPressure != MemoryPressure.NONE;
        if (utilization < (wasFull ? 1 - MARGIN : 1)) {
            return MemoryPressure.NONE;
        }
        if (!wasFull) {
            fullNanos = nowNanos;
            fullUtilization = utilization;
        } else if (nowNanos - fullNanos < SETTLING_NANOS) {
            fullUtilization = Math.max(fullUtilization, utilization);
        }
        // The margin counts from there, so a replica that starts far above its limit still admits cancellations.
        return utilization < fullUtilization + MARGIN ? MemoryPressure.FULL : MemoryPressure.EXHAUSTED;
    }

    private void broadcastPressure(long nowNanos) {
        broadcastNanos = nowNanos;
        byte[] message = new ByteWriter()
                .writeEnum(PeerMessageType.MEMORY_PRESSURE)
                .writeEnum(localPressure)
                .finish();
        transport.broadcastControl(replicaId, reportsByReplicaIndex.length, message);
    }
}
