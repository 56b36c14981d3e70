package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.checkpoint.Scrubber;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scrubs the log and the checkpoint, and watches the free space. The next checkpoint replaces damaged log and image files
 * from memory, but damaged details must come from the peers. Confined to the core thread.
 */
public final class DiskMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long INTERVAL_NANOS = 250_000_000;
    private static final int STEPS_PER_RESTORE_ERROR = 40;
    private static final int LOG_SCRUB_BYTES = 1024 * 1024;

    private final ReplicaEnvironment environment;
    private final ReplicaStorage storage;
    private final Executor core;
    private final Runnable checkpointRequest;
    private final Scrubber checkpointScrubber;
    private final SpaceListener spaceListener;
    private long stepNanos;
    private boolean isStepRunning;
    private long freeBytes = Long.MAX_VALUE;
    private int damageCount;
    private volatile int restoredFileCount;

    /** Confined to the running step. */
    private int restoreFailureCount;

    /** Called on core. */
    @FunctionalInterface
    interface SpaceListener {
        void onMeasured(long freeBytes, long logBytes);
    }

    DiskMonitor(
            ReplicaEnvironment environment,
            ReplicaSettings settings,
            ReplicaStorage storage,
            Executor core,
            Runnable checkpointRequest,
            Consumer<DamagedFileException> lossListener,
            SpaceListener spaceListener) {
        this.spaceListener = spaceListener;
        this.environment = environment;
        this.storage = storage;
        this.core = core;
        this.checkpointRequest = checkpointRequest;
        checkpointScrubber = new Scrubber(
                storage.checkpoints(),
                settings.checkpoint(),
                environment.stateMachines(),
                core,
                environment.executors().background(),
                (damage, areDetailsLost) -> {
                    if (!areDetailsLost) {
                        onDamage(damage);
                    } else if (!(damage instanceof UnreadableFileException)) {
                        lossListener.accept(damage);
                    }
                });
    }

    /** Blocks. It precedes the core thread's first task, so that a fast transfer does not take the disk as unlimited. */
    public void measureInitialSpace() {
        reportSpace(environment.fileSystem().getFreeBytes(), storage.log().getDiskBytes());
    }

    /** @param mayScrub false while the replica catches up */
    void tick(long nowNanos, boolean mayScrub) {
        if (mayScrub) {
            checkpointScrubber.tick(nowNanos);
        }
        if (!isStepRunning && Math.abs(nowNanos - stepNanos) >= INTERVAL_NANOS) {
            stepNanos = nowNanos;
            isStepRunning = true;
            environment.executors().background().execute(() -> examineDisk(mayScrub));
        }
    }

    public long getFreeBytes() {
        return freeBytes;
    }

    public int getDamageCount() {
        return damageCount + restoredFileCount;
    }

    private void restoreLostFiles() {
        try {
            restoredFileCount = environment.fileSystem().restoreLostFiles(_ -> true);
            restoreFailureCount = 0;
        } catch (StorageException e) {
            // Stopping would close the descriptor, which may be the last reference to the data.
            if (restoreFailureCount++ % STEPS_PER_RESTORE_ERROR == 0) {
                LOGGER.error("the data directory may be incomplete: {}", e.getMessage());
                core.execute(() -> damageCount++);
            }
        }
    }

    private void examineDisk(boolean mayScrub) {
        restoreLostFiles();
        try {
            if (mayScrub) {
                storage.log().scrub(LOG_SCRUB_BYTES);
            }
        } catch (DamagedFileException e) {
            core.execute(() -> onDamage(e));
        }
        long measuredBytes = environment.fileSystem().getFreeBytes();
        long logBytes = storage.log().getDiskBytes();
        core.execute(() -> {
            reportSpace(measuredBytes, logBytes);
            isStepRunning = false;
        });
    }

    private void reportSpace(long measuredBytes, long logBytes) {
        freeBytes = measuredBytes;
        spaceListener.onMeasured(measuredBytes, logBytes);
    }

    private void onDamage(DamagedFileException damage) {
        LOGGER.error("a new checkpoint will replace damaged data: {}", damage.getMessage());
        damageCount++;
        checkpointRequest.run();
    }
}
