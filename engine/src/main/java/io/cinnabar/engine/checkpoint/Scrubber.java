package io.cinnabar.engine.checkpoint;

import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rereads the stored checkpoint at a low rate, and checks its bytes against their checksums, their hashes and the
 * digest, so that damage is found while the state is still in memory. Confined to the core thread.
 */
public final class Scrubber {
    private final CheckpointStore store;
    private final CheckpointSettings settings;
    private final Executor core;
    private final Executor background;
    private final Consumer<DamagedFileException> damageListener;
    private final TokenBucket bucket = new TokenBucket();
    private @Nullable ScrubCursor cursor;
    private boolean isWaiting;
    private long waitStartNanos;
    private boolean isStepRunning;
    private long verifiedBytes;
    private long completedPassCount;

    /** @param damageListener called on core; the next checkpoint that starts replaces the damaged files from memory */
    public Scrubber(
            CheckpointStore store,
            CheckpointSettings settings,
            Executor core,
            Executor background,
            Consumer<DamagedFileException> damageListener) {
        this.store = store;
        this.settings = settings;
        this.core = core;
        this.background = background;
        this.damageListener = damageListener;
    }

    /** Starts at most one step, so a caller pauses scrubbing by not calling this. */
    public void tick(long nowNanos) {
        if (cursor == null) {
            if (!isWaiting) {
                isWaiting = true;
                waitStartNanos = nowNanos;
            }
            if (nowNanos - waitStartNanos < settings.scrubInterval().toNanos()) {
                return;
            }
            isWaiting = false;
            cursor = new ScrubCursor(settings.stepBytes());
        }
        bucket.refill(nowNanos, settings.scrubBytesPerSecond());
        if (!isStepRunning && bucket.hasCredit()) {
            isStepRunning = true;
            ScrubCursor currentCursor = cursor;
            background.execute(() -> runStep(currentCursor));
        }
    }

    public long getVerifiedBytes() {
        return verifiedBytes;
    }

    public long getCompletedPassCount() {
        return completedPassCount;
    }

    private void runStep(ScrubCursor currentCursor) {
        try (Checkpoint checkpoint = store.acquire()) {
            long byteCount = currentCursor.runStep(checkpoint);
            core.execute(() -> {
                verifiedBytes += byteCount;
                endStep(currentCursor, byteCount);
            });
        } catch (DamagedFileException e) {
            core.execute(() -> {
                endStep(currentCursor, settings.stepBytes());
                damageListener.accept(e);
            });
        }
    }

    private void endStep(ScrubCursor currentCursor, long chargedBytes) {
        isStepRunning = false;
        bucket.charge(chargedBytes);
        if (currentCursor.isFinished()) {
            cursor = null;
            completedPassCount++;
        }
    }
}
