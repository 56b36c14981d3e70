package io.cinnabar.verification.faults.injection;

import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.Polling;
import java.util.List;
import java.util.Random;

/** Fills limited disks, as another program would, while replicas run, start and rejoin. No replica may exit. */
final class DiskSpaceFaults {
    /** From nothing to just above the space at which sales are refused. */
    private static final List<Integer> FREE_MIB = List.of(0, 0, 0, 4, 64, 132, 200, 270);

    private final FaultCluster cluster;
    private final CheckedLoad load;
    private final Random random;

    DiskSpaceFaults(FaultCluster cluster, CheckedLoad load, Random random) {
        this.cluster = cluster;
        this.load = load;
        this.random = random;
    }

    /** The others must keep selling. */
    void fillMinority(List<Integer> minority) {
        keepDisksFull(minority);
        load.waitForAcknowledgement();
    }

    void fillAll() {
        keepDisksFull(cluster.getMonitor().listReplicaIds());
    }

    /** Restarts {@code minority} after an outage, with full disks on it, on its sources, or on all replicas. */
    void fillDuringRejoin(List<Integer> minority) {
        cluster.killReplicas(minority);
        if (random.nextBoolean()) {
            cluster.eraseData(minority.getFirst());
        }
        load.getBulkSales().buyAll();
        List<Integer> victims = switch (random.nextInt(3)) {
            case 0 -> minority;
            case 1 -> cluster.listOtherReplicas(minority);
            default -> cluster.getMonitor().listReplicaIds();
        };
        cluster.startReplicas(minority, "--route", random.nextBoolean() ? "auto" : "transfer");
        Polling.sleepMillis(random.nextBoolean() ? 0 : random.nextInt(2000));
        keepDisksFull(victims);
        cluster.recoverAll();
        load.getBulkSales().checkAndRetire(minority.getFirst());
    }

    /** Also takes what the replicas free meanwhile. */
    private void keepDisksFull(List<Integer> victims) {
        long freeBytes = (long) FREE_MIB.get(random.nextInt(FREE_MIB.size())) << 20;
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            cluster.fillDisks(victims, freeBytes);
            Polling.sleepMillis(random.nextInt(2000));
        }
    }
}
