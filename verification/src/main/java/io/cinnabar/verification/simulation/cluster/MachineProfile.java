package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.feed.FeedSettings;
import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.maintenance.MaintenanceSettings;
import io.cinnabar.replica.request.RequestSettings;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.log.LogSettings;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The speed of a simulated machine, as typical delays before a task runs, and the settings of its replica.
 *
 * @param tickNanos longer than in production, because idle ticks would be most of a simulation's cost
 */
public record MachineProfile(
        ReplicaSettings settings,
        long tickNanos,
        long coreNanos,
        long workerNanos,
        long diskNanos,
        long backgroundNanos) {
    private static final int KIB = 1024;
    private static final long MICROSECOND = 1000;

    /** Draws speeds, and sizes so small that a few seconds of traffic reach every limit. Timeouts are production's. */
    public static MachineProfile draw(SimulationContext context) {
        RouteChoice route = context.drawElement(List.of(RouteChoice.values()));
        long retentionBytes = context.drawLogUniform(16 * KIB, 2048 * KIB);
        SplittableRandom random = context.random();
        int maxFileBytes = Integer.highestOneBit(Math.clamp(retentionBytes / 4, 8 * KIB, 512 * KIB));
        RequestSettings requests = RequestSettings.DEFAULT;
        ReplicaSettings settings = new ReplicaSettings(
                RaftSettings.DEFAULT.withMemoryScale((int) context.drawLogUniform(512, 8 * KIB)),
                new LogSettings(Math.min(maxFileBytes, (8 * KIB) << random.nextInt(3)), maxFileBytes, retentionBytes),
                StoreSettings.TINY,
                EngineSettings.TINY
                        .withScheduler(context.drawElement(List.of(SchedulerKind.values())), random.nextInt(1, 5))
                        .withPacing((int) context.drawLogUniform(1, 16), 0, random.nextInt(1, 4))
                        .withWindow(context.drawLogUniform(KIB, 64 * KIB), 256 * KIB, 8 << random.nextInt(6)),
                CheckpointSettings.TINY,
                new RecoverySettings(
                        route,
                        (int) context.drawLogUniform(256, 8 * KIB),
                        context.drawLogUniform(16, 1024 * KIB),
                        context.drawLogUniform(10, 500),
                        context.drawLogUniform(EventQueue.MILLISECOND, EventQueue.SECOND),
                        context.drawLogUniform(64 * KIB, 4096 * KIB)),
                new RequestSettings(
                        (int) context.drawLogUniform(2 * KIB, 256 * KIB),
                        context.drawLogUniform(10 * MICROSECOND, 10_000 * MICROSECOND),
                        (int) context.drawLogUniform(256, 8 * KIB),
                        (int) context.drawLogUniform(32, 2 * KIB),
                        requests.resendNanos(),
                        requests.timeoutNanos(),
                        requests.leaderlessNanos()),
                new MaintenanceSettings(
                        context.drawLogUniform(2 * KIB, 32 * KIB),
                        context.drawLogUniform(200, 2000),
                        context.drawLogUniform(2000, 8000),
                        context.drawLogUniform(10_000, 200_000),
                        context.drawLogUniform(1000, 1_000_000),
                        8 * KIB));
        return new MachineProfile(
                settings,
                random.nextLong(15, 25) * EventQueue.MILLISECOND,
                context.drawLogUniform(5 * MICROSECOND, 200 * MICROSECOND),
                context.drawLogUniform(5 * MICROSECOND, 1000 * MICROSECOND),
                context.drawLogUniform(100 * MICROSECOND, 10_000 * MICROSECOND),
                context.drawLogUniform(50 * MICROSECOND, 5000 * MICROSECOND));
    }

    /** Returns limits of the change feed that vary with those of recovery and of the log. */
    public FeedSettings getFeedSettings() {
        int blockBytes = settings.recovery().chunkBytes();
        long retentionBytes = Math.clamp(settings.log().retentionBytes(), 2L * blockBytes, 1L << 30) * 8;
        return new FeedSettings(FeedSettings.DEFAULT.retentionMillis(), retentionBytes, blockBytes, 64L * KIB);
    }

    public MachineProfile withDiskNanos(long newDiskNanos) {
        return new MachineProfile(settings, tickNanos, coreNanos, workerNanos, newDiskNanos, backgroundNanos);
    }
}
