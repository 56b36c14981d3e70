package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.ReplicaProcess;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas are stopped with SIGTERM and restarted, one at a time, while clients sell. */
class RollingRestartIT extends ClusterUnderLoad {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void plannedStopsHandOverAndFailNoRequest(int replicaCount) throws IOException {
        startCluster(replicaCount);
        sellWithoutFailureDuring(client, () -> {
            for (int replicaId : listReplicasFromLeader()) {
                restartReplica(replicaId);
            }
            restartReplica(monitor.waitForLeader().replicaId());
        });
        load.stopAndAudit();
    }

    private void restartReplica(int replicaId) {
        ReplicaProcess process = cluster.getProcesses().getReplica(replicaId);
        process.stop();
        assertThat(process.readLogTail()
                        .lines()
                        .filter(line -> line.contains("stopping:"))
                        .toList())
                .last()
                .asString()
                .endsWith("isDrained=true");
        cluster.recoverAll();
    }
}
