package io.cinnabar.recovery;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.EngineExecutors;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.engine.checkpoint.Checkpointer;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.log.OpenedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** One replica of a {@link TestCluster}: the host of the recovery under test. */
final class TestReplica implements RecoveryHost, Checkpointer.Listener {
    private static final int TASKS_PER_MILLISECOND = 40;
    private static final LogSettings LOG_SETTINGS = LogSettings.forRetention(1 << 20);

    final MemoryFileSystem disk;
    Recovery recovery;
    Engine engine;
    boolean isPaused;
    long maxUncheckpointedBytes = Long.MAX_VALUE;
    double latencyRatio = 1;
    double linkBytesPerMillisecond = Double.POSITIVE_INFINITY;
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
    private final Executor background = backgroundQueue::add;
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
            recovery.poll();
        });
        store = CheckpointStore.open(disk, StoreSettings.TINY, background);
        OpenedLog opened = Log.open(disk, LOG_SETTINGS, store.getPoint());
        log = opened.log();
        commitIndex = opened.getLastIndex();
        syncedIndex = commitIndex;
        log.advanceCommitIndex(commitIndex);
        log.start(createSerialExecutor(), background, synced -> core.execute(() -> recordSync(synced)));
        checkpointer = new Checkpointer(store, CheckpointSettings.TINY, core, background, this);
        isCatchingUp = false;
        RecoveryContext context = new RecoveryContext(
                replicaId,
                replicaCount,
                cluster.settings,
                this,
                core,
                background,
                this::getNanos,
                getNanos(),
                cluster.random.nextLong());
        recovery = new Recovery(context, log, store, CheckpointSettings.TINY);
        core.execute(recovery::start);
    }

    void crash() {
        disk.losePower();
        if (engine != null) {
            engine.close();
        }
        engine = null;
        recovery = null;
        queues.clear();
        backgroundQueue.clear();
        lastIndexBySequence.clear();
        cluster.listRunning().forEach(peer -> peer.core.execute(() -> peer.recovery.onPeerDisconnected(replicaId)));
    }

    boolean isRunning() {
        return recovery != null;
    }

    boolean isRecovering() {
        return recovery.isRecovering() || isBehindLeaderTail();
    }

    boolean hasApplied(long index) {
        return !isRecovering() && engine.getAppliedPoint().index() >= index && syncedIndex >= index;
    }

    long getCheckpointIndex() {
        return store.getPoint().index();
    }

    long computeDigest() {
        cluster.runUntil(() -> engine.getMemoryUsage().nonResidentBytes() == 0 && engine.getPendingSegmentCount() == 0);
        List<Long> digests = new ArrayList<>();
        engine.openSnapshot().computeDigestAndClose(HashMode.FULL, digests::add);
        cluster.runUntil(() -> !digests.isEmpty());
        return digests.getFirst();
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
    public void proposeSnapshotMarker(byte[] payload) {
        if (cluster.hasLeader) {
            cluster.commitEntry(EntryType.SNAPSHOT, payload);
        }
    }

    @Override
    public long getTerm() {
        return 1;
    }

    @Override
    public int getLeaderId() {
        return cluster.hasLeader ? TestCluster.LEADER_ID : NO_LEADER;
    }

    @Override
    public long getCommitIndex() {
        return commitIndex;
    }

    @Override
    public long getLeaderCommitIndex() {
        return cluster.hasLeader ? cluster.entries.size() : commitIndex;
    }

    @Override
    public boolean isBehindLeaderTail() {
        return getLeaderCommitIndex() - commitIndex > cluster.leaderTailLength;
    }

    @Override
    public LogEntry getCachedEntry(long index) {
        boolean isCached = index > syncedIndex - TestCluster.TAIL_LENGTH && index <= commitIndex;
        return isCached ? cluster.entries.get((int) index - 1) : null;
    }

    @Override
    public long getSyncedIndex() {
        return syncedIndex;
    }

    @Override
    public void observeTerm(long term) {}

    @Override
    public boolean appendCommitted(long sourceTerm, List<LogEntry> entries) {
        if (entries.getFirst().index() != commitIndex + 1) {
            throw new AssertionError(
                    "index=%d after commitIndex=%d".formatted(entries.getFirst().index(), commitIndex));
        }
        if (log.getQueuedBytes() > 8L * cluster.settings.chunkBytes()) {
            return false;
        }
        commitIndex = entries.getLast().index();
        log.append(++sequence, List.copyOf(entries), commitIndex);
        lastIndexBySequence.put(sequence, commitIndex);
        return true;
    }

    @Override
    public void installSnapshot(long sourceTerm, LogPoint point) {
        installCount++;
        isMarkedForRepair = false;
        commitIndex = point.index();
        syncedIndex = point.index();
        lastIndexBySequence.clear();
        log.reset(++sequence, point.index(), point.term());
    }

    @Override
    public void setCatchingUp(boolean newIsCatchingUp) {
        isCatchingUp = newIsCatchingUp;
    }

    @Override
    public void dispatch(LogEntry entry) {
        Engine target = engine;
        target.dispatch(entry, _ -> overtakingCommandCount += target.getPendingSegmentCount() > 0 ? 1 : 0);
        if (entry.type() == EntryType.SNAPSHOT) {
            recovery.onSnapshotMarker(entry);
        } else if (entry.type() == EntryType.CHECKPOINT
                && recovery.isCheckpointAllowed(maxUncheckpointedBytes)
                && !checkpointer.isRunning()) {
            checkpointer.start(target.openSnapshot());
        }
    }

    @Override
    public Engine replaceEngine() {
        checkpointer.cancel();
        if (engine != null) {
            engine.close();
        }
        List<Executor> workers = IntStream.range(0, EngineSettings.TINY.workerCount())
                .mapToObj(_ -> createSerialExecutor())
                .toList();
        engine = new Engine(
                AppendingStateMachine::new, EngineSettings.TINY, new EngineExecutors(core, workers, background));
        return engine;
    }

    @Override
    public void reportDamage(RuntimeException damage) {
        damageCount++;
        isMarkedForRepair = true;
    }

    @Override
    public boolean arePeersOnThisMachine() {
        return false;
    }

    @Override
    public double getLatencyRatio() {
        return latencyRatio;
    }

    @Override
    public void onCompleted(LogPoint point, long digest) {}

    @Override
    public void onFailed(LogPoint point, RuntimeException cause) {
        throw cause;
    }

    private long getNanos() {
        return cluster.nowMillis * 1_000_000;
    }

    private void tick() {
        if (!isCatchingUp && !isBehindLeaderTail() && getLeaderCommitIndex() > commitIndex) {
            appendCommitted(1, cluster.entries.subList((int) commitIndex, cluster.entries.size()));
        }
        recovery.tick();
        checkpointer.tick(getNanos());
        log.discardBefore(getCheckpointIndex(), recovery.getRetainIndex());
    }

    private void recordSync(long syncedSequence) {
        lastIndexBySequence.headMap(syncedSequence, true).values().forEach(index -> syncedIndex = index);
        lastIndexBySequence.headMap(syncedSequence, true).clear();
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
