package io.cinnabar.reader;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.HistoryReport;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.reader.ReaderMessage.Heartbeat;
import io.cinnabar.reader.ReaderMessage.MarkerRequest;
import io.cinnabar.reader.ReaderMessage.Report;
import io.cinnabar.reader.ReaderMessage.SourceResponse;
import io.cinnabar.replica.AbandonedHistoryException;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.replica.storage.DeferredWrites;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A reader's dealings with the other members: it reports to the voters, follows a publisher, reaches the sources of a
 * rejoin, and serves the readers below it. Confined to the core thread.
 */
final class Upstream implements ReaderLinks.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Upstream.class);
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Without a voter, the stored and the configured addresses take turns for this long. */
    private static final long SEED_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** What the reader does with its messages. Called on the core thread, unless stated. */
    interface Listener {
        ReaderState getState();

        /** Returns whether the reader holds or has begun to fetch any data. */
        boolean hasData();

        void onHeartbeat();

        /** Receives the messages of the subscription, and those of other readers. */
        void handleMessage(int memberId, ReaderMessage message);

        void handleDisconnection(int memberId);

        /** Receives a source's response on any thread. */
        void handleSourceResponse(int memberId, byte[] frame);

        void onRemoved();
    }

    private final ReplicaEnvironment environment;
    private final ReaderTransport transport;
    private final ReaderTable.Registration registration;
    private final Map<Integer, ReplicaAddress> seedsById;
    private final Listener listener;
    private final ClusterView view;
    private final ReaderLinks links;
    private final ReaderFile file;
    private final Executor versionWriter;
    private final Executor core;
    private ReaderMetadata metadata;
    private volatile Map<Integer, ReplicaAddress> votersById;
    private @Nullable ReaderTable dialledTable;
    private long nextReportNanos;
    private int markerCount;
    private int unsupportedVersion;
    private boolean isRaisingVersion;

    Upstream(
            ReplicaEnvironment environment,
            ReaderEnvironment reader,
            DeferredWrites deferredWrites,
            Executor core,
            Listener listener) {
        this.environment = environment;
        this.core = core;
        this.listener = listener;
        transport = reader.transport();
        seedsById = reader.votersById();
        String site = environment.site().name();
        registration = new ReaderTable.Registration(
                new ReaderList.Reader(reader.readerId(), reader.address().toString(), site),
                environment.wallClock().getAsLong());
        view = new ClusterView(reader.readerId(), site);
        links = new ReaderLinks(transport, environment.version(), core, this);
        file = new ReaderFile(environment, deferredWrites, ReaderMetadata.FILE_NAME);
        versionWriter = deferredWrites.wrapExecutor(environment.executors().metadata());
        metadata = ReaderMetadata.read(environment.fileSystem());
        votersById = metadata.votersById().isEmpty() ? seedsById : metadata.votersById();
        nextReportNanos = environment.getNanos();
    }

    ClusterView getView() {
        return view;
    }

    ReaderLinks getLinks() {
        return links;
    }

    /** Thread-safe. */
    Map<Integer, ReplicaAddress> getVoters() {
        return votersById;
    }

    /** Returns whether this reader's data may contradict the cluster's, or the reader is no longer a member. */
    boolean isExcluded() {
        return metadata.isAbandoned()
                || view.getTable().isRemoved(registration.reader().id());
    }

    @Nullable
    String findWarning() {
        if (unsupportedVersion > 0) {
            return "Its release lacks cluster version %d: upgrade it.".formatted(unsupportedVersion);
        }
        return view.getLeaderId() == 0 ? "It reaches no voter that has a leader." : null;
    }

    /** Asks the voters in turn, since the proposal of any one may be lost. */
    void requestMarker(long sessionId) {
        List<ClusterView.Candidate> voters = view.listVoters();
        if (!voters.isEmpty()) {
            links.send(voters.get(Math.floorMod(markerCount++, voters.size())).id(), new MarkerRequest(sessionId));
        }
    }

    void tick(long nowNanos) {
        view.expireHeartbeats(nowNanos);
        file.flush();
        if (nowNanos - nextReportNanos < 0) {
            return;
        }
        nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;

        // The configuration may have been corrected by hand since the addresses were stored.
        Map<Integer, ReplicaAddress> recipients = new TreeMap<>(votersById);
        if (view.getLeaderId() == 0) {
            seedsById.forEach(
                    Math.floorMod(nowNanos / SEED_PERIOD_NANOS, 2) == 0 ? recipients::putIfAbsent : recipients::put);
        }
        updateAddresses(recipients);
        Report report = new Report(registration, listener.getState());
        recipients.keySet().forEach(voterId -> links.send(voterId, report));
    }

    private void updateAddresses(Map<Integer, ReplicaAddress> voters) {
        Map<Integer, ReplicaAddress> addresses = new HashMap<>(voters);
        dialledTable = view.getTable();
        dialledTable
                .getList()
                .readers()
                .forEach(reader -> addresses.put(reader.id(), ReplicaAddress.parse(reader.address())));
        transport.setAddresses(addresses);
    }

    @Override
    public Set<Long> getForceIds() {
        return metadata.forceIds();
    }

    @Override
    public void handleFrame(int memberId, ReaderFrame frame) {
        boolean isReader = ReaderIds.isReader(memberId);
        if (isExcluded()
                || (isReader && view.getTable().isRemoved(memberId))
                || !acceptVersion(frame.formatVersion(), isReader)) {
            return;
        }
        boolean isAuthoritative =
                !isReader && frame.message() instanceof Heartbeat heartbeat && heartbeat.leaderId() != 0;
        if (!frame.forceIds().equals(metadata.forceIds())) {
            boolean isLater = isAuthoritative && !metadata.forceIds().containsAll(frame.forceIds());
            if (!isLater || !tryAdoptHistory(frame.forceIds())) {
                return;
            }
        }
        if (isAuthoritative
                && !links.getLineage()
                        .tryAcceptReport(memberId, new HistoryReport(frame.lineage(), HistoryReport.State.TRUSTED))) {
            abandonData();
            return;
        }
        if (!isAuthoritative && links.isOfOtherHistory(frame)) {
            return;
        }
        switch (frame.message()) {
            case Heartbeat heartbeat when !isReader -> handleHeartbeat(memberId, heartbeat);
            case SourceResponse response -> listener.handleSourceResponse(memberId, response.frame());
            default -> listener.handleMessage(memberId, frame.message());
        }
    }

    @Override
    public void handleDisconnection(int memberId) {
        view.forgetVoter(memberId);
        listener.handleDisconnection(memberId);
    }

    @Override
    public void handleBulkMessage(int memberId, byte[] message) {
        listener.handleSourceResponse(memberId, message);
    }

    /** Returns false, so that the message is dropped, until this reader has stored {@code version}. */
    private boolean acceptVersion(int version, boolean isFromReader) {
        ClusterVersion own = environment.version();
        if (version > own.getRange().max() && !isFromReader && version != unsupportedVersion) {
            unsupportedVersion = version;
            LOGGER.error(
                    "cluster version={} needs a later release: this one supports versions={}", version, own.getRange());
        } else if (version > own.getCurrent() && version <= own.getRange().max() && !isRaisingVersion) {
            isRaisingVersion = true;
            versionWriter.execute(() -> {
                own.raiseTo(version);
                core.execute(() -> isRaisingVersion = false);
            });
        }
        return version <= own.getCurrent();
    }

    /** Only a reader without data can follow a forced vote. */
    private boolean tryAdoptHistory(Set<Long> forceIds) {
        if (listener.hasData()) {
            abandonData();
            return false;
        }
        storeMetadata(new ReaderMetadata(forceIds, /* isAbandoned= */ false, votersById));
        return true;
    }

    /** Stops this reader, whose next start erases its data. */
    private void abandonData() {
        storeMetadata(new ReaderMetadata(metadata.forceIds(), /* isAbandoned= */ true, votersById));
        file.whenStored(() -> {
            throw new AbandonedHistoryException(
                    "a vote was forced, or the voters were rolled back, since this reader received its data: start it again, and it fetches the whole state");
        });
    }

    private void handleHeartbeat(int voterId, Heartbeat heartbeat) {
        view.recordHeartbeat(voterId, heartbeat, environment.getNanos());
        if (isExcluded()) {
            listener.onRemoved();
            return;
        }
        // A follower's addresses may be older than the leader's, and would undo them.
        boolean isAuthoritative = heartbeat.leaderId() == voterId
                || (heartbeat.leaderId() != 0 && !votersById.containsKey(heartbeat.leaderId()));
        if (isAuthoritative && !heartbeat.votersById().equals(votersById)) {
            votersById = heartbeat.votersById();
            storeMetadata(new ReaderMetadata(metadata.forceIds(), false, votersById));
        }
        if (dialledTable != view.getTable()) {
            updateAddresses(votersById);
        }
        listener.onHeartbeat();
    }

    private void storeMetadata(ReaderMetadata newMetadata) {
        metadata = newMetadata;
        file.setContent(metadata::encode);
    }
}
