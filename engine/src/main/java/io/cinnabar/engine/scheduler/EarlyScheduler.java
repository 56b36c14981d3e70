package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides operations into {@link Group}s before they run, so that workers synchronize once per group. A group depends on
 * the last earlier group of each of its partitions. While the workers have enough to do, batches are collected into
 * larger rounds, which have fuller groups.
 */
final class EarlyScheduler implements Scheduler {
    private final int ROUND_FACTOR = Integer.getInteger("roundFactor", 1);

    private final EngineSettings settings;
    private final PartitionInstaller installer;
    private final GroupPlanner planner;
    private final GroupWorkers workers;
    private final @Nullable Group[] lastGroups = new Group[Partition.COUNT];
    private List<Batch> round = new ArrayList<>();
    private int roundOperationCount;
    private long groupCount;

    EarlyScheduler(WorkerEnvironment environment) {
        settings = environment.settings();
        installer = environment.installer();
        planner = new GroupPlanner(settings);
        workers = new GroupWorkers(environment);
    }

    @Override
    public void schedule(Batch batch, long inFlightCount) {
        if (installer.getPendingCount() > 0) {
            awaitPartitions(batch);
            submitGroups(planner.planExactly(batch));
        } else if (batch.kind == Batch.Kind.CAPTURE) {
            submitRound(inFlightCount);
            submitGroups(planner.planCapture(batch));
        } else {
            round.add(batch);
            roundOperationCount += batch.count;
            reportProgress(inFlightCount);
        }
    }

    @Override
    public void reportProgress(long inFlightCount) {
        long saturationCount = (long) settings.workerCount() * settings.requestsPerWorker();
        if (inFlightCount - roundOperationCount < saturationCount
                || roundOperationCount >= Math.min(ROUND_FACTOR * saturationCount, Group.MAX_BATCH_COUNT)) {
            submitRound(inFlightCount);
        }
    }

    private void submitRound(long inFlightCount) {
        if (round.isEmpty()) {
            return;
        }
        int laneCount =
                Math.clamp(Math.ceilDiv(inFlightCount, settings.requestsPerWorker()), 1, settings.workerCount());
        workers.setActiveCount(laneCount);
        submitGroups(planner.planLanes(round, laneCount));
        round = new ArrayList<>();
        roundOperationCount = 0;
    }

    private void submitGroups(List<Group> groups) {
        for (Group group : groups) {
            group.link(lastGroups, ++groupCount);
        }
        for (Group group : groups) {
            if (group.release()) {
                workers.submit(group);
            }
        }
    }

    /** Makes an empty group, which the installation completes, the first of each pending partition of the batch. */
    private void awaitPartitions(Batch batch) {
        for (int access = 0; access < batch.getFirstAccess(batch.count); access++) {
            int partition = batch.getPartition(access);
            if (lastGroups[partition] == null && installer.isPending(partition)) {
                Group installation = new Group(List.of(), 0, 0);
                lastGroups[partition] = installation;
                installer.whenInstalled(partition, () -> installation.complete(workers::submit));
            }
        }
    }
}
