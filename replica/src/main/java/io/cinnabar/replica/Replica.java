package io.cinnabar.replica;

import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.Role;
import io.cinnabar.consensus.VotingState;
import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.AdminRequest.Action;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.replica.maintenance.DiskAdmission;
import io.cinnabar.replica.maintenance.Maintenance;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.request.CommandPipeline;
import io.cinnabar.replica.request.LatencyMonitor;
import io.cinnabar.replica.request.ProposalRouter;
import io.cinnabar.replica.request.ReadPipeline;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestPath;
import io.cinnabar.replica.site.LeaderPlacement;
import io.cinnabar.replica.site.SiteMonitor;
import io.cinnabar.replica.state.DisputeResolver;
import io.cinnabar.replica.state.StateApplier;
import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.status.HealthMonitor;
import io.cinnabar.replica.status.LagMonitor;
import io.cinnabar.replica.status.LeadershipMonitor;
import io.cinnabar.replica.status.LogRateMonitor;
import io.cinnabar.replica.status.LogTimeMonitor;
import io.cinnabar.replica.status.PeerCommitMonitor;
import io.cinnabar.replica.status.ReaderRoster;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaCondition;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import io.cinnabar.replica.storage.DiskBudget;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica: joins consensus, storage, the engine and recovery, without threads, clocks or sockets of its own. Public
 * methods are thread-safe; everything else runs on the core executor.
 */
public final class Replica implements MonitoredReplica, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final byte[] NO_PAYLOAD = new byte[0];
    private static final long IDLE_AFTER_MILLIS = 1000;
    private static final long MAX_LOG_TIME_AGE_NANOS = 50_000_000;

    private final ReplicaEnvironment environment;
    private final ReplicaStorage storage;
    private final ReplicaObserver observer;
    private final Executor core;
    private final ReplicaRegistry registry;
    private final RaftEffects raftEffects;
    private final Raft raft;
    private final SiteMonitor sites;
    private final LeaderPlacement placement;
    private final LeadershipMonitor leadership;
    private final ProposalRouter proposals;
    private final VoterLog log;
    private final LatencyMonitor latencyMonitor = new LatencyMonitor();
    private final LagMonitor lagMonitor = new LagMonitor();
    private final LogTimeMonitor logTimeMonitor = new LogTimeMonitor();
    private final LogRateMonitor logRate;
    private final PeerCommitMonitor peerCommits;
    private final CommandPipeline commands;
    private final ReadPipeline reads;
    private final RequestPath requests;
    private final StateHolder state;
    private final DiskAdmission diskAdmission;
    private final Maintenance maintenance;
    private final HealthMonitor health;
    private final StateApplier applier;
    private final RecoveryDriver recoveryDriver;
    private final Recovery recovery;
    private final DisputeResolver disputes;
    private final long startMillis;
    private final AtomicBoolean isTickQueued = new AtomicBoolean();
    private volatile ReaderRoster readerRoster = ReaderRoster.EMPTY;
    private volatile long logTime;
    private volatile boolean isIdle;
    private volatile boolean isYieldingToPeer;
    private volatile boolean isLeader;
    private long raftTickNanos;
    private long raftTickWallMillis;
    private long lastCommandLogTime;
    private int repairCount;
    private @Nullable Runnable drainListener;

    private Replica(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReplicaObserver observer) {
        this.environment = environment;
        this.storage = storage;
        this.observer = observer;
        startMillis = environment.wallClock().getAsLong() - environment.uptimeMillis();
        core = new FlushingExecutor(environment.executors().core(), this::refreshLogTime, this::flush);
        logRate = new LogRateMonitor(environment.membership());
        peerCommits = new PeerCommitMonitor(environment.membership(), environment.transport());
        reads = new ReadPipeline(settings.requests(), latencyMonitor);
        Topology topology = new Topology(environment.membership(), environment.site());
        raftEffects = new RaftEffects(environment, topology, settings, storage, reads, logTimeMonitor, core, observer);
        raft = raftEffects.getRaft();
        leadership = new LeadershipMonitor(
                raft, topology, observer, settings.requests().leaderlessNanos());
        sites = new SiteMonitor(topology, raft, environment.transport(), environment.nanoClock());
        placement = new LeaderPlacement(topology, leadership::transferLeadership);
        proposals = new ProposalRouter(
                environment, settings.requests(), raft, raftEffects.getPayloadResolver(), latencyMonitor);
        log = new VoterLog(raft, proposals);
        commands = new CommandPipeline(environment.incarnation(), settings.requests(), proposals, latencyMonitor);
        requests = new RequestPath(
                commands,
                reads,
                core,
                environment.nanoClock(),
                environment.stateMachines().get());
        diskAdmission = new DiskAdmission(environment, settings, requests);
        state = new StateHolder(
                environment, settings, storage.checkpoints(), storage.log(), core, observer, this::repairState);
        reads.setDetailsDamageCheck(() -> state.getDetailsDamage() != null);
        reads.setRetryIndex(state::getReadRetryIndex);
        maintenance = new Maintenance(
                environment,
                settings,
                storage,
                state,
                log,
                core,
                observer,
                this::repairState,
                this::updateDiskAdmission);
        health = new HealthMonitor(
                settings.raft(), raftEffects, requests, maintenance.getMemoryMonitor(), environment.wallClock());
        applier = new StateApplier(environment, settings, storage, raftEffects, state, core, new ApplierListener());
        recoveryDriver =
                new RecoveryDriver(environment, topology, settings.recovery(), storage, log, applier, core, observer);
        recovery = recoveryDriver.getRecovery();
        disputes = new DisputeResolver(
                environment.membership(), applier, recovery, () -> requests.setRefusal(Refusal.RECOVERING));
        repairCount = storage.hasDamagedFile()
                        && !storage.isStaleAndEmpty(environment.identity().replicaCount())
                ? 1
                : 0;
        registry = new ReplicaRegistry(core, state, topology, this::getCondition, maintenance::isDiskSpaceLow);
        registry.setStaleCheck(() -> raft.getVotingState() == VotingState.STALE || recovery.isRepairing());
    }

    /**
     * Takes ownership of {@code storage}. The caller then calls {@link #tick} and connects the peers.
     *
     * @param components registers further components, before the replica handles its first input
     */
    public static Replica start(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReplicaObserver observer,
            Consumer<ReplicaRegistry> components) {
        Replica replica = new Replica(environment, settings, storage, observer);
        replica.registerComponents();
        replica.registry.setReaderHost(new VoterReaderHost(
                replica.raftEffects,
                replica.log,
                replica.recoveryDriver,
                replica.state,
                replica.latencyMonitor,
                roster -> replica.readerRoster = roster));
        components.accept(replica.registry);
        replica.maintenance.getDiskMonitor().measureInitialSpace();
        replica.state.preloadCheckpoint();
        replica.core.execute(() -> {
            replica.tickRaft(environment.getNanos());

            if (replica.raft.isAwaitingRepair() || storage.isCheckpointLost(replica.raft.getGapIndex())) {
                replica.recovery.startRepair();
            } else {
                replica.state.repairIfMarkedDiverged();
            }
        });
        return replica;
    }

    /** Returns the listener for the transport. */
    public PeerMessageRouter getPeerListener() {
        return registry.getPeerRouter();
    }

    /** Advances timeouts and pacing; call it every few milliseconds. */
    public void tick() {
        if (!isTickQueued.getAndSet(true)) {
            core.execute(this::advanceTime);
        }
    }

    /** Returns whether only heartbeats depend on {@link #tick}, so that it may be called less often. */
    public boolean isIdle() {
        return isIdle;
    }

    @Override
    public void submit(RequestBatch batch) {
        if (!registry.tryHandleReads(batch)) {
            requests.submit(batch);
        }
    }

    @Override
    public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
        core.execute(() -> {
            if (request.action() == Action.CHANGE_VOTERS) {
                MembershipDriver.requestVoters(raft, request);
            }
            registry.startAdminAction(request, () -> callback.accept(getStatus()));
        });
    }

    @Override
    public void readDiagnostics(Consumer<ReplicaDiagnostics> callback) {
        core.execute(() -> callback.accept(ReplicaDiagnostics.measure(
                getStatus(),
                leadership.getLeaderChangeCount(),
                state.getEngine(),
                storage,
                maintenance,
                raftEffects.getSyncDurations())));
    }

    @Override
    public boolean isServing() {
        return requests.getRefusal() == null;
    }

    @Override
    public boolean canAnnounceLogTime() {
        return isServing() && logTimeMonitor.isCurrent(logTime, environment.getNanos());
    }

    @Override
    public MemoryPressure getMemoryPressure(byte[] array, int offset) {
        return maintenance.getMemoryMonitor().getPressure(array, offset);
    }

    @Override
    public MemoryPressure getRetailerPressure(String callerName) {
        return maintenance.getMemoryMonitor().getRetailerPressure(callerName);
    }

    /** Returns the pressure on all partitions. */
    public MemoryPressure getMemoryPressure() {
        return maintenance.getMemoryMonitor().getPressure();
    }

    /** Makes the status report the expiry time that {@code expiryMillis} returns. It must not block. */
    public void setCertificateExpiry(LongSupplier expiryMillis) {
        health.setCertificateExpiry(expiryMillis);
    }

    /** Makes the status report the resident set size that {@code byteCount} returns. It must not block. */
    public void setResidentBytes(LongSupplier byteCount) {
        health.setResidentBytes(byteCount);
    }

    public void setMemoryLimit(MemoryLimit limit) {
        maintenance.setMemoryLimit(limit);
    }

    @Override
    public int getClusterVersion() {
        return environment.version().getCurrent();
    }

    @Override
    public boolean isLogRateHigh() {
        return isLeader && logRate.isHigh();
    }

    @Override
    public boolean isDiskFull() {
        return requests.isDiskFull();
    }

    @Override
    public String getSiteName() {
        return environment.site().name();
    }

    @Override
    public ReaderList getReaders() {
        return readerRoster.list();
    }

    @Override
    public List<ReaderView> listReaderViews() {
        return readerRoster.views();
    }

    @Override
    public boolean isLeader() {
        return isLeader;
    }

    @Override
    public long getLogTime() {
        return logTime;
    }

    /** Returns whether a recovering peer is using this replica, whose disk has the room to free space later. */
    public boolean isYieldingToPeer() {
        return isYieldingToPeer;
    }

    /** Touches the memory that the state will grow into next. It may block for milliseconds. */
    public void prefaultState() {
        state.getEngine().prefault();
    }

    /** Core thread only; see {@link Raft#getGapIndex}. */
    public long getGapIndex() {
        return raft.getGapIndex();
    }

    /** Core thread only; see {@link Raft#getSkipPoint}. */
    public SkipPoint getSkipPoint() {
        return raft.getSkipPoint();
    }

    /** Refuses new requests, and runs {@code listener} once the others are answered and another replica leads. */
    public void drain(Runnable listener) {
        core.execute(() -> drainListener = listener);
    }

    /** Frees memory and files. The executors must have stopped. */
    @Override
    public void close() {
        applier.close();
        storage.close();
    }

    private void registerComponents() {
        PeerMessageRouter router = registry.getPeerRouter();
        state.getDigestMonitor().register(router);
        sites.register(router);
        raftEffects.register(registry);
        diskAdmission.register(registry);
        registry.addEntryListener(maintenance::onDispatched);
        recoveryDriver.register(registry);
        proposals.register(router);
        maintenance.getMemoryMonitor().register(router);
        peerCommits.register(router);
        TimeConfirmation.register(registry, environment.fileSystem(), raft);
        ClockJumpMarker clockJumpMarker = new ClockJumpMarker(environment, raft, this::isServing);
        registry.addTickListener(_ -> clockJumpMarker.tick());
        router.addConnectionListener(peerId -> {
            if (peerId == raft.getLeaderId()) {
                commands.resendAll(environment.getNanos());
            }
        });
        registry.registerAdminAction(Action.COMPUTE_DIGEST, _ -> proposals.propose(EntryType.DIGEST, NO_PAYLOAD));
        registry.registerAdminAction(Action.CHECKPOINT, _ -> proposals.propose(EntryType.CHECKPOINT, NO_PAYLOAD));
        registry.registerAdminAction(Action.TRANSFER_LEADERSHIP, leadership::transferLeadership);
        registry.registerAdminAction(Action.VERIFY_DETAILS, state::verifyDetailsFile);
        registry.registerAdminAction(Action.FINALIZE_UPGRADE, this::finalizeUpgrade);
        registry.addStatusWarning(recovery::describeSlowLink);
        registry.addStatusWarning(() -> state.needsDetailsRepair()
                ? "Some details are damaged or unreadable, and no peer has supplied them yet."
                : null);
        registry.addStatusWarning(state.getDigestMonitor()::describeContradiction);
        registry.addStatusWarning(health::findClockWarning);
        registry.addStatusWarning(raft::describeMembershipWait);
    }

    private void updateDiskAdmission(DiskBudget budget) {
        diskAdmission.update(
                budget, storage.log().isOutOfSpace(), raft.getVotingState().isVoting() && !raft.isBehindLeaderTail());
    }

    private void finalizeUpgrade(int version) {
        if (version <= environment.version().getRange().max()) {
            storage.deferredWrites()
                    .wrapExecutor(environment.executors().metadata())
                    .execute(() -> environment.version().raiseTo(version));
        }
    }

    /**
     * After a pause, requests can precede the next tick, and would run at the log time before the pause. Only the wall
     * clock shows a suspension of the machine. After either, a follower must not report its former reading.
     */
    private void refreshLogTime() {
        long ageNanos = environment.getNanos() - raftTickNanos;
        long wallAgeMillis =
                raftTickWallMillis == 0 ? 0 : environment.wallClock().getAsLong() - raftTickWallMillis;
        if ((raft.getRole() == Role.LEADER && ageNanos > MAX_LOG_TIME_AGE_NANOS)
                || wallAgeMillis > MAX_LOG_TIME_AGE_NANOS / 1_000_000) {
            tickRaft(environment.getNanos());
        }
    }

    private void tickRaft(long nowNanos) {
        raftTickNanos = nowNanos;
        raftTickWallMillis = environment.wallClock().getAsLong();
        raft.tick(nowNanos, raftTickWallMillis);
    }

    private void advanceTime() {
        isTickQueued.set(false);
        long nowNanos = environment.getNanos();
        tickRaft(nowNanos);
        isLeader = raft.getRole() == Role.LEADER;
        raftEffects.getPayloadResolver().tick(nowNanos, latencyMonitor.getRecentNanos());
        recovery.tick(latencyMonitor.getRatio());

        raftEffects
                .getPayloadResolver()
                .getRecipients()
                .updateRecipients(environment.membership(), recovery::isPeerCatchingUp);
        logRate.tick(nowNanos);
        peerCommits.tick(nowNanos, raft.getCommitIndex());
        commands.tick(nowNanos);
        proposals.getThrottle().tick(nowNanos, commands.getRefusalCount(), recovery.isPeerRecovering());
        reads.tick(nowNanos);
        latencyMonitor.tick(nowNanos, commands.getUncommittedNanos(nowNanos));
        disputes.tick(nowNanos);
        state.tick(nowNanos, recovery.isServingTransfer());
        maintenance.tick(nowNanos, logTime, applier, recovery);
        if (isLeader && recovery.isLogOverLimit()) {
            leadership.transferLeadership(Raft.NO_REPLICA);
        }
        if (isServing() && applier.isCurrent() && state.pollDigestRequest()) {
            proposals.propose(EntryType.DIGEST, NO_PAYLOAD);
        }
        registry.publishTick(nowNanos);
        health.tick(nowNanos, state.getEngine());
        raft.setFitToVote(raft.getMembership().getPhase() != Phase.STABLE && isFitToVote());
        if (environment.site().isNamed()) {
            sites.tick(nowNanos, recovery.getStage(), isFitToLead());
            placement.tick(nowNanos, raft.getLeaderId());
        }
        isYieldingToPeer = recovery.isPeerRecovering() && !maintenance.isDiskSpaceLow();
        isIdle = logTime - lastCommandLogTime > IDLE_AFTER_MILLIS
                && isServing()
                && raft.getLeaderId() != Raft.NO_REPLICA
                && requests.getOutstandingBytes() == 0
                && !state.isCheckpointing()
                && !recovery.isPeerRecovering();
        if (drainListener != null
                && !leadership.transferLeadership(Raft.NO_REPLICA)
                && requests.getOutstandingBytes() == 0) {
            drainListener.run();
        }
    }

    /** A new voter must hold all that the others do, and have the memory for it. */
    private boolean isFitToVote() {
        return isServing()
                && getCondition().canVote()
                && getCondition().isComplete()
                && registry.areComponentsComplete()
                && (isVoter() || !(maintenance.getMemoryMonitor().isLocallyFull() || diskAdmission.isOwnDiskFull()));
    }

    private boolean isVoter() {
        return raft.getMembership().getVoters().contains(environment.getReplicaId());
    }

    /** Is false in each case in which a leader would soon hand over. */
    private boolean isFitToLead() {
        return isServing() && getCondition().canVote() && getCondition().isComplete() && !isDiskFull();
    }

    /** Turns the inputs since the last flush into messages, log writes and dispatched entries. */
    private void flush() {
        long nowNanos = environment.getNanos();
        if (leadership.pollNewLeader(nowNanos)) {
            commands.resendAll(nowNanos);
        }
        sendRequests(nowNanos);
        recoveryDriver.flush();
        applier.dispatchEntries();
        logTime = applier.getLogTime();
        logTimeMonitor.update(logTime, applier.getDispatchedIndex(), nowNanos, raft::requestReadIndex);
        sendRequests(nowNanos); // Dispatch makes room in the pipeline, and recovery appends entries.
        raft.releaseEntries(applier.getDispatchedIndex());
        lagMonitor.update(raft.getLeaderCommitIndex(), applier.getDispatchedIndex(), nowNanos);
        requests.setRefusal(findRefusal(nowNanos));
        recoveryDriver.reportFailedTransfer(isServing());
        reads.dispatchConfirmed(state.getEngine(), applier.getDispatchedIndex());
    }

    private void sendRequests(long nowNanos) {
        commands.flush(nowNanos);
        proposals.flush(nowNanos);
        reads.requestReadIndex(raftEffects, nowNanos);
        registry.publishFlush(nowNanos);
        raftEffects.flush();
    }

    private @Nullable Refusal findRefusal(long nowNanos) {
        if (!getCondition().canServe()) {
            return Refusal.RECOVERING;
        }
        if (!leadership.hasRecentLeader(nowNanos)) {
            return Refusal.NO_LEADER;
        }
        if (raft.isClockUnsynchronized()) {
            return Refusal.CLOCK_UNSYNCHRONIZED;
        }
        if (!isLogTimeCurrent()) {
            return Refusal.RECOVERING;
        }
        if (drainListener != null || raft.getMembership().isLeaving(environment.getReplicaId())) {
            return Refusal.DRAINING;
        }
        return lagMonitor.isLagging() ? Refusal.OVERLOADED : null;
    }

    /** Clients derive deadlines from the log time, so serving starts only after an entry of the leader's term. */
    private boolean isLogTimeCurrent() {
        return RequestPath.canFinishRequests(requests.getRefusal())
                || state.getEngine().getDispatchedPoint().term() == raft.getTerm();
    }

    private ReplicaCondition getCondition() {
        return new ReplicaCondition(
                raft.getVotingState().isVoting(),
                !raft.isBehindLeaderTail(),
                log.isVoting() && raft.isMetadataDurable() && !health.isDiskStalled(),
                recovery.getReadiness(),
                applier.hasLargeBacklog(),
                state.getDigestMonitor().isContradicted() || disputes.isExecuting(),
                state.needsDetailsRepair());
    }

    /** An I/O error may end, and may have hit a majority, so the replica keeps its log and its vote. */
    private void handleDamage(RuntimeException damage) {
        if (damage instanceof UnreadableFileException) {
            replaceUnreadableState(damage);
        } else {
            repairState(damage.toString());
        }
    }

    private void replaceUnreadableState(RuntimeException cause) {
        LOGGER.error("the state will be fetched from the peers, or read again: {}", cause.getMessage());
        repairCount++;
        recovery.replaceUnreadableState();
    }

    private void repairState(String cause) {
        LOGGER.error("the state will be replaced by that of the peers: {}", cause);
        repairCount++;
        observer.onRepairStarted();
        requests.setRefusal(Refusal.RECOVERING);
        applier.discardState();
        raft.markDamaged();
        recovery.startRepair();
    }

    /** Core executor only; other threads use {@link #administer}. */
    public ReplicaStatus getStatus() {
        Engine engine = state.getEngine();
        LogPoint applied = engine.isStarted() ? engine.getAppliedPoint() : LogPoint.ORIGIN;
        ReplicaCondition condition = getCondition();
        long highestCommitIndex = Math.max(raft.getLeaderCommitIndex(), peerCommits.getHighestCommitIndex());
        return new ReplicaStatus(
                environment.getReplicaId(),
                switch (raft.getRole()) {
                    case LEADER -> ReplicaStatus.Role.LEADER;
                    case FOLLOWER -> ReplicaStatus.Role.FOLLOWER;
                    default -> ReplicaStatus.Role.CANDIDATE;
                },
                raft.getTerm(),
                raft.getLeaderId(),
                isServing(),
                condition.canVote() && isVoter(),
                raft.getLeaderCommitIndex(),
                applied.index(),
                applied.position(),
                Math.max(0, highestCommitIndex - applied.index()),
                logTime,
                storage.checkpoints().getPoint().index(),
                state.isCheckpointing(),
                engine.getMemoryUsage().getStateBytes(),
                engine.getSegmentCount(),
                repairCount
                        + disputes.getCorrectionCount()
                        + state.getDetailsRepairCount()
                        + maintenance.getDiskMonitor().getDamageCount(),
                startMillis,
                state.getDigestMonitor().getLocalDigests(),
                recovery.getStatus(),
                health.getHealth(
                        condition.isComplete(),
                        registry.areComponentsComplete(),
                        registry.listStatusWarnings(),
                        environment.version().getRange(),
                        getSiteName()));
    }

    private final class ApplierListener implements StateApplier.Listener {
        @Override
        public void dispatch(Engine engine, LogEntry entry) {
            observer.onEntryDispatched(entry);
            if (entry.type() == EntryType.COMMANDS) {
                lastCommandLogTime = entry.logTime();
                logRate.recordEntry(entry.payload().length);
            }
            engine.dispatch(entry, commands.claimEntry(entry, environment.nanoClock()));
            registry.publishEntry(entry);
        }

        @Override
        public void onDamage(RuntimeException damage) {
            handleDamage(damage);
        }
    }
}
