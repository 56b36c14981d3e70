package io.cinnabar.server.replica;

import io.cinnabar.recovery.Recovery;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Keeps a replica's disk and memory use within their bounds. Confined to the core thread unless stated. */
final class Maintenance {
    private final MaintenanceSettings settings;
    private final ReplicaStorage storage;
    private final StateHolder state;
    private final MarkerScheduler markers;
    private final DiskMonitor disk;
    private final PurgeScheduler purges;
    private final MemoryMonitor memory;

    private volatile MemoryLimit memoryLimit = MemoryLimit.NONE;

    Maintenance(
            ReplicaEnvironment environment,
            ReplicaSettings replicaSettings,
            ReplicaStorage storage,
            StateHolder state,
            ProposalRouter proposals,
            Executor core,
            ReplicaObserver observer,
            Consumer<String> damageListener) {
        this.settings = replicaSettings.maintenance();
        this.storage = storage;
        this.state = state;
        markers = new MarkerScheduler(settings, replicaSettings.log().retentionBytes(), proposals::propose);
        disk = new DiskMonitor(
                environment,
                replicaSettings,
                storage,
                core,
                () -> proposals.propose(EntryType.CHECKPOINT, new byte[0]),
                damageListener);
        purges = new PurgeScheduler(environment, settings.purgeMillis(), storage, core, observer);
        memory = new MemoryMonitor(environment.getReplicaId(), environment.getReplicaCount(), environment.transport());
    }

    void onDispatched(LogEntry entry) {
        markers.onDispatched(entry);
    }

    void tick(long nowNanos, long logTime, StateApplier applier, Recovery recovery, boolean isLeader) {
        memory.update(memoryLimit.computeUtilization(state.getEngine().getMemoryUsage()), nowNanos);
        if (applier.isBasedOnCheckpoint()) {
            storage.log().discardBefore(storage.checkpoints().getPoint().index(), recovery.getRetainIndex());
        }
        if (isLeader && applier.isMigrating()) {
            markers.proposeCurrentFormat(nowNanos);
        }
        if (applier.isCurrent()) {
            disk.tick(nowNanos);
            purges.tick(logTime);
            if (isLeader) {
                markers.proposeDueMarkers(recovery.isPeerRecovering());
            }
        }
    }

    boolean isDiskFull() {
        return disk.getFreeBytes()
                < settings.minFreeBytes() + state.getEngine().getMemoryUsage().mutableBytes();
    }

    DiskMonitor getDiskMonitor() {
        return disk;
    }

    /** Thread-safe. */
    MemoryMonitor getMemoryMonitor() {
        return memory;
    }

    MemoryLimit getMemoryLimit() {
        return memoryLimit;
    }

    /** Thread-safe. */
    void setMemoryLimit(MemoryLimit limit) {
        memoryLimit = limit;
    }
}
