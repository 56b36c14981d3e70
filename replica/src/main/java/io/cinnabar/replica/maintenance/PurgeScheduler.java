package io.cinnabar.replica.maintenance;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaObserver;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.Log;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically has every log and checkpoint file replaced, which bounds how long erased details stay on the disk. The
 * name of an empty file holds a log time before which no erased details remain: that at which the last complete purge
 * was due, or that of an older entry that has arrived since. So a restart repeats an interrupted purge. Confined to the core thread.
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

    /** Whether an earlier process has left entries, and so files of unknown age if there is no marker. */
    private final boolean hasEarlierEntries;

    private long completedPurgeTime = NO_TIME;
    private long oldestDispatchedTime = Long.MAX_VALUE;
    private @Nullable Purge purge;
    private boolean isMarkerBusy;

    /** Expires the files only once they have every entry up to its point, since a later file counts as purged. */
    private static final class Purge {
        private final Engine engine;
        private final Snapshot snapshot;
        private boolean isExecuted;
        private boolean areFilesExpired;

        Purge(Engine engine) {
            this.engine = engine;
            // A snapshot is ready once the details store has all that precedes it.
            snapshot = engine.openSnapshot();
            snapshot.whenReady(() -> {
                isExecuted = true;
                snapshot.close();
            });
        }

        long getLogTime() {
            return snapshot.getPoint().logTime();
        }
    }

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
        Log log = storage.log();
        hasEarlierEntries = log.getLastReadableIndex()
                >= Math.min(
                        log.getFirstIndex(), storage.checkpoints().getPoint().index() + 1);
    }

    void onDispatched(LogEntry entry) {
        oldestDispatchedTime = Math.min(oldestDispatchedTime, entry.logTime());
    }

    /** @param logTime that of the last entry dispatched to {@code engine} */
    void tick(long logTime, Engine engine) {
        if (isMarkerBusy || logTime == 0) {
            return;
        }
        // A new or repaired disk receives old entries, whose details may have been erased at any time since.
        long oldestTime = Math.min(oldestDispatchedTime, storage.log().pollOldestAppendedTime());
        oldestDispatchedTime = Long.MAX_VALUE;
        if (purge != null && (oldestTime < purge.getLogTime() || (!purge.isExecuted && purge.engine != engine))) {
            purge.snapshot.close();
            purge = null;
        }
        if (completedPurgeTime == NO_TIME || oldestTime < completedPurgeTime) {
            updateCompletedPurgeTime(() -> limitMarker(logTime, oldestTime));
        } else if (purge != null) {
            advancePurge(purge);
        } else if (logTime - completedPurgeTime >= intervalMillis) {
            purge = new Purge(engine);
        }
    }

    /** Returns whether the running purge has taken so long that it must no longer wait for the leases of peers. */
    boolean isOverdue(long logTime) {
        return purge != null && (logTime - purge.getLogTime()) / OVERDUE_CHECKPOINT_COUNT >= maxCheckpointMillis;
    }

    private void advancePurge(Purge running) {
        if (!running.areFilesExpired) {
            if (running.isExecuted
                    && storage.log().getLastReadableIndex()
                            >= running.snapshot.getPoint().index()) {
                running.areFilesExpired = true;
                storage.log().expireFiles();
                storage.checkpoints().expireFiles();
            }
        } else if (!storage.log().hasExpiredFiles() && !storage.checkpoints().hasExpiredFiles()) {
            long purgeTime = running.getLogTime();
            purge = null;
            observer.onFilesPurged();
            // A late purge must not move this replica's turn, or an outage would align the turns of all for good.
            long turnTime = completedPurgeTime == 0 ? computeOffsetMillis() : completedPurgeTime;
            long markerTime = Math.max(0, purgeTime - Math.floorMod(purgeTime - turnTime, intervalMillis));
            updateCompletedPurgeTime(() -> completePurge(purgeTime, markerTime));
        }
    }

    private long completePurge(long purgeTime, long markerTime) {
        environment.fileSystem().closeUnusedFiles();
        storeMarker(markerTime);
        LOGGER.info("purged the details that were erased before logTime={}", purgeTime);
        return markerTime;
    }

    private void updateCompletedPurgeTime(LongSupplier blockingTask) {
        isMarkerBusy = true;
        storage.deferredWrites()
                .wrapExecutor(environment.executors().background())
                .execute(() -> {
                    long purgeTime = blockingTask.getAsLong();
                    core.execute(() -> {
                        completedPurgeTime = purgeTime;
                        isMarkerBusy = false;
                    });
                });
    }

    /** Returns the marker's time, after storing one if there is none or if it is later than {@code maxTime}. */
    private long limitMarker(long logTime, long maxTime) {
        OptionalLong storedTime = listMarkers().stream()
                .mapToLong(name -> Long.parseLong(name.substring(MARKER_PREFIX.length())))
                .min();
        if (storedTime.isPresent()) {
            return storedTime.getAsLong() <= maxTime ? storedTime.getAsLong() : storeMarker(maxTime);
        }
        return storeMarker(hasEarlierEntries ? 0 : Math.max(0, Math.min(logTime - computeOffsetMillis(), maxTime)));
    }

    /** Replicas start at different points of the interval, so that the others keep their logs while one purges. */
    private long computeOffsetMillis() {
        return intervalMillis
                / environment.membership().getMembers().size()
                * environment.membership().getOwnRank();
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
