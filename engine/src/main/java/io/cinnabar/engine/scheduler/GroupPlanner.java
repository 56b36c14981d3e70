package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.partition.Partition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the operations of a round, which is one or more batches, into groups. Running the groups in the order of their
 * list is equivalent to running the operations in order. Confined to core.
 */
final class GroupPlanner {
    private final int MAX_OPERATIONS_PER_STEP = Integer.getInteger("groupSize", 48);
    private static final int LANE_BITS = 7;
    private static final int LANE_MASK = (1 << LANE_BITS) - 1;

    private final int workerCount;
    private final int operationsPerStep;
    private final PartitionOwners owners;

    /** By partition: the step of its last group in this round, and below it that group's lane. */
    private final int[] lastCells = new int[Partition.COUNT];

    private final int[] lanesByWorker;

    /** By step and lane. */
    private @Nullable Group[] cells = new Group[0];

    GroupPlanner(EngineSettings settings) {
        workerCount = settings.workerCount();
        operationsPerStep = Math.min(MAX_OPERATIONS_PER_STEP, settings.requestsPerWorker());
        owners = new PartitionOwners(workerCount);
        lanesByWorker = new int[workerCount];
    }

    /**
     * Gives each operation a lane, which is a worker, and the first step at which no other lane has one of its
     * partitions. A group is what one lane does in one step.
     */
    List<Group> planLanes(List<Batch> batches, int laneCount) {
        Arrays.fill(lastCells, -1);
        Arrays.setAll(lanesByWorker, worker -> worker % laneCount);
        int stepCount = 0;
        // Steps advance with the operations, or else the first would take most of them and the others hardly any.
        int minStep = 0;
        int countUntilStep = operationsPerStep * laneCount;
        for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
            Batch batch = batches.get(batchIndex);
            for (int operation = 0; operation < batch.count; operation++) {
                int firstAccess = batch.getFirstAccess(operation);
                int endAccess = batch.getFirstAccess(operation + 1);
                int lane = lanesByWorker[owners.chooseWorker(batch, firstAccess, endAccess)];
                int step = minStep;
                for (int access = firstAccess; access < endAccess; access++) {
                    int lastCell = lastCells[batch.getPartition(access)];
                    step = Math.max(step, (lastCell >> LANE_BITS) + Math.min(1, (lastCell & LANE_MASK) ^ lane));
                }
                stepCount = Math.max(stepCount, step + 1);
                Group group = getGroup(batches, step * laneCount + lane, lane);
                group.addOperation(batchIndex, operation);
                for (int access = firstAccess; access < endAccess; access++) {
                    lastCells[batch.getPartition(access)] = step << LANE_BITS | lane;
                    group.addPartition(batch.getPartition(access));
                }
                if (--countUntilStep == 0) {
                    countUntilStep = operationsPerStep * laneCount;
                    minStep++;
                }
            }
            owners.countOperations(batch.count);
        }
        return takeGroups(stepCount * laneCount);
    }

    /** Gives every worker an equal share of a snapshot's captures, which take far longer than requests. */
    List<Group> planCapture(Batch batch) {
        List<Batch> batches = List.of(batch);
        Group[] groups = new Group[workerCount];
        Arrays.setAll(groups, worker -> new Group(batches, worker, Math.ceilDiv(batch.count, workerCount)));
        for (int partition = 0; partition < Partition.COUNT; partition++) {
            groups[partition % workerCount].addOperation(0, partition);
            groups[partition % workerCount].addPartition(partition);
        }
        return List.of(groups);
    }

    /**
     * Adds an operation to a group only if that was the last on all its partitions. Then no operation waits for a
     * pending partition unless it conflicts with one that does.
     */
    List<Group> planExactly(Batch batch) {
        Arrays.fill(lastCells, -1);
        List<Batch> batches = List.of(batch);
        List<Group> groups = new ArrayList<>();
        for (int operation = 0; operation < batch.count; operation++) {
            int firstAccess = batch.getFirstAccess(operation);
            int endAccess = batch.getFirstAccess(operation + 1);
            int groupIndex = lastCells[batch.getPartition(firstAccess)];
            for (int access = firstAccess + 1; access < endAccess; access++) {
                groupIndex = lastCells[batch.getPartition(access)] == groupIndex ? groupIndex : -1;
            }
            int worker = owners.chooseWorker(batch, firstAccess, endAccess);
            if (groupIndex < 0) {
                groupIndex = groups.size();
                groups.add(new Group(batches, worker, 1));
                for (int access = firstAccess; access < endAccess; access++) {
                    lastCells[batch.getPartition(access)] = groupIndex;
                    groups.getLast().addPartition(batch.getPartition(access));
                }
            }
            groups.get(groupIndex).addOperation(0, operation);
        }
        owners.countOperations(batch.count);
        return groups;
    }

    private Group getGroup(List<Batch> batches, int cell, int lane) {
        if (cell >= cells.length) {
            cells = Arrays.copyOf(cells, 2 * (cell + workerCount));
        }
        Group group = cells[cell];
        if (group == null) {
            group = new Group(batches, lane, operationsPerStep);
            cells[cell] = group;
        }
        return group;
    }

    private List<Group> takeGroups(int cellCount) {
        List<Group> groups = new ArrayList<>();
        for (int cell = 0; cell < Math.min(cellCount, cells.length); cell++) {
            Group group = cells[cell];
            if (group != null) {
                groups.add(group);
                cells[cell] = null;
            }
        }
        return groups;
    }
}
