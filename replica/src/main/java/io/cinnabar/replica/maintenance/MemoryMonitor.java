package io.cinnabar.replica.maintenance;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.engine.deduplication.RetailerBudget;
import io.cinnabar.engine.partition.ImageSpace;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.replica.PeerMessageRouter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link MemoryPressure} from the state's size. Every replica executes what any of them admits, so the
 * highest pressure among the reachable replicas applies to all. Confined to the core thread, except for the two
 * {@code getPressure} methods.
 */
public final class MemoryMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryMonitor.class);

    private static final long BROADCAST_NANOS = 250_000_000;
    private static final long REPORT_LIFETIME_NANOS = 8 * BROADCAST_NANOS;

    /** Up to this fraction of its share, a retailer can still cancel and release. */
    private static final double EXHAUSTED_RETAILER_UTILIZATION = 1.25;

    private record Report(MemoryPressure pressure, PartitionPressures partitions, long expiryNanos) {}

    private final CurrentMembership membership;
    private final PeerTransport transport;
    private final Map<Integer, Report> reportsByPeerId = new TreeMap<>();
    private final PressureHysteresis usedPressure = new PressureHysteresis();
    private final PressureHysteresis footprintPressure = new PressureHysteresis();
    private PartitionPressures localPartitions = PartitionPressures.NONE;
    private boolean isBroadcastDue;
    private long updateNanos;
    private long broadcastNanos;
    private volatile MemoryPressure pressure = MemoryPressure.NONE;
    private volatile boolean isOpaqueIdBudgetFull;
    private volatile RetailerBudget retailerBudget = RetailerBudget.UNLIMITED;
    private volatile PartitionPressures partitions = PartitionPressures.NONE;

    MemoryMonitor(CurrentMembership membership, PeerTransport transport) {
        this.membership = membership;
        this.transport = transport;
    }

    public void register(PeerMessageRouter router) {
        router.registerDecoder(PeerMessageType.MEMORY_PRESSURE, (peerId, body) -> {
            MemoryPressure peerPressure = body.readEnum(MemoryPressure.values());
            PartitionPressures peerPartitions = PartitionPressures.read(body);
            return () -> recordPeerPressure(peerId, peerPressure, peerPartitions);
        });
    }

    /** Returns the pressure on all partitions. */
    public MemoryPressure getPressure() {
        return pressure;
    }

    /** Returns the pressure on the valid command at {@code offset}. */
    public MemoryPressure getPressure(byte[] array, int offset) {
        MemoryPressure highest = pressure.max(partitions.getPressure(array, offset));
        return highest == MemoryPressure.NONE && isOpaqueIdBudgetFull ? MemoryPressure.OPAQUE_IDS_FULL : highest;
    }

    /** @param utilization see {@link MemoryLimit#computeOpaqueIdUtilization} */
    void updateOpaqueIdBudget(double utilization) {
        boolean isFull = utilization >= (isOpaqueIdBudgetFull ? 1 - PressureHysteresis.MARGIN : 1);
        if (isFull != isOpaqueIdBudgetFull) {
            isOpaqueIdBudgetFull = isFull;
            LOGGER.warn("isOpaqueIdBudgetFull={} at utilization={}; timed ids are not affected", isFull, utilization);
        }
    }

    /** Returns the pressure on the commands of one retailer. Each replica decides alone. Thread-safe. */
    public MemoryPressure getRetailerPressure(String callerName) {
        long nameHash = CallerNames.hashTokenName(callerName.getBytes(StandardCharsets.US_ASCII));
        double resultUtilization = retailerBudget.computeUtilization(nameHash);
        double idUtilization = retailerBudget.computeUtilization(RetailerBudget.getIdRecordAccount(nameHash));
        if (Math.max(resultUtilization, idUtilization / 2) >= EXHAUSTED_RETAILER_UTILIZATION) {
            return MemoryPressure.EXHAUSTED;
        }
        if (resultUtilization >= 1) {
            return MemoryPressure.FULL;
        }
        return idUtilization >= 1 ? MemoryPressure.OPAQUE_IDS_FULL : MemoryPressure.NONE;
    }

    void updateRetailerBudget(RetailerBudget budget) {
        retailerBudget = budget;
    }

    /** Returns whether this replica's own state is at its limit. */
    public boolean isLocallyFull() {
        return usedPressure.getPressure() != MemoryPressure.NONE;
    }

    /** Returns the number of partitions that refuse to grow for lack of free blocks. */
    public int countFullPartitions() {
        return partitions.countFullPartitions();
    }

    public void recordPeerPressure(int peerId, MemoryPressure peerPressure, PartitionPressures peerPartitions) {
        reportsByPeerId.put(peerId, new Report(peerPressure, peerPartitions, updateNanos + REPORT_LIFETIME_NANOS));
    }

    /** Finds the partitions that must not grow because free blocks take the memory. {@link #update} follows. */
    void updatePartitions(MemoryLimit limit, MemoryUsage usage, Supplier<List<ImageSpace>> imageLister, long nowNanos) {
        List<ImageSpace> images = limit.hasManyFreeBlocks(usage) ? imageLister.get() : List.of();
        double footprint = images.isEmpty() ? 0 : limit.computeFootprint(usage, images);
        if (footprintPressure.update(footprint, nowNanos)) {
            LOGGER.warn(
                    "memoryPressure={} on large partitions without free blocks, at footprint={}",
                    footprintPressure.getPressure(),
                    footprint);
        }
        PartitionPressures previous = localPartitions;
        localPartitions =
                PartitionPressures.compute(footprintPressure.getPressure(), images, limit.getGuaranteedImageBytes());
        isBroadcastDue |= !localPartitions.equals(previous);
    }

    /** @param utilization see {@link MemoryLimit#computeUtilization} */
    void update(double utilization, long nowNanos) {
        updateNanos = nowNanos;
        isBroadcastDue |= usedPressure.update(utilization, nowNanos);
        MemoryPressure highest = usedPressure.getPressure();
        PartitionPressures highestPartitions = localPartitions;
        boolean hasPressure = highest != MemoryPressure.NONE || !localPartitions.equals(PartitionPressures.NONE);
        if (isBroadcastDue || (hasPressure && nowNanos - broadcastNanos >= BROADCAST_NANOS)) {
            broadcastPressure(nowNanos);
        }
        int highestId = membership.getReplicaId();
        for (Map.Entry<Integer, Report> entry : reportsByPeerId.entrySet()) {
            Report report = entry.getValue();
            // A new replica with too little memory must not stop sales. It is not promoted either.
            if (nowNanos - report.expiryNanos() >= 0
                    || !membership.get().getVoters().contains(entry.getKey())) {
                continue;
            }
            highestPartitions = highestPartitions.merge(report.partitions());
            if (report.pressure().compareTo(highest) > 0) {
                highest = report.pressure();
                highestId = entry.getKey();
            }
        }
        partitions = highestPartitions;
        if (highest != pressure) {
            pressure = highest;
            LOGGER.warn("memoryPressure={} as measured by replicaId={}", highest, highestId);
        }
    }

    private void broadcastPressure(long nowNanos) {
        broadcastNanos = nowNanos;
        isBroadcastDue = false;
        ByteWriter message =
                new ByteWriter().writeEnum(PeerMessageType.MEMORY_PRESSURE).writeEnum(usedPressure.getPressure());
        localPartitions.write(message);
        transport.broadcastControl(membership, message.finish());
    }
}
