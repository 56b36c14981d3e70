package io.cinnabar.replica;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Topology;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.GarbageBudget;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.LogView;
import io.cinnabar.recovery.ReaderSource;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryEffect;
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
import io.cinnabar.recovery.RecoveryHost;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.StateHistory;
import io.cinnabar.recovery.StateView;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.replica.state.StateApplier;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Creates a replica's {@link Recovery}, and applies its effects to the log and the state. Confined to the core thread. */
final class RecoveryDriver {
    private final ReplicaEnvironment environment;
    private final ManagedLog log;
    private final StateApplier applier;
    private final ReplicaObserver observer;
    private final RecoveryContext context;
    private final Recovery recovery;
    private boolean hasFailedTransfer;

    RecoveryDriver(
            ReplicaEnvironment environment,
            Topology topology,
            RecoverySettings settings,
            ReplicaStorage storage,
            ManagedLog log,
            StateApplier applier,
            Executor core,
            ReplicaObserver observer) {
        this.environment = environment;
        this.observer = observer;
        this.log = log;
        this.applier = applier;
        context = new RecoveryContext(
                topology,
                settings,
                new Host(environment.transport()),
                storage.log(),
                storage.checkpoints(),
                environment.stateMachines(),
                core,
                environment.executors().background(),
                environment.nanoClock(),
                environment.getNanos() - TimeUnit.MILLISECONDS.toNanos(environment.uptimeMillis()),
                new AtomicLong(environment.incarnation())::getAndIncrement);
        recovery = new Recovery(context);
    }

    void register(ReplicaRegistry registry) {
        PeerMessageRouter router = registry.getPeerRouter();
        router.registerReceiver(
                PeerMessageType.RECOVERY,
                (peerId, body) -> recovery.receive(peerId, body.readBytes(body.getRemaining())));
        router.setBulkReceiver(recovery::receive);
        router.addConnectionListener(peerId -> recovery.onPeerConnected());
        router.addDisconnectionListener(recovery::onPeerDisconnected);
        registry.addEntryListener(entry -> {
            if (entry.type() == EntryType.SNAPSHOT) {
                recovery.onSnapshotMarker(entry);
            }
        });
    }

    Recovery getRecovery() {
        return recovery;
    }

    /** Returns a source of this replica's log and state for the readers that {@code transport} reaches. */
    ReaderSource createReaderSource(PeerTransport transport) {
        return recovery.createReaderSource(context.withHost(new Host(transport)));
    }

    /** Tells the observer of a transfer that has failed since the last call, and whether requests are still admitted. */
    void reportFailedTransfer(boolean isServing) {
        if (hasFailedTransfer) {
            hasFailedTransfer = false;
            observer.onTransferFailed(isServing);
        }
    }

    void flush() {
        for (List<RecoveryEffect> effects = recovery.poll(); !effects.isEmpty(); effects = recovery.poll()) {
            effects.forEach(this::applyEffect);
        }
        log.setStateMissing(recovery.isRepairing());
    }

    private void applyEffect(RecoveryEffect effect) {
        switch (effect) {
            case ObserveTerm(long term) -> log.observeTerm(term);
            case SetCatchingUp(boolean isCatchingUp) -> log.setCatchingUp(isCatchingUp);
            case Skip _ -> log.trySkip();
            case AppendCommitted append -> log.appendCommitted(append.sourceTerm(), append.entries());
            case ProposeSnapshot(byte[] payload) -> log.proposeMarker(EntryType.SNAPSHOT, payload);
            case LoadCheckpoint _ -> applier.loadCheckpoint();
            case LoadSnapshot snapshot -> applier.loadSnapshot(snapshot);
            case InstallSnapshot install -> {
                log.installSnapshot(install.sourceTerm(), install.point());
                applier.onSnapshotStored();
            }
            case DiscardState _ -> {
                hasFailedTransfer |= applier.getView().origin() == StateView.Origin.TRANSFER;
                applier.discardState();
            }
            case Execute execute -> applier.addEntries(execute.entries());
            case StoreCheckpoint _ -> applier.storeCheckpointNow();
        }
    }

    private final class Host implements RecoveryHost {
        private final PeerTransport transport;

        Host(PeerTransport transport) {
            this.transport = transport;
        }

        @Override
        public void sendControl(int peerId, byte[] message) {
            ByteWriter writer = new ByteWriter(1 + message.length).writeEnum(PeerMessageType.RECOVERY);
            transport.sendControl(peerId, writer.writeBytes(message).finish());
        }

        @Override
        public void sendBulk(int peerId, int streamIndex, byte[] message) {
            transport.sendBulk(peerId, streamIndex, message);
        }

        @Override
        public LogView getLogView() {
            return log.getView();
        }

        @Override
        public StateView getStateView() {
            return applier.getView();
        }

        @Override
        public boolean closeScanSnapshots(long maxIndex) {
            return applier.getEngine().closeScanSnapshots(maxIndex);
        }

        @Override
        public MemoryUsage getMemoryUsage() {
            return applier.getEngine().getMemoryUsage();
        }

        @Override
        public int getFormatVersion() {
            return environment.version().getCurrent();
        }

        @Override
        public Snapshot openSnapshot() {
            return applier.getEngine().openSnapshot();
        }

        @Override
        public Snapshot openLeasedSnapshot() {
            observer.onSnapshotLeased(log.getView().gapIndex());
            return openSnapshot();
        }

        @Override
        public long countChangedBytes(long baseIndex) {
            return applier.getEngine().countChangedBytes(baseIndex);
        }

        @Override
        public FileDetailsStore getDetails() {
            return applier.getState().getDetails();
        }

        @Override
        public EventStore getEventStore() {
            return applier.getState().getEventStore();
        }

        @Override
        public int getOriginId() {
            return getFormatVersion() >= FormatVersion.V8
                    ? applier.getState().getDigestMonitor().getOriginId()
                    : LeaseOffer.NO_ORIGIN;
        }

        @Override
        public void markCopy(long index, int originId) {
            applier.getState().getDigestMonitor().markCopy(index, originId);
        }

        @Override
        public boolean isStateContradicted() {
            return applier.getState().getDigestMonitor().isContradicted();
        }

        @Override
        public StateHistory getHistory() {
            return applier.getState().getHistory();
        }

        @Override
        public GarbageBudget getGarbageBudget() {
            return applier.getState().getTransferBudget();
        }
    }
}
