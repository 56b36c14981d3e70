package io.cinnabar.server.replica;

import io.cinnabar.storage.file.FileSystem;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically has every log and checkpoint file replaced, which bounds how long erased details stay on the disk. The
 * name of an empty file holds the log time at which the last complete purge began, so a restart repeats an interrupted
 * one. Confined to the core thread.
 */
final class PurgeScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PurgeScheduler.class);
    private static final String MARKER_PREFIX = "purged-";
    private static final long NO_TIME = -1;

    /** A purge takes about ten checkpoints, so by default this leaves it half an hour of the hour that it may take. */
    private static final int OVERDUE_CHECKPOINT_COUNT = 30;

    private final ReplicaEnvironment environment;
    private final long intervalMillis;
    private final long maxCheckpointMillis;
    private final ReplicaStorage storage;
    private final Executor core;
    private final ReplicaObserver observer;
    private long completedPurgeTime = NO_TIME;
    private long runningPurgeTime = NO_TIME;
    private boolean isMarkerBusy;

    PurgeScheduler(
            ReplicaEnvironment environment,
            MaintenanceSettings settings,
            ReplicaStorage storage,
            Executor core,
            ReplicaObserver observer) {
        this.environment = environment;
        intervalMillis = settings.purgeMillis();
        maxCheckpointMillis = settings.maxCheckpointMillis();
        this.storage = storage;
        this.core = core;
        this.observer = observer;
    }

    void tick(long logTime) {
        if (isMarkerBusy || logTime == 0) {
            return;
        }
        if (completedPurgeTime == NO_TIME) {
            updateCompletedPurgeTime(() -> loadMarker(logTime));
        } else if (runningPurgeTime == NO_TIME) {
            if (logTime - completedPurgeTime >= intervalMillis) {
                runningPurgeTime = logTime;
                storage.log().expireFiles();
                storage.checkpoints().expireFiles();
            }
        } else if (!storage.log().hasExpiredFiles() && !storage.checkpoints().hasExpiredFiles()) {
            long purgeTime = runningPurgeTime;
            runningPurgeTime = NO_TIME;
            LOGGER.info("purged the details that were erased before logTime={}", purgeTime);
            observer.onFilesPurged();
            updateCompletedPurgeTime(() -> storeMarker(purgeTime));
        }
    }

    /** Returns whether the running purge has taken so long that it must no longer wait for the leases of peers. */
    boolean isOverdue(long logTime) {
        return runningPurgeTime != NO_TIME
                && (logTime - runningPurgeTime) / OVERDUE_CHECKPOINT_COUNT >= maxCheckpointMillis;
    }

    private void updateCompletedPurgeTime(LongSupplier blockingTask) {
        isMarkerBusy = true;
        environment.executors().background().execute(() -> {
            long purgeTime = blockingTask.getAsLong();
            core.execute(() -> {
                completedPurgeTime = purgeTime;
                isMarkerBusy = false;
            });
        });
    }

    /** Replicas start at different points of the interval, so that the others keep their logs while one purges. */
    private long loadMarker(long logTime) {
        long offsetMillis = intervalMillis / environment.getReplicaCount() * (environment.getReplicaId() - 1);
        return listMarkers().stream()
                .mapToLong(name -> Long.parseLong(name.substring(MARKER_PREFIX.length())))
                .min()
                .orElseGet(() -> storeMarker(Math.max(0, logTime - offsetMillis)));
    }

    /** The next write of the metadata syncs the directory. */
    private long storeMarker(long purgeTime) {
        FileSystem fileSystem = environment.fileSystem();
        List<String> formerMarkers = listMarkers();
        fileSystem.create(MARKER_PREFIX + purgeTime).close();
        formerMarkers.forEach(fileSystem::delete);
        return purgeTime;
    }

    private List<String> listMarkers() {
        return environment.fileSystem().listFiles().stream()
                .filter(name -> name.matches(MARKER_PREFIX + "\\d{1,18}"))
                .toList();
    }
}
