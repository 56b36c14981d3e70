package io.cinnabar.reader;

import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.Entries;
import io.cinnabar.reader.ReaderMessage.Eviction;
import io.cinnabar.reader.ReaderMessage.IndexResponse;
import io.cinnabar.recovery.Readiness;
import io.cinnabar.recovery.Recovery;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.replica.FlushingExecutor;
import io.cinnabar.replica.MonitoredReplica;
import io.cinnabar.replica.ReaderRecovery;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.Maintenance;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.replica.request.LatencyMonitor;
import io.cinnabar.replica.request.ReadOnlyPath;
import io.cinnabar.replica.request.ReadPipeline;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestPath;
import io.cinnabar.replica.state.StateApplier;
import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.status.LagMonitor;
import io.cinnabar.replica.status.LatencyHistogram;
import io.cinnabar.replica.status.LogTimeMonitor;
import io.cinnabar.replica.status.ReaderRoster;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that answers linearizable reads and counts in no quorum. It has no threads, clocks or sockets of its own.
 * Public methods are thread-safe; everything else runs on the core executor.
 */
public final class ReadReplica implements MonitoredReplica, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadReplica.class);

    /** Readers begin their checkpoints and purges at as many different times as the voters of a cluster of this size. */
    private static final int STAGGER_COUNT = 5;

    /** Longer than a failover of the leader or of the publisher. */
    private static final long MAX_ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    /** Only the voters' heartbeats reveal a divergence, and another reader can supply entries and read indexes without them. */
    private static final long MAX_HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long WRITE_RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SITE_RETURN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ReplicaEnvironment environment;
    private final ReaderEnvironment reader;
    private final ReplicaStorage storage;
    private final ReplicaObserver observer;
    private final Executor core;
    private final Upstream upstream;
    private final ClusterView view;
    private final SourceSlots sources;
    private final ReaderLog log;
    private final LogSubscriber subscriber;
    private final ReaderSupplier supplier;
    private final ReadPipeline reads;
    private final ReadOnlyPath requests;
    private final StateHolder state;
    private final Maintenance maintenance;
    private final StateApplier applier;
    private final ReaderRecovery recoveryDriver;
    private final Recovery recovery;
    private final LagMonitor executionLag = new LagMonitor();
    private final LagMonitor publisherLag = new LagMonitor();
    private final LogTimeMonitor logTimeMonitor = new LogTimeMonitor();
    private final AtomicBoolean isTickQueued = new AtomicBoolean();
    private final long startMillis;
    private volatile ReaderRoster roster = ReaderRoster.EMPTY;
    private volatile long logTime;
    private volatile LongSupplier certificateExpiryMillis = () -> ReplicaHealth.NO_CERTIFICATE;
    private volatile LongSupplier residentBytes = () -> 0;

    /** Is false until a voter has answered, without which a rejoin would plan with no source. */
    private boolean isStarted;

    private long entryNanos;
    private long heartbeatNanos;
    private long publisherCheckNanos;
    private long writeRetryNanos;
    private int repairCount;
    private @Nullable Runnable drainListener;

    private ReadReplica(
            ReplicaEnvironment baseEnvironment,
            ReaderEnvironment reader,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReplicaObserver observer) {
        this.reader = reader;
        this.storage = storage;
        this.observer = observer;
        core = new FlushingExecutor(baseEnvironment.executors().core(), () -> {}, this::flush);
        upstream = new Upstream(baseEnvironment, reader, storage.deferredWrites(), core, new UpstreamListener());
        view = upstream.getView();
        ReaderLinks links = upstream.getLinks();
        sources = new SourceSlots(reader.readerId(), links);
        environment = baseEnvironment.withTransport(sources);
        startMillis = environment.wallClock().getAsLong() - environment.uptimeMillis();
        entryNanos = environment.getNanos() - MAX_ENTRY_INTERVAL_NANOS;
        publisherCheckNanos = environment.getNanos();
        writeRetryNanos = environment.getNanos();

        LogListener logListener = new LogListener();
        log = new ReaderLog(environment, settings.raft(), storage, core, view, logListener);
        subscriber = new LogSubscriber(environment.incarnation(), links, logListener, environment.getNanos());

        reads = new ReadPipeline(settings.requests(), new LatencyMonitor());
        requests = new ReadOnlyPath(reads, core, environment.nanoClock());

        state = new StateHolder(
                environment, settings, storage.checkpoints(), storage.log(), core, observer, this::repairState);
        reads.setDetailsDamageCheck(() -> state.getDetailsDamage() != null);
        reads.setRetryIndex(state::getReadRetryIndex);
        maintenance =
                new Maintenance(environment, settings, storage, state, log, core, observer, this::repairState, _ -> {});
        applier = new StateApplier(environment, settings, storage, log, state, core, new ApplierListener());
        recoveryDriver = new ReaderRecovery(
                environment, sources.getTopology(), settings.recovery(), storage, log, applier, core, observer);
        recovery = recoveryDriver.getRecovery();
        supplier = new ReaderSupplier(
                log,
                id -> subscriber.requestReadIndex(LogTimeMonitor.READ_ID - id),
                recoveryDriver.createReaderSource(links.createSourceTransport()),
                links,
                settings.raft());
        // An interrupted first start leaves metadata without a log.
        boolean isEmpty = log.getCommitIndex() == 0 && storage.checkpoints().getDamage() == null;
        repairCount = storage.hasDamagedFile() && !isEmpty ? 1 : 0;
    }

    /** Returns the identity for the reader's {@link ReplicaEnvironment}, which only staggers its background work. */
    public static DirectoryIdentity createEnvironmentIdentity(UUID clusterId, int readerId) {
        return new DirectoryIdentity(clusterId, 1 + readerId % STAGGER_COUNT, STAGGER_COUNT);
    }

    /** Takes ownership of {@code storage}. The caller then calls {@link #tick} and starts the transport. */
    public static ReadReplica start(
            ReplicaEnvironment environment,
            ReaderEnvironment reader,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReplicaObserver observer) {
        ReadReplica replica = new ReadReplica(environment, reader, settings, storage, observer);
        replica.maintenance.getDiskMonitor().measureInitialSpace();
        replica.state.preloadCheckpoint();
        replica.core.execute(() -> {
            replica.log.startWriting();
            if (storage.isCheckpointLost(replica.log.getGapIndex())) {
                replica.recovery.startRepair();
            } else {
                replica.state.repairIfMarkedDiverged();
            }
        });
        return replica;
    }

    /** Returns the listener for the transport. */
    public PeerListener getListener() {
        return upstream.getLinks();
    }

    /** Returns the voters' current addresses, by their ids. */
    public Map<Integer, ReplicaAddress> getVoters() {
        return upstream.getVoters();
    }

    /** Advances timeouts; call it every few milliseconds. */
    public void tick() {
        if (!isTickQueued.getAndSet(true)) {
            core.execute(this::advanceTime);
        }
    }

    @Override
    public void submit(RequestBatch batch) {
        requests.submit(batch);
    }

    /** Actions on the cluster are the voters', so any but the verification of a file starts nothing. */
    @Override
    public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
        core.execute(() -> {
            if (request.action() == AdminRequest.Action.VERIFY_DETAILS) {
                state.verifyDetailsFile(request.argument());
            }
            callback.accept(getStatus());
        });
    }

    @Override
    public void readDiagnostics(Consumer<ReplicaDiagnostics> callback) {
        core.execute(() -> callback.accept(ReplicaDiagnostics.measure(
                getStatus(), 0, state.getEngine(), storage, maintenance, new LatencyHistogram())));
    }

    @Override
    public ReaderList getReaders() {
        return roster.list();
    }

    @Override
    public List<ReaderView> listReaderViews() {
        return roster.views();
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
    public int getClusterVersion() {
        return environment.version().getCurrent();
    }

    @Override
    public String getSiteName() {
        return environment.site().name();
    }

    @Override
    public boolean isLeader() {
        return false;
    }

    @Override
    public boolean isLogRateHigh() {
        return false;
    }

    @Override
    public long getLogTime() {
        return logTime;
    }

    /** Makes the status report these values, whose suppliers must not block. */
    public void setProcessGauges(LongSupplier newCertificateExpiryMillis, LongSupplier newResidentBytes) {
        certificateExpiryMillis = newCertificateExpiryMillis;
        residentBytes = newResidentBytes;
    }

    public void setMemoryLimit(MemoryLimit limit) {
        maintenance.setMemoryLimit(limit);
    }

    /** Touches the memory that the state will grow into next. It may block for milliseconds. */
    public void prefaultState() {
        state.getEngine().prefault();
    }

    /** Refuses new reads, and runs {@code listener} once the others are answered. */
    public void drain(Runnable listener) {
        core.execute(() -> drainListener = listener);
    }

    /** Frees memory and files. The executors must have stopped. */
    @Override
    public void close() {
        applier.close();
        storage.close();
    }

    private void advanceTime() {
        isTickQueued.set(false);
        long nowNanos = environment.getNanos();
        upstream.tick(nowNanos);
        reads.tick(nowNanos);
        if (!isStarted || upstream.isExcluded()) {
            // The maintenance does not run, and a write that waits for space may be what ends this state.
            if (nowNanos - writeRetryNanos >= WRITE_RETRY_INTERVAL_NANOS) {
                writeRetryNanos = nowNanos;
                storage.deferredWrites().retryWrites();
            }
            return;
        }

        recovery.tick(1);
        supplier.tick(executionLag.isLagging() ? Double.POSITIVE_INFINITY : 1);
        state.tick(nowNanos, /* isServingTransfer= */ false);
        maintenance.tick(nowNanos, logTime, applier, recovery);
        reviewPublisher(nowNanos);
        if (drainListener != null && requests.getOutstandingBytes() == 0) {
            drainListener.run();
        }
    }

    /** Leaves a publisher that lags, and one in another site once this site has its own again. */
    private void reviewPublisher(long nowNanos) {
        publisherLag.update(view.getCommitIndex(), log.getCommitIndex(), nowNanos);
        boolean isLagging = publisherLag.isLagging() && log.hasCapacity() && !log.isBehindTail();
        if (nowNanos - publisherCheckNanos
                >= (isLagging ? 2 * LogSubscriber.STALL_NANOS : SITE_RETURN_INTERVAL_NANOS)) {
            publisherCheckNanos = nowNanos;
            if (isLagging
                    || (!view.isLocal(subscriber.getPublisherId())
                            && view.listPublishers().stream().limit(1).anyMatch(view::isLocal))) {
                subscriber.leavePublisher();
            }
        }
    }

    /** Turns the inputs since the last flush into messages, log writes and dispatched entries. */
    private void flush() {
        long nowNanos = environment.getNanos();
        if (!isStarted || upstream.isExcluded()) {
            requests.setRefusal(Refusal.RECOVERING);
            return;
        }

        recoveryDriver.flush();
        supplier.getPublisher().flush(nowNanos);
        reads.requestReadIndex(subscriber, nowNanos);
        subscriber.flush(nowNanos);
        applier.dispatchEntries();
        log.flush(nowNanos);

        logTime = applier.getLogTime();
        logTimeMonitor.update(logTime, applier.getDispatchedIndex(), nowNanos, subscriber::requestReadIndex);
        executionLag.update(log.getLeaderCommitIndex(), applier.getDispatchedIndex(), nowNanos);
        requests.setRefusal(findRefusal(nowNanos));
        reads.dispatchConfirmed(state.getEngine(), applier.getDispatchedIndex());
    }

    /** Only the first two conditions are needed for a right answer. The others send clients elsewhere before they wait. */
    private @Nullable Refusal findRefusal(long nowNanos) {
        if (recovery.getReadiness() == Readiness.RECOVERING || applier.hasLargeBacklog()) {
            return Refusal.RECOVERING;
        }
        if (nowNanos - heartbeatNanos >= MAX_HEARTBEAT_INTERVAL_NANOS) {
            return Refusal.NO_LEADER;
        }
        if (nowNanos - entryNanos >= MAX_ENTRY_INTERVAL_NANOS) {
            return view.getLeaderId() == 0 ? Refusal.NO_LEADER : Refusal.RECOVERING;
        }
        if (!RequestPath.canFinishRequests(requests.getRefusal())
                && applier.getDispatchedIndex() < view.getCommitIndex()) {
            return Refusal.RECOVERING;
        }
        if (drainListener != null) {
            return Refusal.DRAINING;
        }
        return executionLag.isLagging() ? Refusal.OVERLOADED : null;
    }

    private boolean isComplete() {
        return RequestPath.canFinishRequests(requests.getRefusal())
                && recovery.getReadiness() == Readiness.COMPLETE
                && !state.needsDetailsRepair();
    }

    private void repairState(String cause) {
        LOGGER.error("the state will be replaced by that of the voters: {}", cause);
        repairCount++;
        observer.onRepairStarted();
        requests.setRefusal(Refusal.RECOVERING);
        applier.discardState();
        log.setStateMissing(true);
        recovery.startRepair();
    }

    private LogPoint getAppliedPoint() {
        return state.getEngine().isStarted() ? state.getEngine().getAppliedPoint() : LogPoint.ORIGIN;
    }

    /** Core executor only; other threads use {@link #administer}. */
    public ReplicaStatus getStatus() {
        Engine engine = state.getEngine();
        LogPoint applied = getAppliedPoint();
        return new ReplicaStatus(
                reader.readerId(),
                ReplicaStatus.Role.READER,
                log.getLastTerm(),
                view.getLeaderId(),
                isServing(),
                /* isVoting= */ false,
                log.getLeaderCommitIndex(),
                applied.index(),
                applied.position(),
                Math.max(0, log.getLeaderCommitIndex() - applied.index()),
                logTime,
                storage.checkpoints().getPoint().index(),
                state.isCheckpointing(),
                engine.getMemoryUsage().getStateBytes(),
                engine.getSegmentCount(),
                repairCount
                        + state.getDetailsRepairCount()
                        + maintenance.getDiskMonitor().getDamageCount(),
                startMillis,
                state.getDigestMonitor().getLocalDigests(),
                recovery.getStatus(),
                getHealth());
    }

    private ReplicaHealth getHealth() {
        long expiryMillis = certificateExpiryMillis.getAsLong();
        SalesState sales = environment.wallClock().getAsLong() > expiryMillis
                ? SalesState.CERTIFICATE_EXPIRED
                : switch (requests.getRefusal()) {
                    case null -> SalesState.RUNNING;
                    case NO_LEADER -> SalesState.NO_LEADER;
                    case OVERLOADED -> SalesState.OVERLOADED;
                    case DRAINING -> SalesState.DRAINING;
                    default -> SalesState.RECOVERING;
                };
        List<String> warnings = Stream.of(
                        upstream.findWarning(),
                        recovery.describeSlowLink(),
                        storage.log().isOutOfSpace() ? "Its log waits for disk space." : null,
                        maintenance.getMemoryMonitor().isLocallyFull()
                                ? "Its state is at its memory limit, which stops no sales: give it more memory."
                                : null)
                .filter(Objects::nonNull)
                .toList();
        return new ReplicaHealth(
                sales,
                isComplete(),
                /* isDiskStalled= */ false,
                expiryMillis,
                SoftwareVersion.CURRENT,
                residentBytes.getAsLong(),
                /* isStale= */ false,
                /* isAtMemoryLimit= */ false,
                /* fullPartitionCount= */ 0,
                warnings,
                environment.version().getRange(),
                getSiteName(),
                /* lacksOnlyEvents= */ false,
                /* membership= */ null);
    }

    private final class UpstreamListener implements Upstream.Listener {
        @Override
        public ReaderState getState() {
            return new ReaderState(
                    isServing(),
                    isComplete(),
                    getAppliedPoint().index(),
                    Math.max(0, subscriber.getPublisherId()),
                    requests.getReadCount());
        }

        @Override
        public boolean hasData() {
            return isStarted || storage.directory().getCondition() != DataDirectory.Condition.EMPTY;
        }

        @Override
        public void onHeartbeat() {
            roster = view.createRoster();
            if (view.getLeaderId() != 0) {
                isStarted = true;
                heartbeatNanos = environment.getNanos();
            }
            sources.assignSlots(view, recovery.getReadiness() != Readiness.COMPLETE, recovery::onPeerDisconnected);
            supplier.getPublisher().denySubscribers(view.getTable()::isRemoved);
            state.getDigestMonitor()
                    .setVotes(view.collectDigestVotes(
                            ReplicaSet.copyOf(getVoters().keySet())));
        }

        @Override
        public void handleMessage(int memberId, ReaderMessage message) {
            switch (message) {
                case Entries entries -> subscriber.handleEntries(entries);
                case Denial denial -> subscriber.handleDenial(denial);
                case Eviction eviction -> subscriber.handleEviction(eviction);
                case IndexResponse response -> subscriber.handleIndexResponse(response);
                default -> {
                    // A reader that hears no voter may not know of a removal.
                    if (ReaderIds.isReader(memberId) && view.getLeaderId() != 0) {
                        supplier.handleMessage(
                                memberId,
                                message,
                                memberId > reader.readerId() && !log.isAwaitingRepair(),
                                environment.getNanos());
                    }
                }
            }
        }

        @Override
        public void handleDisconnection(int memberId) {
            supplier.handleDisconnection(memberId);
            if (memberId == subscriber.getPublisherId()) {
                subscriber.leavePublisher();
            }
            if (sources.findSlotId(memberId) != SourceSlots.NO_SLOT) {
                recovery.onPeerDisconnected(sources.findSlotId(memberId));
            }
        }

        @Override
        public void handleSourceResponse(int memberId, byte[] frame) {
            int slotId = sources.findSlotId(memberId);
            if (slotId != SourceSlots.NO_SLOT) {
                recovery.receive(slotId, frame);
            }
        }

        @Override
        public void onRemoved() {
            reader.removalListener().run();
        }
    }

    /** Read ids are as on a voter: those of clients are positive, and those of other readers below the monitor's. */
    private final class LogListener implements LogSubscriber.Listener, ReaderLog.Listener {
        @Override
        public List<Integer> listPublishers() {
            return view.listPublishers();
        }

        @Override
        public boolean hasCapacity() {
            return log.hasCapacity();
        }

        @Override
        public long getNextIndex() {
            return log.getCommitIndex() + 1;
        }

        @Override
        public void onEntry(LogEntry entry) {
            entryNanos = environment.getNanos();
            log.appendPublished(entry);
        }

        @Override
        public void onEviction(SkipPoint lastPoint) {
            log.recordEviction(lastPoint);
        }

        @Override
        public void onReadIndex(long id, long index) {
            if (id > 0) {
                reads.onReadIndex(id, index);
            } else if (id == LogTimeMonitor.READ_ID) {
                logTimeMonitor.onReadIndex(index);
            } else {
                supplier.getPublisher().onReadIndex(LogTimeMonitor.READ_ID - id, index);
            }
        }

        @Override
        public void onReadIndexFailed(long id) {
            if (id > 0) {
                reads.onReadIndexFailed(id);
            } else if (id == LogTimeMonitor.READ_ID) {
                logTimeMonitor.endConfirmation();
            } else {
                supplier.getPublisher().onReadIndexFailed(LogTimeMonitor.READ_ID - id);
            }
        }

        @Override
        public void onRestarted() {
            subscriber.restartStream();
        }

        /** Only a transfer adds an entry to the cluster's log. A checkpoint that this disk needs is taken here alone. */
        @Override
        public void onMarkerProposed(EntryType type, byte[] payload) {
            if (type == EntryType.SNAPSHOT) {
                upstream.requestMarker(SnapshotMarker.decode(payload).sessionId());
            } else if (type == EntryType.CHECKPOINT && applier.isCurrent()) {
                applier.storeCheckpointNow();
            }
        }
    }

    private final class ApplierListener implements StateApplier.Listener {
        @Override
        public void dispatch(Engine engine, LogEntry entry) {
            observer.onEntryDispatched(entry);
            engine.dispatch(entry, null);
            maintenance.onDispatched(entry);
            supplier.onDispatched(entry);
        }

        @Override
        public void onDamage(RuntimeException damage) {
            repairState(damage.toString());
        }
    }
}
