package io.cinnabar.verification.faults.injection;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.File;
import java.util.List;
import java.util.Random;

/** Crashes replicas whose details are in adopted log files. The files of the usual small log are never adopted. */
final class AdoptionFaults {
    /** Gives log files of 4 MiB, the size of a run of details. */
    private static final String[] LARGE_LOG_ARGUMENTS = {"--log-retention-bytes", Integer.toString(256 << 20)};

    private static final int MAX_CHECKPOINT_MILLIS = 1000;

    private final FaultCluster cluster;
    private final CheckedLoad load;
    private final Findings findings;
    private final Random random;

    AdoptionFaults(FaultCluster cluster, CheckedLoad load, Findings findings, Random random) {
        this.cluster = cluster;
        this.load = load;
        this.findings = findings;
        this.random = random;
    }

    /**
     * Has the majority adopt log files while {@code minority} is down, and kills it around a checkpoint. It restarts with
     * the small log, which must not overwrite those files, and then supplies their details to {@code minority}.
     */
    void killAfterAdoption(List<Integer> minority) {
        List<Integer> replicaIds = cluster.getMonitor().listReplicaIds();
        List<Integer> majority = cluster.listOtherReplicas(minority);
        cluster.killReplicas(replicaIds);
        cluster.startReplicas(majority, LARGE_LOG_ARGUMENTS);
        load.waitForAcknowledgement();
        load.getBulkSales().buyAll();
        cluster.getMonitor()
                .sendRequest(majority.getFirst(), AdminRequest.CHECKPOINT)
                .join();
        Polling.sleepMillis(random.nextInt(MAX_CHECKPOINT_MILLIS));
        cluster.killReplicas(majority);
        majority.forEach(this::countAdoptedFiles);
        cluster.startReplicas(replicaIds, "--route", random.nextBoolean() ? "auto" : "transfer");
        cluster.recoverAll();
        load.getBulkSales().checkAndRetire(replicaIds.get(random.nextInt(replicaIds.size())));
    }

    private void countAdoptedFiles(int replicaId) {
        File directory =
                cluster.getProcesses().getReplica(replicaId).getDataDirectory().toFile();
        for (String name : directory.list()) {
            if (name.endsWith(".details-log")) {
                findings.incrementCounter("adopted_log_files_at_kills");
            }
        }
    }
}
