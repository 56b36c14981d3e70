package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.Partition;
import java.util.Arrays;

/** Gives each partition to a worker, so that all workers have about the same number of operations. Confined to core. */
final class PartitionOwners {
    private static final int FIRST_REBALANCE_COUNT = 1 << 12;
    private static final int REBALANCE_INTERVAL = 1 << 17;

    private final int workerCount;
    private final byte[] owners = new byte[Partition.COUNT];

    /** The operations that ran with each partition's owner, halved at each rebalancing. */
    private final int[] loads = new int[Partition.COUNT];

    private int countUntilRebalance = FIRST_REBALANCE_COUNT;

    PartitionOwners(int workerCount) {
        this.workerCount = workerCount;
        for (int partition = 0; partition < Partition.COUNT; partition++) {
            owners[partition] = (byte) (partition % workerCount);
        }
    }

    /** Returns the owner of the busiest partition of the accesses, so that busy partitions stay with their owners. */
    int chooseWorker(Batch batch, int firstAccess, int endAccess) {
        int busiest = batch.getPartition(firstAccess);
        for (int access = firstAccess + 1; access < endAccess; access++) {
            int partition = batch.getPartition(access);
            busiest = loads[partition] > loads[busiest] ? partition : busiest;
        }
        loads[busiest]++;
        return owners[busiest];
    }

    /** Counts the operations of a batch, and now and then assigns all partitions again, the busiest first. */
    void countOperations(int count) {
        countUntilRebalance -= count;
        if (countUntilRebalance > 0) {
            return;
        }
        countUntilRebalance = REBALANCE_INTERVAL;
        long[] sortKeys = new long[Partition.COUNT];
        Arrays.setAll(sortKeys, partition -> (long) -loads[partition] << Integer.SIZE | partition);
        Arrays.sort(sortKeys);
        int[] workerLoads = new int[workerCount];
        for (long sortKey : sortKeys) {
            int partition = (int) sortKey;
            int lightest = 0;
            for (int worker = 1; worker < workerCount; worker++) {
                lightest = workerLoads[worker] < workerLoads[lightest] ? worker : lightest;
            }
            owners[partition] = (byte) lightest;
            workerLoads[lightest] += loads[partition] + 1;
            loads[partition] /= 2;
        }
    }
}
