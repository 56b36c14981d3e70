package io.cinnabar.verification.simulation;

import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.replica.request.RequestSettings;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.MachineProfile;

/** Builds the fixed profile of a scripted test: a small cache, so that a short outage needs a recovery. */
final class TestProfile {
    private static final int KIB = 1024;

    private int cacheBytes = 2 * KIB;
    private RouteChoice route = RouteChoice.AUTO;
    private long retentionBytes = 8192 * KIB;
    private long shortLogBytes = 32 * KIB;
    private long maxBacklogEntries = 5000;
    private long checkpointMillis = 1000;
    private long maxCheckpointMillis;
    private long checkpointLogBytes = Long.MAX_VALUE;
    private long minFreeBytes = 8 * KIB;
    private long purgeMillis = MaintenanceSettings.DEFAULT.purgeMillis();
    private SchedulerKind scheduler = EngineSettings.DEFAULT.scheduler();
    private int workerCount = 3;
    private long workerNanos = 20_000;
    private long backgroundNanos = 500_000;

    TestProfile setRoute(RouteChoice newRoute) {
        route = newRoute;
        return this;
    }

    TestProfile setCacheKib(int kib) {
        cacheBytes = kib * KIB;
        return this;
    }

    TestProfile setRetentionKib(int kib) {
        retentionBytes = (long) kib * KIB;
        return this;
    }

    TestProfile setShortLogKib(int kib) {
        shortLogBytes = (long) kib * KIB;
        return this;
    }

    TestProfile setMaxBacklogEntries(long count) {
        maxBacklogEntries = count;
        return this;
    }

    TestProfile setCheckpointMillis(long millis) {
        checkpointMillis = millis;
        return this;
    }

    TestProfile setMaxCheckpointMillis(long millis) {
        maxCheckpointMillis = millis;
        return this;
    }

    TestProfile setCheckpointLogKib(int kib) {
        checkpointLogBytes = (long) kib * KIB;
        return this;
    }

    TestProfile setMinFreeKib(int kib) {
        minFreeBytes = (long) kib * KIB;
        return this;
    }

    TestProfile setPurgeMillis(long millis) {
        purgeMillis = millis;
        return this;
    }

    TestProfile setScheduler(SchedulerKind newScheduler, int newWorkerCount) {
        scheduler = newScheduler;
        workerCount = newWorkerCount;
        return this;
    }

    TestProfile setWorkerMillis(long millis) {
        workerNanos = millis * EventQueue.MILLISECOND;
        return this;
    }

    TestProfile setBackgroundMillis(long millis) {
        backgroundNanos = millis * EventQueue.MILLISECOND;
        return this;
    }

    MachineProfile build() {
        ReplicaSettings settings = new ReplicaSettings(
                RaftSettings.DEFAULT.withMemoryScale(cacheBytes),
                new LogSettings(16 * KIB, 16 * KIB, retentionBytes),
                StoreSettings.TINY,
                EngineSettings.TINY.withScheduler(scheduler, workerCount).withWindow(1024 * KIB, 1024 * KIB, 1024),
                CheckpointSettings.TINY,
                new RecoverySettings(
                        route, 2 * KIB, shortLogBytes, maxBacklogEntries, 20 * EventQueue.MILLISECOND, Long.MAX_VALUE),
                RequestSettings.DEFAULT,
                new MaintenanceSettings(
                        checkpointLogBytes,
                        checkpointMillis,
                        Math.max(checkpointMillis, maxCheckpointMillis),
                        30_000,
                        purgeMillis,
                        minFreeBytes));
        return new MachineProfile(
                settings, 15 * EventQueue.MILLISECOND, 20_000, workerNanos, EventQueue.MILLISECOND, backgroundNanos);
    }
}
