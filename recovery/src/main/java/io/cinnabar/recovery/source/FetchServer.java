package io.cinnabar.recovery.source;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;
import static io.cinnabar.recovery.RecoverySettings.MAX_STALL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.MAX_WINDOW;
import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;
import static io.cinnabar.recovery.RecoverySettings.RESPONSE_TIMEOUT_NANOS;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.StateHistory;
import io.cinnabar.recovery.StateView;
import io.cinnabar.recovery.message.DetailsResponse;
import io.cinnabar.recovery.message.FetchResponse;
import io.cinnabar.recovery.message.Message.FetchRefusal;
import io.cinnabar.recovery.message.Message.FetchRequest;
import io.cinnabar.recovery.message.Message.StatusRequest;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.recovery.message.Query.LinesQuery;
import io.cinnabar.recovery.message.Query.LogQuery;
import io.cinnabar.recovery.plan.RoutePlanner;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.log.EncodedEntries;
import io.cinnabar.storage.log.Log;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves committed entries, leased images and details to recovering peers, at the rate that its {@link Pacer} allows.
 * Confined to the core thread; responses are built and sent on background threads.
 */
public final class FetchServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(FetchServer.class);
    /** The most background tasks that serve peers at once. */
    private static final int MAX_TASK_COUNT = 2;

    private final RecoveryContext context;

    private final SnapshotLeases snapshotLeases;

    private final Pacer pacer = new Pacer();
    private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();
    private final ArrayDeque<ByteWriter> idleBuffers = new ArrayDeque<>();
    private final Map<Integer, LogLease> logLeasesByPeerId = new TreeMap<>();
    private int activeTaskCount;
    private long tickNanos;
    private long pacedNanos;
    private long sentBytes;
    private long detailsNanos;

    private record QueuedRequest(int peerId, FetchRequest request) {}

    /** Lapses while its peer makes no progress, even if the peer goes on renewing it. */
    private static final class LogLease {
        private long firstIndex;
        private long highestFirstIndex = -1;
        private boolean isCatchingUp;
        private long renewalNanos;
        private long progressNanos;

        void renew(StatusRequest request, boolean hasSnapshot, long nowNanos) {
            firstIndex = request.nextIndex();
            isCatchingUp = request.isCatchingUp();
            renewalNanos = nowNanos;
            // The index stays while a transfer fetches images, and it gives up its snapshot when it stalls.
            if (firstIndex > highestFirstIndex || hasSnapshot) {
                highestFirstIndex = firstIndex;
                progressNanos = nowNanos;
            }
        }

        long getRetainIndex() {
            return renewalNanos - progressNanos > MAX_STALL_NANOS ? Long.MAX_VALUE : firstIndex;
        }
    }

    public FetchServer(RecoveryContext context, SnapshotLeases snapshotLeases) {
        this.context = context;
        this.snapshotLeases = snapshotLeases;
        tickNanos = context.getNanos();
        detailsNanos = tickNanos - RESPONSE_TIMEOUT_NANOS;
    }

    /** Tells the peer what this replica has, and keeps the log that it needs until it falls silent or stalls. */
    public void handleStatusRequest(
            int peerId, StatusRequest request, boolean canServeLog, boolean isCompleteCopy, boolean canServeState) {
        if (request.nextIndex() != Long.MAX_VALUE) {
            logLeasesByPeerId
                    .computeIfAbsent(peerId, _ -> new LogLease())
                    .renew(request, snapshotLeases.isHeldFor(peerId), context.getNanos());
        }
        // A stale disk may be of an abandoned history, whose longer log would attract the peers.
        boolean isTrusted = !context.host().getLogView().isStale();
        boolean canServeDetails = isTrusted && canServeDetails();
        Log log = context.log();
        long firstIndex = log.getFirstIndex();
        long commitIndex = isTrusted && canServeLog ? log.getLastReadableIndex() : 0;
        long logBytes = log.estimateBytes(Math.max(firstIndex, request.nextIndex()), commitIndex);
        long term = context.host().getLogView().term();
        long entryCount = Math.max(0, commitIndex + 1 - Math.max(firstIndex, request.nextIndex()));
        LongConsumer responder = missingStateBytes -> context.sendMessage(
                peerId,
                new StatusResponse(
                        request.roundId(),
                        term,
                        firstIndex,
                        commitIndex,
                        logBytes,
                        entryCount,
                        missingStateBytes,
                        isTrusted && isCompleteCopy,
                        isTrusted && canServeState,
                        canServeDetails));
        if (canServeState && request.base() != null) {
            measureMissingState(request.base(), logBytes, responder);
        } else {
            responder.accept(0);
        }
    }

    /** Counting the changed lines takes milliseconds, so all lines stand in for them where that changes no choice. */
    private void measureMissingState(LogPoint base, long logBytes, LongConsumer responder) {
        long detailsBytes = context.host().getDetails().getLiveBytesAfter(base.position());
        Log log = context.log();
        long bytesSinceBase =
                log.estimateBytes(Math.max(log.getFirstIndex(), base.index() + 1), log.getLastReadableIndex());
        long maxBytes = context.host().getMemoryUsage().getImageBytes() + detailsBytes;
        if (bytesSinceBase <= context.settings().getShortColdLogBytes()
                || logBytes > maxBytes / RoutePlanner.LOG_BYTE_COST) {
            responder.accept(maxBytes);
            return;
        }
        context.background().execute(() -> {
            long byteCount = context.host().countChangedBytes(base.index()) + detailsBytes;
            context.core().execute(() -> responder.accept(byteCount));
        });
    }

    /** A peer that catches up renews its lease on every replica at each probe interval. */
    public boolean isPeerCatchingUp(int peerId) {
        LogLease lease = logLeasesByPeerId.get(peerId);
        return lease != null
                && lease.isCatchingUp
                && context.getNanos() - lease.renewalNanos <= 2 * PROBE_INTERVAL_NANOS;
    }

    /** Returns whether a peer holds a lease on the images, or has just received details. */
    public boolean isServingState() {
        return !snapshotLeases.isEmpty() || context.getNanos() - detailsNanos < RESPONSE_TIMEOUT_NANOS;
    }

    /** Returns the first entry that a recovering peer needs, or {@code Long.MAX_VALUE}. */
    public long getRetainIndex() {
        long retainIndex = snapshotLeases.getRetainIndex();
        for (LogLease lease : logLeasesByPeerId.values()) {
            retainIndex = Math.min(retainIndex, lease.getRetainIndex());
        }
        return retainIndex;
    }

    public void handleRequest(int peerId, FetchRequest request) {
        if (queue.size()
                >= MAX_WINDOW * context.topology().getMembership().getMembers().size()) {
            refuse(peerId, request);
            return;
        }
        queue.add(new QueuedRequest(peerId, request));
        startTasks();
    }

    public void handleDisconnection(int peerId) {
        queue.removeIf(queued -> queued.peerId() == peerId);
    }

    public void tick(double latencyRatio) {
        long nowNanos = context.getNanos();
        pacer.tick(nowNanos, latencyRatio);
        if (!logLeasesByPeerId.isEmpty()) {
            long leaseNanos = LEASE_NANOS;
            logLeasesByPeerId.values().removeIf(lease -> nowNanos - lease.renewalNanos > leaseNanos);

            pacedNanos += queue.isEmpty() || pacer.isSendAllowed() ? 0 : nowNanos - tickNanos;
        } else if (sentBytes > 0) {
            finishServing();
        }
        tickNanos = nowNanos;
        startTasks();
    }

    private void finishServing() {
        LOGGER.info("served recovering peers: bytes={} pacedMillis={}", sentBytes, pacedNanos / 1_000_000);
        idleBuffers.clear();
        sentBytes = 0;
        pacedNanos = 0;
    }

    private void startTasks() {
        while (!queue.isEmpty() && activeTaskCount < MAX_TASK_COUNT && pacer.isSendAllowed()) {
            QueuedRequest queued = queue.remove();
            switch (queued.request().query()) {
                case LogQuery query -> {
                    // Read before the term, so that the term is at least that of every commit that is served.
                    long lastIndex = Math.min(query.lastIndex(), context.log().getLastReadableIndex());
                    startTask(queued, body -> encodeEntries(query, lastIndex, body));
                }
                case LinesQuery query -> {
                    Snapshot snapshot = snapshotLeases.findSnapshot(queued.peerId(), query.snapshotIndex());
                    startTask(queued, body -> snapshot != null && encodeLines(snapshot, query, body));
                }
                case DetailsQuery query -> startTask(queued, createDetailsEncoder(query));
            }
        }
    }

    /** @param bodyEncoder runs on a background thread, and returns false to refuse the request */
    private void startTask(QueuedRequest queued, Predicate<ByteWriter> bodyEncoder) {
        FetchRequest request = queued.request();
        ByteWriter buffer = idleBuffers.isEmpty() ? new ByteWriter() : idleBuffers.pop();
        buffer.truncate(0);
        FetchResponse.begin(
                buffer,
                request.requestId(),
                context.host().getLogView().term(),
                context.log().getLastReadableIndex());
        activeTaskCount++;
        context.background().execute(() -> {
            boolean isServed = bodyEncoder.test(buffer);
            if (isServed) {
                context.host().sendBulk(queued.peerId(), request.streamIndex(), FetchResponse.end(buffer));
            }
            context.core().execute(() -> finishTask(queued, buffer, isServed));
        });
    }

    private void finishTask(QueuedRequest queued, ByteWriter buffer, boolean isServed) {
        activeTaskCount--;
        if (isServed) {
            sentBytes += buffer.getLength();
            pacer.recordSent(buffer.getLength());
            if (queued.request().query() instanceof DetailsQuery
                    && buffer.getLength() > DetailsResponse.EMPTY_MESSAGE_BYTES) {
                recordDetailsProgress(queued.peerId());
            }
        } else {
            refuse(queued.peerId(), queued.request());
        }
        idleBuffers.push(buffer);
        startTasks();
    }

    private boolean encodeEntries(LogQuery query, long lastIndex, ByteWriter body) {
        try {
            EncodedEntries entries = context.log().read(query.firstIndex(), lastIndex, query.maxBytes());
            body.writeBytes(entries.bytes());
            return !entries.isEmpty();
        } catch (DamagedFileException e) {
            LOGGER.warn("cannot serve {}: {}", query, e.getMessage());
            return false;
        }
    }

    private static boolean encodeLines(Snapshot snapshot, LinesQuery query, ByteWriter body) {
        ImageVersion version = snapshot.getVersion(query.partitionNumber());
        if (query.baseIndex() > query.snapshotIndex()
                || query.lineCount() > version.getLength() / Image.LINE_BYTES - query.fromLine()) {
            return false;
        }
        try {
            version.copyRange(query.baseIndex(), query.fromLine(), query.lineCount(), body);
            return true;
        } catch (VersionClosedException e) {
            return false;
        }
    }

    private Predicate<ByteWriter> createDetailsEncoder(DetailsQuery query) {
        if (!canServeDetails() || !context.host().getHistory().isSameLog(query.statePoint())) {
            return _ -> false;
        }
        FileDetailsStore details = context.host().getDetails();
        StateHistory history = context.host().getHistory();
        return body -> {
            DetailsResponse.encode(details, history::getLastPoint, query.ids().array(), body);
            return true;
        };
    }

    /** Details never change, so a state that lags or has a gap serves them too. */
    private boolean canServeDetails() {
        StateView state = context.host().getStateView();
        return state.origin() == StateView.Origin.CHECKPOINT && state.appliedIndex() > 0;
    }

    private void recordDetailsProgress(int peerId) {
        detailsNanos = context.getNanos();
        LogLease lease = logLeasesByPeerId.get(peerId);
        if (lease != null) {
            lease.progressNanos = detailsNanos;
        }
    }

    private void refuse(int peerId, FetchRequest request) {
        context.sendMessage(peerId, new FetchRefusal(request.requestId()));
    }
}
