package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.recovery.LocalState;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.Timeline;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.file.StorageException;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace the state by a snapshot of the peers: lease it, list its keys, start an engine, fetch the
 * segments, compare the digest and commit the checkpoint. Confined to the core thread.
 */
public final class Transfer implements Fetch.Supplier, SnapshotFetch.Session {
    /** Details yield to a backlog for at most this long, because execution may never catch up. */
    private static final long MAX_YIELD_NANOS = 10_000_000_000L;

    private final RecoveryContext context;
    private final LocalState.Factory stateFactory;
    private final Timeline timeline;
    private final Plan plan;
    private final Listener listener;
    private final LeaseClient leases;
    private final KeyLister keyLister;
    private @Nullable Download download;
    private Phase phase = Phase.FETCHING;
    private long progressNanos;
    private long saveNanos;
    private long lastHeadPendingNanos;
    private boolean isSaving;
    private boolean isStateVerified;

    /**
     * What the planner decided.
     *
     * @param isCheckpointTrusted false if the local checkpoint may be damaged or wrong, so that all bytes are fetched
     * @param isHeadsFirst whether details are fetched only after all heads
     * @param expectedBytes an estimate of the bytes that arrive with the heads
     */
    public record Plan(
            long sessionId,
            boolean isCheckpointTrusted,
            boolean usesDeltas,
            boolean isHeadsFirst,
            long expectedBytes) {}

    /** Called on the core thread. Exactly one of the last two methods ends a transfer that is not cancelled. */
    public interface Listener {
        /** The new engine is ready for the entries after the snapshot. */
        void onStateStarted(LocalState state);

        /** The snapshot is now the durable checkpoint. */
        void onTransferCommitted(LogPoint point);

        /** The transfer is over; {@code cause} is null unless the bytes or the disk are at fault. */
        void onTransferFailed(String reason, @Nullable RuntimeException cause);
    }

    private enum Phase {
        FETCHING,
        COMMITTING,
        ENDED
    }

    public Transfer(
            LocalState.Factory stateFactory, SourceSet sources, Timeline timeline, Plan plan, Listener listener) {
        this.context = stateFactory.context();
        this.stateFactory = stateFactory;
        this.timeline = timeline;
        this.plan = plan;
        this.listener = listener;
        // An older snapshot could not be continued by the local log, if that log is kept.
        leases = new LeaseClient(
                context,
                sources,
                plan.sessionId(),
                stateFactory.store().getPoint().index());
        keyLister = new KeyLister(this, context.settings().chunkBytes(), this::startDownload);
        progressNanos = context.getNanos();
        lastHeadPendingNanos = progressNanos;
    }

    /** Returns false if the offered snapshot is not needed. */
    public boolean handleOffer(int peerId, LeaseOffer offer) {
        boolean isAccepted = phase == Phase.FETCHING && leases.acceptOffer(peerId, offer);
        if (isAccepted) {
            timeline.recordEvent("snapshot_leased");
        }
        return isAccepted;
    }

    public void handleDenial(int peerId, long sessionId) {
        leases.handleDenial(peerId, sessionId);
    }

    public void handleDisconnection(int peerId) {
        leases.handleDisconnection(peerId);
    }

    public boolean isHeadsFirst() {
        return plan.isHeadsFirst();
    }

    /** Returns whether all heads have arrived, and have the peers' digest. */
    public boolean isStateVerified() {
        return isStateVerified;
    }

    public boolean isDigestAgreed() {
        return leases.findAgreedDigest().isPresent();
    }

    /** Returns whether the peers' digests differ and none has a majority. */
    public boolean isDisputed() {
        return leases.isDisputed();
    }

    public long getChangedBytes() {
        return download == null ? 0 : download.getChangedBytes();
    }

    /** Returns the fraction of the segments that have arrived. */
    public double getInstalledShare() {
        return download == null
                ? 0
                : 1
                        - (double) download.segments().getPendingCount()
                                / Math.max(1, download.segments().getTotalCount());
    }

    /** Returns for how long segments have been requested. */
    public long getDownloadNanos() {
        return download == null ? 0 : context.getNanos() - download.startNanos();
    }

    /** Reports whether a backlog of entries still keeps the replica from serving. Call it regularly. */
    public void setExecutingBacklog(boolean isExecutingBacklog) {
        if (download == null || !download.hasAllHeads()) {
            lastHeadPendingNanos = context.getNanos();
        } else {
            download.details()
                    .setYielding(isExecutingBacklog && context.getNanos() - lastHeadPendingNanos < MAX_YIELD_NANOS);
        }
    }

    public void tick() {
        if (phase != Phase.FETCHING) {
            return;
        }
        leases.tick(download == null ? Long.MIN_VALUE : download.getFirstNeededKey());
        boolean isComplete = download != null && download.getPendingCount() == 0 && isDigestAgreed();
        if (isComplete) {
            return;
        }
        if (isDisputed()) {
            endWithFailure("the peers' digests differ, and none has a majority", null);
        } else if (leases.isLost()) {
            endWithFailure("no peer holds the snapshot", null);
        } else if (context.getNanos() - progressNanos > context.settings().maxStallNanos()) {
            endWithFailure("no peer has sent anything for too long", null);
        } else if (download != null) {
            saveProgressIfDue(download);
        }
    }

    /** Compares the digest once every head has arrived, and commits the checkpoint once all details have too. */
    public void commitIfComplete() {
        if (phase != Phase.FETCHING || download == null || !download.hasAllHeads()) {
            return;
        }
        boolean isComplete = download.getPendingCount() == 0;
        if (isComplete) {
            timeline.recordEvent("segments_received");
        }
        isStateVerified = false; // A further report can undo an agreement.
        OptionalLong agreedDigest = leases.findAgreedDigest();
        if (agreedDigest.isEmpty()) {
            return;
        }
        long digest = download.segments().getDigest();
        if (digest != agreedDigest.getAsLong()) {
            fail(new DamagedSegmentException("digest=%x of the received state differs from the peers' at index=%d"
                    .formatted(digest, getSnapshotIndex())));
            return;
        }
        isStateVerified = true;
        if (plan.isHeadsFirst()) {
            timeline.recordEvent("heads_verified");
        }
        if (!isComplete || isSaving) {
            return;
        }
        phase = Phase.COMMITTING;
        leases.release();
        LogPoint point = getPoint();
        CheckpointWriter writer = download.writer();
        context.background().execute(() -> commit(writer, point, digest));
    }

    /** Returns false if it is too late, because the checkpoint may already be replaced. */
    public boolean cancel() {
        if (phase == Phase.FETCHING) {
            end();
        }
        return phase == Phase.ENDED;
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (phase != Phase.FETCHING) {
            return null;
        }
        return download == null ? keyLister.pollFetch(source) : download.pollFetch(source);
    }

    /** Returns the work that goes before the log, which on a slow link would otherwise take every request. */
    public @Nullable Fetch pollStarvedFetch(Source source) {
        return download != null && download.hasAllHeads() && download.details().isStarved() ? pollFetch(source) : null;
    }

    @Override
    public long getSnapshotIndex() {
        return getPoint().index();
    }

    @Override
    public boolean isHeldBy(Source source) {
        return leases.isHeldBy(source);
    }

    @Override
    public boolean isEnded() {
        return phase == Phase.ENDED;
    }

    @Override
    public void recordProgress() {
        progressNanos = context.getNanos();
        timeline.recordEvent("first_byte");
    }

    @Override
    public void fail(RuntimeException cause) {
        endWithFailure(String.valueOf(cause.getMessage()), cause);
    }

    private LogPoint getPoint() {
        return Objects.requireNonNull(leases.getPoint());
    }

    private void startDownload(long[] keys) {
        CheckpointStore store = stateFactory.store();
        try (Checkpoint base = store.acquireReusable()) {
            LocalState state = stateFactory.startFromSnapshot(
                    getPoint(), keys, base, key -> context.core().execute(() -> demand(key)));
            state.getLoader().attach(state.getInstaller(), plan.isCheckpointTrusted() ? keys : new long[0]);
            CheckpointWriter writer = store.createWriter(base);
            SegmentSink sink = new SegmentSink(
                    state.getInstaller(),
                    writer,
                    base,
                    plan.isCheckpointTrusted(),
                    plan.isHeadsFirst() ? this::demandDetails : null);
            SegmentFetcher fetcher = new SegmentFetcher(
                    this, sink, new BaseHeadReader(context, base), state.getLoader(), context.settings(), keys, plan);
            DetailsFetcher details = new DetailsFetcher(
                    this, sink, context.settings().chunkBytes(), plan.isHeadsFirst() ? keys : new long[0]);
            download = new Download(fetcher, details, writer, context.getNanos());
            saveNanos = context.getNanos();
            timeline.recordEvent("engine_started");
            listener.onStateStarted(state);
        }
    }

    private void demand(long key) {
        if (download != null) {
            download.segments().demand(key);
        }
    }

    /** Thread-safe. */
    private void demandDetails(long key, boolean isRead) {
        context.core().execute(() -> {
            if (phase == Phase.FETCHING && download != null) {
                timeline.recordEvent(isRead ? "read_demanded_details" : "command_demanded_details");
                download.details().demand(key, isRead);
            }
        });
    }

    /** Near the end a save would only delay the commit, which has to wait for it. */
    private void saveProgressIfDue(Download current) {
        long intervalNanos = context.settings().progressIntervalNanos();
        if (isSaving
                || context.getNanos() - saveNanos < intervalNanos
                || current.getPendingCount() < current.segments().getTotalCount() / 4) {
            return;
        }
        isSaving = true;
        context.background().execute(() -> {
            try {
                current.writer().saveProgress();
                context.core().execute(() -> {
                    isSaving = false;
                    saveNanos = context.getNanos();
                });
            } catch (StorageException e) {
                context.core().execute(() -> fail(e));
            }
        });
    }

    private void commit(CheckpointWriter writer, LogPoint point, long digest) {
        try {
            boolean isCommitted = writer.commit(point, digest);
            context.core().execute(() -> {
                if (isCommitted) {
                    phase = Phase.ENDED;
                    timeline.recordEvent("checkpoint_committed");
                    listener.onTransferCommitted(point);
                } else {
                    endWithFailure("the checkpoint store has moved on", null);
                }
            });
        } catch (StorageException e) {
            context.core().execute(() -> fail(e));
        }
    }

    private void endWithFailure(String reason, @Nullable RuntimeException cause) {
        if (phase != Phase.ENDED) {
            end();
            listener.onTransferFailed(reason, cause);
        }
    }

    private void end() {
        phase = Phase.ENDED;
        leases.release();
        if (download != null) {
            download.writer().abort();
        }
    }
}
