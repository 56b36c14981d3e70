package io.cinnabar.replica;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.RaftMessage;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMessageCodec;
import io.cinnabar.consensus.RaftOutput;
import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.consensus.VotingState;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.payload.PayloadDistributor;
import io.cinnabar.replica.payload.PayloadResolver;
import io.cinnabar.replica.request.ReadPipeline;
import io.cinnabar.replica.status.LatencyHistogram;
import io.cinnabar.replica.status.LogTimeMonitor;
import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a replica's {@link Raft} and carries out its effects on the network and the disk. Core thread only. */
public final class RaftEffects implements RaftOutput, CommittedLog, ReadIndexSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftEffects.class);

    private final ReplicaEnvironment environment;
    private final ReplicaStorage storage;
    private final ReadPipeline reads;
    private final LogTimeMonitor logTimeMonitor;
    private final Executor core;
    private final ReplicaObserver observer;
    private final Raft raft;
    private final PayloadResolver payloads;
    private final LatencyHistogram syncDurations = new LatencyHistogram();
    private ReaderHost.@Nullable ReadIndexListener readerListener;
    private boolean isLogStarted;
    private boolean hasBeenConfirmed;
    private boolean isAbandoned;
    private long pendingMetadataSequence;

    /** That of the last metadata write that has begun. */
    private Membership storedMembership;

    /** Confined to the log executor. */
    private long writeStartNanos;

    RaftEffects(
            ReplicaEnvironment environment,
            Topology topology,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReadPipeline reads,
            LogTimeMonitor logTimeMonitor,
            Executor core,
            ReplicaObserver observer) {
        this.environment = environment;
        this.storage = storage;
        this.reads = reads;
        this.logTimeMonitor = logTimeMonitor;
        this.core = core;
        this.observer = observer;
        raft = new Raft(
                settings.raft(),
                environment.getReplicaId(),
                environment.identity().replicaCount(),
                environment.incarnation(),
                storage.restartState(),
                this,
                environment.incarnation());
        storedMembership = raft.getMembership();
        publishMembership();
        environment.transport().setLineage(raft.getLineage());
        payloads = new PayloadResolver(
                settings.raft().maxCacheBytes(),
                environment.transport(),
                new PayloadDistributor(topology, environment.transport(), environment.nanoClock()),
                (request, peerId) -> raft.receive(peerId, request));
    }

    PayloadResolver getPayloadResolver() {
        return payloads;
    }

    void register(ReplicaRegistry registry) {
        registry.addStatusWarning(() -> hasBeenConfirmed ? null : storage.describeCopy());
        registry.addStatusWarning(raft::describeFork);
        registry.addTickListener(_ -> stopIfAbandoned());
        PeerMessageRouter router = registry.getPeerRouter();
        router.registerDecoder(PeerMessageType.RAFT, (peerId, body) -> {
            Membership membership = Membership.decode(body);
            RaftMessage message = RaftMessageCodec.decode(body);
            return () -> {
                if (raft.observeMembership(peerId, membership)) {
                    receive(peerId, message);
                }
            };
        });
        payloads.register(router, this);
        router.addConnectionListener(raft::onPeerConnected);
        router.addDisconnectionListener(raft::onPeerDisconnected);
        router.setSupersessionListener(raft::onSuperseded);
        registry.addEntryListener(payloads::onDispatched);
    }

    private void stopIfAbandoned() {
        if (isAbandoned || !raft.isHistoryAbandoned()) {
            return;
        }
        isAbandoned = true;
        storage.deferredWrites()
                .wrapExecutor(environment.executors().metadata())
                .execute(() -> {
                    AbandonedData.createMarker(environment.fileSystem());
                    throw new AbandonedHistoryException(
                            "a majority commits in a history that has forked from this replica's, which starts again without its data");
                });
    }

    private void receive(int peerId, RaftMessage message) {
        if (message instanceof AppendRequest request) {
            payloads.receive(peerId, request);
        } else {
            raft.receive(peerId, message);
        }
    }

    /** Maps the source's ids to those below {@link LogTimeMonitor#READ_ID}. */
    ReadIndexSource createReadIndexSource(ReaderHost.ReadIndexListener listener) {
        readerListener = listener;
        return id -> raft.requestReadIndex(LogTimeMonitor.READ_ID - id);
    }

    public Raft getRaft() {
        return raft;
    }

    LatencyHistogram getSyncDurations() {
        return syncDurations;
    }

    /** Returns the sequence of the metadata write in progress, or 0. */
    public long getPendingMetadataSequence() {
        return pendingMetadataSequence;
    }

    void flush() {
        if (raft.hasGap()) {
            raft.onCheckpointSynced(storage.checkpoints().getPoint().index());
        }
        if (environment.version().getCurrent() >= FormatVersion.V8) {
            raft.enableLineage();
        }
        raft.flush();
        publishMembership();
        hasBeenConfirmed = hasBeenConfirmed || raft.getVotingState() == VotingState.CONFIRMED;
        // Starting the log removes a damaged tail, which is the evidence for the stale flag until that is durable.
        if (!isLogStarted && raft.isMetadataDurable() && !mayHoldOnlyCopy()) {
            isLogStarted = true;
            recordSyncedEntry();
            storage.log()
                    .start(
                            this::executeLogTask,
                            environment.executors().logFiles(),
                            this::onLogSynced,
                            failure -> LOGGER.debug("the log waits for space: {}", failure.getMessage()));
        }
        storage.log().advanceCommitIndex(raft.getStoredCommitIndex());
    }

    private void publishMembership() {
        Membership membership = raft.getMembership();
        if (!membership.equals(environment.membership().get())) {
            environment.membership().set(membership);
            environment.transport().removeReplicas(membership.getRemovedIds());
        }
    }

    /** Without a leader, what follows the damage may be needed: the operator may yet put a missing file back. */
    private boolean mayHoldOnlyCopy() {
        return storage.hasFoundDamage()
                && raft.getVotingState() == VotingState.STALE
                && raft.getLeaderId() == Raft.NO_REPLICA;
    }

    private void recordSyncedEntry() {
        long index = raft.getSyncedIndex();
        // A pending reset or skip has advanced the synced index, but not yet the stored log.
        if (raft.getStoredCommitIndex() == Math.min(index, raft.getCommitIndex())) {
            LogEntry entry = raft.getEntry(index);
            storage.directory().recordSyncedEntry(index, entry == null ? 0 : entry.term());
        }
    }

    private void executeLogTask(Runnable task) {
        environment.executors().log().execute(() -> {
            writeStartNanos = environment.getNanos();
            task.run();
        });
    }

    private void onLogSynced(long sequence) {
        core.execute(() -> {
            raft.onLogSynced(sequence);
            recordSyncedEntry();
        });
        long nowNanos = environment.getNanos();
        syncDurations.recordDuration(nowNanos - writeStartNanos, 1);
        writeStartNanos = nowNanos;
    }

    @Override
    public void send(int to, RaftMessage message) {
        ClaimKind claim = raft.pollClaim();
        if (claim != null) {
            environment.transport().claimReplicaId(claim);
        }
        RaftMessage sent = message instanceof AppendRequest request ? payloads.insertReferences(to, request) : message;
        ByteWriter header = raft.getMembership().encode(new ByteWriter().writeEnum(PeerMessageType.RAFT));
        environment.transport().sendControlParts(to, RaftMessageCodec.encodeParts(sent, header));
    }

    @Override
    public void appendToLog(long sequence, List<LogEntry> entries, long commitIndex) {
        storage.directory().limitSyncedEntry(entries.getFirst().index() - 1);
        storage.log().append(sequence, entries, commitIndex);
    }

    @Override
    public void resetLog(long sequence, long index, long term) {
        storage.directory().limitSyncedEntry(index);
        storage.log().reset(sequence, index, term);
    }

    @Override
    public void skipLog(long sequence, SkipPoint point) {
        storage.directory().limitSyncedEntry(point.index());
        storage.log().skip(sequence, point);
    }

    @Override
    public void closeLogGap() {
        storage.log().closeGap();
    }

    @Override
    public void saveMetadata(long sequence, byte[] metadata) {
        pendingMetadataSequence = sequence;
        observer.onMetadataWriteStarted();
        long storedCommitIndex = raft.getStoredCommitIndex();
        boolean hasNewMembership = !storedMembership.equals(raft.getMembership());
        storedMembership = raft.getMembership();
        storage.deferredWrites()
                .wrapExecutor(environment.executors().metadata())
                .execute(() -> {
                    if (hasNewMembership) {
                        // Its quorums need not include a replica that stored a claim before the change.
                        environment.transport().storeClaims();
                    }
                    storage.directory().writeMetadata(metadata, storedCommitIndex);
                    core.execute(() -> {
                        pendingMetadataSequence = 0;
                        raft.onMetadataSynced(sequence);
                    });
                    observer.onMetadataWritten();
                });
    }

    @Override
    public void onReadIndex(long id, long index) {
        if (id == LogTimeMonitor.READ_ID) {
            logTimeMonitor.onReadIndex(index);
        } else if (id < 0) {
            Objects.requireNonNull(readerListener).onReadIndex(LogTimeMonitor.READ_ID - id, index);
        } else {
            reads.onReadIndex(id, index);
        }
    }

    @Override
    public void onReadIndexFailed(long id) {
        if (id == LogTimeMonitor.READ_ID) {
            logTimeMonitor.endConfirmation();
        } else if (id < 0) {
            Objects.requireNonNull(readerListener).onReadIndexFailed(LogTimeMonitor.READ_ID - id);
        } else {
            reads.onReadIndexFailed(id);
        }
    }

    @Override
    public long getCommitIndex() {
        return raft.getCommitIndex();
    }

    @Override
    public long getLeaderCommitIndex() {
        return raft.getLeaderCommitIndex();
    }

    @Override
    public long getGapIndex() {
        return raft.getGapIndex();
    }

    @Override
    public boolean isAwaitingRepair() {
        return raft.isAwaitingRepair();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        return raft.getEntry(index);
    }

    @Override
    public CurrentLineage getLineage() {
        return raft.getLineage();
    }

    @Override
    public void requestReadIndex(long id) {
        raft.requestReadIndex(id);
    }
}
