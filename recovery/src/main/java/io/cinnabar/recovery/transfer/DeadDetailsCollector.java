package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.DetailsCollection.MarkedState;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.details.GarbageRecount;
import io.cinnabar.engine.image.VersionClosedException;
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
    /** The scans take at most this fraction of one thread's time. */
    private static final int SCAN_TIME_DIVISOR = 4;

    private final RecoveryContext context;
    private final SnapshotFetch.Session session;
    private final FileDetailsStore details;
    private final TransferWriter writer;
    private @Nullable DetailsCollection collection;
    private boolean isTaskRunning;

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
    }

    boolean isTaskRunning() {
        return isTaskRunning;
    }

    /** Returns whether further details must wait for the space that this collector is freeing. */
    boolean isFetchingBlocked() {
        return (collection != null || (isTaskRunning && needsRecount))
                && context.host().getGarbageBudget().spareBytes() < 0;
    }

    /** Starts the task that is due, if any. {@code missingBytes} is the size of the details that have yet to arrive. */
    void poll(long missingBytes) {
        if (isTaskRunning) {
            return;
        }
        if (collection != null) {
            startStepIfUnpinned(collection);
            return;
        }
        GarbageBudget budget = context.host().getGarbageBudget().subtractBytes(missingBytes);
        if (budget.spareBytes() < 0 && context.getNanos() - nextScanNanos >= 0 && isOldCheckpointExpendable()) {
            nextScanNanos = context.getNanos() + context.settings().progressIntervalNanos();
            MarkedState state = new MarkedState(
                    context.host().getHistory().getLastPoint(),
                    context.host().getMemoryUsage().getImageBytes(),
                    context.store().getPurgeEpoch());
            if (needsRecount || planCollection(state, DetailsRun::getGarbageBytes, budget) != null) {
                startScan(state, budget);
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

    private void startScan(MarkedState state, GarbageBudget budget) {
        isTaskRunning = true;
        long startNanos = context.getNanos();
        Snapshot snapshot = context.host().openSnapshot();
        snapshot.whenReady(() -> runTask(() -> {
            DetailsCollection marked = markLiveDetails(snapshot, state, budget);
            if (marked != null) {
                details.getOmittedDetails().advancePoint(state.point());
                writer.discardOldCheckpoint();
            }
            return () -> {
                collection = marked;
                needsRecount = false;
                nextScanNanos += SCAN_TIME_DIVISOR * (context.getNanos() - startNanos);
            };
        }));
    }

    /** Runs on a background thread. */
    private @Nullable DetailsCollection markLiveDetails(Snapshot snapshot, MarkedState state, GarbageBudget budget) {
        try (snapshot) {
            StateMachine stateMachine = context.stateMachines().get();
            GarbageRecount recount = new GarbageRecount(details, state.point().position());
            recount.addPartition(consumer -> snapshot.listDetails(stateMachine, consumer));
            recount.finish();
            DetailsCollection planned = planCollection(state, recount::getGarbageBytes, budget);
            if (planned != null) {
                snapshot.listDetails(stateMachine, planned);
            }
            return planned;
        } catch (VersionClosedException e) {
            return null;
        }
    }

    private @Nullable DetailsCollection planCollection(
            MarkedState state, ToIntFunction<DetailsRun> garbageFunction, GarbageBudget budget) {
        return DetailsCollection.plan(
                context.store(), details, state, garbageFunction, budget, DetailsCollection.Order.BY_FILE);
    }

    private void startStepIfUnpinned(DetailsCollection running) {
        if (running.canMove()) {
            isTaskRunning = true;
            runTask(() -> {
                running.runStep(() -> writer.saveProgress(/* isStateVerified= */ true));
                return () -> {
                    session.recordChangedBytes(0);
                    if (running.isFinished()) {
                        close();
                    }
                };
            });
        }
    }

    private void runTask(SnapshotFetch.Task task) {
        SnapshotFetch.submitTask(context, session, () -> {
            Runnable completion = task.run();
            return () -> {
                isTaskRunning = false;
                completion.run();
            };
        });
    }
}
