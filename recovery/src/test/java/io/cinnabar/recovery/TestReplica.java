package io.cinnabar.recovery;

import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.PartitionSource;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.engine.checkpoint.Checkpointer;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.RecoveryEffect.AppendCommitted;
import io.cinnabar.recovery.RecoveryEffect.DiscardState;
import io.cinnabar.recovery.RecoveryEffect.Execute;
import io.cinnabar.recovery.RecoveryEffect.InstallSnapshot;
import io.cinnabar.recovery.RecoveryEffect.LoadCheckpoint;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.RecoveryEffect.ObserveTerm;
import io.cinnabar.recovery.RecoveryEffect.ProposeSnapshot;
import io.cinnabar.recovery.RecoveryEffect.SetCatchingUp;
import io.cinnabar.recovery.RecoveryEffect.Skip;
import io.cinnabar.recovery.RecoveryEffect.StoreCheckpoint;
import io.cinnabar.recovery.StateView.Origin;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One replica of a {@link TestCluster}: the host of the recovery under test. */
final class TestReplica implements RecoveryHost, Checkpointer.Listener {
    private static final int TASKS_PER_MILLISECOND = 40;
    private static final LogSettings LOG_SETTINGS = LogSettings.forRetention(1 << 20);

    final MemoryFileSystem disk;
    Recovery recovery;
    Engine engine;

    /** Stands in for a client's scan. */
    Snapshot scanSnapshot;

    boolean isPaused;
    boolean isDispatchPaused;

    double latencyRatio = 1;
    double linkBytesPerMillisecond = Double.POSITIVE_INFINITY;
    long gapIndex;
    int installCount;
    int damageCount;
    boolean isMarkedForRepair;
    int overtakingCommandCount;

    /** Runs before each core task while a transfer has stored its checkpoint, but not yet installed it. */
    Runnable commitListener = () -> {};

    private final TestCluster cluster;
    private final int replicaId;
    private final int replicaCount;
    private final List<List<Runnable>> queues = new ArrayList<>();
    private final TreeMap<Long, Long> lastIndexBySequence = new TreeMap<>();
    private final List<Runnable> backgroundQueue = new ArrayList<>();
    private final Executor background = this::submitBackgroundTask;
    private final List<Runnable> hungTasks = new ArrayList<>();
    private boolean areTransferSyncsHung;
    private final ArrayDeque<LogEntry> queuedEntries = new ArrayDeque<>();
    private Origin origin;
    private CheckpointLoader loader;
    private FileDetailsStore details;
    private StateHistory history;
    boolean isStale;
    private Executor core;
    private Log log;
    private CheckpointStore store;
    private Checkpointer checkpointer;
    private long commitIndex;
    private long syncedIndex;
    private long sequence;
    private boolean isCatchingUp;
    private double linkFreeMillis;

    TestReplica(TestCluster cluster, int replicaId, int replicaCount) {
        this.cluster = cluster;
        this.replicaId = replicaId;
        this.replicaCount = replicaCount;
        disk = new MemoryFileSystem(cluster.random.nextLong());
        Log.format(disk);
    }

    void start() {
        queues.add(backgroundQueue);
        Executor coreQueue = createSerialExecutor();
        core = task -> coreQueue.execute(() -> {
            if (getCheckpointIndex() > commitIndex) {
                commitListener.run();
            }
            task.run();
            for (List<RecoveryEffect> effects = recovery.poll(); !effects.isEmpty(); effects = recovery.poll()) {
                effects.forEach(this::applyEffect);
            }
            dispatchEntries();
        });
        store = CheckpointStore.open(disk, StoreSettings.TINY, background);
        OpenedLog opened = Log.open(disk, LOG_SETTINGS, store.getPoint());
        log = opened.log();
        commitIndex = opened.getLastIndex();
        syncedIndex = commitIndex;
        log.advanceCommitIndex(commitIndex);
        log.start(createSerialExecutor(), background, synced -> core.execute(() -> recordSync(synced)));
        checkpointer =
                new Checkpointer(store, CheckpointSettings.TINY, AppendingStateMachine::new, core, background, this);
        isCatchingUp = false;
        origin = Origin.NONE;
        recovery = new Recovery(new RecoveryContext(
                new Topology(replicaId, replicaCount, Site.NONE),
                cluster.settings,
                this,
                log,
                store,
                AppendingStateMachine::new,
                core,
                background,
                this::getNanos,
                getNanos(),
                new AtomicLong(cluster.random.nextLong())::getAndIncrement));
    }

    void crash() {
        disk.losePower();
        closeEngine();
        engine = null;
        recovery = null;
        queues.clear();
        backgroundQueue.clear();
        lastIndexBySequence.clear();
        cluster.listRunning().forEach(peer -> peer.core.execute(() -> peer.recovery.onPeerDisconnected(replicaId)));
    }

    /** Withholds, or runs again, the tasks in which a transfer saves its progress or commits. */
    void setTransferSyncsHung(boolean areHung) {
        areTransferSyncsHung = areHung;
        if (!areHung) {
            backgroundQueue.addAll(hungTasks);
            hungTasks.clear();
        }
    }

    boolean isRunning() {
        return recovery != null;
    }

    boolean isRecovering() {
        return recovery.getReadiness() != Readiness.COMPLETE || isBehindLeaderTail();
    }

    boolean hasApplied(long index) {
        return !isRecovering() && engine.getAppliedPoint().index() >= index && syncedIndex >= index;
    }

    long getCheckpointIndex() {
        return store.getPoint().index();
    }

    long computeDigest() {
        try (Snapshot snapshot = engine.openSnapshot()) {
            cluster.runUntil(snapshot::isReady);
            return snapshot.computeDigest();
        }
    }

    /** Returns the result, once it is delivered. */
    List<byte[]> dispatchRead(long key) {
        List<byte[]> results = new ArrayList<>();
        core.execute(() -> engine.dispatchReads(
                AppendingStateMachine.encodeRead(key), 0, 1, batch -> results.add(batch.getResult(0))));
        return results;
    }

    /** Returns when a message of this size has left the replica. Small messages have a connection of their own. */
    long reserveLink(int byteCount) {
        if (byteCount < 100) {
            return cluster.nowMillis;
        }
        linkFreeMillis = Math.max(linkFreeMillis, (double) cluster.nowMillis) + byteCount / linkBytesPerMillisecond;
        return (long) linkFreeMillis;
    }

    void receive(int peerId, byte[] message) {
        if (isRunning()) {
            recovery.receive(peerId, message);
        }
    }

    void step() {
        if (isPaused) {
            return;
        }
        if (cluster.nowMillis % 2 == 0) {
            core.execute(this::tick);
        }
        try {
            for (int count = 0; count < TASKS_PER_MILLISECOND && runTask(); count++) {}
        } catch (SimulatedCrashException expected) {
            crash();
        }
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        if (!(cluster.peersWithoutLeases.contains(replicaId) && MessageCodec.decode(message) instanceof LeaseOffer)) {
            cluster.send(replicaId, peerId, message);
        }
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        cluster.send(replicaId, peerId, message);
    }

    @Override
    public LogView getLogView() {
        return new LogView(
                1,
                cluster.hasLeader ? TestCluster.LEADER_ID : 0,
                commitIndex,
                syncedIndex,
                commitIndex,
                gapIndex,
                false,
                isBehindLeaderTail(),
                !isBehindLeaderTail(),
                isMarkedForRepair,
                isStale,
                false,
                canAppend());
    }

    @Override
    public StateView getStateView() {
        if (engine == null) {
            return new StateView(origin, 1, 0, 0, false, 0, false);
        }
        return new StateView(
                origin,
                engine.getDispatchedPoint().index() + queuedEntries.size() + 1,
                queuedEntries.stream().mapToLong(LogEntry::getEncodedLength).sum(),
                engine.getAppliedPoint().index(),
                false,
                engine.getPendingPartitionCount(),
                store.findDetailsDamage() != null);
    }

    @Override
    public int getFormatVersion() {
        return FormatVersion.CURRENT;
    }

    @Override
    public Snapshot openSnapshot() {
        return engine.openSnapshot();
    }

    @Override
    public boolean closeScanSnapshots(long maxIndex) {
        boolean isAffected = scanSnapshot != null
                && !scanSnapshot.isClosed()
                && scanSnapshot.getPoint().index() <= maxIndex;
        if (isAffected) {
            scanSnapshot.close();
        }
        return isAffected;
    }

    @Override
    public MemoryUsage getMemoryUsage() {
        return engine.getMemoryUsage();
    }

    @Override
    public long countChangedBytes(long baseIndex) {
        return engine.countChangedBytes(baseIndex);
    }

    @Override
    public FileDetailsStore getDetails() {
        return details;
    }

    @Override
    public StateHistory getHistory() {
        return history;
    }

    @Override
    public GarbageBudget getGarbageBudget() {
        return GarbageBudget.UNLIMITED;
    }

    void reportDamage(RuntimeException damage) {
        damageCount++;
        isMarkedForRepair = true;
        origin = Origin.NONE;
        checkpointer.cancel();
        recovery.startRepair();
    }

    @Override
    public void onCompleted(LogPoint point, long digest) {}

    @Override
    public void onFailed(LogPoint point, RuntimeException cause) {
        throw cause;
    }

    private long getLeaderCommitIndex() {
        return cluster.hasLeader ? cluster.entries.size() : commitIndex;
    }

    private boolean isBehindLeaderTail() {
        return getLeaderCommitIndex() - commitIndex > cluster.leaderTailLength;
    }

    private boolean canAppend() {
        return log.getQueuedBytes() <= 8L * cluster.settings.chunkBytes();
    }

    private void applyEffect(RecoveryEffect effect) {
        switch (effect) {
            case ObserveTerm _ -> {}
            case SetCatchingUp(boolean newIsCatchingUp) -> isCatchingUp = newIsCatchingUp;
            case Skip _, StoreCheckpoint _ ->
                throw new AssertionError("effect=%s needs a skip point".formatted(effect));
            case AppendCommitted append -> appendEntries(append.entries());
            case ProposeSnapshot(byte[] payload) -> {
                if (cluster.hasLeader) {
                    cluster.commitEntry(EntryType.SNAPSHOT, payload);
                }
            }
            case LoadCheckpoint _ -> {
                try (Checkpoint checkpoint = store.acquire()) {
                    replaceEngine(Origin.CHECKPOINT, checkpoint);
                    history = new StateHistory(checkpoint.getPoint());
                    loader.start(engine.start(checkpoint.getPoint(), FormatVersion.CURRENT, details, loader::demand));
                }
            }
            case LoadSnapshot snapshot -> {
                replaceEngine(Origin.TRANSFER, snapshot.base());
                history = new StateHistory(snapshot.point());
                PartitionSource source =
                        (number, _) -> snapshot.demandListener().accept(number);
                snapshot.startListener()
                        .accept(engine.start(snapshot.point(), FormatVersion.CURRENT, details, source), details);
            }
            case InstallSnapshot install -> installSnapshot(install.point());
            case DiscardState _ -> origin = Origin.NONE;
            case Execute execute -> queuedEntries.addAll(execute.entries());
        }
    }

    private void appendEntries(List<LogEntry> entries) {
        if (entries.getFirst().index() != commitIndex + 1) {
            throw new AssertionError(
                    "index=%d after commitIndex=%d".formatted(entries.getFirst().index(), commitIndex));
        }
        commitIndex = entries.getLast().index();
        log.append(++sequence, List.copyOf(entries), commitIndex);
        lastIndexBySequence.put(sequence, commitIndex);
    }

    private void installSnapshot(LogPoint point) {
        installCount++;
        isMarkedForRepair = false;
        origin = Origin.CHECKPOINT;
        commitIndex = point.index();
        syncedIndex = point.index();
        lastIndexBySequence.clear();
        log.reset(++sequence, point.index(), point.term());
    }

    private void replaceEngine(Origin newOrigin, Checkpoint checkpoint) {
        checkpointer.cancel();
        closeEngine();
        List<Executor> workers = IntStream.range(0, EngineSettings.TINY.workerCount())
                .mapToObj(_ -> createSerialExecutor())
                .toList();
        engine = new Engine(
                AppendingStateMachine::new, EngineSettings.TINY, new EngineExecutors(core, workers, background));
        loader = new CheckpointLoader(checkpoint, CheckpointSettings.TINY, core, background, this::reportDamage);
        details = new FileDetailsStore(store, checkpoint, background, _ -> damageCount++);
        origin = newOrigin;
        queuedEntries.clear();
    }

    private void closeEngine() {
        if (engine != null) {
            engine.close();
            loader.close();
            details.close();
        }
    }

    private void dispatchEntries() {
        if (isDispatchPaused) {
            return;
        }
        while (origin != Origin.NONE && engine.hasCapacity()) {
            long index = engine.getDispatchedPoint().index() + 1;
            if (queuedEntries.isEmpty() && (index > commitIndex || isMarkedForRepair)) {
                return;
            }
            LogEntry entry = queuedEntries.isEmpty() ? cluster.entries.get((int) index - 1) : queuedEntries.remove();
            Engine target = engine;
            target.dispatch(entry, _ -> overtakingCommandCount += target.getPendingPartitionCount() > 0 ? 1 : 0);
            history.recordPoint(target.getDispatchedPoint());
            if (entry.type() == EntryType.SNAPSHOT) {
                recovery.onSnapshotMarker(entry);
            } else if (entry.type() == EntryType.CHECKPOINT && !isRecovering() && !checkpointer.isRunning()) {
                checkpointer.start(target.openSnapshot(), details);
            }
        }
    }

    private long getNanos() {
        return cluster.nowMillis * 1_000_000;
    }

    private void tick() {
        if (!isCatchingUp && !isBehindLeaderTail() && getLeaderCommitIndex() > commitIndex && canAppend()) {
            appendEntries(cluster.entries.subList((int) commitIndex, cluster.entries.size()));
        }
        recovery.tick(latencyRatio);

        checkpointer.tick(getNanos());
        log.discardBefore(getCheckpointIndex(), recovery.getRetainIndex());
    }

    private void recordSync(long syncedSequence) {
        lastIndexBySequence.headMap(syncedSequence, true).values().forEach(index -> syncedIndex = index);
        lastIndexBySequence.headMap(syncedSequence, true).clear();
    }

    private void submitBackgroundTask(Runnable task) {
        boolean isHung = areTransferSyncsHung
                && StackWalker.getInstance()
                        .walk(frames -> frames.anyMatch(
                                frame -> frame.getMethodName().matches("saveProgressIfDue|startCommit")));
        (isHung ? hungTasks : backgroundQueue).add(task);
    }

    private Executor createSerialExecutor() {
        List<Runnable> queue = new ArrayList<>();
        queues.add(queue);
        return queue::add;
    }

    private boolean runTask() {
        List<List<Runnable>> readyQueues = new ArrayList<>(queues);
        readyQueues.removeIf(List::isEmpty);
        if (readyQueues.isEmpty()) {
            return false;
        }
        List<Runnable> queue = readyQueues.get(cluster.random.nextInt(readyQueues.size()));
        queue.remove(queue == backgroundQueue ? cluster.random.nextInt(queue.size()) : 0)
                .run();
        return true;
    }
}
