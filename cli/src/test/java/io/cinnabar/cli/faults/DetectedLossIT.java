package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import io.cinnabar.verification.faults.injection.RestoreMethod;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Exceeds the fault model on purpose, to show that the checks notice a real loss. */
class DetectedLossIT extends ClusterUnderLoad {
    @Test
    void rollbackOfEveryReplicaIsReported() throws IOException {
        startCluster(3);
        List<Integer> replicaIds = monitor.listReplicaIds();
        cluster.killReplicas(replicaIds);
        replicaIds.forEach(cluster::copyData);
        cluster.recoverAll();
        for (int round = 0; round < 50; round++) {
            load.waitForAcknowledgement();
        }

        cluster.killReplicas(replicaIds);
        // Without a reboot, the sync records would prove the rollback, and no replica would vote.
        replicaIds.forEach(cluster::rebootMachine);
        replicaIds.forEach(replicaId -> cluster.restoreData(replicaId, RestoreMethod.REPLACING_DIRECTORY));
        cluster.recoverAll();
        load.stopAndAudit();
    }

    @Override
    void assertViolations(List<Findings.Violation> violations) {
        assertThat(violations)
                .extracting(Findings.Violation::promise)
                .contains(Promise.LINEARIZABLE, Promise.ACKNOWLEDGED_SALE_EXISTS);
    }
}
