package io.cinnabar.recovery.transfer;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.engine.event.TransferDurability;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryEffect;
import io.cinnabar.recovery.RecoveryEffect.LoadSnapshot;
import io.cinnabar.recovery.RejoinReport;
import io.cinnabar.recovery.fetch.Fetch;
import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.ImageList;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to replace the state by a snapshot of the peers: lease its images, start an engine, fetch the lines that
 * changed, end the lease, fetch the details that are missing, and commit the checkpoint once its events are durable.
 * That is of a later state if details of the snapshot were omitted. Confined to the core thread.
 */
public final class Transfer implements Fetch.Supplier, SnapshotFetch.Session {
    private final RecoveryContext context;
    private final List<RecoveryEffect> effects;
    private final SourceSet sources;
    private final RejoinReport report;
    private final boolean isCheckpointTrusted;
    private final LeaseClient leases;

    private @Nullable Download download;
    private Status status = new Fetching();
    private long progressNanos;
    private long saveNanos;
    private long detailsSourceNanos;
    private long appliedIndex;
    private int activeFetchCount;
    private boolean isSaving;

    /** Each save restarts the timeout of a complete download, so it is saved only once. */
    private boolean isDownloadSaved;

    private boolean hasSavedDetails;
    private boolean isLeaseReleased;

    public sealed interface Status {}

    public record Fetching() implements Status {}

    /** The peers are no longer needed, and the checkpoint may be replaced at any moment. */
    public record Committing() implements Status {}

    /** The state at {@code point}, the snapshot or a later one, is the durable checkpoint. */
    public record Committed(LogPoint point) implements Status {}

    /**
     * The previous checkpoint remains.
     *
     * @param cause null unless the bytes or the disk are at fault
     * @param needsReplay whether another transfer would fail too: the peers' digests differ and none has a majority, or
     *     no peer has the snapshot's events
     */
    public record Failed(String reason, @Nullable RuntimeException cause, boolean needsReplay) implements Status {}

    /** What exists once the engine has started. Only the peers that report {@code digest} are sources. */
    private record Download(
            long digest,
            PartitionInstaller installer,
            FileDetailsStore store,
            CheckpointWriter writer,
            TransferWriter output,
            ImageFetcher images,
            DetailsFetcher details,
            DeadDetailsCollector collector) {
        boolean isComplete() {
            return images.isComplete() && details.isComplete();
        }
    }

    /** @param isCheckpointTrusted false if the local checkpoint may be damaged or wrong, so that none of it is reused */
    public Transfer(
            RecoveryContext context,
            List<RecoveryEffect> effects,
            SourceSet sources,
            RejoinReport report,
            boolean isCheckpointTrusted) {
        this.context = context;
        this.effects = effects;
        this.sources = sources;
        this.report = report;
        this.isCheckpointTrusted = isCheckpointTrusted;
        leases = new LeaseClient(context, effects, sources);
        progressNanos = context.getNanos();
    }

    /** Returns false if the offered snapshot is not needed. */
    public boolean handleOffer(int peerId, LeaseOffer offer) {
        boolean isAccepted = isFetching() && !isLeaseReleased && leases.acceptOffer(peerId, offer);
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

    /** Returns whether all images are installed, and have the hashes that most peers report. */
    public boolean isStateVerified() {
        return download != null
                && !(status instanceof Failed)
                && download.installer().getPendingCount() == 0
                && leases.findAgreedDigest().equals(OptionalLong.of(download.digest()));
    }

    /** Returns whether the snapshot is, or may at any moment become, the stored checkpoint. */
    public boolean isCommitting() {
        return status instanceof Committing || status instanceof Committed;
    }

    public boolean isDigestAgreed() {
        return leases.findAgreedDigest().isPresent();
    }

    /** Returns about the size of the lines and details that have yet to arrive, extrapolated from the installed images. */
    public long estimateMissingBytes() {
        if (download == null) {
            return 0;
        }
        int pendingCount = download.installer().getPendingCount();
        long detailsBytes = download.details().getUnstoredBytes();
        return detailsBytes
                + (detailsBytes + download.images().getReceivedBytes())
                        * pendingCount
                        / Math.max(1, Partition.COUNT - pendingCount);
    }

    /** Returns the lowest index at which the checkpoint can be stored: that of the snapshot, unless details were omitted. */
    public long getMinCheckpointIndex() {
        long omittedIndex = download == null
                ? 0
                : download.store().getOmittedDetails().getPoint().index();
        return Math.max(getSnapshotIndex(), omittedIndex);
    }

    /** Returns whether details have been received and saved, so that the next transfer lacks less. */
    public boolean hasSavedDetails() {
        return hasSavedDetails;
    }

    /** Handles timeouts. */
    public void tick() {
        if (!isFetching()) {
            return;
        }
        if (!isLeaseReleased) {
            leases.tick(download == null ? new BitSet() : download.images().getFinishedPartitions());
        }
        boolean isReceived = isLeaseReleased && download != null && download.isComplete();
        if (!isLeaseReleased || isReceived || sources.getAll().stream().anyMatch(this::isDetailsSource)) {
            detailsSourceNanos = context.getNanos();
        }
        if (leases.isDisputed()) {
            endWithFailure("the peers' digests differ, and none has a majority", null);
        } else if (!isLeaseReleased && leases.isLost()) {
            endWithFailure("no peer holds the snapshot", null);
        } else if (context.getNanos() - detailsSourceNanos > LEASE_NANOS) {
            endWithFailure("no peer serves details", null);
        } else if (isReceived && isSaving) {
            progressNanos = context.getNanos();
        } else if (context.getNanos() - progressNanos > sources.getMaxStallNanos()) {
            endWithFailure("no peer has sent anything for too long", null);
        } else if (download != null && !isDownloadSaved) {
            saveProgressIfDue(download);
        }
    }

    /**
     * Takes the step that is due, if any.
     *
     * @param replayCheck returns whether a replay from the stored checkpoint is possible instead
     */
    public Status poll(BooleanSupplier replayCheck) {
        if (!isFetching()) {
            return status;
        }
        if (download == null) {
            ImageList imageList = leases.chooseImages();
            if (imageList != null) {
                requestEngine(imageList);
            }
        } else if (leases.findAgreedDigest().orElse(download.digest()) != download.digest()) {
            endWithFailure("most peers report another digest than the first ones did", null);
        } else if (download.installer().getPendingCount() == 0) {
            download.details().start();
            advanceDownload(download, replayCheck);
        }
        return status;
    }

    /** A transfer that is committing may still store its checkpoint. */
    public void cancel() {
        endWithFailure("cancelled", null);
    }

    @Override
    public @Nullable Fetch pollFetch(Source source) {
        if (!isFetching() || download == null) {
            return null;
        }
        Fetch fetch = download.images().pollFetch(source);
        return countFetch(
                fetch != null
                                || download.collector()
                                        .isFetchingBlocked(download.details().getRequestedBytes())
                        ? fetch
                        : download.details().pollFetch(source));
    }

    /**
     * Returns the work that goes before the log: details that a read waits for, and enough other work that the log
     * cannot take every request on a slow link.
     */
    public @Nullable Fetch pollUrgentFetch(Source source) {
        Fetch fetch = isFetching() && download != null ? download.details().pollUrgentFetch(source) : null;
        return fetch != null || activeFetchCount >= 2 ? countFetch(fetch) : pollFetch(source);
    }

    @Override
    public long getSnapshotIndex() {
        return getPoint().index();
    }

    @Override
    public boolean isHeldBy(Source source) {
        return download != null && leases.isHeldBy(source, download.digest());
    }

    @Override
    public boolean isEnded() {
        return status instanceof Committed || status instanceof Failed;
    }

    @Override
    public void recordCompletedFetch() {
        activeFetchCount--;
        progressNanos = context.getNanos();
    }

    @Override
    public boolean isDetailsSource(Source source) {
        return download != null && source.canServeDetails() && leases.hasPassedSnapshot(source, download.digest());
    }

    @Override
    public void recordChangedBytes(long byteCount) {
        progressNanos = context.getNanos();
        report.recordChangedBytes(byteCount);
    }

    @Override
    public void fail(RuntimeException cause) {
        endWithFailure(String.valueOf(cause.getMessage()), cause);
    }

    private @Nullable Fetch countFetch(@Nullable Fetch fetch) {
        activeFetchCount += fetch == null ? 0 : 1;
        return fetch;
    }

    private LogPoint getPoint() {
        return Objects.requireNonNull(leases.getPoint());
    }

    private boolean isFetching() {
        return status instanceof Fetching;
    }

    private void requestEngine(ImageList imageList) {
        Checkpoint base = acquireBase();
        effects.add(new LoadSnapshot(getPoint(), base, this::demandPartition, (installer, store) -> {
            try (base;
                    Checkpoint baseImages = base.retainImages()) {
                download = startDownload(imageList, baseImages, installer, store);
            }
        }));
        saveNanos = context.getNanos();
    }

    private Checkpoint acquireBase() {
        return isCheckpointTrusted
                ? context.store().acquireBase(getPoint(), leases::isInHistory)
                : context.store().acquireIndependentBase(getPoint(), leases::isInHistory);
    }

    private Download startDownload(
            ImageList imageList, Checkpoint base, PartitionInstaller installer, FileDetailsStore store) {
        store.startReceiving(getPoint().position(), id -> context.core().execute(() -> demandDetails(id)));
        CheckpointWriter writer =
                context.store().createWriter(base, getPoint(), context.host().getFormatVersion());
        // An interrupted transfer may have stored some of the newer details.
        long completePosition = base.getCompletePosition();
        LongPredicate isMissing = store.createMissingFilter();
        ReferencedIds needed = new ReferencedIds(id -> id > completePosition && isMissing.test(id));
        TransferWriter output =
                new TransferWriter(context, writer, store, context.host().getHistory());
        return new Download(
                imageList.computeDigest(),
                installer,
                store,
                writer,
                output,
                new ImageFetcher(
                        context,
                        this,
                        new ImageSink(installer, writer, base, needed, context.stateMachines()),
                        imageList),
                new DetailsFetcher(context, this, store, needed),
                new DeadDetailsCollector(context, this, store, output));
    }

    private void demandPartition(int partitionNumber) {
        if (download != null) {
            download.images().demand(partitionNumber);
        }
    }

    private void demandDetails(long id) {
        if (isFetching() && download != null) {
            report.recordEvent("read_demanded_details");
            download.details().demand(id);
        }
    }

    private void advanceDownload(Download current, BooleanSupplier replayCheck) {
        if (isStateVerified() && !isLeaseReleased) {
            report.recordEvent("images_verified");
            isLeaseReleased = true;
            leases.release();
        }
        if (current.isComplete()) {
            report.recordEvent("details_received");
        }
        if (isLeaseReleased && current.isComplete()) {
            TransferDurability events =
                    context.host().getEventStore().requestTransferDurability(replayCheck.getAsBoolean());
            if (events == TransferDurability.PENDING || mayCommitNeedSpace(current)) {
                current.collector().poll(/* missingBytes= */ 0);
            }
            if (events == TransferDurability.DURABLE) {
                startCommitIfDue(current);
            } else if (events == TransferDurability.PENDING) {
                report.recordEvent("events_awaited");
                progressNanos = context.getNanos();
            } else {
                endWithFailure(new Failed("no peer supplies the events of the change feed", null, true));
            }
        } else if (isLeaseReleased && !current.details().isComplete()) {
            current.collector().poll(current.details().getUnstoredBytes());
        }
    }

    /** Returns whether the commit waits for entries, which a full disk cannot log, or would itself hardly fit. */
    private boolean mayCommitNeedSpace(Download current) {
        return context.host().getStateView().appliedIndex()
                        < current.store().getOmittedDetails().getPoint().index()
                || current.collector().isFetchingBlocked(/* requestedBytes= */ 0);
    }

    private void startCommitIfDue(Download current) {
        if (isSaving || current.collector().isTaskRunning()) {
            return;
        }
        long minIndex = current.store().getOmittedDetails().getPoint().index();
        long newAppliedIndex = context.host().getStateView().appliedIndex();
        if (minIndex == 0) {
            status = new Committing();
            current.collector().close();
            startCommit(current, getPoint(), () -> current.output().commitSnapshot(current.digest()));
        } else if (newAppliedIndex >= minIndex) {
            status = new Committing();
            current.collector().close();
            report.recordEvent("details_omitted");
            Snapshot state = context.host().openSnapshot();
            state.whenReady(() -> startLaterCommit(current, state));
        } else if (newAppliedIndex > appliedIndex) {
            appliedIndex = newAppliedIndex;
            progressNanos = context.getNanos();
        }
    }

    private void startLaterCommit(Download current, Snapshot state) {
        ParallelScan.Sink verifier = lister -> lister.accept(current.output().createOmissionVerifier(state.getPoint()));
        ParallelScan.startScan(context, this, state, verifier, () -> {
            if (isEnded()) {
                state.close();
                return;
            }
            Checkpoint images = current.writer().acquireImages();
            startCommit(current, state.getPoint(), () -> current.output().commitLaterState(images, state));
        });
    }

    private void saveProgressIfDue(Download current) {
        if (isSaving || context.getNanos() - saveNanos < context.settings().progressIntervalNanos()) {
            return;
        }
        isSaving = true;
        isDownloadSaved = isLeaseReleased && current.isComplete();
        boolean isVerified = isStateVerified();
        boolean hasDetails = current.details().getStoredBatchCount() > 0;
        SnapshotFetch.submitTask(context, this, () -> {
            current.output().saveProgress(isVerified);
            return () -> {
                isSaving = false;
                hasSavedDetails = hasDetails;
                saveNanos = context.getNanos();
            };
        });
    }

    private void startCommit(Download current, LogPoint point, BooleanSupplier committer) {
        OptionalInt originId = leases.findOnlyOrigin(current.digest());
        SnapshotFetch.submitTask(context, this, () -> {
            originId.ifPresent(id -> context.host().markCopy(point.index(), id));
            return committer.getAsBoolean()
                    ? () -> {
                        status = new Committed(point);
                        report.recordEvent("checkpoint_committed");
                    }
                    : () -> endWithFailure("the checkpoint store has moved on", null);
        });
    }

    private void endWithFailure(String reason, @Nullable RuntimeException cause) {
        endWithFailure(new Failed(reason, cause, leases.isDisputed()));
    }

    private void endWithFailure(Failed failure) {
        if (!isEnded()) {
            status = failure;
            leases.release();
            if (download != null) {
                download.collector().close();
                download.writer().close();
                download.store().close();
            }
        }
    }
}
