package io.cinnabar.reader;

import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.reader.ReaderMessage.Heartbeat;
import io.cinnabar.reader.ReaderMessage.MarkerRequest;
import io.cinnabar.reader.ReaderMessage.Report;
import io.cinnabar.recovery.LogView;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.replica.ReaderHost;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.status.ReaderRoster;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's part in serving readers: it keeps the {@link ReaderTable}, answers reports, and supplies entries, read indexes
 * and the state. Nothing that a reader sends reaches a quorum, admission or the comparison of digests. Confined to the core
 * thread.
 */
public final class ReaderService {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderService.class);
    private static final String FILE_NAME = "readers";
    private static final long ROSTER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BROADCAST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record ReceivedState(ReaderState state, long arrivalNanos) {}

    private final ReplicaEnvironment environment;

    private final Supplier<Map<Integer, ReplicaAddress>> voters;
    private final ReaderHost host;
    private final ReaderLinks links;
    private final ReaderSupplier supplier;
    private final ReaderFile file;
    private final Map<Integer, ReceivedState> receivedStatesById = new TreeMap<>();
    private ReaderTable table;
    private long rosterNanos;
    private long broadcastNanos;

    /**
     * Joins a replica that is starting.
     *
     * @param voters supplies the current address of each voter, by its id
     */
    public ReaderService(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            ReplicaRegistry registry,
            ReaderTransport transport,
            Supplier<Map<Integer, ReplicaAddress>> voters) {
        this.environment = environment;

        this.voters = voters;
        host = registry.getReaderHost();
        Handler handler = new Handler();
        links = new ReaderLinks(transport, environment.version(), registry.getCoreExecutor(), handler);
        links.setLineage(host.getCommittedLog().getLineage());
        supplier = new ReaderSupplier(
                host.getCommittedLog(),
                host.createReadIndexSource(handler),
                host.createReaderSource(links.createSourceTransport()),
                links,
                settings.raft());
        file = new ReaderFile(environment, storage.deferredWrites(), FILE_NAME);
        ByteReader stored = ReaderFile.readContent(environment.fileSystem(), FILE_NAME);
        table = stored == null ? ReaderTable.EMPTY : ReaderTable.decode(stored);
        rosterNanos = environment.getNanos();
        broadcastNanos = rosterNanos;
        publishRoster();

        registry.addTickListener(this::tick);
        registry.addFlushListener(supplier.getPublisher()::flush);

        registry.registerDeferredAdminAction(AdminRequest.Action.REMOVE_READER, this::removeReader);
        registry.getPeerRouter().addConnectionListener(this::sendTable);
        registry.getPeerRouter().registerDecoder(PeerMessageType.READERS, (_, body) -> {
            ReaderTable peerTable = ReaderTable.decode(body);
            return () -> setTable(table.merge(peerTable));
        });
    }

    /** Returns the listener for the {@link ReaderTransport}. */
    public PeerListener getListener() {
        return links;
    }

    private void tick(long nowNanos) {
        if (table == ReaderTable.EMPTY) {
            return;
        }
        supplier.tick(host.getLatencyRatio());
        if (nowNanos - rosterNanos >= ROSTER_INTERVAL_NANOS) {
            rosterNanos = nowNanos;
            receivedStatesById
                    .values()
                    .removeIf(received -> nowNanos - received.arrivalNanos() > ClusterView.SILENCE_NANOS);
            publishRoster();
            // On an empty disk, any file ahead of the first metadata would look like the remainder of a damaged
            // directory.
            if (host.getLog().getView().isGapDurable()) {
                file.flush();
            }
        }
        if (nowNanos - broadcastNanos >= BROADCAST_INTERVAL_NANOS) {
            broadcastTable();
        }
    }

    private void removeReader(Runnable responder, int readerId) {
        setTable(table.withoutReader(readerId));
        file.whenStored(responder);
    }

    private void setTable(ReaderTable newTable) {
        if (newTable != table) {
            table = newTable;
            LOGGER.info(
                    "the readers are now {}",
                    table.getList().readers().stream()
                            .map(reader -> ReaderIds.formatName(reader.id()))
                            .toList());
            file.setContent(table::encode);
            receivedStatesById.keySet().removeIf(table::isRemoved);
            supplier.getPublisher().denySubscribers(table::isRemoved);
            publishRoster();
            broadcastTable();
        }
    }

    private void broadcastTable() {
        broadcastNanos = environment.getNanos();
        voters.get().keySet().forEach(this::sendTable);
    }

    private void sendTable(int voterId) {
        if (table != ReaderTable.EMPTY && voterId != environment.getReplicaId()) {
            environment
                    .transport()
                    .sendControl(
                            voterId,
                            table.encode(new ByteWriter().writeEnum(PeerMessageType.READERS))
                                    .finish());
        }
    }

    private void publishRoster() {
        host.setRoster(ReaderRoster.create(table.getList(), listStates()));
    }

    private Map<Integer, ReaderState> listStates() {
        Map<Integer, ReaderState> statesById = new TreeMap<>();
        receivedStatesById.forEach((readerId, received) -> statesById.put(readerId, received.state()));
        return statesById;
    }

    private void handleReport(int readerId, Report report, LogView log) {
        if (!table.isRemoved(readerId) && report.registration().reader().id() == readerId) {
            receivedStatesById.put(readerId, new ReceivedState(report.state(), environment.getNanos()));
            setTable(table.withReader(report.registration()));
        }
        links.send(
                readerId,
                new Heartbeat(
                        log.isVoting() ? log.leaderId() : 0,
                        log.commitIndex(),
                        environment.site().name(),
                        host.listDigests(),
                        voters.get(),
                        table,
                        listStates()));
    }

    private final class Handler implements ReaderLinks.Handler, ReaderHost.ReadIndexListener {
        @Override
        public Set<Long> getForceIds() {
            return host.getForceIds();
        }

        @Override
        public void handleFrame(int readerId, ReaderFrame frame) {
            LogView log = host.getLog().getView();
            if (frame.message() instanceof Report report) {
                handleReport(readerId, report, log);
            } else if (table != ReaderTable.EMPTY
                    && !table.isRemoved(readerId)
                    && log.isVoting()
                    && !links.isOfOtherHistory(frame)) {
                // A voter that does not vote may not know yet of a removal, or of a forced vote.
                handleRequest(readerId, frame.message());
            }
        }

        private void handleRequest(int readerId, ReaderMessage message) {
            if (message instanceof MarkerRequest(long sessionId)) {
                host.getLog().proposeMarker(EntryType.SNAPSHOT, new SnapshotMarker(readerId, sessionId).encode());
            } else {
                // The leader's link is the busiest, and a leader that commits has a follower.
                boolean mayPublish = !host.getLog().isLeader() || voters.get().size() == 1;
                supplier.handleMessage(readerId, message, mayPublish, environment.getNanos());
            }
        }

        @Override
        public void handleDisconnection(int readerId) {
            receivedStatesById.remove(readerId);
            supplier.handleDisconnection(readerId);
        }

        @Override
        public void onReadIndex(long id, long index) {
            supplier.getPublisher().onReadIndex(id, index);
        }

        @Override
        public void onReadIndexFailed(long id) {
            supplier.getPublisher().onReadIndexFailed(id);
        }
    }
}
