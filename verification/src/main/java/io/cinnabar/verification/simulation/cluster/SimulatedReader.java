package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.reader.ReadReplica;
import io.cinnabar.reader.ReaderEnvironment;
import io.cinnabar.reader.ReaderMetadata;
import io.cinnabar.replica.AbandonedHistoryException;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.check.Violation;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The disk of one reader, and the process that runs on it, if any. */
public final class SimulatedReader {
    private record RunningReader(ReadReplica replica, SimulatedThreads threads) {}

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final ReaderNetwork network;
    private final UUID clusterId;
    private final int readerId;
    private final Site site;
    private final MachineProfile profile;
    private final MemoryFileSystem disk;
    private final ReplicaChecker checker;
    private @Nullable RunningReader process;
    private byte @Nullable [] corruptedEnvelope;
    private int startCount;
    private boolean isRemoved;
    private boolean hasSeenForcedVote;

    SimulatedReader(SimulatedCluster cluster, UUID clusterId, int readerId, Site site, MachineProfile profile) {
        this.cluster = cluster;
        this.clusterId = clusterId;
        this.readerId = readerId;
        this.site = site;
        this.profile = profile;
        context = cluster.getContext();
        network = cluster.getReaderNetwork();
        disk = new MemoryFileSystem(
                ReaderIds.formatName(readerId), context.random().nextLong());
        checker = new ReplicaChecker(context, readerId, disk, () -> {}, () -> false);
    }

    public int getId() {
        return readerId;
    }

    public MemoryFileSystem getDisk() {
        return disk;
    }

    public ReplicaChecker getChecker() {
        return checker;
    }

    public int getStartCount() {
        return startCount;
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean isServing() {
        return process != null && process.replica().isServing();
    }

    /** Returns whether a process has exited because it learned of its removal. */
    public boolean isRemoved() {
        return isRemoved;
    }

    /** Returns whether a process has exited because a vote was forced. */
    public boolean hasSeenForcedVote() {
        return hasSeenForcedVote;
    }

    public ReplicaStatus getStatus() {
        return Objects.requireNonNull(process).replica().getStatus();
    }

    /** Starts a process unless one is running. It may end at once, if a disk fault is scheduled. */
    public void start() {
        if (process == null) {
            trace("start");
            startCount++;
            runTask(this::openReplica);
        }
    }

    /** Kills the process, if any. Unsynced writes survive. */
    public void kill() {
        RunningReader ended = process;
        if (ended != null) {
            trace("stop");
            checker.onProcessEnded();
            process = null;
            corruptedEnvelope = null;
            ended.threads().stop();
            ended.replica().close();
        }
        network.onProcessEnded(readerId);
        disk.restart();
    }

    /** Pauses the process, if any, for {@code durationNanos}. */
    public void pause(long durationNanos) {
        if (process != null) {
            trace("pause");
            process.threads().pause();
            context.events().schedule(durationNanos, process.threads()::resume);
        }
    }

    public void stall(ExecutorKind kind, long durationNanos) {
        if (process != null) {
            trace("stall executor=" + kind);
            process.threads().stall(kind, durationNanos);
        }
    }

    /** Makes the process execute the command with a wrong booking id. */
    public void corruptExecution(TrackedCommand command) {
        corruptedEnvelope = command.getEnvelope();
    }

    /** Passes the batch to the reader. Returns false if no process is running. */
    public boolean submit(RequestBatch batch) {
        RunningReader target = process;
        if (target != null) {
            target.threads()
                    .schedule(ExecutorKind.CORE, 0, () -> target.replica().submit(batch));
        }
        return target != null;
    }

    public void trace(String event) {
        context.trace("%s: %s", ReaderIds.formatName(readerId), event);
    }

    private void openReplica() {
        SimulatedThreads threads = new SimulatedThreads(context, profile, disk, this::runTask);
        Supplier<StateMachine> stateMachines =
                () -> new InterceptedStateMachine(InventoryStateMachine.create(), this::interceptCommand);
        ReaderMetadata.eraseAbandonedData(disk);
        ReplicaStorage storage = ReplicaStorage.open(
                disk,
                ReaderMetadata.createIdentity(clusterId, readerId),
                profile.settings(),
                stateMachines,
                threads.getExecutors().background());
        ReaderTransport transport = network.createTransport(readerId, action -> {
            if (process != null) {
                action.accept(process.replica().getListener());
            }
        });
        long nanoOffset = context.random().nextLong(1_000_000 * EventQueue.SECOND);
        ReplicaEnvironment environment = new ReplicaEnvironment(
                ReadReplica.createEnvironmentIdentity(clusterId, readerId),
                site,
                stateMachines,
                disk,
                transport,
                threads.getExecutors(),
                () -> nanoOffset + context.events().getNanos(),
                () -> context.events().getNanos() / EventQueue.MILLISECOND,
                0,
                context.random().nextLong(),
                storage.directory().getClusterVersion());
        Runnable removalListener = () -> threads.schedule(ExecutorKind.BACKGROUND, 0, () -> {
            isRemoved = true;
            kill();
        });
        ReaderEnvironment reader = new ReaderEnvironment(
                readerId, ReaderNetwork.getAddress(readerId), cluster.getVoterAddresses(), transport, removalListener);
        process = new RunningReader(
                ReadReplica.start(environment, reader, profile.settings(), storage, checker), threads);
        scheduleTick(process);
    }

    /** Returns whether it runs, and every voter whose address it knows has been removed. */
    public boolean knowsNoVoter() {
        RunningReader running = process;
        return running != null
                && cluster.getMachines().stream()
                        .noneMatch(machine -> running.replica().getVoters().containsKey(machine.getId()));
    }

    private void scheduleTick(RunningReader target) {
        target.threads().schedule(ExecutorKind.CORE, profile.tickNanos(), () -> {
            target.replica().tick();
            checker.observeStatus(target.replica().getStatus());
            scheduleTick(target);
        });
    }

    private void interceptCommand(byte[] envelope) {
        if (Arrays.equals(envelope, corruptedEnvelope)) {
            trace("wrong execution");
            envelope[Envelope.getCommandBodyOffset(envelope, 0) + 1] ^= 1;
            corruptedEnvelope = null;
            checker.onStateCorrupted();
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (AbandonedHistoryException e) {
            hasSeenForcedVote = true;
            kill();
        } catch (RuntimeException e) {
            if (!disk.isCrashed() && !(e instanceof DiskFullException && process == null)) {
                throw new Violation(
                        Invariant.NO_UNEXPECTED_EXCEPTION,
                        "%s threw %s".formatted(ReaderIds.formatName(readerId), e),
                        e);
            }
            kill();
        }
        if (disk.isCrashed()) {
            kill();
        }
    }
}
