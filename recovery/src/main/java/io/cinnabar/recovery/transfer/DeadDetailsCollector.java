package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.DetailsCollection.MarkedState;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.details.GarbageRecount;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.LogView;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.storage.checkpoint.DetailsRun;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects the details that the verified state of a transfer does not refer to, if the missing ones would not fit beside
 * them. The old checkpoint refers to them, so it is deleted first. Confined to the core thread.
 */
final class DeadDetailsCollector {
    /** The scans take at most this fraction of the time. */
    private static final int SCAN_TIME_DIVISOR = 2;

    /** The steps that run at once while the received details are in the headroom. They mostly wait for the disk. */
    private static final int MAX_STEP_COUNT = 5;

    private final RecoveryContext context;
    private final SnapshotFetch.Session session;
    private final FileDetailsStore details;
    private final TransferWriter writer;
    private @Nullable DetailsCollection collection;
    private boolean isScanning;
    private int runningStepCount;

    /** Whether the estimates of the runs lack what was released before the snapshot. */
    private boolean needsRecount;

    private long nextScanNanos;

    DeadDetailsCollector(
            RecoveryContext context, SnapshotFetch.Session session, FileDetailsStore details, TransferWriter writer) {
        this.context = context;
        this.session = session;
        this.details = details;
        this.writer = writer;
        needsRecount = details.getLiveBytes() > 0;
        nextScanNanos = context.getNanos();
        if (context.host().getFormatVersion() >= FormatVersion.V7) {
            details.adoptWhileReceiving();
        }
    }

    boolean isTaskRunning() {
        return isScanning || runningStepCount > 0;
    }

    /**
     * Returns whether details beyond {@code requestedBytes} must wait for the space that this collector is freeing. They
     * may use the whole headroom, because only the commit of the transfer frees the log.
     */
    boolean isFetchingBlocked(long requestedBytes) {
        GarbageBudget budget = context.host().getGarbageBudget().subtractBytes(requestedBytes);
        return (collection != null || isScanning) && budget.spareBytes() < -budget.headroomBytes();
    }

    /** Starts the tasks that are due, if any. {@code missingBytes} is the size of the details that have yet to arrive. */
    void poll(long missingBytes) {
        GarbageBudget budget = context.host().getGarbageBudget();
        if (isScanning || budget.spareBytes() >= missingBytes) {
            return;
        }
        if (collection != null) {
            startDueSteps(collection, budget.spareBytes() < 0 ? MAX_STEP_COUNT : 1);
        } else if (context.getNanos() - nextScanNanos >= 0 && isOldCheckpointExpendable()) {
            nextScanNanos = context.getNanos() + context.settings().progressIntervalNanos();
            MarkedState state = new MarkedState(
                    context.host().getHistory().getLastPoint(),
                    context.host().getMemoryUsage().getImageBytes(),
                    context.store().getPurgeEpoch());
            // The log and the new details grow meanwhile. Steps that prove unnecessary do not run.
            // Adopted log files are collected too, or their links would keep the log that a skip drops.
            GarbageBudget finalBudget = budget.subtractBytes(missingBytes).withExpectedBytes(missingBytes);
            if (needsRecount || planCollection(state, DetailsRun::getGarbageBytes, finalBudget) != null) {
                new Scan(state, finalBudget).start();
            }
        }
    }

    void close() {
        if (collection != null) {
            collection.close();
            collection = null;
        }
    }

    /** After a durable skip beyond it, the checkpoint is part of no complete copy, and no quorum relies on it. */
    private boolean isOldCheckpointExpendable() {
        LogView log = context.host().getLogView();
        long checkpointIndex = context.store().getPoint().index();
        return checkpointIndex == 0 || (log.isGapDurable() && log.gapIndex() > checkpointIndex);
    }

    private @Nullable DetailsCollection planCollection(
            MarkedState state, ToIntFunction<DetailsRun> garbageFunction, GarbageBudget budget) {
        return DetailsCollection.plan(
                context.store(), details, state, garbageFunction, budget, DetailsCollection.Order.BY_FILE);
    }

    private void startDueSteps(DetailsCollection running, int maxStepCount) {
        while (runningStepCount < maxStepCount && running.canStartStep(runningStepCount) && running.canMove()) {
            runningStepCount++;
            SnapshotFetch.submitTask(context, session, () -> {
                running.runStep(() -> writer.saveProgress(/* isStateVerified= */ true));
                return () -> {
                    session.recordChangedBytes(0);
                    if (--runningStepCount == 0 && running.isFinished()) {
                        close();
                    }
                };
            });
        }
    }

    /** Recounts the garbage in the present state, plans a collection, and marks its live details. */
    private final class Scan {
        private final long startNanos = context.getNanos();
        private final Snapshot snapshot = context.host().openSnapshot();
        private final MarkedState state;
        private final GarbageBudget budget;

        Scan(MarkedState state, GarbageBudget budget) {
            this.state = state;
            this.budget = budget;
        }

        void start() {
            isScanning = true;
            snapshot.whenReady(() -> SnapshotFetch.submitTask(context, session, () -> {
                GarbageRecount recount =
                        new GarbageRecount(details, state.point().position());
                return () -> scanSnapshot(recount::addPartition, () -> planFromRecount(recount));
            }));
        }

        private Runnable planFromRecount(GarbageRecount recount) {
            recount.finish();
            DetailsCollection planned = planCollection(state, recount::getGarbageBytes, budget);
            if (planned == null) {
                return () -> finish(null);
            }
            planned.enableLongWrites();
            return () -> scanSnapshot(lister -> lister.accept(planned), () -> {
                snapshot.close();
                details.getOmittedDetails().advancePoint(state.point());
                writer.discardOldCheckpoint();
                return () -> finish(planned);
            });
        }

        private void scanSnapshot(ParallelScan.Sink sink, SnapshotFetch.Task nextTask) {
            ParallelScan.startScan(context, session, snapshot, sink, () -> {
                if (session.isEnded()) {
                    finish(null);
                } else {
                    SnapshotFetch.submitTask(context, session, nextTask);
                }
            });
        }

        private void finish(@Nullable DetailsCollection marked) {
            snapshot.close();
            collection = marked;
            isScanning = false;
            needsRecount = false;
            nextScanNanos += SCAN_TIME_DIVISOR * (context.getNanos() - startNanos);
        }
    }
}
