package io.cinnabar.replica;

import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.replica.request.RequestSettings;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.log.LogSettings;

/** The settings of every component of a replica. They may differ between replicas and between runs. */
public record ReplicaSettings(
        RaftSettings raft,
        LogSettings log,
        StoreSettings store,
        EngineSettings engine,
        CheckpointSettings checkpoint,
        RecoverySettings recovery,
        RequestSettings requests,
        MaintenanceSettings maintenance) {

    /** Returns the production settings for the values that an operator chooses. */
    public static ReplicaSettings create(
            SchedulerKind scheduler,
            int workerCount,
            RouteChoice route,
            long checkpointLogBytes,
            long logRetentionBytes) {
        return new ReplicaSettings(
                RaftSettings.DEFAULT,
                LogSettings.forRetention(logRetentionBytes),
                StoreSettings.DEFAULT,
                EngineSettings.DEFAULT.withScheduler(scheduler, workerCount),
                CheckpointSettings.DEFAULT,
                RecoverySettings.createDefault(route),
                RequestSettings.DEFAULT,
                MaintenanceSettings.DEFAULT.withCheckpointLogBytes(checkpointLogBytes));
    }

    public ReplicaSettings withPurgeMillis(long millis) {
        return new ReplicaSettings(
                raft, log, store, engine, checkpoint, recovery, requests, maintenance.withPurgeMillis(millis));
    }
}
