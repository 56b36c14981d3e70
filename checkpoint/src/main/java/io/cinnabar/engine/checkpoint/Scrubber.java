package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.RunRanges;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.StoredImage;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rereads the stored checkpoint at a low rate, so that damage is found while peers or memory still have the state. It
 * checks the digest, all checksums, each chain against its hash, and that a run covers each id that an image refers to.
 * An id that the previous pass did not find in its run is read again if an image refers to it. Confined to the core thread.
 */
public final class Scrubber {
    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Supplier<StateMachine> stateMachineFactory;
    private final Executor core;
    private final Executor background;
    private final Listener listener;
    private final TokenBucket bucket = new TokenBucket();

    private @Nullable Pass pass;
    private StoredIdWindow storedIds = new StoredIdWindow(0);
    private boolean isWaiting;
    private long waitStartNanos;
    private boolean isStepRunning;
    private long verifiedBytes;
    private long completedPassCount;

    /** Called on core. */
    @FunctionalInterface
    public interface Listener {
        /**
         * Reports damage, after which the pass continues.
         *
         * @param areDetailsLost whether the replica must repair its state from its peers; otherwise the next checkpoint
         *     that starts replaces the damaged file from memory
         */
        void onDamage(DamagedFileException damage, boolean areDetailsLost);
    }

    public Scrubber(
            CheckpointStore store,
            CheckpointSettings settings,
            Supplier<StateMachine> stateMachineFactory,
            Executor core,
            Executor background,
            Listener listener) {
        this.store = store;
        this.settings = settings;
        this.stateMachineFactory = stateMachineFactory;
        this.core = core;
        this.background = background;
        this.listener = listener;
    }

    /** Starts at most one step, so a caller pauses scrubbing by not calling this. */
    public void tick(long nowNanos) {
        if (pass == null) {
            if (!isWaiting) {
                isWaiting = true;
                waitStartNanos = nowNanos;
            }
            if (nowNanos - waitStartNanos < settings.scrubInterval().toNanos()) {
                return;
            }
            isWaiting = false;
            pass = new Pass(stateMachineFactory.get(), storedIds);
        }
        bucket.refill(nowNanos, settings.scrubBytesPerSecond());
        if (!isStepRunning && bucket.hasCredit()) {
            isStepRunning = true;
            Pass currentPass = pass;
            background.execute(() -> runStep(currentPass));
        }
    }

    public long getVerifiedBytes() {
        return verifiedBytes;
    }

    public long getCompletedPassCount() {
        return completedPassCount;
    }

    private void runStep(Pass currentPass) {
        try (Checkpoint checkpoint = store.acquire()) {
            long byteCount = currentPass.runStep(checkpoint);
            core.execute(() -> {
                verifiedBytes += byteCount;
                endStep(currentPass, byteCount);
            });
        } catch (DamagedFileException e) {
            core.execute(() -> {
                endStep(currentPass, store.getSettings().chunkBytes());
                listener.onDamage(e, currentPass.isCheckingDetails);
            });
        }
    }

    private void endStep(Pass currentPass, long chargedBytes) {
        isStepRunning = false;
        bucket.charge(chargedBytes);
        if (currentPass.isFinished) {
            pass = null;
            storedIds = currentPass.storedIds;
            completedPassCount++;
        }
    }

    /** Visits the images and then the runs, each in the checkpoint that is stored at that time. */
    private static final class Pass {
        private final StateMachine stateMachine;
        private final ByteWriter buffer = new ByteWriter();
        private final StoredIdWindow previousIds;
        private final StoredIdWindow storedIds;
        private int nextPartitionNumber;
        private long lastVerifiedId;

        /** The last id when the pass began. Later details may arrive faster than it reads, so they wait for the next. */
        private long endId = -1;

        private boolean isCheckingDetails;
        private boolean isFinished;

        Pass(StateMachine stateMachine, StoredIdWindow previousIds) {
            this.stateMachine = stateMachine;
            this.previousIds = previousIds;
            storedIds = previousIds.createSuccessor();
        }

        /** Verifies one image or run, and returns its bytes. */
        long runStep(Checkpoint checkpoint) {
            if (endId < 0) {
                List<DetailsRun> runs = checkpoint.getDetailsRuns();
                endId = runs.isEmpty() ? 0 : runs.getLast().getLastId();
                CheckpointLoader.verifyDigest(checkpoint);
            }
            while (nextPartitionNumber < Partition.COUNT) {
                StoredImage image = checkpoint.getImage(nextPartitionNumber++);
                if (image.length() > 0) {
                    verifyImage(image, checkpoint.getDetailsRuns());
                    return image.getChainBytes();
                }
            }
            isCheckingDetails = true;
            for (DetailsRun run : checkpoint.getDetailsRuns()) {
                if (run.getLastId() > lastVerifiedId && run.getFirstId() <= endId) {
                    lastVerifiedId = run.getLastId();
                    run.verify(buffer, storedIds::addId);
                    return run.getContentBytes();
                }
            }
            isFinished = true;
            return 0;
        }

        private void verifyImage(StoredImage image, List<DetailsRun> runs) {
            isCheckingDetails = false;
            try (Partition scratch = new Partition(0)) {
                CheckpointLoader.loadPartition(image, scratch, buffer);
                isCheckingDetails = true;
                RunRanges ranges = new RunRanges(runs);
                scratch.forEachSegment(segment -> stateMachine.listDetails(segment, (id, length) -> {
                    int runIndex = ranges.findRunIndex(id);
                    if (runIndex < 0) {
                        throw new DamagedFileException(
                                CheckpointStore.MANIFEST_NAME, 0, "no run has the details with id=%d".formatted(id));
                    }
                    DetailsRun run = runs.get(runIndex);
                    if (previousIds.wasAbsent(id) && !run.getFile().isDamaged()) {
                        run.readDetails(id, new byte[length], 0, length, buffer);
                    }
                }));
            }
        }
    }
}
