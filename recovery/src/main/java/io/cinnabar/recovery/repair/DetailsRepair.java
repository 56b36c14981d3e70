package io.cinnabar.recovery.repair;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;
import static io.cinnabar.recovery.RecoverySettings.MARKER_TIMEOUT_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.checkpoint.Compaction;
import io.cinnabar.engine.details.DamagedRun;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryEffect;
import io.cinnabar.recovery.RecoveryEffect.StoreCheckpoint;
import io.cinnabar.recovery.fetch.DetailsFetch;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.FetchScheduler;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.plan.PeerProbe;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the runs in damaged files of details, while the replica votes and serves. It keeps their intact records and
 * fetches the others by id, so it needs no leader and no lease. Each round takes the needed ids from the stored checkpoint.
 * Confined to the core thread.
 */
public final class DetailsRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(DetailsRepair.class);

    /** The most runs whose records are in memory. */
    private static final int MAX_ACTIVE_RUN_COUNT = 8;

    private final RecoveryContext context;
    private final List<RecoveryEffect> effects;
    private final FileDetailsStore details;
    private final SourceSet sources;
    private final PeerProbe probe;
    private final FetchScheduler scheduler;

    private final ArrayDeque<DamagedRun> queuedRuns = new ArrayDeque<>();
    private final List<RunRepair> activeRuns = new ArrayList<>();
    private final ArrayDeque<Fetch> queuedFetches = new ArrayDeque<>();
    private FileAppender appender;
    private int runningTaskCount;
    private boolean isManifestOutdated;
    private boolean isClosed;

    /** The next round needs a checkpoint at or after this index. */
    private long minCheckpointIndex;

    private long nextRoundNanos;
    private long nextCheckpointNanos;

    public DetailsRepair(RecoveryContext context, List<RecoveryEffect> effects) {
        this.context = context;
        this.effects = effects;
        details = context.host().getDetails();
        sources = new SourceSet(context.topology());
        probe = new PeerProbe(context, sources);
        probe.startRound();
        scheduler = new FetchScheduler(context, sources, (_, _) -> {});
        appender = createAppender();
        nextRoundNanos = context.getNanos();
        nextCheckpointNanos = nextRoundNanos;
    }

    /** Handles timeouts, and takes the steps that are due. */
    public void tick() {
        scheduler.expireRequests();
        probe.expireStatuses();
        if (probe.isRoundPending() || probe.isRequestDue()) {
            probe.sendRequests(Long.MAX_VALUE, /* isCatchingUp= */ false, null);
        }
        List.copyOf(activeRuns).forEach(RunRepair::tick);
        while (activeRuns.size() < MAX_ACTIVE_RUN_COUNT && !queuedRuns.isEmpty()) {
            startRun(queuedRuns.remove());
        }
        if (activeRuns.isEmpty() && runningTaskCount == 0) {
            advanceRound();
        }
        queuedFetches.removeIf(Fetch::isCancelled);
        scheduler.sendRequests(List.of(source -> source.canServeDetails() ? queuedFetches.poll() : null));
    }

    public void handleStatus(int peerId, StatusResponse response) {
        probe.handleResponse(peerId, response);
    }

    public FetchScheduler getScheduler() {
        return scheduler;
    }

    /** A running task may still replace its run. */
    public void close() {
        isClosed = true;
        appender.close();
    }

    private void advanceRound() {
        if (isManifestOutdated) {
            isManifestOutdated = false;
            // An open appender retains its file, which may turn out to be damaged too.
            appender.close();
            appender = createAppender();
            submitTask(() -> {
                details.storeRuns(1);
                return () -> {};
            });
        } else if (context.store().getPoint().index() < minCheckpointIndex) {
            requestCheckpointIfDue();
        } else if (context.getNanos() - nextRoundNanos >= 0) {
            submitTask(this::planRound);
        }
    }

    private FileAppender createAppender() {
        return context.store().createCollectionAppender(Compaction.OLDEST_PURGE_EPOCH);
    }

    /** Runs on a background thread. */
    private Runnable planRound() {
        try (Checkpoint checkpoint = context.store().acquire()) {
            List<DamagedRun> runs = DamagedRun.list(
                    details,
                    checkpoint.getPoint(),
                    consumer -> CheckpointLoader.listDetails(
                            checkpoint, context.stateMachines().get(), consumer));
            return () -> {
                queuedRuns.addAll(runs);
                // Even without a run, the stored manifest may list a damaged file.
                isManifestOutdated = true;
                nextRoundNanos = context.getNanos() + RESPONSE_TIMEOUT_NANOS;
            };
        }
    }

    private void startRun(DamagedRun run) {
        if (run.needsLaterState()) {
            requireCheckpointAfterNow();
        } else {
            RunRepair repair = new RunRepair(run);
            activeRuns.add(repair);
            submitTask(repair::readIntactRecords);
        }
    }

    private void requireCheckpointAfterNow() {
        minCheckpointIndex = Math.max(
                minCheckpointIndex, context.host().getHistory().getLastPoint().index());
    }

    /** The request is repeated, because the checkpoint may fail, or an older one may still be running. */
    private void requestCheckpointIfDue() {
        long stateIndex = context.host().getHistory().getLastPoint().index();
        if (stateIndex >= minCheckpointIndex
                && stateIndex <= context.host().getLogView().commitIndex()
                && context.getNanos() - nextCheckpointNanos >= 0) {
            nextCheckpointNanos = context.getNanos() + MARKER_TIMEOUT_NANOS;
            effects.add(new StoreCheckpoint());
        }
    }

    /** Runs {@code task} in the background, and what it returns on core. A failure ends the round. */
    private void submitTask(Supplier<Runnable> task) {
        runningTaskCount++;
        context.background().execute(() -> {
            Runnable completion = runGuarded(task);
            context.core().execute(() -> {
                runningTaskCount--;
                if (!isClosed) {
                    completion.run();
                }
            });
        });
    }

    private Runnable runGuarded(Supplier<Runnable> task) {
        try {
            return task.get();
        } catch (StorageException e) {
            return () -> {
                LOGGER.warn("the repair of details failed and will be repeated: {}", e.getMessage());
                queuedRuns.clear();
                activeRuns.clear();
                // A checkpoint replaces damaged images, and frees space.
                requireCheckpointAfterNow();
                nextRoundNanos = context.getNanos() + LEASE_NANOS;
            };
        }
    }

    /** The repair of one run. It is abandoned by its removal from {@link #activeRuns}. */
    private final class RunRepair {
        private final DamagedRun run;
        private final List<VerifiedRecords> parts = new ArrayList<>();

        /** The fetches and background tasks that have not ended. */
        private int pendingCount = 1;

        private long progressNanos = context.getNanos();

        RunRepair(DamagedRun run) {
            this.run = run;
        }

        /** Runs on a background thread. */
        Runnable readIntactRecords() {
            DamagedRun.Content content = run.readContent();
            return () -> {
                pendingCount--;
                parts.add(content.records());
                long[] lostIds = content.lostIds().array();
                int batchLength = Math.ceilDiv(context.settings().chunkBytes(), run.getMeanRecordBytes());
                for (int index = 0; index < lostIds.length; index += batchLength) {
                    pendingCount++;
                    queuedFetches.add(new LostRecordsFetch(
                            Arrays.copyOfRange(lostIds, index, Math.min(index + batchLength, lostIds.length))));
                }
            };
        }

        void tick() {
            if (!run.isStillDamaged() || context.getNanos() - progressNanos > sources.getMaxStallNanos()) {
                activeRuns.remove(this);
            } else if (pendingCount == 0 && run.canReplace()) {
                pendingCount++;
                submitTask(() -> {
                    run.replace(VerifiedRecords.mergeParts(parts), appender);
                    return () -> activeRuns.remove(this);
                });
            }
        }

        private final class LostRecordsFetch extends DetailsFetch {
            LostRecordsFetch(long[] ids) {
                super(context, ids);
            }

            @Override
            public boolean isCancelled() {
                return !activeRuns.contains(RunRepair.this);
            }

            @Override
            protected void onProgress(int recordBytes, long[] releasedIds, LogPoint releasePoint) {
                progressNanos = context.getNanos();
                if (releasedIds.length > 0) {
                    // The stored checkpoint refers to them, so no run of it may lack them.
                    minCheckpointIndex = Math.max(minCheckpointIndex, releasePoint.index());
                    activeRuns.remove(RunRepair.this);
                }
            }

            @Override
            protected void onComplete(List<VerifiedRecords> recordParts) {
                parts.addAll(recordParts);
                pendingCount--;
            }
        }
    }
}
