package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.recovery.LogView;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.replica.ManagedLog;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.state.StateApplier;
import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.storage.DiskBudget;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica's disk and memory use within their bounds. Confined to the core thread unless stated. */
public final class Maintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(Maintenance.class);

    /** A log that has not skipped by then takes entries again, since a copied or forced disk never may. */
    private static final long SKIP_TIMEOUT_NANOS = 3_000_000_000L;

    private final long minFreeBytes;
    private final Executor background;
    private final ReplicaStorage storage;
    private final StateHolder state;
    private final Consumer<String> damageListener;
    private final ManagedLog log;
    private final MarkerScheduler markers;
    private final DiskMonitor disk;
    private final PurgeScheduler purges;
    private final MemoryMonitor memory;
    private final Consumer<DiskBudget> budgetListener;
    private final SpaceCheckpoints spaceCheckpoints;

    private volatile MemoryLimit memoryLimit = MemoryLimit.NONE;
    private DiskBudget budget;
    private boolean isBudgetNew;
    private long refusedWriteCount;

    /** Whether the checkpoint store refused a write before {@link #budget} was measured, and nothing has responded. */
    private boolean isWriteRefused;

    /** Whether a transfer has recently found no space, so that the log must shrink as on a full disk. */
    private boolean isTransferRefused;

    private long transferRefusalNanos;

    public Maintenance(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            StateHolder state,
            ManagedLog log,
            Executor core,
            ReplicaObserver observer,
            Consumer<String> damageListener,
            Consumer<DiskBudget> budgetListener) {
        this.budgetListener = budgetListener;
        spaceCheckpoints = new SpaceCheckpoints(settings.maintenance(), storage, state);
        minFreeBytes = settings.maintenance().minFreeBytes();
        background = environment.executors().background();
        this.storage = storage;
        this.state = state;
        this.log = log;
        this.damageListener = damageListener;
        markers = new MarkerScheduler(
                settings.maintenance(),
                settings.log().retentionBytes(),
                log::proposeMarker,
                environment.version()::getCurrent);
        disk = new DiskMonitor(
                environment,
                settings,
                storage,
                core,
                () -> log.proposeMarker(EntryType.CHECKPOINT, new byte[0]),
                state::reportLostDetails,
                this::applyDiskBudget);
        purges = new PurgeScheduler(environment, settings.maintenance(), storage, core, observer);
        budget = new DiskBudget(disk.getFreeBytes(), 0, 0, 0, 0, 0, 0);
        memory = new MemoryMonitor(environment.membership(), environment.transport());
    }

    public void onDispatched(LogEntry entry) {
        markers.onDispatched(entry);
        purges.onDispatched(entry);
        spaceCheckpoints.onDispatched(entry);
    }

    public void tick(long nowNanos, long logTime, StateApplier applier, Recovery recovery) {
        boolean isLeader = log.isLeader();
        MemoryUsage usage = state.getEngine().getMemoryUsage();
        memory.updatePartitions(memoryLimit, usage, state.getEngine()::listImageSpace, nowNanos);
        memory.update(memoryLimit.computeUtilization(usage), nowNanos);
        memory.updateOpaqueIdBudget(memoryLimit.computeOpaqueIdUtilization(usage));
        memory.updateRetailerBudget(
                memoryLimit.createRetailerBudget(state.getEngine().getRetailerBytes()));
        long maxUndoBytes = memoryLimit.computeMaxUndoBytes(usage);
        state.limitUndoBytes(usage, maxUndoBytes);
        boolean isPurgeOverdue = purges.isOverdue(logTime);
        recovery.setMaxUndoBytes(maxUndoBytes);
        isTransferRefused &= nowNanos - transferRefusalNanos < SKIP_TIMEOUT_NANOS;
        recovery.setMaxBytesAfterGap(budget.getMaxBytesAfterGap(isTransferRefused));
        if (applier.isBasedOnCheckpoint()) {
            long retainIndex = isPurgeOverdue ? Long.MAX_VALUE : recovery.getRetainIndex();
            storage.log().discardBefore(storage.checkpoints().getPoint().index(), retainIndex);
        }
        disk.tick(nowNanos, applier.isCurrent());
        if (isBudgetNew) {
            isBudgetNew = false;
            budgetListener.accept(budget);
        }
        if (isWriteRefused && !applier.isBasedOnCheckpoint() && !recovery.isTransferProgressing()) {
            makeRoomForTransfer(log.getView(), recovery, nowNanos);
        }
        isWriteRefused = false;
        if (applier.isCurrent()) {
            purges.tick(logTime, state.getEngine());
            if (spaceCheckpoints.pollCheckpoint(nowNanos)) {
                applier.storeCheckpointNow();
            }
            if (isLeader) {
                markers.proposeDueMarkers(recovery.isPeerRecovering() && !isHeadroomInUse(), log.hasQueuedSweep());
            } else if (recovery.isPeerRecovering() && isDiskSpaceLow()) {
                markers.proposeCheckpointIfDue(false);
            }
            if (!isLeader) {
                markers.proposeOverdueMarkers();
            }
        }
    }

    private boolean isHeadroomInUse() {
        return budget.isShort() || budget.getGarbageBudget().spareBytes() < 0;
    }

    /** See {@link DiskBudget#isShort}. */
    public boolean isDiskSpaceLow() {
        return budget.isShort();
    }

    public DiskMonitor getDiskMonitor() {
        return disk;
    }

    /** Thread-safe. */
    public MemoryMonitor getMemoryMonitor() {
        return memory;
    }

    public MemoryLimit getMemoryLimit() {
        return memoryLimit;
    }

    /** Thread-safe. */
    public void setMemoryLimit(MemoryLimit limit) {
        memoryLimit = limit;
    }

    private void applyDiskBudget(long freeBytes, long logBytes) {
        budget = new DiskBudget(
                freeBytes,
                logBytes,
                state.getEngine().getMemoryUsage().getImageBytes(),
                state.getBufferedDetailsBytes(),
                minFreeBytes,
                markers.getIntervalBytes(),
                markers.getRateBytes());
        isBudgetNew = true;
        markers.setSpareLogBytes(budget.getSpareIntervalBytes());
        storage.deferredWrites().retryWrites();
        storage.log().setSizeLimit(isTransferRefused ? 0 : budget.getLogLimitBytes());
        storage.log().setMaxBytes(budget.getMaxLogBytes());
        long checkpointIndex = storage.checkpoints().getPoint().index();
        long newLogBytes =
                storage.log().estimateBytes(checkpointIndex + 1, storage.log().getLastReadableIndex());
        storage.checkpoints().setReserveAvailable(budget.canCheckpointUseReserve(newLogBytes));
        spaceCheckpoints.setSpaceNeeded(budget.needsCheckpoint(newLogBytes));
        state.setDiskBudget(budget);
        long newCount = storage.checkpoints().getRefusedWriteCount();
        isWriteRefused |= newCount > refusedWriteCount;
        refusedWriteCount = newCount;
    }

    /** Gives up a checkpoint that is part of no complete copy and the log after a gap, unless the disk is too small anyway. */
    private void makeRoomForTransfer(LogView view, Recovery recovery, long nowNanos) {
        CheckpointStore store = storage.checkpoints();
        boolean isIncomplete = view.gapIndex() > store.getPoint().index() || recovery.isRepairing();
        if (budget.isShortWithout(store.getDiskBytes())) {
            return;
        }
        if (!isIncomplete) {
            if (log.mayBeCopy() && view.isBehindLeaderTail() && view.hasLeader()) {
                // A copy may not skip, so it must durably stop counting before its checkpoint can go.
                damageListener.accept("the transfer does not fit beside the checkpoint of a copied directory");
            }
            return;
        }
        isTransferRefused = true;
        transferRefusalNanos = nowNanos;
        // A further skip can wait for the very space that the deletion frees.
        boolean hasEarlierGap = !recovery.isRepairing()
                && storage.log().getFirstIndex() > store.getPoint().index() + 1;
        if (!view.isGapDurable() && !hasEarlierGap) {
            return;
        }
        if (recovery.isRepairing()) {
            // The checkpoint may share its details with log files, and the repair replaces those too.
            storage.log().discardBefore(storage.log().getLastReadableIndex(), Long.MAX_VALUE);
        }
        Checkpoint checkpoint = store.acquire();
        background.execute(() -> {
            try (checkpoint) {
                if (store.discard(checkpoint)) {
                    LOGGER.warn(
                            "deleted the checkpoint at index={} to make room for a transfer",
                            checkpoint.getPoint().index());
                }
            }
        });
    }
}
