package io.cinnabar.replica.state;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartitionSource;
import io.cinnabar.engine.checkpoint.Checkpointer;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.details.LogAdopter;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.StateHistory;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaExecutors;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.DiskBudget;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the current engine, and takes its checkpoints and digests. Confined to the core thread. */
public final class StateHolder implements Checkpointer.Listener, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateHolder.class);

    /** Each digest in progress occupies a background thread, and makes the images keep undo logs. */
    private static final int MAX_RUNNING_DIGESTS = 2;

    /** Details leave a log file after this fraction of its retention. That takes up to three checkpoint intervals. */
    private static final int KEPT_LOG_DIVISOR = 4;

    private final ReplicaEnvironment environment;
    private final ReplicaSettings settings;
    private final CheckpointStore store;
    private final Log log;
    private final Executor core;
    private final ReplicaObserver observer;
    private final Consumer<String> damageListener;
    private final Checkpointer checkpointer;
    private final DigestMonitor digestMonitor;
    private final boolean wasMarkedDiverged;
    private final ReadFailureMonitor readFailures;
    private final List<Snapshot> digestSnapshots = new ArrayList<>();
    private volatile Engine engine;
    private EventStore events = EventStore.NONE;
    private @Nullable FileDetailsStore details;
    private @Nullable LogAdopter adopter;
    private @Nullable DamagedFileException detailsDamage;
    private boolean isRepairingDetails;
    private int detailsRepairCount;
    private StateHistory history = new StateHistory(LogPoint.ORIGIN);

    /** What {@link #getTransferBudget} would be without any data file. */
    private GarbageBudget storeBudget = GarbageBudget.UNLIMITED;

    private int engineGeneration;

    /** Peers have a digest to compare with only at a marker. */
    private boolean isCheckpointAtMarker;

    /** Whether a running checkpoint could not retain the undo log of one more snapshot. */
    private boolean isUndoMemoryShort;

    /** Calls {@code damageListener} on core if the state differs from the majority's, or has other damage than {@link #getDetailsDamage}. */
    public StateHolder(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            CheckpointStore store,
            Log log,
            Executor core,
            ReplicaObserver observer,
            Consumer<String> damageListener) {
        this.environment = environment;
        this.settings = settings;
        this.store = store;
        this.log = log;
        this.core = core;
        this.observer = observer;
        this.damageListener = damageListener;
        digestMonitor = new DigestMonitor(environment, this::reportDivergence);
        wasMarkedDiverged = store.getPoint().index() > 0 && CheckpointStore.isDiverged(environment.fileSystem());
        checkpointer = new Checkpointer(
                store,
                settings.checkpoint()
                        .staggerForReplica(1 + environment.membership().getOwnRank()),
                environment.stateMachines(),
                core,
                environment.executors().background(),
                this);
        readFailures = new ReadFailureMonitor(environment, store, core);
        detailsDamage = store.getDamage() == null ? store.findDetailsDamage() : null;
        engine = createEngine();
    }

    /** Starts to read the checkpoint. Half of the load tasks leave threads for what the replica needs to vote. */
    public void preloadCheckpoint() {
        try (Checkpoint checkpoint = store.acquireReusable()) {
            engine.preload(checkpoint, Math.ceilDiv(settings.checkpoint().loadTaskCount(), 2));
        }
    }

    /** Call it at the start, to resume the repair of a state that an earlier process found to have diverged. */
    public void repairIfMarkedDiverged() {
        if (wasMarkedDiverged) {
            damageListener.accept("an earlier process found that the checkpoint has diverged");
        }
    }

    /** Sets where the engines that start later pass their events. */
    public void setEventStore(EventStore store) {
        events = store;
    }

    public EventStore getEventStore() {
        return events;
    }

    public long getCheckpointIndex() {
        return store.getPoint().index();
    }

    public int getCheckpointFormatVersion() {
        try (Checkpoint stored = store.acquire()) {
            return stored.getFormatVersion();
        }
    }

    public Engine getEngine() {
        return engine;
    }

    /** Returns the details of the started engine. */
    public FileDetailsStore getDetails() {
        return Objects.requireNonNull(details);
    }

    /** Returns the damage of a file of details that the state uses and the peers must replace, or null. */
    public @Nullable DamagedFileException getDetailsDamage() {
        return detailsDamage;
    }

    /** Returns whether details are damaged, or stay unreadable. */
    public boolean needsDetailsRepair() {
        return detailsDamage != null || readFailures.hasPersistentFailure();
    }

    /** Returns how often {@link #needsDetailsRepair} has become true. */
    public int getDetailsRepairCount() {
        return detailsRepairCount;
    }

    /** See {@link io.cinnabar.engine.details.OmittedDetails#getRetryIndex}. */
    public long getReadRetryIndex() {
        return details == null ? 0 : details.getOmittedDetails().getRetryIndex();
    }

    /** Reads one file of details in the background, so that any damage in it is repaired. */
    public void verifyDetailsFile(long fileId) {
        FileDetailsStore currentDetails = details;
        if (currentDetails != null) {
            environment.executors().background().execute(() -> currentDetails.verifyFile(fileId));
        }
    }

    public StateHistory getHistory() {
        return history;
    }

    /** Returns the space for data files while no log can be discarded, as during a transfer. */
    public GarbageBudget getTransferBudget() {
        return storeBudget.subtractBytes(store.getDiskBytes());
    }

    /** See {@link FileDetailsStore#getBufferedBytes}. */
    public long getBufferedDetailsBytes() {
        return details == null ? 0 : details.getBufferedBytes();
    }

    /** Reports details that the scrubber has found to be damaged or missing. */
    public void reportLostDetails(DamagedFileException damage) {
        if (canReplaceFile(damage)) {
            FileDetailsStore currentDetails = getDetails();
            environment.executors().background().execute(() -> currentDetails.reportDamage(damage));
        } else {
            damageListener.accept(damage.toString());
        }
    }

    public DigestMonitor getDigestMonitor() {
        return digestMonitor;
    }

    /** Is {@link DigestMonitor#pollDigestRequest} once the digests of a replay have ended, so that the new one is not skipped. */
    public boolean pollDigestRequest() {
        return digestSnapshots.isEmpty() && digestMonitor.pollDigestRequest();
    }

    public boolean isCollecting() {
        return checkpointer.isCollecting();
    }

    public boolean isCheckpointing() {
        return checkpointer.isRunning();
    }

    /** Stops storing and reporting on a state that will be replaced. */
    void abandonWork() {
        checkpointer.cancel();
        digestMonitor.clearLocalDigests();
        cancelDigests();
        engineGeneration++;
    }

    /** Replaces the state by one at {@code point} that has the details of {@code base}, and no partitions yet. */
    PartitionInstaller restartEngine(LogPoint point, Checkpoint base, PartitionSource source) {
        abandonWork();
        if (engine.isStarted()) {
            close();
            engine = createEngine();
        }
        int generation = engineGeneration;
        FileDetailsStore newDetails = new FileDetailsStore(
                store, base, environment.executors().background(), damage -> reportDamage(generation, damage));
        details = newDetails;
        adopter = new LogAdopter(store, log);
        newDetails.setAdopter(adopter);
        history = new StateHistory(point);
        setDetailsDamage(base.getDetailsRuns().stream()
                .map(run -> run.getFile().getDamage())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
        engine.setEventStore(events);
        return engine.start(point, environment.version().getCurrent(), newDetails, source);
    }

    /** Compares the checkpoint from which the engine has just started. A repair cannot begin within a step of recovery. */
    void compareLoadedCheckpoint(Checkpoint checkpoint) {
        LogPoint point = checkpoint.getPoint();
        StateDigest digest = new StateDigest(point.index(), point.position(), checkpoint.getDigest());
        int generation = engineGeneration;
        digestMonitor.onCheckpointLoaded(point.index());
        core.execute(() -> {
            if (generation == engineGeneration && point.index() > 0) {
                digestMonitor.addLocalDigest(digest);
            }
        });
    }

    /** Stores the state at the entry that was just dispatched, unless the previous checkpoint is still running. */
    void startCheckpoint() {
        if (checkpointer.isRunning()) {
            checkpointer.stopYielding();
        } else {
            isCheckpointAtMarker = true;
            Snapshot snapshot = engine.openSnapshot();
            if (digestMonitor.mayTie()) {
                announceDigest(snapshot);
            }
            checkpointer.start(snapshot, getDetails());
        }
    }

    /** Lets a {@link DisputeResolver} act before the snapshot replaces the stored checkpoint. */
    private void announceDigest(Snapshot snapshot) {
        int generation = engineGeneration;
        LogPoint point = snapshot.getPoint();
        snapshot.whenReady(() -> environment.executors().background().execute(() -> {
            try {
                StateDigest digest = new StateDigest(point.index(), point.position(), snapshot.getDigest());
                core.execute(() -> {
                    if (generation == engineGeneration) {
                        digestMonitor.setAnnouncedDigest(digest);
                    }
                });
            } catch (VersionClosedException e) {
                LOGGER.debug("a checkpoint was cancelled before its digest was known", e);
            }
        }));
    }

    void setCheckpointsSuspended(boolean isPaused) {
        checkpointer.setSuspended(isPaused);
    }

    boolean isWritingCheckpoint() {
        return checkpointer.isStepRunning();
    }

    boolean isComputingDigest() {
        return !digestSnapshots.isEmpty();
    }

    /** Stores the state at the last dispatched entry without pacing, or ends the pacing of the running checkpoint. */
    void storeCheckpointNow() {
        if (!checkpointer.isRunning()) {
            isCheckpointAtMarker = false;
            checkpointer.start(engine.openSnapshot(), getDetails());
        }
        checkpointer.expedite();
    }

    /** Computes the digest at the entry that was just dispatched, from every byte of the images, unless it is skipped. */
    void startDigest() {
        if (isUndoMemoryShort && checkpointer.isRunning()) {
            LOGGER.info(
                    "skipped the digest at index={}: the running checkpoint needs the memory for undo logs",
                    engine.getDispatchedPoint().index());
        } else if (digestSnapshots.size() < MAX_RUNNING_DIGESTS) {
            startRequiredDigest();
        }
    }

    /** Is {@link #startDigest} without its reasons to skip. */
    void startRequiredDigest() {
        Snapshot snapshot = engine.openSnapshot();
        digestSnapshots.add(snapshot);
        snapshot.whenReady(() -> environment.executors().background().execute(() -> computeDigest(snapshot)));
    }

    /**
     * Bounds the undo logs of checkpoints and digests. One snapshot saves each line at most once, so it may exceed
     * {@code maxUndoBytes} by the images, and a checkpoint ends however slow the disk is. But it also retains the undo
     * logs of all later snapshots, so digests are skipped and abandoned first.
     */
    public void limitUndoBytes(MemoryUsage usage, long maxUndoBytes) {
        // The other half is for the line numbers and the unused ends of blocks in the last undo log.
        isUndoMemoryShort = usage.undoBytes() > maxUndoBytes / 2;
        long excessBytes = usage.undoBytes() - maxUndoBytes;
        if (excessBytes > 0) {
            engine.closeScanSnapshots();
        }
        if (excessBytes > usage.getImageBytes() && (checkpointer.isRunning() || !digestSnapshots.isEmpty())) {
            LOGGER.warn(
                    "abandoned the running {}: undoBytes={} exceeds maxUndoBytes={} plus imageBytes={}",
                    digestSnapshots.isEmpty() ? "checkpoint" : "digests",
                    usage.undoBytes(),
                    maxUndoBytes,
                    usage.getImageBytes());
            if (digestSnapshots.isEmpty()) {
                checkpointer.cancelCheckpoint();
            } else {
                cancelDigests();
            }
        } else if (excessBytes > 0) {
            checkpointer.stopPacing();
        }
    }

    public void setDiskBudget(DiskBudget budget) {
        storeBudget = budget.getTransferBudget().subtractBytes(-store.getDiskBytes());
        long retentionBytes = settings.log().retentionBytes();
        boolean mayAdopt =
                environment.version().getCurrent() >= FormatVersion.V7 && budget.getLogLimitBytes() >= retentionBytes;
        if (adopter != null) {
            adopter.setEnabled(mayAdopt);
        }
        checkpointer.setDiskSpace(
                budget.getGarbageBudget().withKeptLogBytes(mayAdopt ? retentionBytes / KEPT_LOG_DIVISOR : 0),
                budget.isShort());
    }

    /**
     * Advances checkpoints and the comparison of digests.
     *
     * @param isServingTransfer whether a peer is fetching the state, which takes priority over a checkpoint
     */
    public void tick(long nowNanos, boolean isServingTransfer) {
        checkpointer.setYielding(isServingTransfer);
        checkpointer.tick(nowNanos);
        digestMonitor.tick(nowNanos);
        readFailures.tick(nowNanos);
        detailsRepairCount += needsDetailsRepair() && !isRepairingDetails ? 1 : 0;
        if (detailsDamage != null && store.findDetailsDamage() == null) {
            LOGGER.info("the damaged details have been replaced");
            setDetailsDamage(null);
        }
        isRepairingDetails = needsDetailsRepair();
    }

    @Override
    public void onCompleted(LogPoint point, long digest) {
        LOGGER.info("stored a checkpoint: index={} position={}", point.index(), point.position());
        if (isCheckpointAtMarker) {
            recordDigest(point, digest);
        }
    }

    @Override
    public void onFailed(LogPoint point, RuntimeException cause) {
        LOGGER.error("the checkpoint at index={} failed: {}", point.index(), cause.getMessage());
        if (cause instanceof DamagedStateException) {
            damageListener.accept(cause.toString());
        }
    }

    @Override
    public void close() {
        engine.close();
        if (details != null) {
            details.close();
        }
    }

    /** Runs on a background thread. */
    private void computeDigest(Snapshot snapshot) {
        try (snapshot) {
            long digest = snapshot.computeDigest();
            boolean isDamaged = digest != snapshot.getDigest();
            core.execute(() -> {
                if (digestSnapshots.remove(snapshot)) {
                    LogPoint point = snapshot.getPoint();
                    if (isDamaged) {
                        digestMonitor.reportDamagedMemory(new StateDigest(point.index(), point.position(), digest));
                    }
                    recordDigest(point, digest);
                }
            });
        } catch (VersionClosedException e) {
            LOGGER.debug("a digest was cancelled, or its engine was replaced", e);
        }
    }

    private void cancelDigests() {
        digestSnapshots.forEach(Snapshot::close);
        digestSnapshots.clear();
    }

    private void recordDigest(LogPoint point, long digest) {
        StateDigest stateDigest = new StateDigest(point.index(), point.position(), digest);
        observer.onDigestComputed(stateDigest);
        digestMonitor.addLocalDigest(stateDigest);
    }

    private Engine createEngine() {
        ReplicaExecutors executors = environment.executors();
        return new Engine(
                environment.stateMachines(),
                settings.engine(),
                new EngineExecutors(core, executors.workers(), executors.background()),
                environment.fileSystem());
    }

    /** A forced vote clears the need for a repair, and no checksum would reveal this damage again. */
    private void reportDivergence(String cause) {
        events.discardEvents();
        damageListener.accept(cause);
        environment.executors().background().execute(() -> {
            try {
                store.markDiverged();
            } catch (StorageException e) {
                LOGGER.error("cannot mark the checkpoint as diverged: {}", e.getMessage());
            }
        });
    }

    /** Thread-safe. */
    private void reportDamage(int generation, DamagedFileException damage) {
        core.execute(() -> {
            if (generation != engineGeneration) {
                return;
            }
            if (canReplaceFile(damage)) {
                LOGGER.error("details are damaged, and will be fetched from the peers: {}", damage.getMessage());
                setDetailsDamage(damage);
            } else {
                damageListener.accept(damage.toString());
            }
        });
    }

    private void setDetailsDamage(@Nullable DamagedFileException damage) {
        detailsDamage = damage;
        observer.onDetailsDamageChanged(damage != null);
    }

    /** No command reads details, so their damage affects neither the log nor the images. */
    private static boolean canReplaceFile(DamagedFileException damage) {
        return CheckpointStore.isDetailsFile(damage.getPath());
    }
}
