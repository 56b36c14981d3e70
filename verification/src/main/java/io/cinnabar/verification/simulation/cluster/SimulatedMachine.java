package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.feed.ChangeFeed;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.reader.ReaderService;
import io.cinnabar.replica.AbandonedHistoryException;
import io.cinnabar.replica.Replica;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.checkpoint.UncertainCommitException;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import io.cinnabar.transport.RemovedReplicaException;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.check.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The disk and clocks of one replica, and the process that runs on them, if any. */
public final class SimulatedMachine {
    private static final long START_WALL_MILLIS = 1_800_000_000_000L;

    /** Far above the real transport's backoff of 250 ms, so that a removed replica runs long enough to meet faults. */
    private static final long REDIAL_DELAY_NANOS = 5 * EventQueue.SECOND;

    private static final long FORK_ANSWER_INTERVAL_NANOS = 250 * EventQueue.MILLISECOND;

    private record RunningReplica(
            Replica replica,
            ChangeFeed feed,
            SimulatedThreads threads,
            PeerListener listener,
            SimulatedFence fence,
            CurrentMembership membership) {}

    private final SimulationContext context;
    private final SimulatedNetwork network;
    private final GapChecker gaps;
    private final DirectoryIdentity identity;
    private final int endpointId;
    private final MemoryFileSystem disk;
    private final ReplicaChecker checker;
    private final long[] nextForkAnswerNanos = new long[SimulatedCluster.MAX_ENDPOINT_COUNT + 1];
    private Consumer<Membership> membershipListener = _ -> {};
    private Membership membership;
    private boolean isRetired;
    private MachineProfile profile;
    private VersionRange release;
    private @Nullable RunningReplica process;
    private @Nullable ReaderNetwork readerNetwork;
    private Supplier<Map<Integer, ReplicaAddress>> voterAddresses = Map::of;
    private @Nullable StorageException storageFailure;
    private byte @Nullable [] corruptedEnvelope;
    private Runnable exitListener = () -> {};
    private Runnable repairListener = () -> {};
    private Consumer<byte[]> executionListener = _ -> {};
    private long wallOffsetMillis;
    private long nextRedialNanos;
    private int startCount;
    private boolean isDraining;
    private boolean hasDroppedEvents;
    private boolean hasExecutedWrongly;

    SimulatedMachine(
            SimulationContext context,
            SimulatedNetwork network,
            GapChecker gaps,
            DirectoryIdentity identity,
            int endpointId,
            MachineProfile profile,
            VersionRange release) {
        this.release = release;
        this.endpointId = endpointId;
        this.context = context;
        this.network = network;
        this.gaps = gaps;
        this.identity = identity;
        this.profile = profile;
        disk = new MemoryFileSystem(
                "replica-" + identity.replicaId(), context.random().nextLong());
        checker = new ReplicaChecker(context, identity.replicaId(), disk, this::scheduleRepairListener, this::hasGap);
        membership = Membership.createInitial(identity.replicaCount());
        if (identity.replicaId() <= identity.replicaCount()) {
            ReplicaStorage.format(disk, identity, release);
        } else {
            checker.expectEmptyDisk();
        }
    }

    /** Returns the membership of the current or the last process. */
    public Membership getMembership() {
        return membership;
    }

    /** Sets what receives each membership that a process has, in the step in which it adopts it. */
    public void setMembershipListener(Consumer<Membership> listener) {
        membershipListener = listener;
    }

    void retire() {
        context.trace("replica %d: retire", getId());
        kill();
        isRetired = true;
    }

    public int getId() {
        return identity.replicaId();
    }

    /** Returns the id of this machine in the network, which only for a duplicate is not the replica id. */
    public int getEndpointId() {
        return endpointId;
    }

    /** A duplicate may make this disk stale, which counts as a data fault. */
    SimulatedMachine createDuplicate(GapChecker duplicateGaps, int duplicateEndpointId) {
        checker.onDuplicated();
        SimulatedMachine duplicate =
                new SimulatedMachine(context, network, duplicateGaps, identity, duplicateEndpointId, profile, release);
        duplicate.disk.erase();
        return duplicate;
    }

    void enableReaders(ReaderNetwork links, Supplier<Map<Integer, ReplicaAddress>> addresses) {
        readerNetwork = links;
        voterAddresses = addresses;
    }

    public MemoryFileSystem getDisk() {
        return disk;
    }

    public ReplicaChecker getChecker() {
        return checker;
    }

    public MachineProfile getProfile() {
        return profile;
    }

    /** Sets the profile of the next process. */
    public void setProfile(MachineProfile profile) {
        this.profile = profile;
    }

    /** Sets the format versions of the next process. */
    public void setRelease(VersionRange release) {
        context.trace("replica %d: release=%s", getId(), release);
        this.release = release;
    }

    /** Sets what runs after the process has ended by itself: at an injected crash or I/O error, or after draining. */
    public void setExitListener(Runnable listener) {
        exitListener = listener;
    }

    /** Sets what runs, in a step of its own, once the replica has recorded on its disk that it needs a repair. */
    public void setRepairListener(Runnable listener) {
        repairListener = listener;
    }

    /** Sets what receives the envelope of each command, just before a worker executes it. */
    public void setExecutionListener(Consumer<byte[]> listener) {
        executionListener = listener;
    }

    public void setWallOffsetMillis(long offsetMillis) {
        context.trace("replica %d: wallOffsetMillis=%d", getId(), offsetMillis);
        wallOffsetMillis = offsetMillis;
    }

    public int getStartCount() {
        return startCount;
    }

    /** Returns the error that last ended a process. */
    public @Nullable StorageException getStorageFailure() {
        return storageFailure;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Returns whether the process runs, and is not paused, stalled or draining. */
    public boolean isResponsive() {
        return process != null
                && !isDraining
                && !process.threads().isPaused()
                && !process.threads().isStalled();
    }

    public boolean isServing() {
        return process != null && process.replica().isServing();
    }

    /** Returns whether the replica has a gap, or had one when its process ended. */
    public boolean hasGap() {
        return gaps.hasGap(this);
    }

    public ReplicaStatus getStatus() {
        return requireProcess().replica().getStatus();
    }

    /** Returns the number of tasks that the current process has run on an executor. */
    public long getCompletedCount(ExecutorKind kind) {
        return requireProcess().threads().getCompletedCount(kind);
    }

    /** Starts a process unless one is running. It may end at once, if a disk fault is scheduled. */
    public void start() {
        if (process == null && !isRetired) {
            context.trace("replica %d: start", getId());
            startCount++;
            runTask(this::openReplica);
        }
    }

    /** Kills the process, if any. Unsynced writes survive. */
    public void kill() {
        RunningReplica ended = process;
        if (ended != null) {
            context.trace("replica %d: stop", getId());

            checker.onProcessEnded();
            process = null;
            isDraining = false;
            corruptedEnvelope = null;
            ended.threads().stop();
            hasDroppedEvents = hasDroppedEvents || ended.feed().getDroppedBytes() > 0;
            ended.feed().close();
            ended.replica().close();
            network.onProcessEnded(endpointId);
            if (readerNetwork != null) {
                readerNetwork.onProcessEnded(getId());
            }
        }
        disk.restart();
    }

    public void losePower() {
        kill();
        context.trace("replica %d: power loss", getId());
        disk.losePower();
    }

    /**
     * Restores the disk of another history, which is that of a second simulation with the same seed. Until the replica
     * follows a leader, the oracle checks its replies but not what it executes. No process may be running.
     */
    public void restoreAbandonedDisk(MemoryFileSystem.Image image, MemoryFileSystem.RestoreMode mode) {
        network.allowForks();
        disk.restore(image, mode);
        checker.expectOtherHistory();
    }

    public boolean hasAbandonedDisk() {
        return checker.mayHaveOtherHistory();
    }

    /** Is {@code cinnabar force-vote}. No process may be running. */
    public void forceVoting() {
        ReplicaStorage.forceVoting(disk, identity, getWallMillis());
    }

    public long getWallMillis() {
        return START_WALL_MILLIS + wallOffsetMillis + context.events().getNanos() / EventQueue.MILLISECOND;
    }

    public void pause() {
        context.trace("replica %d: pause", getId());
        requireProcess().threads().pause();
    }

    public void resume() {
        if (process != null && process.threads().isPaused()) {
            context.trace("replica %d: resume", getId());
            process.threads().resume();
        }
    }

    public void stall(ExecutorKind kind, long durationNanos) {
        context.trace("replica %d: stall executor=%s for %d ms", getId(), kind, durationNanos / EventQueue.MILLISECOND);
        requireProcess().threads().stall(kind, durationNanos);
    }

    /** Shuts down as on SIGTERM, but without a timeout. */
    public void drain() {
        context.trace("replica %d: drain", getId());
        RunningReplica draining = requireProcess();
        isDraining = true;
        draining.replica().drain(() -> draining.threads().schedule(ExecutorKind.CORE, 0, this::exit));
    }

    /** Makes the process execute the command with a wrong booking id, if it does within a second. */
    public void corruptExecution(TrackedCommand command) {
        corruptedEnvelope = command.getEnvelope();
        context.events().schedule(EventQueue.SECOND, () -> corruptedEnvelope = null);
    }

    /** Returns whether a wrong execution is about to happen, or has happened and is not yet detected. */
    public boolean mayDiverge() {
        return corruptedEnvelope != null || checker.mayBeDiverged();
    }

    public boolean hasExecutedWrongly() {
        return hasExecutedWrongly;
    }

    /** Returns whether any process has dropped events, for retention or for space. */
    public boolean hasDroppedEvents() {
        return hasDroppedEvents || (process != null && process.feed().getDroppedBytes() > 0);
    }

    public void administer(AdminRequest request) {
        if (process != null) {
            process.replica().administer(request, _ -> {});
        }
    }

    /** Passes the batch to the replica. Returns false if no process is running. */
    public boolean submit(RequestBatch batch) {
        RunningReplica target = process;
        if (target != null) {
            target.threads()
                    .schedule(ExecutorKind.CORE, 0, () -> target.replica().submit(batch));
        }
        return target != null;
    }

    /** Runs {@code action} as a network thread of the process would, unless none is running. */
    void notifyListener(Consumer<PeerListener> action) {
        if (process != null) {
            PeerListener listener = process.listener();
            runTask(() -> action.accept(listener));
        }
    }

    /** Is {@link #notifyListener} unless the sender is fenced, which it then learns from this process's hello. */
    void receiveMessage(int fromEndpointId, PeerHello hello, Consumer<PeerListener> action) {
        notifyListener(listener -> {
            SimulatedFence fence = requireProcess().fence();
            if (fence.tryAcceptHello(hello)) {
                action.accept(listener);
            } else if (fence.isOfOtherHistory(hello)) {
                answerForkedPeer(fromEndpointId, hello, fence);
            } else if (!fence.isReplaced() && fence.hasCommonVersion(hello)) {
                network.sendHello(endpointId, fromEndpointId, fence.createHello(hello.senderId()));
            }
        });
    }

    /** Each side refuses the other's answer too, so this has the rate of a real dial. */
    private void answerForkedPeer(int fromEndpointId, PeerHello hello, SimulatedFence fence) {
        if (!network.areForksAllowed()) {
            throw Invariant.ONE_COMMITTED_LOG.createViolation(
                    "replicaId=%d with %s refuses replicaId=%d with %s",
                    getId(), fence.createHello(hello.senderId()).history(), hello.senderId(), hello.history());
        }
        long nowNanos = context.events().getNanos();
        if (nowNanos >= nextForkAnswerNanos[fromEndpointId]) {
            nextForkAnswerNanos[fromEndpointId] = nowNanos + FORK_ANSWER_INTERVAL_NANOS;
            network.sendHello(endpointId, fromEndpointId, fence.createHello(hello.senderId()));
        }
    }

    private void openReplica() {
        EventQueue events = context.events();
        long nanoOffset = context.random().nextLong(1_000_000 * EventQueue.SECOND);
        SimulatedThreads threads = new SimulatedThreads(context, profile, disk, this::runTask);
        Supplier<StateMachine> stateMachines =
                () -> new InterceptedStateMachine(InventoryStateMachine.create(), this::interceptCommand);
        LongSupplier wallClock = this::getWallMillis;
        long incarnation = context.random().nextLong();
        Executor background = threads.getExecutors().background();
        ReplicaStorage storage =
                ReplicaStorage.open(disk, identity, release, profile.settings(), stateMachines, background);
        SimulatedFence fence = new SimulatedFence(
                identity,
                storage.directory(),
                storage.deferredWrites().wrapExecutor(background),
                incarnation,
                wallClock);
        ReplicaEnvironment environment = new ReplicaEnvironment(
                identity,
                network.getSite(getId()),
                stateMachines,
                disk,
                network.createTransport(endpointId, fence),
                threads.getExecutors(),
                () -> nanoOffset + events.getNanos(),
                wallClock,
                0,
                incarnation,
                storage.directory().getClusterVersion());
        ChangeFeed feed = new ChangeFeed(environment, profile.getFeedSettings());
        Replica replica = Replica.start(environment, profile.settings(), storage, checker, registry -> {
            feed.register(registry);
            registerReaderService(environment, storage, registry);
        });
        process =
                new RunningReplica(replica, feed, threads, replica.getPeerListener(), fence, environment.membership());
        fence.start(process.listener()::onSuperseded);
        gaps.observeStart(this, replica.getGapIndex());
        postponeRedial();
        scheduleTick(process, profile.tickNanos());
        network.onProcessStarted(endpointId);
    }

    private void registerReaderService(
            ReplicaEnvironment environment, ReplicaStorage storage, ReplicaRegistry registry) {
        if (readerNetwork != null) {
            List<ReaderService> services = new ArrayList<>();
            ReaderTransport transport = readerNetwork.createTransport(
                    getId(),
                    action -> notifyListener(_ -> services.forEach(service -> action.accept(service.getListener()))));
            services.add(
                    new ReaderService(environment, profile.settings(), storage, registry, transport, voterAddresses));
        }
    }

    private void scheduleRepairListener() {
        context.events().schedule(0, repairListener);
    }

    private void interceptCommand(byte[] envelope) {
        executionListener.accept(envelope);
        if (Arrays.equals(envelope, corruptedEnvelope)) {
            context.trace("replica %d: wrong execution", getId());
            envelope[Envelope.getCommandBodyOffset(envelope, 0) + 1] ^= 1;
            corruptedEnvelope = null;
            hasExecutedWrongly = true;
            checker.onStateCorrupted();
        }
    }

    private void scheduleTick(RunningReplica target, long intervalNanos) {
        target.threads().schedule(ExecutorKind.CORE, intervalNanos, () -> {
            target.replica().tick();
            checker.observeStatus(target.replica().getStatus());
            redialIfRemoved(target.fence());
            scheduleTick(target, intervalNanos);
        });
    }

    /**
     * A real peer closes its connections to a removed replica, which dials again and is refused with the tombstone. So
     * the replica also learns of its removal from a peer to which it sends no message.
     */
    private void redialIfRemoved(SimulatedFence fence) {
        List<SimulatedMachine> peers = network.listPeersWithTombstone(endpointId);
        if (peers.isEmpty()) {
            postponeRedial();
        } else if (context.events().getNanos() >= nextRedialNanos) {
            context.trace("replica %d: redial", getId());
            peers.forEach(peer -> network.sendHello(endpointId, peer.endpointId, fence.createHello(peer.getId())));
            postponeRedial();
        }
    }

    private void postponeRedial() {
        nextRedialNanos = context.events().getNanos() + REDIAL_DELAY_NANOS;
    }

    boolean hasTombstone(int replicaId) {
        return process != null && process.fence().hasTombstone(replicaId);
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            if (!disk.isCrashed()) {
                handleFailure(e);
                return;
            }
        }
        if (disk.isCrashed()) {
            context.counters().increment(Counter.CRASHES_IN_WRITE);
            exit();
        } else if (process != null) {
            if (!hasAbandonedDisk()) {
                gaps.observeStep(
                        this, process.replica().getGapIndex(), process.replica().getSkipPoint());
            }
            observeMembership(process.membership().get());
        }
    }

    private void observeMembership(Membership current) {
        if (!current.equals(membership)) {
            membership = current;
            if (current.getVoters().contains(getId())) {
                checker.onPromoted();
            }
            membershipListener.accept(current);
        }
    }

    private void handleFailure(RuntimeException failure) {
        if (failure instanceof AbandonedHistoryException) {
            context.trace("replica %d: %s", getId(), failure);
            kill();
            context.events().schedule(0, this::start);
            return;
        }
        if (failure instanceof RemovedReplicaException
                || (failure instanceof IllegalStateException
                        && process != null
                        && process.fence().isReplaced())) {
            context.trace("replica %d: %s", getId(), failure);
            exit();
            return;
        }
        if (failure instanceof DiskFullException && process == null) {
            // A real process waits, and opens its files again.
            context.trace("replica %d: the start waits: %s", getId(), failure);
            context.counters().increment(Counter.FULL_DISKS);
            exit();
            return;
        }
        if (String.valueOf(failure).contains("needs a later release") && release.max() < FormatVersion.CURRENT) {
            context.trace("replica %d: %s", getId(), failure);
            setRelease(new VersionRange(release.max(), release.max() + 1));
            exit();
            return;
        }
        Throwable cause = failure instanceof UncertainCommitException ? failure.getCause() : failure;
        String message = String.valueOf(cause);

        if (!(cause instanceof StorageException exception)
                || (cause instanceof DamagedFileException && !(cause instanceof UnreadableFileException))
                || !message.endsWith("Input/output error")) {
            throw new Violation(
                    Invariant.NO_UNEXPECTED_EXCEPTION, "replicaId=%d threw %s".formatted(getId(), failure), failure);
        }
        context.trace("replica %d: %s", getId(), message);
        context.counters().increment(Counter.IO_ERRORS);
        storageFailure = exception;
        exit();
    }

    private void exit() {
        kill();
        exitListener.run();
    }

    private RunningReplica requireProcess() {
        if (process == null) {
            throw new IllegalStateException("replicaId=%d is not running".formatted(getId()));
        }
        return process;
    }
}
