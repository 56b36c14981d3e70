package io.cinnabar.recovery.transfer;

import static io.cinnabar.recovery.RecoverySettings.MAX_STALL_NANOS;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryEffect;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.RejoinReport;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.file.StorageException;
import java.util.List;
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
    private final List<RecoveryEffect> effects;
    private final RejoinReport report;
    private final Plan plan;
    private final LeaseClient leases;
    private final KeyLister keyLister;
    private long @Nullable [] listedKeys;
    private @Nullable Download download;
    private Status status = new Fetching();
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
    public record Plan(boolean isCheckpointTrusted, boolean isHeadsFirst, long expectedBytes) {}

    public sealed interface Status {}

    public record Fetching() implements Status {}

    /** The checkpoint may be replaced at any moment. */
    public record Committing() implements Status {}

    /** The snapshot is the durable checkpoint. */
    public record Committed(LogPoint point) implements Status {}

    /**
     * The previous checkpoint remains.
     *
     * @param cause null unless the bytes or the disk are at fault
     * @param isDisputed whether the peers' digests differ and none has a majority
     */
    public record Failed(String reason, @Nullable RuntimeException cause, boolean isDisputed) implements Status {}

    public Transfer(
            RecoveryContext context, List<RecoveryEffect> effects, SourceSet sources, RejoinReport report, Plan plan) {
        this.context = context;
        this.effects = effects;
        this.report = report;
        this.plan = plan;
        leases = new LeaseClient(context, effects, sources);
        keyLister = new KeyLister(this, context.settings().chunkBytes(), keys -> listedKeys = keys);
        progressNanos = context.getNanos();
        lastHeadPendingNanos = progressNanos;
    }

    /** Returns false if the offered snapshot is not needed. */
    public boolean handleOffer(int peerId, LeaseOffer offer) {
        boolean isAccepted = isFetching() && leases.acceptOffer(peerId, offer);
        if (isAccepted) {
            report.recordEvent("snapshot_leased");
        }
        return isAccepted;
    }

    public void handleDenial(int peerId, long sessionId) {
        leases.handleDenial(peerId, sessionId);
    }

    public void handleDisconnection(int peerId) {
        leases.handleDisconnection(peerId);
    }

    /** Returns whether all heads have arrived, and have the peers' digest. */
    public boolean isStateVerified() {
        return isStateVerified;
    }

    public boolean isDigestAgreed() {
        return leases.findAgreedDigest().isPresent();
    }

    /** Handles timeouts. While a backlog keeps the replica from serving, details yield to the entries. */
    public void tick(boolean isExecutingBacklog) {
        if (!isFetching()) {
            return;
        }
        if (download == null || !download.hasAllHeads()) {
            lastHeadPendingNanos = context.getNanos();
        } else {
            download.details()
                    .setYielding(isExecutingBacklog && context.getNanos() - lastHeadPendingNanos < MAX_YIELD_NANOS);
        }
        leases.tick(download == null ? Long.MIN_VALUE : download.getFirstNeededKey());
        boolean isComplete = download != null && download.getPendingCount() == 0 && isDigestAgreed();
        if (isComplete) {
            return;
        }
        if (leases.isDisputed()) {
            endWithFailure("the peers' digests differ, and none has a majority", null);
        } else if (leases.isLost()) {
            endWithFailure("no peer holds the snapshot", null);
        } else if (context.getNanos() - progressNanos > MAX_STALL_NANOS) {
            endWithFailure("no peer has sent anything for too long", null);
        } else if (download != null) {
            saveProgressIfDue(download);
        }
    }

    /** Takes the step that is due, if any. */
    public Status poll() {
        if (isFetching() && download != null && download.hasAllHeads()) {
            commitIfComplete(download);
        } else if (isFetching() && download == null && listedKeys != null) {
            requestEngine(listedKeys);
        }
        return status;
    }

    /** Compares the digest once every head has arrived, and commits the checkpoint once all details have too. */
    private void commitIfComplete(Download download) {
        boolean isComplete = download.getPendingCount() == 0;
        if (isComplete) {
            report.recordEvent("segments_received");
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
            report.recordEvent("heads_verified");
        }
        if (!isComplete || isSaving) {
            return;
        }
        status = new Committing();
        leases.release();
        LogPoint point = getPoint();
        CheckpointWriter writer = download.writer();
        context.background().execute(() -> commit(writer, point, digest));
    }

    /** A transfer that is committing may still store its checkpoint. */
    public void cancel() {
        endWithFailure("cancelled", null);
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!isFetching()) {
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
        return status instanceof Committed || status instanceof Failed;
    }

    @Override
    public void recordProgress() {
        progressNanos = context.getNanos();
    }

    @Override
    public void recordChangedBytes(long byteCount) {
        report.recordChangedBytes(byteCount);
    }

    @Override
    public void fail(RuntimeException cause) {
        endWithFailure(String.valueOf(cause.getMessage()), cause);
    }

    private LogPoint getPoint() {
        return Objects.requireNonNull(leases.getPoint());
    }

    private boolean isFetching() {
        return status instanceof Fetching;
    }

    private void requestEngine(long[] keys) {
        Checkpoint base = context.store().acquireReusable();
        effects.add(new LoadSnapshot(
                getPoint(), keys, base, key -> context.core().execute(() -> demand(key)), (installer, loader) -> {
                    try (base) {
                        download = createDownload(keys, base, installer, loader);
                    }
                }));
        saveNanos = context.getNanos();
    }

    private Download createDownload(long[] keys, Checkpoint base, SegmentInstaller installer, CheckpointLoader loader) {
        loader.attach(installer, plan.isCheckpointTrusted() ? keys : new long[0]);
        CheckpointWriter writer = context.store().createWriter(base);
        SegmentSink sink = new SegmentSink(
                installer, writer, base, plan.isCheckpointTrusted(), plan.isHeadsFirst() ? this::demandDetails : null);
        return new Download(
                new SegmentFetcher(
                        this, sink, new BaseHeadReader(context, base), loader, context.settings(), keys, plan),
                new DetailsFetcher(
                        this, sink, context.settings().chunkBytes(), plan.isHeadsFirst() ? keys : new long[0]),
                writer);
    }

    private void demand(long key) {
        if (download != null) {
            download.segments().demand(key);
        }
    }

    /** Thread-safe. */
    private void demandDetails(long key, boolean isRead) {
        context.core().execute(() -> {
            if (isFetching() && download != null) {
                report.recordEvent(isRead ? "read_demanded_details" : "command_demanded_details");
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
                    status = new Committed(point);
                    report.recordEvent("checkpoint_committed");
                } else {
                    endWithFailure("the checkpoint store has moved on", null);
                }
            });
        } catch (StorageException e) {
            context.core().execute(() -> fail(e));
        }
    }

    private void endWithFailure(String reason, @Nullable RuntimeException cause) {
        if (!isEnded()) {
            status = new Failed(reason, cause, leases.isDisputed());
            leases.release();
            if (download != null) {
                download.writer().abort();
            }
        }
    }
}
